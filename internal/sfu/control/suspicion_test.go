package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestFaultyStandbyTakesNothing(t *testing.T) {
	t.Parallel()
	for _, fault := range ownerFaults {
		for _, duration := range []time.Duration{400 * time.Millisecond, 2 * time.Second, 8 * time.Second} {
			t.Run(fmt.Sprintf("%s/%s", fault.name, duration), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				clients := c.StartRoom(room, 3)
				owner, standby := c.GetRoles(room)
				fault.apply(standby)
				c.Loop.RunFor(duration)
				fault.undo(standby)
				c.Loop.RunFor(4 * time.Second)
				c.WaitUntilProtected(0, room, 3)
				checkTakeoverCount(t, c, 0)

				owner.Kill()
				waitForMedia(t, c, 200*time.Millisecond, clients, owner)
				checkSessionCount(t, clients, 1)
			})
		}
	}
}

func TestWitnessPreventsTakeoverWhenOnlyTheStandbyLostTheOwner(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	owner, standby := c.GetRoles(room)
	owner.SetBlockedPeers(standby)
	c.Loop.RunFor(time.Second)
	c.WaitUntilProtected(2*time.Second, room, 3)
	if actualOwner, actualStandby := c.GetRoles(room); actualOwner != owner || actualStandby == standby {
		t.Fatalf("roles are %s and %s, expected owner %s and a new standby", actualOwner.Address, actualStandby.Address, owner.Address)
	}
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestStandbyThatCannotReachClientsTakesNothing(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 3)
	owner, _ := c.GetRoles(room)
	for _, standby := range c.ListStandbys(room) {
		standby.IsMediaBlocked = true
	}
	owner.SetPaused(true)
	c.Loop.RunFor(time.Second)
	owner.SetPaused(false)
	c.Loop.RunFor(time.Second)
	checkTakeoverCount(t, c, 0)
}

func TestOwnerThatLosesOnlyItsClientsIsReplacedAndAvoided(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	owner.IsMediaBlocked = true
	waitForMedia(t, c, 600*time.Millisecond, clients, owner)
	c.WaitUntilProtected(3*time.Second, room, 3)
	for index := range 10 {
		c.StartRoom(fmt.Sprint(index), 2)
	}
	checkSessionCount(t, clients, 1)
	checkTakeoverCount(t, c, 1)
}

func TestOwnerWhoseMediaReachesNoClientIsReplaced(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	owner.IsEgressBlocked = true
	waitForMedia(t, c, 600*time.Millisecond, clients, owner)
	c.WaitUntilProtected(3*time.Second, room, 2)
	checkSessionCount(t, clients, 1)
}

func TestOutageOfEveryClientMovesNoRoom(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	for duration := 100 * time.Millisecond; duration < 8*time.Second; duration = duration * 3 / 2 {
		for _, isOffline := range []bool{true, false} {
			for _, member := range clients {
				member.IsOffline = isOffline
			}
			c.Loop.RunFor(duration)
		}
	}
	checkTakeoverCount(t, c, 0)
}

func TestCutOffGatewayMovesNoRoom(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	owner, standby := c.GetRoles(room)
	c.Gateways[0].SetBlockedPeers(owner, standby)
	c.Loop.RunFor(8 * time.Second)
	checkRoomWorks(t, c, clients)
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestNeedlessTakeoverDampsTheNext(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	for range 3 {
		owner, _ := c.GetRoles(room)
		owner.SetPaused(true)
		c.Loop.RunFor(350 * time.Millisecond)
		owner.SetPaused(false)
		c.Loop.RunFor(4 * time.Second)
	}
	checkTakeoverCount(t, c, 1)
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	waitForMedia(t, c, 600*time.Millisecond, clients, owner)
}

func TestSlowOwnerGetsLongerTimeout(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	for _, duration := range []time.Duration{170 * time.Millisecond, 400 * time.Millisecond, 400 * time.Millisecond} {
		owner.SetPaused(true)
		c.Loop.RunFor(duration)
		owner.SetPaused(false)
		c.Loop.RunFor(time.Second)
	}
	checkTakeoverCount(t, c, 0)
}
