package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// checkStandbysAreKept runs for duration, and fails if blocked becomes a room's first standby.
func checkStandbysAreKept(t *testing.T, c *cluster, blocked *process, duration time.Duration) {
	t.Helper()
	for deadline := c.Loop.Now().Add(duration); c.Loop.Now() < deadline; c.Loop.RunFor(200 * time.Millisecond) {
		for _, node := range c.Nodes {
			for _, owned := range node.Node.GetStatus().OwnedRooms {
				if owned.StandbyAddress == blocked.Address {
					t.Fatalf("%s reaches no client, and is the first standby of room %s", blocked.Address, owned.Name)
				}
			}
		}
	}
}

func checkStandbyRoomCount(t *testing.T, node *process, expectedCount int) {
	t.Helper()
	if count := len(node.Node.GetStatus().StandbyRooms); count != expectedCount {
		t.Fatalf("%s stands by for %d rooms, expected %d", node.Address, count, expectedCount)
	}
}

func startClusterWithBlockedUnreliableNode(t *testing.T) (c *cluster, clients []*client, blocked *process) {
	t.Helper()
	c, clients = startLoadedCluster(t, controltest.Options{NodeCount: 5}, 65)
	blocked = c.Nodes[0]
	blocked.IsMediaBlocked = true
	pauseNode(c, blocked, takeoverPauseDuration)
	c.Loop.RunFor(2 * time.Second)
	return c, clients, blocked
}

func TestUnreliableNodeThatReachesNoClientReplacesNoStandby(t *testing.T) {
	t.Parallel()
	c, clients, blocked := startClusterWithBlockedUnreliableNode(t)
	checkStandbysAreKept(t, c, blocked, 25*time.Second)
	checkStandbyRoomCount(t, blocked, 0)
	expectedSum := sumStandbyEpochs(c)
	checkStandbysAreKept(t, c, blocked, time.Minute)
	if sum := sumStandbyEpochs(c); sum != expectedSum {
		t.Errorf("the sum of the standbys' epochs is %d, expected %d as before", sum, expectedSum)
	}
	checkSessionCount(t, clients, 1)
}

// startClusterWithBlockedNewNode adds an empty node, which reaches no client, to a cluster that rebalances its standbys to such a node.
func startClusterWithBlockedNewNode(t *testing.T, nodeCount int) (c *cluster, clients []*client, blocked *process) {
	t.Helper()
	c, clients = startLoadedCluster(t, controltest.Options{NodeCount: nodeCount}, 40)
	blocked = c.AddNode()
	blocked.IsMediaBlocked = true
	return c, clients, blocked
}

func TestNewNodeReplacesNoStandbyUntilItReachesClients(t *testing.T) {
	t.Parallel()
	for name, nodeCount := range map[string]int{"it fills a vacant rank": 2, "it displaces second standbys": 4} {
		t.Run(name, func(t *testing.T) {
			c, clients, blocked := startClusterWithBlockedNewNode(t, nodeCount)
			checkStandbysAreKept(t, c, blocked, 30*time.Second)
			if nodeCount > 2 {
				checkStandbyRoomCount(t, blocked, 0)
			}
			blocked.IsMediaBlocked = false
			c.Loop.RunFor(130 * time.Second)
			if count := blocked.Node.GetStatus().Load.InheritedCount; count == 0 {
				t.Error("the repaired node has InheritedCount 0, expected standby duty")
			}
			checkSessionCount(t, clients, 1)
		})
	}
}

func TestOneFailedProbeExcludesANodeOnlyBriefly(t *testing.T) {
	t.Parallel()
	c, clients, blocked := startClusterWithBlockedNewNode(t, 4)
	checkStandbysAreKept(t, c, blocked, 12*time.Second)
	blocked.IsMediaBlocked = false
	c.Loop.RunFor(25 * time.Second)
	if blocked.Node.GetStatus().Load.InheritedCount == 0 {
		t.Error("the repaired node has InheritedCount 0, expected standby duty")
	}
	checkSessionCount(t, clients, 1)
}

