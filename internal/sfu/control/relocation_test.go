package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

const restartCapacity, restartRoomSize = 150, 2

// startLoadedCluster fills loadPercent of the cluster's capacity with protected calls.
func startLoadedCluster(t *testing.T, options controltest.Options, loadPercent int) (*cluster, []*client) {
	t.Helper()
	options.MaxParticipants = restartCapacity
	c := controltest.New(t, options)
	var clients []*client
	for index := range len(c.Nodes) * restartCapacity * loadPercent / 100 {
		member := c.NewClient(fmt.Sprint(index / restartRoomSize))
		member.Claims.SizeHint = restartRoomSize
		clients = append(clients, member.Start())
		c.Loop.RunFor(10 * time.Millisecond)
	}
	waitForMedia(t, c, 10*time.Second, clients)
	c.Loop.RunFor(3 * time.Second)
	return c, clients
}

// drainWithoutGap drains node, and checks that clients keep their media meanwhile.
func drainWithoutGap(t *testing.T, c *cluster, node *process, clients []*client) {
	t.Helper()
	isDrained := false
	node.Run(func() { node.Node.Drain(func() { isDrained = true }) })
	for deadline := c.Loop.Now().Add(15 * time.Second); !isDrained; c.Loop.RunFor(20 * time.Millisecond) {
		if waitForMedia(t, c, 40*time.Millisecond, clients); c.Loop.Now() > deadline {
			t.Fatal("the drain has not ended within 15 s")
		}
	}
}

func TestRollingRestartOverloadsNoNode(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		options     controltest.Options
		loadPercent int
		nodeIndexes []int
	}{
		"the empty node is the second standby": {controltest.Options{}, 60, []int{0, 1, 2}},
		"the empty node is in the same zone":   {controltest.Options{NodeCount: 4, ZoneCount: 2}, 60, []int{0, 2}},
		"the empty node is no standby":         {controltest.Options{NodeCount: 6, ZoneCount: 3}, 70, []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			c, clients := startLoadedCluster(t, testCase.options, testCase.loadPercent)
			for _, index := range testCase.nodeIndexes {
				drainWithoutGap(t, c, c.Nodes[index], clients)
				counts := listParticipantCounts(c)
				if slices.Max(counts) > restartCapacity {
					t.Fatalf("participant counts are %v after the drain of node %d, expected at most %d", counts, index, restartCapacity)
				}
				c.Nodes[index].Restart()
				c.Loop.RunFor(2 * time.Second)
			}
			checkTakeoverCount(t, c, 0)
			checkSessionCount(t, clients, 1)
			c.CheckRosters(clients...)
		})
	}
}

