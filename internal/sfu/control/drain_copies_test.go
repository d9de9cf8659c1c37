package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/controltest"
)

// drainEveryNode ends each node when its drain is done, and returns a function that reports whether all have ended.
func drainEveryNode(c *cluster) (haveExited func() bool) {
	runningCount := len(c.Nodes)
	for _, node := range c.Nodes {
		node.Run(func() {
			node.Node.Drain(func() {
				runningCount--
				c.Loop.RunAfter(0, node.Kill)
			})
		})
	}
	return func() bool { return runningCount == 0 }
}

func TestDrainWritesRoomsBackBeforeItEnds(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 3)
	expected := c.ReadRoster(room).Changes
	c.IsStoreDown = true
	haveExited := drainEveryNode(c)
	c.Loop.RunFor(10 * time.Second)
	loseStore(c, memstore.New())
	c.WaitUntil(3*time.Second, "every drain is done", haveExited)
	if changes := c.ReadRoster(room).Changes; !slices.Equal(changes, expected) {
		t.Fatalf("stored changes are %+v, expected %+v", changes, expected)
	}
}

func TestDrainWithoutTheStoreEndsAtItsTimeout(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	c.IsStoreDown = true
	c.WaitUntil(20*time.Second, "every drain is done", drainEveryNode(c))
}
