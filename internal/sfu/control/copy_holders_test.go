package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// endRoomWithoutStandbys ends the room while its owner cannot reach the standbys, for outageDuration.
func endRoomWithoutStandbys(c *cluster, member *client, isReset bool, outageDuration time.Duration) {
	owner, peers := c.ListOwners(room)[0], c.ListStandbys(room)
	owner.SetBlockedPeers(peers...)
	member.Leave()
	c.Loop.RunFor(outageDuration)
	owner.SetBlockedPeers()
	for _, peer := range peers {
		if isReset {
			owner.ResetConnection(peer)
		}
	}
	c.Loop.RunFor(12 * time.Second)
}

func TestEndOfARoomPrevailsOverTheStandbysThatMissedIt(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{2, 3} {
		for _, isReset := range []bool{false, true} {
			for outageDuration := time.Second; outageDuration <= 12*time.Second; outageDuration += 500 * time.Millisecond {
				t.Run(fmt.Sprintf("%d nodes, reset %t, outage of %s", nodeCount, isReset, outageDuration), func(t *testing.T) {
					c := controltest.New(t, controltest.Options{NodeCount: nodeCount})
					member := c.StartRoom(room, 1)[0]
					c.Loop.RunFor(2 * time.Second)
					endRoomWithoutStandbys(c, member, isReset, outageDuration)
					checkRoomSurvivesLossOfStore(t, c)
				})
			}
		}
	}
}

func TestLeaveWithoutStandbysIsCopiedWhenPeersReturn(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 2} {
		for _, isStoreDown := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d members, store down %t", memberCount, isStoreDown), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				members := c.StartRoom(room, memberCount)
				c.Loop.RunFor(2 * time.Second)
				owner, standbys := c.ListOwners(room)[0], c.ListStandbys(room)
				for _, standby := range standbys {
					standby.Kill()
				}
				members[0].Leave()
				c.WaitUntil(time.Second, "the leave is committed", func() bool { return len(c.ReadRoster(room).Changes) > memberCount })
				owner.SetBlockedPeers(standbys...)
				for _, standby := range standbys {
					standby.Restart()
				}
				c.Loop.RunFor(500 * time.Millisecond)
				c.IsStoreDown = isStoreDown
				owner.SetBlockedPeers()
				c.Loop.RunFor(2 * time.Second)
				c.IsStoreDown = true
				owner.Kill()
				checkRoomSurvivesLossOfStore(t, c, owner)
			})
		}
	}
}

func TestRoomThatIsEmptyAtItsTakeoverGetsStandbys(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	c.Loop.RunFor(2 * time.Second)
	owner, standbys := c.ListOwners(room)[0], c.ListStandbys(room)
	c.AreStoreRepliesLost = true
	member.Leave()
	c.WaitUntil(time.Second, "the leave is committed", func() bool { return len(c.ReadRoster(room).Changes) == 2 })
	owner.Kill()
	standbys[1].Kill()
	c.AreStoreRepliesLost = false
	c.WaitUntil(2*time.Second, "the first standby has taken over", func() bool { return slices.Contains(c.ListOwners(room), standbys[0]) })
	c.Loop.RunFor(500 * time.Millisecond)
	owner.Restart()
	c.Loop.RunFor(2 * time.Second)
	standbys[0].Kill()
	checkRoomSurvivesLossOfStore(t, c, standbys...)
}
