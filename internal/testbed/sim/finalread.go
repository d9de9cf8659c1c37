package sim

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/protocol"
)

// readRetryDelay spaces the reads by which waitForRestoration asks the gateways.
const readRetryDelay = 100 * time.Millisecond

func (s *simulation) readFinalRosters(pool *threadPool) (rosters []checker.FinalRoster) {
	isReadable := !s.store.hasLostData || s.waitForRestoration(pool)
	hasNoFault := func(process *process) bool { return process.fault == "" }
	canServe := slices.ContainsFunc(s.gateways, hasNoFault) && slices.ContainsFunc(s.nodes, hasNoFault)
	for _, room := range s.plan.Rooms {
		rosters = append(rosters, harness.ReadFinalRoster(room, s.getElapsed, func(transaction store.Transaction) (store.Result, error) {
			if !isReadable && (canServe || !s.store.isAvailable()) {
				return store.Result{}, harness.ErrNotRestored
			}
			return s.store.database.Apply(transaction), nil
		}))
	}
	return rosters
}

// waitForRestoration runs the servers, without the clients, until the first instant at which a gateway serves a roster.
func (s *simulation) waitForRestoration(pool *threadPool) (isServed bool) {
	for _, partition := range s.partitions {
		partition.haveClientsEnded = true
		for _, shard := range partition.shards {
			shard.outbox = nil
		}
	}
	requestRoster := func() {
		for _, process := range s.gateways {
			if i := process.instance; i != nil {
				i.handleInput(func() {
					i.gateway.ReadRoster(s.plan.Rooms[0].Name, func(_ roster.Committed, err *protocol.Error) { isServed = isServed || err == nil })
				})
			}
		}
	}
	requestRoster()
	s.scheduler.RunEvery(readRetryDelay, requestRoster)
	for end := s.scheduler.Now().Add(harness.RestorationTimeout); !isServed && s.scheduler.Now() < end; {
		s.runWindow(pool, s.scheduler.Now().Add(s.window))
	}
	return isServed
}
