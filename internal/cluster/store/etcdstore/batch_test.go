package etcdstore

import (
	"fmt"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store"
)

func TestCountIndependentStopsAtWhatEtcdCannotNest(t *testing.T) {
	newUpdate := func(conditionKey, key string) queuedTransaction {
		return queuedTransaction{Transaction: store.Transaction{
			If: []store.Condition{{Key: conditionKey}}, Then: []store.Operation{{Kind: store.Put, Key: key}},
		}}
	}
	a, b := newUpdate("a", "a"), newUpdate("b", "b")
	large := queuedTransaction{Transaction: store.Transaction{Then: make([]store.Operation, maxBatchSize+1)}}
	newDelete := func(key, end string) queuedTransaction {
		return queuedTransaction{Transaction: store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: key, End: end}}}}
	}
	longValue := queuedTransaction{Transaction: store.Transaction{Then: []store.Operation{{Kind: store.Put, Value: make([]byte, maxBatchBytes)}}}}
	var many []queuedTransaction
	for index := range 2 * maxBatchSize {
		many = append(many, newUpdate(fmt.Sprint(index), fmt.Sprint(index)))
	}
	for name, test := range map[string]struct {
		queue    []queuedTransaction
		expected int
	}{
		"repeated write":            {[]queuedTransaction{a, b, a}, 2},
		"condition on written key":  {[]queuedTransaction{a, newUpdate("a", "c")}, 1},
		"large transaction first":   {[]queuedTransaction{large, a}, 1},
		"large transaction later":   {[]queuedTransaction{a, b, large}, 2},
		"too many bytes":            {[]queuedTransaction{a, longValue}, 1},
		"key in an earlier range":   {[]queuedTransaction{newDelete("0", "z"), a}, 1},
		"range over an earlier key": {[]queuedTransaction{a, b, newDelete("aa", "c")}, 2},
		"overlapping ranges":        {[]queuedTransaction{newDelete("c", "e"), newDelete("b", "d")}, 1},
		"disjoint ranges":           {[]queuedTransaction{newDelete("0", "a"), a, newDelete("aa", "b"), b}, 4},
		"more than one batch holds": {many, maxBatchSize},
	} {
		if actual := countIndependent(test.queue); actual != test.expected {
			t.Errorf("%s: count is %d, expected %d", name, actual, test.expected)
		}
	}
}
