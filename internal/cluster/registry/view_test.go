package registry

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
)

// queuedStore delivers its callbacks in runCallbacks, and counts the records that its watches report.
type queuedStore struct {
	database     *memstore.Database
	callbacks    []func()
	watchedCount int
}

func (s *queuedStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	result := s.database.Apply(transaction)
	s.callbacks = append(s.callbacks, func() { done(result, nil) })
}

func (s *queuedStore) Watch(prefix string, handle func(store.WatchEvent)) (cancel func()) {
	return s.database.Watch(prefix, func(event store.WatchEvent) {
		s.watchedCount += len(event.Updated) + len(event.Deleted)
		s.callbacks = append(s.callbacks, func() { handle(event) })
	})
}

func (s *queuedStore) runCallbacks() {
	for ; len(s.callbacks) > 0; s.callbacks = s.callbacks[1:] {
		s.callbacks[0]()
	}
}

func (s *queuedStore) registerNodes(count int) (views []*View) {
	for index := range count {
		view := WatchCell(s, slog.New(slog.DiscardHandler), fmt.Sprintf("node-%d:7891", index), func([]*Node) {})
		s.runCallbacks()
		s.database.Apply(view.NewPutTransaction(Node{Address: view.address}))
		s.runCallbacks()
		views = append(views, view)
	}
	return views
}

// checkCells checks that each view has its own node and a bounded number of others, and that the shares cover the ring.
func checkCells(t *testing.T, views []*View) {
	t.Helper()
	var shares [][2]uint64
	for _, view := range views {
		if count := len(view.ListNodes()); view.GetNode(view.address) == nil || count < min(len(views), minCellSize) || count > 4*splitCellSize {
			t.Fatalf("%s sees %d of %d nodes at depth %d, expected itself and a bounded cell", view.address, count, len(views), view.depth)
		}
		first, last := view.GetRingShare()
		shares = append(shares, [2]uint64{first, last})
	}
	slices.SortFunc(shares, func(a, b [2]uint64) int { return cmp.Compare(a[0], b[0]) })
	covered := shares[0]
	for _, share := range shares[1:] {
		if share[0]-1 <= covered[1] {
			covered[1] = max(covered[1], share[1])
		}
	}
	if covered != [2]uint64{0, math.MaxUint64} {
		t.Fatalf("the shares of %d nodes cover %x without a gap, expected the whole ring", len(views), covered)
	}
}

func TestCellsStayBoundedWhileTheClusterGrowsAndShrinks(t *testing.T) {
	const nodeCount, maxWatchedCount = 600, 250
	source := &queuedStore{database: memstore.New()}
	views := source.registerNodes(nodeCount)
	checkCells(t, views)
	if count := source.watchedCount / nodeCount; count > maxWatchedCount {
		t.Errorf("each of %d nodes was sent %d records, expected at most %d", nodeCount, count, maxWatchedCount)
	}
	for _, remainingCount := range []int{200, 30, 3, 1} {
		for _, view := range views[remainingCount:] {
			view.cancelWatch()
			source.database.Apply(NewDeleteTransaction(view.GetNode(view.address)))
			source.runCallbacks()
		}
		views = views[:remainingCount]
		checkCells(t, views)
	}
	if count := source.database.GetKeyCount(); count != 2 {
		t.Errorf("store has %d keys, expected the 2 of the last node", count)
	}
}

func TestCellWidensWhileNodesAreRequired(t *testing.T) {
	source := &queuedStore{database: memstore.New()}
	views := source.registerNodes(300)
	view := views[0]
	for _, requiredCount := range []int{100, 1000} {
		view.RequireNodes(requiredCount)
		source.runCallbacks()
		if count := len(view.ListNodes()); count < min(requiredCount, len(views)) || count >= 3*requiredCount {
			t.Errorf("RequireNodes(%d) gave a cell of %d of %d nodes", requiredCount, count, len(views))
		}
	}
	view.RequireNodes(0)
	source.runCallbacks()
	checkCells(t, views)
}

func TestRecordsWithoutRingKeyAreVisible(t *testing.T) {
	const oldCount, newCount = 200, 5
	source := &queuedStore{database: memstore.New()}
	for index := range oldCount {
		address := fmt.Sprintf("old-%d:7891", index)
		source.database.Apply(store.Transaction{Then: []store.Operation{schema.NewPut(schema.GetNodeKey(address), Node{Address: address})}})
	}
	for _, view := range source.registerNodes(newCount) {
		if count := len(view.ListNodes()); count != oldCount+newCount {
			t.Errorf("%s sees %d nodes, expected %d", view.address, count, oldCount+newCount)
		}
	}
}
