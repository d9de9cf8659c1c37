package memstore

import (
	"reflect"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/store"
)

func TestApplyComparesRevisionsAndNotifiesWatches(t *testing.T) {
	database := New()
	var events []store.WatchEvent
	cancel := database.Watch("a/", func(event store.WatchEvent) { events = append(events, event) })
	create := store.Transaction{
		If:   []store.Condition{{Key: "a/1"}},
		Then: []store.Operation{{Kind: store.Put, Key: "a/1"}, {Kind: store.Put, Key: "b/1"}},
		Else: []store.Operation{{Kind: store.Get, Key: "a/", End: store.GetPrefixEnd("a/")}},
	}
	first, second := database.Apply(create), database.Apply(create)
	created := []store.Entry{{Key: "a/1", Revision: first.Revision}}
	if !first.HasSucceeded || second.HasSucceeded || second.Revision != first.Revision || !reflect.DeepEqual(second.Entries[0], created) {
		t.Fatalf("results are %+v and %+v, expected one creation and then a read of it", first, second)
	}
	database.Apply(store.Transaction{Then: []store.Operation{{Kind: store.Delete, Key: "a", End: "c"}}})
	cancel()
	database.Apply(create)
	if expected := []store.WatchEvent{{IsSnapshot: true}, {Updated: created}, {Deleted: []string{"a/1"}}}; !reflect.DeepEqual(events, expected) {
		t.Fatalf("events are %+v, expected %+v", events, expected)
	}
}

func TestValidateTransactionRejectsWhatEtcdRejects(t *testing.T) {
	put := store.Operation{Kind: store.Put, Key: "b"}
	for name, operations := range map[string][]store.Operation{
		"repeated put":         {put, put},
		"put in deleted range": {put, {Kind: store.Delete, Key: "a", End: "c"}},
		"too many operations":  make([]store.Operation, store.MaxOperations+1),
	} {
		if validateTransaction(store.Transaction{Then: operations}) == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