// The signalling-only rooms sort first, so the rebalancing gives the new node no client with a media path to check.
func TestNewNodeBecomesFirstStandbyOfSignallingOnlyRooms(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{MaxParticipants: 30})
	var clients []*client
	for index := range 54 {
		member := c.NewClient(fmt.Sprintf("room%02d", index/2))
		member.Claims.SizeHint, member.Join.IsSignallingOnly = 2, index < 36
		clients = append(clients, member.Start())
		c.Loop.RunFor(100 * time.Millisecond)
	}
	c.Loop.RunFor(5 * time.Second)
	added := c.AddNode()
	c.Loop.RunFor(30 * time.Second)
	for _, node := range c.Nodes[:3] {
		if !slices.ContainsFunc(node.Node.GetStatus().OwnedRooms, func(owned control.RoomStatus) bool { return owned.StandbyAddress == added.Address }) {
			t.Errorf("%s is the first standby of no room of %s, expected at least one", added.Address, node.Address)
		}
	}
	checkSessionCount(t, clients[36:], 1)
}

func TestDrainBesideNewNodeThatReachesNoClientCausesNoRejoin(t *testing.T) {
	t.Parallel()
	c, clients, blocked := startClusterWithBlockedNewNode(t, 4)
	c.Loop.RunFor(20 * time.Second)
	drainWithoutGap(t, c, c.Nodes[0], clients)
	checkStandbysAreKept(t, c, blocked, 30*time.Second)
	checkSessionCount(t, clients, 1)
}

// The owner crashes just after the appointment, so the next owner adopts the successor as its first standby.
func TestInheritedStandbyThatReachesNoClientLosesTheFirstRank(t *testing.T) {
	t.Parallel()
	c, clients := startLoadedCluster(t, controltest.Options{NodeCount: 5}, 65)
	blocked := c.Nodes[0]
	pauseNode(c, blocked, takeoverPauseDuration)
	c.Loop.RunFor(2 * time.Second)
	c.WaitUntil(10*time.Second, "the unreliable node is a standby", func() bool { return len(blocked.Node.GetStatus().StandbyRooms) > 0 })
	blocked.IsMediaBlocked = true
	c.Loop.RunFor(2 * time.Second)
	owner, _ := c.GetRoles(blocked.Node.GetStatus().StandbyRooms[0].Name)
	owner.Kill()
	c.Loop.RunFor(25 * time.Second)
	checkStandbysAreKept(t, c, blocked, 10*time.Second)
	checkSessionCount(t, clients, 1)
}

func TestRoomFailsOverTwiceWhenTheStoreFailsWhileABlockedSuccessorIsProbed(t *testing.T) {
	t.Parallel()
	c, clients, blocked := startClusterWithBlockedUnreliableNode(t)
	c.WaitUntil(10*time.Second, "no client is offered the unreliable node", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return member.IsOffered(blocked) })
	})
	var probed *client
	c.WaitUntil(10*time.Second, "a client checks the unreliable node", func() bool {
		if index := slices.IndexFunc(clients, func(member *client) bool { return member.IsOffered(blocked) }); index >= 0 {
			probed = clients[index]
		}
		return probed != nil
	})
	c.Loop.RunFor(time.Second)
	for _, node := range c.Nodes {
		node.IsStoreBlocked = true
	}
	for range 2 {
		owner, _ := c.GetRoles(probed.Claims.Room)
		owner.Kill()
		c.Loop.RunFor(5 * time.Second)
	}
	waitForMedia(t, c, time.Second, slices.DeleteFunc(clients, func(member *client) bool { return member.Claims.Room != probed.Claims.Room }))
}

func TestBlockedStandbyOfSignallingOnlyRoomIsReplacedOnceTheRoomHasMedia(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{MaxParticipants: 60})
	for index := range 48 {
		member := c.NewClient(fmt.Sprintf("room%02d", index/2))
		member.Claims.SizeHint, member.Join.IsSignallingOnly = 2, index < 40
		member.Start()
		c.Loop.RunFor(100 * time.Millisecond)
	}
	c.Loop.RunFor(5 * time.Second)
	blocked := c.AddNode()
	blocked.IsMediaBlocked = true
	c.Loop.RunFor(30 * time.Second)
	if len(blocked.Node.GetStatus().StandbyRooms) == 0 {
		t.Fatalf("%s stands by for no room, expected at least one", blocked.Address)
	}
	var speakers []*client
	for index := range 40 {
		speakers = append(speakers, c.NewClient(fmt.Sprintf("room%02d", index/2)).Start())
		c.Loop.RunFor(100 * time.Millisecond)
	}
	waitForMedia(t, c, 5*time.Second, speakers)
	c.Loop.RunFor(time.Minute)
	checkStandbysAreKept(t, c, blocked, time.Second)
}
