package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startCallWithBlockedStandby returns a call on two nodes, whose standby has been cut off from the clients for duration.
func startCallWithBlockedStandby(t *testing.T, duration time.Duration) (c *cluster, clients []*client, owner, standby *process) {
	c = controltest.New(t, controltest.Options{NodeCount: 2, Seed: *clusterSeed})
	clients = c.StartRoom(room, 2)
	owner, standby = c.GetRoles(room)
	standby.IsMediaBlocked = true
	c.Loop.RunFor(duration)
	return c, clients, owner, standby
}

// checkMediaHolds runs the cluster for duration, in which clients must have their media from another node than excluded.
func checkMediaHolds(t *testing.T, c *cluster, duration time.Duration, clients []*client, excluded *process) {
	t.Helper()
	for endTime := c.Loop.Now().Add(duration); c.Loop.Now() < endTime; c.Loop.RunFor(100 * time.Millisecond) {
		waitForMedia(t, c, 0, clients, excluded)
	}
}

func TestDrainWaitsForPeerThatIsCutOffFromClients(t *testing.T) {
	t.Parallel()
	c, clients, owner, standby := startCallWithBlockedStandby(t, 5*time.Second)
	isDrained := false
	owner.Run(func() { owner.Node.Drain(func() { isDrained = true }) })
	checkMediaHolds(t, c, 6*time.Second, clients, standby)
	newcomer := c.NewClient(room).Start()
	waitForMedia(t, c, time.Second, []*client{newcomer}, standby)
	checkMediaHolds(t, c, 6*time.Second, clients, standby)
	standby.IsMediaBlocked = false
	c.WaitUntil(3*time.Second, "the drain is done", func() bool { return isDrained })
	owner.Kill()
	waitForMedia(t, c, 0, append(clients, newcomer), owner)
	checkSessionCount(t, clients, 1)
	checkTakeoverCount(t, c, 0)
}

func TestDrainHandsOverToCutOffPeerBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	c, _, owner, standby := startCallWithBlockedStandby(t, 5*time.Second)
	isDrained := false
	owner.Run(func() { owner.Node.Drain(func() { isDrained = true }) })
	c.WaitUntil(20*time.Second, "the drain is done", func() bool { return isDrained })
	if count := standby.Node.GetStatus().HandoverCount; count != 1 {
		t.Fatalf("the standby received %d rooms, expected 1", count)
	}
}

func TestDrainedNodeThatKeepsRunningServesUntilItsPeerIsRepaired(t *testing.T) {
	t.Parallel()
	c, clients, owner, standby := startCallWithBlockedStandby(t, 5*time.Second)
	drainNode(c, owner)
	checkMediaHolds(t, c, 2*time.Minute, clients, standby)
	standby.IsMediaBlocked = false
	waitForMedia(t, c, 3*time.Second, clients, owner)
	checkSessionCount(t, clients, 1)
}

func TestDrainWaitsForPeerWhosePathsHaveNotFailedYet(t *testing.T) {
	t.Parallel()
	c, clients, owner, standby := startCallWithBlockedStandby(t, 800*time.Millisecond)
	owner.Run(func() { owner.Node.Drain(func() {}) })
	checkMediaHolds(t, c, 10*time.Second, clients, standby)
}

// A stateful firewall keeps the flows of the peer's own call.
func TestDrainWaitsForPeerThatOnlyItsOwnClientsReach(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, Seed: *clusterSeed})
	clients := startPairs(c, "call-", 4)
	waitForMedia(t, c, time.Second, clients)
	owner, standby := c.Nodes[0], c.Nodes[1]
	standby.BlockedClients = slices.DeleteFunc(clients, func(member *client) bool { return member.GetMediaNode() != owner })
	c.Loop.RunFor(5 * time.Second)
	if len(standby.BlockedClients) == 0 || len(standby.Node.GetStatus().OwnedRooms) == 0 {
		t.Fatal("one node has no room, expected rooms on both")
	}
	owner.Run(func() { owner.Node.Drain(func() {}) })
	checkMediaHolds(t, c, 10*time.Second, standby.BlockedClients, standby)
}

func TestDrainedNodeKeepsItsRoomThroughAnOutageOfItsClients(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{4 * time.Second, 7 * time.Second, 20 * time.Second} {
		for _, precedesDrain := range []bool{false, true} {
			t.Run(fmt.Sprintf("duration %s, precedesDrain %t", duration, precedesDrain), func(t *testing.T) {
				c, clients, owner, standby := startCallWithBlockedStandby(t, 5*time.Second)
				setOffline(clients, precedesDrain)
				c.Loop.RunFor(4 * time.Second)
				drainNode(c, owner)
				if !precedesDrain {
					setOffline(clients, true)
					c.Loop.RunFor(4 * time.Second)
				}
				c.Loop.RunFor(duration - 4*time.Second)
				setOffline(clients, false)
				waitForMedia(t, c, 5*time.Second, clients, standby)
				checkMediaHolds(t, c, time.Minute, clients, standby)
				standby.IsMediaBlocked = false
				waitForMedia(t, c, 3*time.Second, clients, owner)
			})
		}
	}
}

func TestDrainedNodeThatLosesItsMediaHandsOverToItsRepairedPeer(t *testing.T) {
	t.Parallel()
	c, clients, owner, standby := startCallWithBlockedStandby(t, 5*time.Second)
	drainNode(c, owner)
	owner.IsMediaBlocked = true
	c.Loop.RunFor(5 * time.Second)
	standby.IsMediaBlocked = false
	waitForMedia(t, c, 3*time.Second, clients, owner)
}

func TestDrainedNodeHandsOverMembersWhoseMediaDoesNotReturn(t *testing.T) {
	t.Parallel()
	c, _, owner, standby := startCallWithBlockedStandby(t, 5*time.Second)
	drainNode(c, owner)
	owner.IsMediaBlocked = true
	c.WaitUntil(40*time.Second, "the standby owns the room", func() bool { return len(standby.Node.GetStatus().OwnedRooms) == 1 })
}

// Without the store, the drained node could not become a standby and take the room back.
func TestDrainWaitsForPeerThatHasJustLostItsClients(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond} {
		c := controltest.New(t, controltest.Options{NodeCount: 2, Seed: *clusterSeed})
		clients := startPairs(c, "call-", 4)
		waitForMedia(t, c, time.Second, clients)
		c.Loop.RunFor(3 * time.Second)
		owner, standby := c.Nodes[0], c.Nodes[1]
		clients = slices.DeleteFunc(clients, func(member *client) bool { return member.GetMediaNode() != owner })
		c.IsStoreDown, standby.IsMediaBlocked = true, true
		c.Loop.RunFor(duration)
		owner.Run(func() { owner.Node.Drain(func() {}) })
		checkMediaHolds(t, c, 10*time.Second, clients, standby)
	}
}
