package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

const lossRoomCount = 5

// lossSchedule is a cluster with churn, and the history that its clients and admin reads have seen.
type lossSchedule struct {
	*cluster
	t      *testing.T
	random *rand.Rand
	// clients includes those that have left, and members does not. Both are by room.
	clients, members [lossRoomCount][]*client
}

func (s *lossSchedule) getSeenVersion(index int) (version uint64) {
	for _, client := range s.clients[index] {
		version = max(version, client.RosterVersion)
	}
	return version
}

// runChurn joins, updates and leaves, and fails on any read that is older than what a client had seen before it.
func (s *lossSchedule) runChurn(stepCount int, applyFault func()) {
	for range stepCount {
		index := s.random.IntN(lossRoomCount)
		switch members := s.members[index]; {
		case s.random.IntN(5) == 0:
			applyFault()
		case s.random.IntN(len(members)+2) == 0:
			added := s.NewClient(fmt.Sprint(index)).Start()
			s.clients[index], s.members[index] = append(s.clients[index], added), append(members, added)
		case len(members) == 0:
		case s.random.IntN(2) == 0:
			members[0].Leave()
			s.members[index] = members[1:]
		default:
			members[0].Publish(protocol.Publishing{Camera: s.random.IntN(2) == 0})
		}
		gateway, seenVersion := s.Gateways[s.random.IntN(len(s.Gateways))], s.getSeenVersion(index)
		gateway.Run(func() {
			gateway.Gateway.ReadRoster(fmt.Sprint(index), func(committed roster.Committed, err *protocol.Error) {
				if err == nil && committed.Version < seenVersion {
					s.t.Fatalf("%s read version %d of room %d, after a client saw version %d", gateway.Address, committed.Version, index, seenVersion)
				}
			})
		})
		s.Loop.RunFor(time.Duration(s.random.IntN(300)) * time.Millisecond)
	}
}

// applyTransientFault destroys no copy of a room.
func (s *lossSchedule) applyTransientFault() {
	p := s.Nodes[s.random.IntN(len(s.Nodes))]
	var undo func()
	switch s.random.IntN(5) {
	case 0:
		s.Gateways[1].Kill()
		undo = s.Gateways[1].Restart
	case 1, 2:
		p.SetPaused(true)
		undo = func() { p.SetPaused(false) }
	default:
		p.SetIsolation(s.random.IntN(4) > 0, s.random.IntN(4) > 0)
		p.IsMediaBlocked = s.random.IntN(2) == 0
		undo = func() { p.SetIsolation(false, false); p.IsMediaBlocked = false }
	}
	s.Loop.RunAfter(time.Duration(s.random.ExpFloat64()*float64(3*time.Second))%(12*time.Second), undo)
}

func (s *lossSchedule) checkHistory() {
	for index, clients := range s.clients {
		changes := s.ReadRoster(fmt.Sprint(index)).Changes
		for _, client := range clients {
			for _, change := range client.Changes {
				if !slices.Contains(changes, change) {
					s.t.Fatalf("%s saw %+v, which is not in the log %+v of room %d", client.Claims.Identity, change, changes, index)
				}
			}
		}
		checkConvergence(s.t, s.cluster, fmt.Sprint(index), s.members[index])
	}
}

// Every schedule leaves at least one copy of each committed change in some node's memory.
func TestRandomStoreLossesLoseNoChange(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			c := controltest.New(t, controltest.Options{NodeCount: 3 + random.IntN(4), ZoneCount: 1 + random.IntN(3), Seed: seed})
			c.StoreReplyJitter = time.Duration(seed%3) * 20 * time.Millisecond
			s := &lossSchedule{cluster: c, t: t, random: random}
			// A fault before the loss can leave a change on its owner alone, so such schedules kill no node.
			killCount, applyEarlyFault := random.IntN(3), func() {}
			if killCount == 0 {
				applyEarlyFault = s.applyTransientFault
			}
			// A second loss may return to a disk from before the first.
			images := []*memstore.Database{memstore.New()}
			for range 1 + random.IntN(2) {
				s.runChurn(30, applyEarlyFault)
				images = append(images, c.Database.Clone())
				s.runChurn(random.IntN(40), applyEarlyFault)
				c.IsStoreDown = true
				c.Loop.RunFor(100 * time.Millisecond)
				for _, index := range random.Perm(len(c.Nodes))[:killCount] {
					c.Loop.RunAfter(time.Duration(random.IntN(4000))*time.Millisecond, c.Nodes[index].Kill)
					c.Loop.RunAfter(time.Duration(4000+random.IntN(4000))*time.Millisecond, c.Nodes[index].Restart)
				}
				s.runChurn(5+random.IntN(30), s.applyTransientFault)
				loseStore(c, images[random.IntN(len(images))])
				s.runChurn(20, s.applyTransientFault)
				if killCount > 0 {
					break
				}
			}
			c.Loop.RunFor(30 * time.Second)
			s.checkHistory()
		})
	}
}
