package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func drainEveryNode(c *cluster) (haveExited func() bool) { return drainNodes(c, c.Nodes) }

// drainNodes ends each node when its drain is done, and returns a function that reports whether all have ended.
func drainNodes(c *cluster, nodes []*controltest.Process) (haveExited func() bool) {
	runningCount := len(nodes)
	for _, node := range nodes {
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
	t.Parallel()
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
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	c.IsStoreDown = true
	c.WaitUntil(20*time.Second, "every drain is done", drainEveryNode(c))
}

func newClusterWithEndedRoom(t *testing.T) *cluster {
	t.Helper()
	c := controltest.New(t, controltest.Options{})
	client := c.NewClient(room).Start()
	c.WaitUntil(time.Second, "the client has joined", client.IsAttached)
	client.Leave()
	c.Loop.RunFor(10 * time.Second)
	return c
}

func checkRoomSurvivesLossOfStore(t *testing.T, c *cluster, endedNodes ...*process) {
	t.Helper()
	c.Loop.RunFor(time.Millisecond)
	expected := c.ReadRoster(room).Changes
	loseStore(c, memstore.New())
	c.RetireNodes(endedNodes...)
	c.Loop.RunFor(2 * time.Second)
	if changes := c.ReadRoster(room).Changes; len(expected) == 0 || !slices.Equal(changes, expected) {
		t.Fatalf("stored changes are %+v, expected %+v and at least 1", changes, expected)
	}
}

func TestDrainOfEveryHolderWaitsForNoPeer(t *testing.T) {
	t.Parallel()
	c := newClusterWithEndedRoom(t)
	c.WaitUntil(time.Second, "every drain is done", drainEveryNode(c))
}
