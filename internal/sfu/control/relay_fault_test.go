package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func TestSectionLeavesACrashedOwnerForANodeWithAWorkingRelay(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		c := newRegionalCluster(t, 3, 0)
		blocked := c.ListRegionProcesses("us")[index]
		blocked.IsRelayBlocked = true
		c.Loop.RunFor(20 * time.Second)
		clients := joinFromRegions(c, room, "eu", "us")
		c.Loop.RunFor(5 * time.Second)
		crashed := clients[1].GetMediaNode()
		crashed.Kill()
		waitForMedia(t, c, time.Second, clients, crashed, blocked)
	}
}

func TestSectionLeavesANodeWhoseRelayFails(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "no move follows a failure of the relay between two sections")
	c := newRegionalCluster(t, 3, 0)
	clients := joinFromRegions(c, room, "eu", "us")
	c.Loop.RunFor(2 * time.Second)
	blocked := clients[1].GetMediaNode()
	blocked.IsRelayBlocked = true
	waitForMedia(t, c, 30*time.Second, clients, blocked)
}

func TestReloadIntoASectionThatTheRoomsOwnerCannotReachGetsMedia(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "a member that joins again keeps its section, even if that gets no roster")
	c := newRegionalCluster(t, 3, 0)
	clients := joinFromRegions(c, room, "eu", "us")
	c.Loop.RunFor(2 * time.Second)
	clients[0].GetMediaNode().SetBlockedPeers(clients[1].GetMediaNode())
	c.Loop.RunFor(10 * time.Second)
	reloaded := c.NewClient(room)
	reloaded.Claims = clients[1].Claims
	waitForMedia(t, c, 30*time.Second, slices.Concat(clients[:1], []*client{reloaded.Start()}))
}
