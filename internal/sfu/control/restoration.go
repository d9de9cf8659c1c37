package control

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/restoration"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// archiveSweepInterval spaces the scans for expired copies.
const archiveSweepInterval = 20 * time.Second

// observedStore remembers the latest failure of the store.
type observedStore struct {
	*restoration.Guard
	monitor *liveness.Monitor
	// failureTime and delayTime, that of the latest failure or late reply, are on the monitor's running clock.
	failureTime, delayTime eventloop.Time
	// resultTime, on the same clock, is that of the latest result. outageDuration sums the intervals that have ended in a failure, until creditOutage takes it.
	resultTime     eventloop.Time
	outageDuration time.Duration
	// awaitedLists is by gateway address.
	awaitedLists map[string]awaitedList
}

// hasRecentlyFailed reports a failure since the cleanup scan last sampled the store.
func (s *observedStore) hasRecentlyFailed() bool {
	return s.failureTime != 0 && s.monitor.GetRunningTime().Sub(s.failureTime) < cleanupInterval+time.Second
}

// wasRecentlyLate reports whether a partition may just have healed, so that connections to other nodes are still retransmitting.
func (s *observedStore) wasRecentlyLate() bool {
	return s.delayTime != 0 && s.monitor.GetRunningTime().Sub(s.delayTime) < maxBackoffPeriod+queryTimeout
}

func (s *observedStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	requestTime := s.monitor.GetRunningTime()
	s.Guard.Execute(transaction, func(result store.Result, err error) {
		now := s.monitor.GetRunningTime()
		if err != nil {
			s.failureTime = now
			s.outageDuration += now.Sub(cmp.Or(s.resultTime, requestTime))
		}
		s.resultTime = now
		if err != nil || now.Sub(requestTime) > maxProofDelay {
			s.delayTime = now
		}
		done(result, err)
	})
}

// openStore sets up the node's access to the store, and the archive from which it restores a lost one.
func (n *Node) openStore() {
	n.storePath = &storePath{Store: n.config.Store, node: n}
	guard := restoration.NewGuard(restoration.Config{
		Loop: n.loop, Store: n.storePath, Logger: n.logger, ListNodes: n.listKnownNodes, HandleLoss: n.restoreRooms,
		HasUnwrittenCopies: func() bool { return n.archive.HasUnwrittenCopies() },
	})
	n.store = &observedStore{Guard: guard, monitor: n.monitor, awaitedLists: map[string]awaitedList{}}
	n.archive = restoration.NewArchive(n.loop, n.logger, guard.GetUnguarded())
	n.loop.RunEvery(archiveSweepInterval, func() {
		n.archive.RemoveExpired(func(name string) bool { return n.getKnownOwner(name).Address != "" }, n.clock.GetLowerBound())
	})
	n.loop.RunEvery(copyCheckInterval, n.replenishCopies)
	n.loop.RunEvery(unwrittenCopyInterval, n.passOnUnwrittenCopies)
	n.copies = copyHandover{node: n}
}

func (n *Node) listKnownNodes() (addresses []string) {
	for _, node := range n.registry.ListNodes() {
		addresses = append(addresses, node.Address)
	}
	for _, peer := range n.monitor.ListPeers() {
		addresses = append(addresses, peer.Address)
	}
	return addresses
}

func (n *Node) restoreRooms() {
	n.clock.HandleLoss()
	for _, r := range n.rooms.ListValues() {
		if r.archiveRoster(); r.writer != nil {
			// The write fails if the store has a later state of the room, or a later room of its name.
			r.writer.StageHeader()
			r.rewriteDataLog()
		}
	}
	n.archive.RestoreAll()
}

func (n *Node) restoreRoom(name string) {
	if r := n.rooms.Get(name); r != nil {
		r.archiveRoster()
	}
	n.archive.RestoreRoom(name)
}

func (r *room) archiveRoster() {
	if r.writer != nil {
		r.node.store.RaiseFloor(r.writer.GetHeader().GetFloor())
		r.node.archive.PutCopy(r.writer.GetCopy())
	}
}

// reportLoss takes the finding that the store has an earlier state of the room than this node.
func (r *room) reportLoss() {
	r.archiveRoster()
	r.node.store.ReportLoss()
}

// takeRosterDelta sets message.Roster to the committed state that the standby has not been sent.
func (l *standbyLink) takeRosterDelta(message *wire.Replication) {
	if message.IsSnapshot {
		l.rosterCursor = roster.DeltaCursor{}
	}
	if writer := l.room.writer; writer != nil {
		if writer.HasUnsentChanges(l.rosterCursor) && writer.GetHeader().MemberCount == 0 {
			l.endSequence = message.Sequence
		}
		message.Roster = writer.TakeDelta(&l.rosterCursor)
	} else if inherited := l.room.node.archive.GetCopy(message.Room); inherited != nil && message.IsSnapshot {
		message.Roster = inherited.NewSnapshot()
	}
}
