package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startClusterWithEmptyNode is startLoadedCluster followed by a drain and a restart of node 0.
func startClusterWithEmptyNode(t *testing.T, options controltest.Options, loadPercent int) *cluster {
	t.Helper()
	c, clients := startLoadedCluster(t, options, loadPercent)
	drainWithoutGap(t, c, c.Nodes[0], clients)
	c.Nodes[0].Restart()
	c.Loop.RunFor(2 * time.Second)
	return c
}

// checkCapacityDuringDrains drains nodes at once, and requires that no node exceeds restartCapacity for 20 s.
func checkCapacityDuringDrains(t *testing.T, c *cluster, nodes ...*process) {
	t.Helper()
	for _, node := range nodes {
		node.Run(func() { node.Node.Drain(func() {}) })
	}
	for range 200 {
		c.Loop.RunFor(100 * time.Millisecond)
		if counts := listParticipantCounts(c); slices.Max(counts) > restartCapacity {
			t.Fatalf("participant counts are %v, expected at most %d", counts, restartCapacity)
		}
	}
}

func TestDrainWithoutStoreOverloadsNoPeer(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "the replacement of a standby needs the store")
	c := startClusterWithEmptyNode(t, controltest.Options{NodeCount: 4, ZoneCount: 2}, 60)
	for _, node := range c.Nodes {
		node.IsStoreBlocked = true
	}
	checkCapacityDuringDrains(t, c, c.Nodes[2])
}

func TestSimultaneousDrainsOverloadNoPeer(t *testing.T) {
	t.Parallel()
	c := startClusterWithEmptyNode(t, controltest.Options{NodeCount: 6, ZoneCount: 3}, 60)
	checkCapacityDuringDrains(t, c, c.Nodes[1], c.Nodes[4])
}

func TestDrainOfAWholeZoneOverloadsNoPeer(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 2, 7} {
		c := startClusterWithEmptyNode(t, controltest.Options{NodeCount: 6, ZoneCount: 2, Seed: seed}, 40)
		checkCapacityDuringDrains(t, c, c.Nodes[1], c.Nodes[3], c.Nodes[5])
	}
}
