package control_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var scheduleCount = flag.Uint64("schedules", 40, "number of random fault schedules")

// applyRandomFault starts one fault, and returns the function that ends it.
func applyRandomFault(c *cluster, random *rand.Rand) (undo func()) {
	processes := slices.Concat(c.Nodes, c.Gateways)
	p, other := processes[random.IntN(len(processes))], processes[random.IntN(len(processes))]
	switch kind := random.IntN(9); {
	case kind == 0:
		c.IsStoreDown = true
		return func() { c.IsStoreDown = false }
	case kind == 1:
		c.AreStoreRepliesLost = true
		return func() { c.AreStoreRepliesLost = false }
	case kind == 2 && p != other:
		p.SetBlockedPeers(other)
		return func() {
			if random.IntN(2) == 0 {
				p.ResetConnection(other)
			}
			p.SetBlockedPeers()
		}
	case kind == 3 && p.Node != nil:
		node := p.Node
		p.Run(func() { node.Drain(func() {}) })
		return p.Restart
	case kind == 4:
		p.SetIsolation(random.IntN(4) > 0, random.IntN(4) > 0)
		p.IsMediaBlocked = random.IntN(2) == 0
		return func() { p.SetIsolation(false, false); p.IsMediaBlocked = false }
	case kind == 5 || kind == 6:
		p.SetPaused(true)
		return func() { p.SetPaused(false) }
	default:
		p.Kill()
		return p.Restart
	}
}

// Overlapping faults, far denser than any real cluster's, must leave every
// client with the committed roster, media from the only owner, and a standby.
func TestRandomFaultSchedulesConverge(t *testing.T) {
	t.Parallel()
	// Past findings: an answer to another owner's offer, a lost echo, and two owners' offers of one generation.
	seeds := []uint64{4621, 7008, 2769}
	for seed := range *scheduleCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaultSchedule(t, seed, func(*cluster) {})
		})
	}
}

func runFaultSchedule(t *testing.T, seed uint64, prepare func(*cluster)) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 2))
	c := controltest.New(t, controltest.Options{NodeCount: 2 + random.IntN(4), ZoneCount: 1 + random.IntN(3), Seed: seed})
	c.StoreReplyJitter = time.Duration(seed%3) * 20 * time.Millisecond
	prepare(c)
	rooms := map[string][]*client{"0": c.StartRoom("0", 2), "1": c.StartRoom("1", 2), "2": nil}
	for range 100 {
		name := fmt.Sprint(random.IntN(len(rooms)))
		switch members := rooms[name]; {
		case random.IntN(5) == 0:
			undo := applyRandomFault(c, random)
			c.Loop.RunAfter(time.Duration(random.ExpFloat64()*float64(time.Second))%(5*time.Second), undo)
		case len(members) == 0 || random.IntN(6) == 0:
			rooms[name] = append(members, c.NewClient(name).Start())
		case random.IntN(8) == 0:
			members[0].Leave()
			rooms[name] = members[1:]
		default:
			member := members[random.IntN(len(members))]
			member.Publish(protocol.Publishing{Camera: random.IntN(2) == 0})
			member.SendData("text")
		}
		c.Loop.RunFor(time.Duration(random.IntN(200)) * time.Millisecond)
	}
	c.Loop.RunFor(25 * time.Second)
	for name, members := range rooms {
		checkConvergence(t, c, name, members)
	}
}

func checkConvergence(t *testing.T, c *cluster, name string, members []*client) {
	t.Helper()
	if count := len(c.ReadRoster(name).Members); count != len(members) {
		t.Fatalf("room %s has %d committed members, expected %d", name, count, len(members))
	}
	if len(members) == 0 {
		return
	}
	c.CheckRosters(members...)
	c.WaitUntilProtected(0, name, len(members))
	owner, _ := c.GetRoles(name)
	for _, member := range members {
		if member.GetMediaNode() != owner || member.GetPendingCount() > 0 {
			t.Fatalf("%s has %d unacknowledged requests, or no media from owner %s", member.Claims.Identity, member.GetPendingCount(), owner.Address)
		}
	}
}
