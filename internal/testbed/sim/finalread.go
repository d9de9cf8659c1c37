package sim

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/sim/servers"
	"github.com/curvato/steadycall/protocol"
)

// readRetryDelay spaces the reads by which waitForRestoration asks the gateways.
const readRetryDelay = 100 * time.Millisecond

func (s *simulation) readFinalRosters(pool *threadPool) (rosters []checker.FinalRoster) {
	isReadable := !s.HasLostData || s.waitForRestoration(pool)
	hasNoFault := func(process *servers.Process) bool { return !process.HasFault() }
	canServe := slices.ContainsFunc(s.gateways, hasNoFault) && slices.ContainsFunc(s.nodes, hasNoFault)
	for _, room := range s.plan.Rooms {
		rosters = append(
			rosters,
			harness.ReadFinalRoster(room, s.getElapsed, func(transaction store.Transaction) (store.Result, error) {
				if !isReadable && (canServe || !s.HasQuorum()) {
					return store.Result{}, harness.ErrNotRestored
				}
				return s.Database.Apply(transaction), nil
			}),
		)
	}
	return rosters
}

// waitForRestoration runs the servers, without the clients, until the first instant at which a gateway serves a roster.
func (s *simulation) waitForRestoration(pool *threadPool) (isServed bool) {
	for _, shard := range s.shards {
		shard.outbox, shard.haveClientsEnded = nil, true
	}
	requestRoster := func() {
		for _, process := range s.gateways {
			if i := process.Instance; i != nil {
				i.Post(func() {
					i.Gateway.ReadRoster(
						s.plan.Rooms[0].Name,
						func(_ roster.Committed, err *protocol.Error) { isServed = isServed || err == nil },
					)
				})
			}
		}
	}
	requestRoster()
	s.Loop.RunEvery(readRetryDelay, requestRoster)
	for end := s.Loop.Now().Add(harness.RestorationTimeout); !isServed && s.Loop.Now() < end; {
		s.runWindow(pool, s.Loop.Now().Add(s.window))
	}
	return isServed
}
