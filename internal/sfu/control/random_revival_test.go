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

const revivalRoomCount = 3

// revivalSchedule pauses nodes while their rooms change and end, and then loses the store together with other nodes.
type revivalSchedule struct {
	*cluster
	t      *testing.T
	random *rand.Rand
	// clients includes those that have left.
	clients []*client
	paused  []*process
	// longPaused were paused for longer than a dropped holder keeps its copy.
	longPaused []*process
	images     []*memstore.Database
}

func (s *revivalSchedule) listRunningNodes() []*process {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *process) bool { return slices.Contains(s.paused, node) })
}

func (s *revivalSchedule) drawRunningNode() *process {
	running := s.listRunningNodes()
	return running[s.random.IntN(len(running))]
}

func (s *revivalSchedule) joinRoom(name string) {
	member := s.NewClient(name)
	member.SilenceTimeout = time.Second
	s.clients = append(s.clients, member.Start())
}

func (s *revivalSchedule) runStep() {
	name := fmt.Sprint(s.random.IntN(revivalRoomCount))
	index := slices.IndexFunc(s.clients, func(member *client) bool { return member.Claims.Room == name && member.IsConfirmed() })
	switch kind := s.random.IntN(12); {
	case kind < 2 && len(s.paused) < min(2, len(s.Nodes)-1):
		node := s.drawRunningNode()
		node.SetPaused(true)
		s.paused = append(s.paused, node)
	case kind == 2:
		s.images = append(s.images, s.Database.Clone())
	case kind == 3:
		node := s.drawRunningNode()
		stopNodes(s.cluster, node)
		node.Restart()
	case kind < 6 || index < 0:
		s.joinRoom(name)
	case kind < 8:
		s.clients[index].Leave()
	default:
		s.requestRemoval(s.clients[index], kind < 10)
	}
	s.Loop.RunFor(time.Duration(s.random.ExpFloat64() * float64(2*time.Second)))
}

func (s *revivalSchedule) requestRemoval(member *client, endsRoom bool) {
	target, ignore := s.Gateways[0], controltest.MapPending(func(*protocol.Error) {})
	target.Run(func() {
		if endsRoom {
			target.Gateway.EndRoom(member.Claims.Room, ignore)
		} else {
			target.Gateway.RemoveMember(member.Claims.Room, member.Claims.Identity, ignore)
		}
	})
}

// getHeldVersion returns the latest version of room in the memory of node.
func getHeldVersion(node *process, room string) uint64 {
	status, _ := node.FindRoom(room)
	return max(status.RosterVersion, node.Node.GetCopyVersion(room))
}

// hasLaggingHolder reports whether a paused holder lacks a change. Nothing proves its copy outdated until it is dropped.
func (s *revivalSchedule) hasLaggingHolder() bool {
	for index := range revivalRoomCount {
		name := fmt.Sprint(index)
		if slices.ContainsFunc(s.paused, func(node *process) bool {
			return getHeldVersion(node, name) < s.ReadRoster(name).Version && s.HasGrant(name, node)
		}) {
			return true
		}
	}
	return false
}

// crashProcesses leaves either every gateway or one running node.
func (s *revivalSchedule) crashProcesses() {
	candidates := s.listRunningNodes()
	if s.random.IntN(2) == 0 {
		survivor := s.drawRunningNode()
		candidates = slices.DeleteFunc(append(candidates, s.Gateways...), func(p *process) bool { return p == survivor })
	}
	for _, p := range candidates {
		if s.random.IntN(4) > 0 {
			p.Restart()
		}
	}
}

// checkLoss expects each room to continue with exactly its members if a node has its latest version, and else to end.
func (s *revivalSchedule) checkLoss() {
	s.Loop.RunFor(8 * time.Second)
	s.IsStoreDown = true
	previousID, image := s.ReadGeneration().ID, s.images[s.random.IntN(len(s.images))]
	var previous []roster.Committed
	for index := range revivalRoomCount {
		previous = append(previous, s.ReadRoster(fmt.Sprint(index)))
	}
	if !s.hasLaggingHolder() {
		s.crashProcesses()
	}
	for _, node := range s.paused {
		if s.random.IntN(4) > 0 {
			resetAllConnections(s.cluster, node)
		}
	}
	hasCopy := make([]bool, revivalRoomCount)
	for index := range hasCopy {
		hasCopy[index] = slices.ContainsFunc(s.Nodes, func(node *process) bool {
			name, version := fmt.Sprint(index), previous[index].Version
			return version > 0 && getHeldVersion(node, name) == version &&
				(!slices.Contains(s.longPaused, node) || s.HasGrant(name, node))
		})
	}
	// A different ID makes the loss visible even if the image is recent.
	image.ID = s.Database.ID + 1
	loseStore(s.cluster, image)
	for _, node := range s.paused {
		node.SetPaused(false)
	}
	s.paused, s.longPaused = nil, nil
	s.WaitUntil(5*time.Second, "the next generation is open", func() bool {
		record := s.ReadGeneration()
		return record.Replaces(previousID) && !record.IsWaiting
	})
	for index, committed := range previous {
		actual := s.ReadRoster(fmt.Sprint(index)).Members
		if !slices.Equal(actual, committed.Members) && (hasCopy[index] || len(actual) > 0) {
			s.t.Fatalf("room %d has the members %+v with hasCopy %t, expected %+v", index, actual, hasCopy[index], committed.Members)
		}
	}
}

func TestRandomStoreLossesReviveNobody(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			c := controltest.New(t, controltest.Options{NodeCount: 2 + random.IntN(4), ZoneCount: 1 + random.IntN(3), Seed: seed})
			s := &revivalSchedule{cluster: c, t: t, random: random, images: []*memstore.Database{memstore.New()}}
			for index := range 2 * revivalRoomCount {
				s.joinRoom(fmt.Sprint(index % revivalRoomCount))
			}
			c.Loop.RunFor(time.Second)
			for range 1 + random.IntN(2) {
				stepCount := 2 + random.IntN(16)
				// Ended rooms are deleted and copies expire in this delay, so a later join reuses a name.
				delayIndex := random.IntN(12 * stepCount)
				for index := range stepCount {
					if s.runStep(); index == delayIndex {
						c.Loop.RunFor(roster.Retention + 2*time.Minute)
						s.longPaused = slices.Clone(s.paused)
					}
				}
				s.checkLoss()
			}
		})
	}
}
