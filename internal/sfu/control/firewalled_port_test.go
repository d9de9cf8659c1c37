package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestRoomLeavesNodeWhoseMediaPortIsFirewalled(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	startMember(c, room, 0)
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	owner.IsMediaBlocked = true
	clients := []*client{c.NewClient(room).Start(), c.NewClient(room).Start(), c.NewClient(room).Start()}
	waitForMedia(t, c, time.Minute, clients, owner)
}

// startRoomWithBlockedNewcomer returns a room of four, whose last client cannot reach the owner.
func startRoomWithBlockedNewcomer(t *testing.T) (c *cluster, clients []*client, owner *process) {
	c = controltest.New(t, controltest.Options{Seed: *clusterSeed})
	clients = c.StartRoom(room, 3)
	owner, _ = c.GetRoles(room)
	owner.BlockedClients = []*client{c.NewClient(room).Start()}
	c.Loop.RunFor(5 * time.Second)
	return c, append(clients, owner.BlockedClients...), owner
}

func TestRoomMovesWithoutGapForNewcomerThatCannotReachItsOwner(t *testing.T) {
	t.Parallel()
	c, clients, owner := startRoomWithBlockedNewcomer(t)
	clients[3].RequestRejoin()
	c.WaitUntil(3*time.Second, "the newcomer has media", func() bool {
		waitForMedia(t, c, 40*time.Millisecond, clients[:3])
		return clients[3].GetMediaNode() != nil
	})
	checkReadinessHolds(t, c, time.Minute, true, c.Nodes...)
	waitForMedia(t, c, 0, clients, owner)
	checkSessionCount(t, clients[:3], 1)
	checkTakeoverCount(t, c, 0)
}

func TestRoomStaysIfItsMoveForOneClientWouldCutOffAnother(t *testing.T) {
	t.Parallel()
	c, clients, owner := startRoomWithBlockedNewcomer(t)
	for _, node := range c.Nodes {
		if node != owner {
			node.BlockedClients = clients[:1]
		}
	}
	for range 6 {
		c.Loop.RunFor(5 * time.Second)
		clients[3].RequestRejoin()
	}
	checkNoRoomHasMoved(t, c)
}

func TestRoomMovesForClientThatReachesOnlyItsSecondStandby(t *testing.T) {
	t.Parallel()
	c, clients, owner := startRoomWithBlockedNewcomer(t)
	_, first := c.GetRoles(room)
	first.BlockedClients = owner.BlockedClients
	clients[3].RequestRejoin()
	waitForMedia(t, c, time.Minute, clients)
}

func TestRoomMovesForOneClientOnlyWhileTheStoreIsUp(t *testing.T) {
	t.Parallel()
	c, clients, owner := startRoomWithBlockedNewcomer(t)
	c.IsStoreDown = true
	for range 4 {
		c.Loop.RunFor(7 * time.Second)
		clients[3].RequestRejoin()
	}
	checkNoRoomHasMoved(t, c)
	c.IsStoreDown = false
	waitForMedia(t, c, 10*time.Second, clients, owner)
}
