package sim

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// copyTracker is a harness.Cluster that notices when a fault destroys the last copy of a room's latest roster.
// A copy that a server discards by itself is never counted as destroyed.
type copyTracker struct {
	*simulation
	// destroyedRooms holds the time of the first such fault, by room index.
	destroyedRooms map[int]time.Duration
	storeLosses    map[int][]checker.StoreLoss
	hasEndedNode   bool
}

func newCopyTracker(s *simulation) *copyTracker {
	return &copyTracker{simulation: s, destroyedRooms: map[int]time.Duration{}, storeLosses: map[int][]checker.StoreLoss{}}
}

// ApplyFault implements harness.Cluster.
func (t *copyTracker) ApplyFault(name string, fault scenario.Fault) error {
	losesDisk := func(fault scenario.Fault) bool {
		return fault.Action == scenario.ActionWipe || fault.Action == scenario.ActionRollback
	}
	if !fault.Action.EndsProcess() || !slices.ContainsFunc(t.plan.Faults, losesDisk) {
		return t.simulation.ApplyFault(name, fault)
	}
	previousVersions := t.listLatestVersions()
	err := t.simulation.ApplyFault(name, fault)
	// While every node runs, each version that a client has seen must have a copy.
	t.hasEndedNode = t.hasEndedNode || t.processesByName[name].role == harness.RoleSFU
	for index, version := range t.listLatestVersions() {
		switch _, isDestroyed := t.destroyedRooms[index]; {
		case isDestroyed || version >= previousVersions[index]:
		case t.hasEndedNode:
			t.destroyedRooms[index] = t.getElapsed()
		default:
			t.storeLosses[index] = append(t.storeLosses[index], checker.StoreLoss{At: t.getElapsed(), HeldVersion: version})
		}
	}
	return err
}

// listLatestVersions returns, by room index, the highest roster version in the store or in a running node.
func (t *copyTracker) listLatestVersions() []uint64 {
	heldVersions := map[string]uint64{}
	for _, node := range t.nodes {
		if node.instance != nil {
			for _, room := range t.plan.Rooms {
				heldVersions[room.Name] = max(heldVersions[room.Name], node.instance.node.GetCopyVersion(room.Name))
			}
			status := node.instance.node.GetStatus()
			for _, room := range slices.Concat(status.OwnedRooms, status.StandbyRooms) {
				heldVersions[room.Name] = max(heldVersions[room.Name], room.RosterVersion)
			}
		}
	}
	versions := make([]uint64, len(t.plan.Rooms))
	for index, room := range t.plan.Rooms {
		// A disk from before a loss is no copy, since nothing proves it current. Only a node's report makes it one again.
		read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GetHeaderKey(room.Name)}}}
		versions[index] = heldVersions[room.Name]
		if entries := t.store.database.Apply(read).Entries[0]; len(entries) > 0 && entries[0].Revision > t.store.lossRevision {
			header, _ := schema.Decode[roster.Header](entries[0])
			versions[index] = max(versions[index], header.Version)
		}
	}
	return versions
}
