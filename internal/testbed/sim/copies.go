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

// copyTracker is a harness.Cluster that notices when a fault destroys the last copy of a room's latest roster,
// or of its latest data messages.
// A copy that a server discards by itself is never counted as destroyed.
type copyTracker struct {
	*simulation
	// destroyedRooms holds the time of the first such fault, by room index.
	destroyedRooms    map[int]time.Duration
	storeLosses       map[int][]checker.StoreLoss
	destroyedMessages map[int][]checker.MessageLoss
	hasEndedNode      bool
}

func newCopyTracker(s *simulation) *copyTracker {
	return &copyTracker{
		simulation: s, destroyedRooms: map[int]time.Duration{}, storeLosses: map[int][]checker.StoreLoss{},
		destroyedMessages: map[int][]checker.MessageLoss{},
	}
}

// ApplyFault implements harness.Cluster.
func (t *copyTracker) ApplyFault(name string, fault scenario.Fault) error {
	losesDisk := func(fault scenario.Fault) bool {
		return fault.Action == scenario.ActionWipe || fault.Action == scenario.ActionRollback
	}
	if !fault.Action.EndsProcess() || !slices.ContainsFunc(t.plan.Faults, losesDisk) {
		return t.simulation.ApplyFault(name, fault)
	}
	previousVersions, previousIndexes := t.listLatestVersions(), t.listLatestIndexes()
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
	for index, heldIndex := range t.listLatestIndexes() {
		if t.hasEndedNode && heldIndex < previousIndexes[index] {
			loss := checker.MessageLoss{At: t.getElapsed(), HeldIndex: heldIndex, LastIndex: previousIndexes[index]}
			t.destroyedMessages[index] = append(t.destroyedMessages[index], loss)
		}
	}
	return err
}

// listLatestIndexes returns, by room index, the highest index of a data message in the store or in a running node.
func (t *copyTracker) listLatestIndexes() []uint64 {
	type storedEntry struct {
		Messages []roster.StoredMessage
		Summary  struct{ Last uint64 }
	}
	indexes := make([]uint64, len(t.plan.Rooms))
	for index, room := range t.plan.Rooms {
		for _, node := range t.nodes {
			if node.instance != nil {
				indexes[index] = max(indexes[index], node.instance.node.FindCopiedMessageIndex(room.Name))
			}
		}
		read := schema.NewPrefixOperation(store.Get, roster.GetMessagePrefix(room.Name))
		for _, entry := range t.store.database.Apply(store.Transaction{Then: []store.Operation{read}}).Entries[0] {
			if decoded, _ := schema.Decode[storedEntry](entry); entry.Revision > t.store.lossRevision {
				indexes[index] = max(indexes[index], decoded.Summary.Last)
				for _, message := range decoded.Messages {
					indexes[index] = max(indexes[index], message.Data.Index)
				}
			}
		}
	}
	return indexes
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
				if room.Section == 0 {
					heldVersions[room.Name] = max(heldVersions[room.Name], room.RosterVersion)
				}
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
