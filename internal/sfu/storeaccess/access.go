// Package storeaccess is a node's access to the store. It remembers recent failures and delays,
// and tells a fault of the node's own path to the store from an outage.
//
// Invariants:
//   - It never repeats a transaction, and reports a result only if the store has given it.
//   - A node is isolated only while its transactions fail, and a peer has reached the store since they began to.
//   - A transaction goes through a peer only while the node is isolated.
package storeaccess

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/lookup"
)

// Config configures an Access. The embedded Store is the direct connection.
type Config struct {
	generation.Config
	Monitor *liveness.Monitor
	Network wire.Network
}

// Access is a generation.Guard that observes its transactions.
type Access struct {
	*generation.Guard
	path    *storePath
	relay   *storeRelay
	monitor *liveness.Monitor
	// failureTime and delayTime, that of the latest failure or late reply, are on the monitor's running clock.
	failureTime, delayTime eventloop.RunningTime
	// resultTime, on the same clock, is that of the latest result.
	// outageDuration sums the intervals that have ended in a failure.
	resultTime     eventloop.RunningTime
	outageDuration time.Duration
}

// New returns the Access of one process.
func New(config Config) *Access {
	s := &Access{monitor: config.Monitor, path: &storePath{Store: config.Store, config: &config}}
	s.relay = newStoreRelay(s.path)
	guardConfig := config.Config
	guardConfig.Store = s.relay
	s.Guard = generation.NewGuard(guardConfig)
	return s
}

// HasRecentlyFailed reports a failure since the cleanup scan last sampled the store.
func (s *Access) HasRecentlyFailed() bool {
	return s.failureTime != 0 && s.monitor.GetRunningTime().Sub(s.failureTime) < cleanup.Interval+time.Second
}

// WasRecentlyLate reports whether a partition may just have healed, so that connections to other nodes are still
// retransmitting.
func (s *Access) WasRecentlyLate() bool {
	return s.delayTime != 0 && s.monitor.GetRunningTime().Sub(s.delayTime) < detector.MaxBackoffPeriod+lookup.QueryTimeout
}

// Execute implements store.Store.
func (s *Access) Execute(transaction store.Transaction, done func(store.Result, error)) {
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

// TakeOutageDuration returns for how long transactions have failed since the previous call.
func (s *Access) TakeOutageDuration() time.Duration {
	duration := s.outageDuration
	s.outageDuration = 0
	return duration
}

// IsFailing reports whether the latest transaction has failed.
func (s *Access) IsFailing() bool { return s.path.failureStartTime != 0 }

// GetOutageDuration returns for how long every transaction has failed, or 0. It is also 0 once a peer reaches the store
// again: the node then reconnects, or becomes isolated.
func (s *Access) GetOutageDuration() time.Duration {
	if !s.IsFailing() || slices.ContainsFunc(s.monitor.ListPeers(), s.path.hasLaterReply) {
		return 0
	}
	return s.path.config.Loop.Now().Sub(s.path.failureStartTime)
}

// IsUnstable reports whether transactions have failed or been slow for much of the recent time.
func (s *Access) IsUnstable() bool { return s.path.isUnstable() }

// IsIsolated reports whether the store serves other nodes, and not this one.
func (s *Access) IsIsolated() bool { return s.path.isIsolated }

// GetIsolationAge returns the running time for which IsIsolated has held. It is meaningless otherwise.
func (s *Access) GetIsolationAge() time.Duration {
	return s.monitor.GetRunningTime().Sub(s.path.peerProofTime) - storeIsolationTimeout
}

// CheckIsolation probes a store that has failed, and compares the result with the peers'.
func (s *Access) CheckIsolation() {
	s.path.checkIsolation()
	s.relay.pollWatchesIfDue()
}

// ReportLoad sets the fields of load that describe the store.
func (s *Access) ReportLoad(load *wire.Load) { s.path.reportLoad(load) }

// ReadProbeKey samples the store, while the generation waits too. The reply reveals a loss before done is called.
func (s *Access) ReadProbeKey(done func(error)) {
	s.GetUnguarded().Execute(newProbeRead(), func(_ store.Result, err error) { done(err) })
}

// HandleRequest runs a transaction for the isolated peer at address.
func (s *Access) HandleRequest(address string, request *wire.StoreRequest) {
	s.relay.handleRequest(address, request)
}

// HandleReply takes a peer's result of such a request.
func (s *Access) HandleReply(reply *wire.StoreReply) { s.relay.handleReply(reply) }
