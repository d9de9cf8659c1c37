package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestLoadIsBalancedAndControlTrafficIsFlat(t *testing.T) {
	t.Parallel()
	smallImbalance, smallRate := measureCluster(t, 20, false)
	largeImbalance, largeRate := measureCluster(t, 60, false)
	if max(smallImbalance, largeImbalance) > 1.3 || largeRate > 1.1*smallRate {
		t.Fatalf("20 and 60 nodes: busiest over median %.2f and %.2f, expected at most 1.3; %.0f and %.0f messages a second, expected no growth",
			smallImbalance, largeImbalance, smallRate, largeRate)
	}
}

func TestOvercommittedStandbyIsRelievedByNewNode(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{MaxParticipants: 60})
	startSurge(c, "", slices.Repeat([]int{6}, 16), 5*time.Second, false)
	c.Loop.RunFor(7 * time.Second)
	c.Nodes[0].Kill()
	c.Loop.RunFor(3 * time.Second)
	c.Nodes[0].Restart()
	c.WaitUntil(15*time.Second, "both survivors can inherit from any peer", func() bool {
		return !slices.ContainsFunc(c.Nodes[1:], func(node *process) bool { return node.Node.GetStatus().Load.GetFreeCount() < 0 })
	})
}

func TestRepeatedFailuresDoNotConcentrateRooms(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5})
	clients := startSurge(c, "", slices.Repeat([]int{4}, 100), 2*time.Second, true)
	for range 6 {
		c.Loop.RunFor(10 * time.Second)
		counts := listParticipantCounts(c)
		if slices.Max(counts) > 120 {
			t.Fatalf("participant counts are %v, expected at most 1.2 times the 100 of four equal nodes", counts)
		}
		busiest := c.Nodes[slices.Index(counts, slices.Max(counts))]
		busiest.Kill()
		c.Loop.RunFor(2 * time.Second)
		busiest.Restart()
	}
	c.CheckRosters(clients...)
}

func TestLargeNodeSpreadsItsStandbysOverMorePeers(t *testing.T) {
	t.Parallel()
	const roomCount, roomSize, maxInheritedCount = 120, 6, 60
	c := controltest.New(t, controltest.Options{NodeCount: 25, GatewayCount: 1, MaxParticipants: 2000})
	// A gateway that reaches only one node places every room there.
	c.Gateways[0].SetBlockedPeers(c.Nodes[1:]...)
	c.Loop.RunFor(time.Second)
	clients := startSurge(c, "", slices.Repeat([]int{roomSize}, roomCount), 20*time.Second, true)
	c.Loop.RunFor(21 * time.Second)
	c.Gateways[0].SetBlockedPeers()
	c.Loop.RunFor(2 * time.Second)
	c.Nodes[0].Kill()
	c.Nodes = c.Nodes[1:]
	c.Loop.RunFor(time.Second)
	c.CheckRosters(clients...)
	if count := slices.Max(listParticipantCounts(c)); count == 0 || count > maxInheritedCount {
		t.Fatalf("one peer inherited %d of %d participants, expected at most %d", count, len(clients), maxInheritedCount)
	}
}

func TestSurgeDoesNotOverfillTheEmptiestNodes(t *testing.T) {
	t.Parallel()
	if imbalance := getImbalance(startPeak(t, 25, 20*time.Second)); imbalance > 1.3 {
		t.Fatalf("busiest over median is %.2f, expected at most 1.3", imbalance)
	}
}

func TestNodeGivesAwayRoomsThatOutgrewTheirPlacement(t *testing.T) {
	t.Parallel()
	const nodeCount, roomSize, grownSize = 12, 6, 18
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount})
	clients := startSurge(c, "", slices.Repeat([]int{roomSize}, 15*nodeCount), 5*time.Second, true)
	c.Loop.RunFor(20 * time.Second)
	if count := countHandovers(c); count > 0 {
		t.Fatalf("%d rooms of a balanced cluster have moved, expected none", count)
	}
	var callers []*client
	for _, status := range c.Nodes[0].Node.GetStatus().OwnedRooms[:6] {
		for range grownSize - roomSize {
			callers = append(callers, c.NewClient(status.Name).Start())
		}
	}
	c.Loop.RunFor(time.Second)
	if imbalance := getImbalance(c); imbalance < 1.5 {
		t.Fatalf("busiest over median is %.2f after the growth, expected at least 1.5", imbalance)
	}
	c.Loop.RunFor(30 * time.Second)
	if imbalance, count := getImbalance(c), countHandovers(c); imbalance > 1.3 || count > 6 {
		t.Fatalf("busiest over median is %.2f after %d moves, expected at most 1.3 after at most 6", imbalance, count)
	}
	c.CheckRosters(slices.Concat(clients, callers)...)
	checkSessionCount(t, callers, 1)
	checkTakeoverCount(t, c, 0)
}