func TestOverloadedNodeMovesOnlyItsExcess(t *testing.T) {
	t.Parallel()
	c, clients := startLoadedCluster(t, controltest.Options{}, 50)
	for _, node := range c.Nodes[1:] {
		drainWithoutGap(t, c, node, clients)
	}
	for _, node := range c.Nodes[1:] {
		node.Restart()
	}
	c.Loop.RunFor(30 * time.Second)
	if counts := listParticipantCounts(c); counts[0] > restartCapacity || counts[0] <= restartCapacity-restartRoomSize {
		t.Fatalf("participant counts are %v, expected the first within one room below %d", counts, restartCapacity)
	}
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestRefusedRoomMovesToPeerThatIsNotItsFirstStandby(t *testing.T) {
	t.Parallel()
	c, clients := startLoadedCluster(t, controltest.Options{}, 60)
	drainWithoutGap(t, c, c.Nodes[0], clients)
	c.Nodes[0].Restart()
	c.Loop.RunFor(3 * time.Second)
	for index := range 10 {
		clients = append(clients, c.NewClient(fmt.Sprint(90+index)).Start())
	}
	waitForMedia(t, c, 5*time.Second, clients)
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestDrainWithoutStoreKeepsOverloadedStandbys(t *testing.T) {
	t.Parallel()
	c, clients := startLoadedCluster(t, controltest.Options{NodeCount: 4, ZoneCount: 2}, 60)
	drainWithoutGap(t, c, c.Nodes[0], clients)
	c.Nodes[0].Restart()
	c.Loop.RunFor(10 * time.Second)
	for _, node := range c.Nodes {
		node.IsStoreBlocked = true
	}
	node := c.Nodes[2]
	node.Run(func() { node.Node.Drain(func() {}) })
	waitForMedia(t, c, 3*time.Second, clients, node)
	checkSessionCount(t, clients, 1)
}

func TestRefusedJoinsDoNotOverloadNewNode(t *testing.T) {
	t.Parallel()
	for _, roomSize := range []int{6, 30} {
		t.Run(fmt.Sprint("rooms of ", roomSize), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 8, ZoneCount: 3, MaxParticipants: restartCapacity})
			drainWithoutGap(t, c, c.Nodes[0], nil)
			roomCount := 7 * 120 / roomSize
			for index := range roomCount * roomSize {
				member := c.NewClient(fmt.Sprint(index / roomSize))
				member.Claims.SizeHint = roomSize
				member.Start()
				c.Loop.RunFor(20 * time.Millisecond)
			}
			c.Loop.RunFor(5 * time.Second)
			c.Nodes[0].Restart()
			c.Loop.RunFor(300 * time.Millisecond)
			for index := range 2 * roomCount {
				c.NewClient(fmt.Sprint(index % roomCount)).Start()
			}
			for range 400 {
				c.Loop.RunFor(20 * time.Millisecond)
				if counts := listParticipantCounts(c); slices.Max(counts) > restartCapacity {
					t.Fatalf("participant counts are %v, expected at most %d", counts, restartCapacity)
				}
			}
			if counts := listParticipantCounts(c); counts[0] == 0 {
				t.Fatalf("participant counts are %v, expected a room on the first node", counts)
			}
			checkTakeoverCount(t, c, 0)
		})
	}
}

func TestNodeThatClaimsEveryRoomMovesItsExcess(t *testing.T) {
	t.Parallel()
	c, clients := startLoadedCluster(t, controltest.Options{}, 50)
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.Nodes[0].Restart()
	c.WaitUntil(20*time.Second, "the first node has every participant", func() bool {
		return c.Nodes[0].Node.GetStatus().Load.ParticipantCount == len(clients)
	})
	for _, node := range c.Nodes[1:] {
		node.Restart()
	}
	c.Loop.RunFor(30 * time.Second)
	if counts := listParticipantCounts(c); counts[0] > restartCapacity || counts[0] <= restartCapacity-restartRoomSize {
		t.Fatalf("participant counts are %v, expected the first within one room below %d", counts, restartCapacity)
	}
	waitForMedia(t, c, time.Second, clients)
	checkSessionCount(t, clients, 2)
	c.CheckRosters(clients...)
}

func TestExcessWaitsForPeersThatReachNoClient(t *testing.T) {
	t.Parallel()
	c, clients := startLoadedCluster(t, controltest.Options{}, 50)
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.Nodes[0].Restart()
	c.WaitUntil(20*time.Second, "the first node has every participant", func() bool {
		return c.Nodes[0].Node.GetStatus().Load.ParticipantCount == len(clients)
	})
	waitForMedia(t, c, 5*time.Second, clients)
	for _, node := range c.Nodes[1:] {
		node.Restart()
		node.IsMediaBlocked = true
	}
	checkMediaHolds(t, c, 30*time.Second, clients, c.Nodes[1])
	for _, node := range c.Nodes[1:] {
		node.IsMediaBlocked = false
	}
	c.WaitUntil(90*time.Second, "the first node is within its capacity", func() bool { return listParticipantCounts(c)[0] <= restartCapacity })
	waitForMedia(t, c, time.Second, clients)
	checkSessionCount(t, clients, 2)
}
