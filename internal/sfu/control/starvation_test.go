package control_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// starveNode stalls a node as a contended virtual machine does: every 1.5 s on
// average, mostly for about 100 ms, and one time in 20 for longer than the shortest suspicion timeout.
func starveNode(c *cluster, node *process, random *rand.Rand) {
	c.Loop.RunAfter(time.Duration(random.ExpFloat64()*float64(1500*time.Millisecond)), func() {
		node.SetPaused(true)
		c.Loop.RunAfter(time.Duration(math.Exp(0.5*random.NormFloat64())*float64(100*time.Millisecond)), func() {
			node.SetPaused(false)
			starveNode(c, node, random)
		})
	})
}

func TestStarvedNodesCauseFewTakeoversAndNoRejoin(t *testing.T) {
	t.Parallel()
	const nodeCount, roomCount = 9, 36
	for _, starvedCount := range []int{3, nodeCount} {
		t.Run(fmt.Sprintf("%d starved", starvedCount), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{NodeCount: nodeCount, ZoneCount: 3})
			var clients []*client
			for index := range roomCount {
				clients = append(clients, c.StartRoom(fmt.Sprint(index), 2)...)
			}
			for index, node := range c.Nodes[:starvedCount] {
				starveNode(c, node, rand.New(rand.NewPCG(uint64(index), 5)))
			}
			c.Loop.RunFor(2 * time.Minute)
			if count := c.CountTakeovers(); count > roomCount/2 {
				t.Errorf("%d takeovers, expected at most %d", count, roomCount/2)
			}
			checkSessionCount(t, clients, 1)
		})
	}
}

func TestNearlyFullClusterMovesNoRefusedRoom(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, MaxParticipants: 100})
	for index := range 40 {
		c.StartRoom(fmt.Sprint(index), 2)
		c.Loop.RunFor(31 * time.Second)
	}
	owner, standby := c.GetRoles("0")
	// The owner's measured capacity falls below its load for a while.
	owner.Workers.CPUPerSession = 0.012
	c.Loop.RunFor(10 * time.Second)
	newcomer := c.NewClient("0").Start()
	c.Loop.RunFor(2 * time.Second)
	if count := standby.Node.GetStatus().HandoverCount; len(newcomer.Errors) == 0 || count != 0 {
		t.Fatalf("%d refusals and %d moves, expected a refusal and no move", len(newcomer.Errors), count)
	}
}
