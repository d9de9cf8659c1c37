package generation

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// earlierRegistryRetention is how long after a snapshot another process may still reveal that it was of a store that has lost data.
const earlierRegistryRetention = time.Minute

// earlierRegistry has the node records that the process knew before its latest snapshots. A lost store has forgotten them.
type earlierRegistry struct {
	records sorted.Map[string, *registry.Node]
	// wholeID is the latest generation of which records has had every node, or empty.
	wholeID string
	// tombstoneKeys has the tombstones that those snapshots have lacked.
	tombstoneKeys map[string]bool
	timer         *eventloop.Timer
}

func newEarlierRegistry(timer *eventloop.Timer) earlierRegistry {
	return earlierRegistry{tombstoneKeys: map[string]bool{}, timer: timer}
}

// saveEarlierRegistry adds the process's present copy of the registry to g.earlier.
func (g *Guard) saveEarlierRegistry() {
	records, isWhole := g.config.ListRecords()
	for _, record := range records {
		g.earlier.records.Put(record.Address, registry.MergeRecords(record, g.earlier.records.Get(record.Address)))
	}
	if isWhole {
		g.earlier.wholeID = g.openRecord.ID
	}
	g.earlier.timer.SetAfter(earlierRegistryRetention)
}

func (g *Guard) expireEarlierRegistry() {
	if !g.tracker.IsOpen() || g.checkedCount != g.interruptionCount {
		g.earlier.timer.SetAfter(earlierRegistryRetention)
		return
	}
	g.earlier = newEarlierRegistry(g.earlier.timer)
}
