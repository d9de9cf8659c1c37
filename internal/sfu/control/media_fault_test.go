package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startPairs returns the clients of roomCount calls of two, which join 100 ms apart.
func startPairs(c *cluster, prefix string, roomCount int) (clients []*client) {
	for index := range roomCount {
		clients = append(clients, c.NewClient(fmt.Sprint(prefix, index)).Start(), c.NewClient(fmt.Sprint(prefix, index)).Start())
		c.Loop.RunFor(100 * time.Millisecond)
	}
	return clients
}

func startThreeZonesWithPairs(t *testing.T) (*cluster, []*client) {
	c := controltest.New(t, controltest.Options{ZoneCount: 3, Seed: *clusterSeed})
	clients := startPairs(c, "call-", 9)
	c.Loop.RunFor(3 * time.Second)
	return c, clients
}

func waitForReadiness(c *cluster, timeout time.Duration, node *process, isExpectedReady bool) {
	c.WaitUntil(timeout, fmt.Sprintf("the readiness of %s is %t", node.Address, isExpectedReady), func() bool { return node.Node.GetStatus().IsReady == isExpectedReady })
}

// checkReadinessHolds runs the cluster for duration, in which each of nodes must keep the expected readiness.
func checkReadinessHolds(t *testing.T, c *cluster, duration time.Duration, isExpectedReady bool, nodes ...*process) {
	t.Helper()
	for elapsed := time.Duration(0); elapsed < duration; elapsed += 200 * time.Millisecond {
		c.Loop.RunFor(200 * time.Millisecond)
		for _, node := range nodes {
			if node.Node.GetStatus().IsReady != isExpectedReady {
				t.Fatalf("the readiness of %s is %t after %s, expected %t", node.Address, !isExpectedReady, elapsed, isExpectedReady)
			}
		}
	}
}

func checkNoRoomHasMoved(t *testing.T, c *cluster) {
	t.Helper()
	for _, node := range c.Nodes {
		if moves := node.Node.GetStatus().RecentTakeovers; len(moves) > 0 {
			t.Fatalf("%s has received rooms, expected none: %+v", node.Address, moves)
		}
	}
}

func TestNodeWithMediaFaultIsOutOfServiceUntilRepaired(t *testing.T) {
	t.Parallel()
	for _, fault := range []struct {
		name          string
		isBeforeCalls bool
		setActive     func(node *process, isActive bool)
	}{
		{"firewall before the calls", true, func(node *process, isActive bool) { node.IsMediaBlocked = isActive }},
		{"firewall during the calls", false, func(node *process, isActive bool) { node.IsMediaBlocked = isActive }},
		{"outbound firewall before the calls", true, func(node *process, isActive bool) { node.IsEgressBlocked = isActive }},
		{"loss", false, func(node *process, isActive bool) { node.MediaLoss = map[bool]float64{true: 0.25}[isActive] }},
	} {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{ZoneCount: 3, Seed: *clusterSeed})
			faulty := c.Nodes[0]
			fault.setActive(faulty, fault.isBeforeCalls)
			clients := startPairs(c, "call-", 9)
			c.Loop.RunFor(2 * time.Second)
			fault.setActive(faulty, true)
			waitForMedia(t, c, 6*time.Second, clients, faulty)
			waitForReadiness(c, 6*time.Second, faulty, false)
			checkReadinessHolds(t, c, 90*time.Second, false, faulty)
			later := startPairs(c, "later-", 9)
			waitForMedia(t, c, time.Second, later, faulty)
			checkSessionCount(t, later, 1)
			checkReadinessHolds(t, c, time.Second, true, c.Nodes[1:]...)
			fault.setActive(faulty, false)
			waitForReadiness(c, 10*time.Second, faulty, true)
		})
	}
}

// A stateful firewall keeps the established flows.
func TestNodeThatOnlyNewClientsCannotReachGivesUpItsRooms(t *testing.T) {
	t.Parallel()
	c, clients := startThreeZonesWithPairs(t)
	faulty := c.Nodes[0]
	var newcomers []*client
	for index := range 9 {
		newcomers = append(newcomers, c.NewClient(fmt.Sprint("call-", index)).Start())
	}
	faulty.BlockedClients = newcomers
	c.Loop.RunFor(5 * time.Second)
	for _, newcomer := range newcomers {
		if newcomer.GetMediaNode() == nil {
			newcomer.RequestRejoin()
		}
	}
	waitForReadiness(c, 3*time.Second, faulty, false)
	waitForMedia(t, c, 5*time.Second, slices.Concat(clients, newcomers), faulty)
	checkSessionCount(t, clients, 1)
	checkReadinessHolds(t, c, 50*time.Second, false, faulty)
}

func TestOneClientThatAvoidsANodeMovesNothing(t *testing.T) {
	t.Parallel()
	c, _ := startThreeZonesWithPairs(t)
	node := c.Nodes[0]
	for _, status := range node.Node.GetStatus().OwnedRooms {
		device := c.NewClient(status.Name)
		device.Claims.Identity = "one person"
		node.BlockedClients = append(node.BlockedClients, device.Start())
	}
	for range 6 {
		checkReadinessHolds(t, c, 5*time.Second, true, c.Nodes...)
		for _, device := range node.BlockedClients {
			device.RequestRejoin()
		}
	}
	checkNoRoomHasMoved(t, c)
}

func TestCauseThatEveryNodeSharesMovesNothing(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*process, []*client){
		"every port is firewalled": func(node *process, _ []*client) { node.IsMediaBlocked = true },
		"every node loses media":   func(node *process, _ []*client) { node.MediaLoss = 0.25 },
		"every client loses media": func(_ *process, clients []*client) {
			for _, member := range clients {
				member.MediaLoss = 0.2
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, clients := startThreeZonesWithPairs(t)
			for _, node := range c.Nodes {
				inject(node, clients)
			}
			startPairs(c, "later-", 3)
			checkReadinessHolds(t, c, 2*time.Minute, true, c.Nodes...)
			checkNoRoomHasMoved(t, c)
		})
	}
}

func TestTwoLossyNodesOfThreeLeaveTheirRoomsToTheThird(t *testing.T) {
	t.Parallel()
	c, clients := startThreeZonesWithPairs(t)
	c.Nodes[0].MediaLoss, c.Nodes[1].MediaLoss = 0.25, 0.25
	waitForMedia(t, c, 30*time.Second, clients, c.Nodes[0], c.Nodes[1])
	checkReadinessHolds(t, c, 30*time.Second, true, c.Nodes[2])
	checkSessionCount(t, clients, 1)
}

func TestFaultyNodeServesAgainWhenItIsTheLast(t *testing.T) {
	t.Parallel()
	c, clients := startThreeZonesWithPairs(t)
	faulty := c.Nodes[0]
	faulty.MediaLoss = 0.25
	waitForMedia(t, c, 10*time.Second, clients, faulty)
	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	waitForReadiness(c, time.Second, faulty, true)
	waitForMedia(t, c, 5*time.Second, append(clients, startPairs(c, "later-", 1)...))
}

func TestNodeThatNoGatewayReachesIsNotReady(t *testing.T) {
	t.Parallel()
	c, _ := startThreeZonesWithPairs(t)
	c.Nodes[0].SetBlockedPeers(c.Gateways...)
	waitForReadiness(c, 7*time.Second, c.Nodes[0], false)
	c.Nodes[0].SetBlockedPeers()
	waitForReadiness(c, 2*time.Second, c.Nodes[0], true)
}
