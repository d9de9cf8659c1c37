package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/eventloop"
)

// registrationDelay lets the registry's watch show a write before it counts as lost.
const registrationDelay = 10 * roster.RetryInterval

func (n *Node) isRegistered() bool {
	record := n.registry.GetNode(n.self.Address)
	return record != nil && record.Incarnation == n.self.Incarnation
}

func (n *Node) handleRegistryChange([]*registry.Node) {
	n.registerSelf()
	n.peers.isOrderStale = true
	// A large cluster changes often, and waits for the next maintenance.
	if len(n.peers.candidates) < minPeerCount {
		n.peers.updateWatches()
	}
	for _, candidate := range n.peers.candidates {
		record, peer := n.registry.GetNode(candidate.Address), n.monitor.GetPeer(candidate.Address)
		if record != nil && peer.Incarnation != record.Incarnation && (peer.IsClosed || peer.GetDelay() == 0) {
			peer.SendHeartbeat()
		}
	}
}

// registerSelf writes the node's record whenever the registry lacks it.
func (n *Node) registerSelf() {
	if n.isRegistering || n.isRegistered() || n.drain != nil {
		return
	}
	n.isRegistering = true
	n.store.Execute(n.registry.NewPutTransaction(n.self), func(_ store.Result, err error) {
		if err != nil {
			n.logger.Warn("registration failed", "error", err)
		}
		n.loop.RunAfter(registrationDelay, func() {
			n.isRegistering = false
			n.registerSelf()
		})
	})
}

// observedStore remembers the latest failure of the store, and notices when it loses data.
type observedStore struct {
	store.Store
	monitor *liveness.Monitor
	// handleReconnection is called after a new snapshot of a watch, and after a loss of data.
	handleReconnection func()
	// revision is the highest seen since lossTime.
	revision int64
	// The times are on the monitor's running clock.
	failureTime, lossTime eventloop.Time
}

// hasRecentlyFailed reports a failure since the cleanup scan last sampled the store.
func (s *observedStore) hasRecentlyFailed() bool {
	return s.failureTime != 0 && s.monitor.GetRunningTime().Sub(s.failureTime) < cleanupInterval+time.Second
}

// isBeingRestored reports whether the store has just lost data that the rooms' owners will write back.
func (s *observedStore) isBeingRestored() bool {
	return s.lossTime != 0 && s.monitor.GetRunningTime().Sub(s.lossTime) < restorationDelay
}

func (s *observedStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	knownRevision := s.revision
	s.Store.Execute(transaction, func(result store.Result, err error) {
		switch {
		case err != nil:
			s.failureTime = s.monitor.GetRunningTime()
		case result.Revision < knownRevision:
			s.revision, s.lossTime = result.Revision, s.monitor.GetRunningTime()
			s.handleReconnection()
		default:
			s.revision = max(s.revision, result.Revision)
		}
		done(result, err)
	})
}

func (s *observedStore) Watch(prefix string, handle func(store.WatchEvent)) (cancel func()) {
	return s.Store.Watch(prefix, func(event store.WatchEvent) {
		if event.IsSnapshot {
			s.handleReconnection()
		}
		handle(event)
	})
}
