package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// Neither takeover can use the store or a gateway.
func TestSecondStandbyContinuesSessionsAfterTwoFaults(t *testing.T) {
	t.Parallel()
	for _, fault := range ownerFaults {
		for _, delay := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprintf("%s/%s apart", fault.name, delay), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{NodeCount: 4})
				clients := c.StartRoom(room, 4)
				owner, first := c.GetRoles(room)
				second := c.ListStandbys(room)[1]
				c.IsStoreDown = true
				for _, gateway := range c.Gateways {
					gateway.SetPaused(true)
				}
				fault.apply(owner)
				c.Loop.RunFor(delay)
				fault.apply(first)
				waitForMedia(t, c, 600*time.Millisecond, clients, owner, first)
				if actual := clients[0].GetMediaNode(); actual != second {
					t.Fatalf("media comes from %s, expected second standby %s", actual.Address, second.Address)
				}
				fault.undo(owner)
				fault.undo(first)
				c.IsStoreDown = false
				for _, gateway := range c.Gateways {
					gateway.SetPaused(false)
				}
				c.WaitUntilProtected(5*time.Second, room, 4)
				checkRoomWorks(t, c, clients)
				checkSessionCount(t, clients, 1)
			})
		}
	}
}

// The owner dies at each step of replacing a draining standby, for a client that answers no offer meanwhile.
func TestReplacingStandbyKeepsEveryClientProtected(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 2*time.Second; delay += 70 * time.Millisecond {
		c := controltest.New(t, controltest.Options{NodeCount: 5})
		clients := c.StartRoom(room, 3)
		clients[0].AnswerDelay = 5 * time.Second
		owner, _ := c.GetRoles(room)
		for _, standby := range c.ListStandbys(room) {
			standby.Run(func() { standby.Node.Drain(func() {}) })
		}
		c.Loop.RunFor(delay)
		owner.Kill()
		waitForMedia(t, c, 200*time.Millisecond, clients, owner)
		checkSessionCount(t, clients, 1)
	}
}

func TestRevokedHandoverIsIgnored(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	clients := c.StartRoom(room, 2)
	owner, paused := c.GetRoles(room)
	paused.SetPaused(true)
	owner.Run(func() { owner.Node.Drain(func() {}) })
	waitForMedia(t, c, 2*time.Second, clients, owner)
	paused.SetPaused(false)
	c.Loop.RunFor(time.Second)
	if count := paused.Node.GetStatus().HandoverCount; count != 0 {
		t.Fatalf("the replaced standby accepted %d handovers, expected 0", count)
	}
	checkSessionCount(t, clients, 1)
}
