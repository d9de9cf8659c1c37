package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestRollingDrainDropsNoSession(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := slices.Concat(c.StartRoom(room, 3), c.StartRoom("a", 3), c.StartRoom("b", 3), c.StartRoom("c", 3))
	for _, node := range c.Nodes {
		isDrained := false
		node.Run(func() { node.Node.Drain(func() { isDrained = true }) })
		c.WaitUntil(5*time.Second, "the drain is done", func() bool {
			waitForMedia(t, c, 40*time.Millisecond, clients)
			return isDrained
		})
		if status := node.Node.GetStatus(); len(status.OwnedRooms)+len(status.StandbyRooms) > 0 || status.IsReady {
			t.Fatalf("drained node has status %+v", status)
		}
		node.Restart()
	}
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
	checkRoomWorks(t, c, clients[:3])
}

func TestDrainOfEveryNodeEndsPromptly(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	drainedCount := 0
	for _, node := range c.Nodes {
		node.Run(func() { node.Node.Drain(func() { drainedCount++ }) })
	}
	c.WaitUntil(2*time.Second, "every drain is done", func() bool { return drainedCount == len(c.Nodes) })
}

func TestDrainWaitsForSilentPeers(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 2})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	standby.SetPaused(true)
	c.Loop.RunFor(time.Second)
	isDrained := false
	owner.Run(func() { owner.Node.Drain(func() { isDrained = true }) })
	c.Loop.RunAfter(6*time.Second, func() { standby.SetPaused(false) })
	c.WaitUntil(10*time.Second, "the drain is done", func() bool { return isDrained })
	owner.Kill()
	waitForMedia(t, c, 0, clients, owner)
	checkSessionCount(t, clients, 1)
}

// stallRepeatedly pauses node often enough for a quarantine, and each time too briefly for a takeover.
func stallRepeatedly(c *cluster, node *process) {
	for step := range 8 {
		pauseNode(c, node, time.Duration(min(170+130*step, 300))*time.Millisecond)
		c.Loop.RunFor(100 * time.Millisecond)
	}
}

func TestStarvedOwnerHandsItsRoomsOver(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	stallRepeatedly(c, owner)
	if count := standby.Node.GetStatus().HandoverCount; count != 1 {
		t.Fatalf("standby received %d rooms, expected 1", count)
	}
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestDrainPassesOverQuarantinedStandby(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, first := c.GetRoles(room)
	second := c.ListStandbys(room)[1]
	// Without the store, the owner cannot replace its first standby.
	c.IsStoreDown = true
	stallRepeatedly(c, first)
	if first.Node.GetStatus().Load.Quarantine == "" {
		t.Fatal("expected the first standby to be in quarantine")
	}
	owner.Run(func() { owner.Node.Drain(func() {}) })
	c.WaitUntil(5*time.Second, "the room has moved", func() bool { return second.Node.GetStatus().HandoverCount == 1 })
	if count := first.Node.GetStatus().HandoverCount; count != 0 {
		t.Errorf("the quarantined standby received %d rooms, expected none", count)
	}
}
