package etcdstore

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/curvato/steadycall/internal/cluster/store"
)

func TestCountIndependentStopsAtWhatEtcdCannotNest(t *testing.T) {
	const maxBatchSize = 64
	newUpdate := func(conditionKey, key string) store.Transaction {
		return store.Transaction{
			If: []store.Condition{{Key: conditionKey}}, Then: []store.Operation{{Kind: store.Put, Key: key}},
		}
	}
	a, b := newUpdate("a", "a"), newUpdate("b", "b")
	large := store.Transaction{Then: make([]store.Operation, maxBatchSize+1)}
	newDelete := func(key, end string) store.Transaction {
		return store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: key, End: end}}}
	}
	longValue := store.Transaction{Then: []store.Operation{{Kind: store.Put, Value: make([]byte, maxBatchBytes)}}}
	var many []store.Transaction
	for index := range 2 * maxBatchSize {
		many = append(many, newUpdate(fmt.Sprint(index), fmt.Sprint(index)))
	}
	for name, test := range map[string]struct {
		queue    []store.Transaction
		expected int
	}{
		"repeated write":            {[]store.Transaction{a, b, a}, 2},
		"condition on written key":  {[]store.Transaction{a, newUpdate("a", "c")}, 1},
		"write of a compared key":   {[]store.Transaction{newUpdate("a", "c"), newDelete("a", "")}, 1},
		"shared condition":          {[]store.Transaction{newUpdate("x", "a"), newUpdate("x", "b"), newUpdate("x", "x")}, 2},
		"large transaction first":   {[]store.Transaction{large, a}, 1},
		"large transaction later":   {[]store.Transaction{a, b, large}, 2},
		"too many bytes":            {[]store.Transaction{a, longValue}, 1},
		"key in an earlier range":   {[]store.Transaction{newDelete("0", "z"), a}, 1},
		"range over an earlier key": {[]store.Transaction{a, b, newDelete("aa", "c")}, 2},
		"overlapping ranges":        {[]store.Transaction{newDelete("c", "e"), newDelete("b", "d")}, 1},
		"disjoint ranges":           {[]store.Transaction{newDelete("0", "a"), a, newDelete("aa", "b"), b}, 4},
		"more than one batch holds": {many, maxBatchSize},
	} {
		var queue []queuedRequest
		for _, transaction := range test.queue {
			queue = append(queue, queuedRequest{TxnRequest: encodeTransaction(transaction)})
		}
		if actual := countIndependent(queue, maxBatchSize); actual != test.expected {
			t.Errorf("%s: count is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestCountIndependentSeesIntoAClientsBatch(t *testing.T) {
	put := encodeTransaction(store.Transaction{Then: []store.Operation{{Kind: store.Put, Key: "a"}}})
	nested := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: put}}}}
	if actual := countIndependent([]queuedRequest{{TxnRequest: nested}, {TxnRequest: put}}, 64); actual != 1 || isReadOnly(nested) {
		t.Errorf("count is %d and isReadOnly %t, expected 1 and false", actual, isReadOnly(nested))
	}
}
