package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/storeaccess"
)

// archiveSweepInterval spaces the scans for expired copies.
const archiveSweepInterval = 20 * time.Second

// openStore sets up the node's access to the store, and the archive that it reports after a loss.
func (n *Node) openStore() {
	n.store = storeaccess.New(storeaccess.Config{Monitor: n.monitor, Network: n.config.Network, Config: generation.Config{
		Loop: n.loop, Store: n.config.Store, Seed: n.self.Incarnation, Logger: n.logger,
		ExpectsData: n.config.ExpectsData, ListRecords: n.listNodeRecords, Reporter: generationReporter{n},
	}})
	n.archive = generation.NewArchive(n.loop, n.logger)
	n.loop.RunEvery(archiveSweepInterval, func() {
		n.archive.RemoveExpired(n.store, n.clock.GetLowerBound(), n.isRoomHeld)
	})
	n.loop.RunEvery(generation.ReportRepeatInterval, func() { n.archive.RepeatReport(n.mayHaveFailed) })
}

// mayHaveFailed is false for this node, and for a process that is known to run.
func (n *Node) mayHaveFailed(owner roster.Grant) bool {
	peer := n.monitor.GetPeer(owner.Address)
	isRunning := peer != nil && peer.IsUp(detector.StandbyTimeout) && peer.Incarnation == owner.Incarnation
	return !isRunning && owner.Address != n.self.Address
}

// listNodeRecords includes the exits that were announced while the store was down.
func (n *Node) listNodeRecords() (records []*registry.Node, isWhole bool) {
	if n.registry == nil {
		return nil, false
	}
	records = n.registry.ListRecords()
	for index, record := range records {
		if n.retirements.IsRetired(record.GetProcess()) {
			records[index] = new(*record)
			records[index].State = registry.StateRetired
		}
	}
	return records, n.registry.IsWhole()
}

// mergePeerStatus takes the status in a peer's heartbeat reply. A peer that has restarted on an empty store knows no other node.
func (n *Node) mergePeerStatus(address string, status wire.StoreStatus) {
	if isPeerBehind := n.store.MergeStatus(status); isPeerBehind {
		n.send(address, &wire.Envelope{StoreStatus: new(n.store.GetStatus())})
	}
}

// generationReporter implements generation.Reporter.
type generationReporter struct{ *Node }

func (n generationReporter) WriteCopies(target roster.ReportTarget, done func()) {
	target.Address = n.self.Address
	n.clock.HandleLoss()
	n.archive.RemoveExpiredRosters(n.isRoomHeld)
	n.payloads.EndReport()
	owner := generation.Owner{Rooms: n.listOwnedRooms(), Refresh: func(room string) {
		if r := n.rooms.Get(room); r != nil {
			r.archiveRoster()
		}
	}}
	n.archive.StartReport(target, owner, func() { n.payloads.StartReport(target, done) })
}

func (n generationReporter) WriteReport(target store.Store, generationID string, done func(error)) {
	n.self.Generation = generationID
	record := n.self
	if n.isExiting {
		record.State = registry.StateRetired
	} else if !n.moves.NeedsRegistration() {
		record.State = registry.StateInactive
	}
	registry.WriteRecord(target, record, done)
}

func (n generationReporter) HandleOpen(hasMissed bool) {
	n.dataKeys.HandleLoss()
	n.clock.HandleLoss()
	n.payloads.EndReport()
	if n.archive.EndReport(); hasMissed {
		n.startIncarnation()
		n.registerSelf()
	}
	for r := range n.rooms.IterateValues() {
		if writer := r.roster.GetWriter(); writer != nil {
			r.continueHistory(writer.GetHeader())
		}
	}
}

func (n *Node) listOwnedRooms() (names []string) {
	for r := range n.rooms.IterateValues() {
		names = append(names, r.key.Name)
	}
	return names
}

// continueHistory brings the room into the open generation. header is the last one from before it.
func (r *ownedRoom) continueHistory(header roster.Header) {
	n, writer := r.node, r.roster.GetWriter()
	n.store.ContinueHistory(header, func(history roster.History, err error) {
		switch {
		case r.isClosed:
		case err != nil:
			n.loop.RunAfter(roster.RetryInterval, func() { r.continueHistory(header) })
		case history.Generation != writer.GetStagedHistory().Generation:
			r.roster.ContinueHistory(history)
		}
	})
}

func (n generationReporter) NeedsTombstone(tombstone roster.Tombstone) bool {
	if tombstone.Address != n.self.Address {
		return true
	}
	if r := n.rooms.Get(tombstone.Room); r != nil && r.roster.GetWriter() != nil {
		return tombstone.Supersedes(r.roster.GetWriter().GetHeader())
	}
	copied := n.archive.GetCopy(tombstone.Room)
	return copied != nil && tombstone.Supersedes(copied.Header)
}
