package registry

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestDepartureIsDeletedAfterItsRetention(t *testing.T) {
	loop, source := eventloop.New(0), &queuedStore{database: memstore.New()}
	departures := WatchDepartures(loop, source)
	node := &Node{Address: "node-1", version: store.Condition{Key: "absent"}}
	source.database.Apply(NewDepartureTransaction(node, false, loop.GetWallTime()))
	for _, step := range []struct {
		duration      time.Duration
		expectedCount int
	}{{DepartureRetention - time.Minute, 1}, {2 * time.Hour, 0}} {
		loop.RunFor(step.duration)
		source.runCallbacks()
		listedCount, keyCount := len(departures.ListRecent()), source.database.GetKeyCount()
		if listedCount != step.expectedCount || keyCount != step.expectedCount {
			t.Fatalf("%d departures are listed and %d stored, expected %d", listedCount, keyCount, step.expectedCount)
		}
	}
}
