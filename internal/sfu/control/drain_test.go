package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestRollingDrainDropsNoSession(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	drainedCount := 0
	for _, node := range c.Nodes {
		node.Run(func() { node.Node.Drain(func() { drainedCount++ }) })
	}
	c.WaitUntil(2*time.Second, "every drain is done", func() bool { return drainedCount == len(c.Nodes) })
}

func TestDrainWaitsForSilentPeers(t *testing.T) {
	t.Parallel()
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

// The pauses are too short for a takeover, and never end.
func TestStarvedOwnerHandsItsRoomsOver(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	for step := range 8 {
		owner.SetPaused(true)
		c.Loop.RunFor(time.Duration(min(170+130*step, 300)) * time.Millisecond)
		owner.SetPaused(false)
		c.Loop.RunFor(100 * time.Millisecond)
	}
	if count := standby.Node.GetStatus().HandoverCount; count != 1 {
		t.Fatalf("standby received %d rooms, expected 1", count)
	}
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func waitForNodeRecordCount(c *cluster, expectedCount int) {
	read := store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Get, schema.NodePrefix)}}
	c.WaitUntil(5*time.Second, fmt.Sprintf("the registry has %d active records", expectedCount), func() bool {
		nodes, err := schema.DecodeAll[registry.Node](c.Database.Apply(read).Entries[0])
		return err == nil && len(slices.DeleteFunc(nodes, func(node registry.Node) bool { return node.State != registry.StateActive })) == expectedCount
	})
}

func TestDrainedNodeWithRoomRegistersAgainAfterWipe(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1})
	clients := startMixedRoom(c, 1)
	drainNode(c, c.Nodes[0])
	c.Database.Restore(memstore.New())
	waitForNodeRecordCount(c, 1)
	for _, member := range clients {
		member.Leave()
	}
	waitForNodeRecordCount(c, 0)
}

func TestDrainedNodeRegistersAgainWhenItGetsARoom(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	drainNode(c, standby)
	waitForNodeRecordCount(c, 1)
	owner.Kill()
	waitForMedia(t, c, 5*time.Second, clients, owner)
	waitForNodeRecordCount(c, 2)
}
