package control

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/lookup"
)

// archiveSweepInterval spaces the scans for expired copies.
const archiveSweepInterval = 20 * time.Second

// observedStore remembers the latest failure of the store.
type observedStore struct {
	*generation.Guard
	relay   *storeRelay
	monitor *liveness.Monitor
	// failureTime and delayTime, that of the latest failure or late reply, are on the monitor's running clock.
	failureTime, delayTime eventloop.RunningTime
	// resultTime, on the same clock, is that of the latest result. outageDuration sums the intervals that have ended in a failure, until creditOutage takes it.
	resultTime     eventloop.RunningTime
	outageDuration time.Duration
}

// hasRecentlyFailed reports a failure since the cleanup scan last sampled the store.
func (s *observedStore) hasRecentlyFailed() bool {
	return s.failureTime != 0 && s.monitor.GetRunningTime().Sub(s.failureTime) < cleanup.Interval+time.Second
}

// WasRecentlyLate reports whether a partition may just have healed, so that connections to other nodes are still retransmitting.
func (s *observedStore) WasRecentlyLate() bool {
	return s.delayTime != 0 && s.monitor.GetRunningTime().Sub(s.delayTime) < detector.MaxBackoffPeriod+lookup.QueryTimeout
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
		if err != nil || now.Sub(requestTime) > detector.MaxProofDelay {
			s.delayTime = now
		}
		done(result, err)
	})
}

// openStore sets up the node's access to the store, and the archive that it reports after a loss.
func (n *Node) openStore() {
	n.storePath = &storePath{Store: n.config.Store, node: n}
	relay := newStoreRelay(n.storePath)
	n.store = &observedStore{relay: relay, monitor: n.monitor, Guard: generation.NewGuard(generation.Config{
		Loop: n.loop, Store: relay, Seed: n.self.Incarnation, Logger: n.logger,
		ExpectsData: n.config.ExpectsData, ListRecords: n.listNodeRecords, Reporter: generationReporter{n},
	})}
	n.archive = generation.NewArchive(n.loop, n.logger)
	n.loop.RunEvery(archiveSweepInterval, func() {
		n.archive.RemoveExpired(n.store, func(name string) bool { return n.getKnownOwner(name).Address != "" })
	})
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
	n.clock.HandleLoss()
	for _, r := range n.rooms.ListValues() {
		if r.archiveRoster(); r.roster.GetWriter() != nil {
			// The write fails if the store has a later state of the room, or a later room of its name.
			r.roster.GetWriter().StageHeader()
			r.roster.RewriteDataLog()
		}
	}
	n.archive.StartReport(target, done)
}

func (n generationReporter) WriteReport(target store.Store, generationID string, done func(error)) {
	n.self.Generation = generationID
	record := n.self
	if n.isExiting {
		record.State = registry.StateRetired
	} else if n.drain != nil && !n.drain.needsRegistration() {
		record.State = registry.StateInactive
	}
	registry.WriteRecord(target, record, done)
}

func (n generationReporter) HandleOpen(hasMissed bool) {
	n.clock.HandleLoss()
	if n.archive.EndReport(); hasMissed {
		n.startIncarnation()
		n.registerSelf()
	}
	for r := range n.rooms.IterateValues() {
		r.roster.HandleNewGeneration()
	}
}
