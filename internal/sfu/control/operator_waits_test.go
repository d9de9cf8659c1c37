package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestOrderlyStopNeedsNoOperatorIfTheStoreExitsFirst(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.Loop.RunFor(2 * time.Second)
	c.IsStoreDown = true
	stopNodes(c, c.Nodes...)
	// After an orderly stop the store keeps its ID: TestStoreIDChangesUnlessMostDisksAreFromAnOrderlyStop.
	for _, gateway := range c.Gateways {
		gateway.Restart()
	}
	c.IsStoreDown = false
	c.AddNode()
	c.WaitUntil(time.Minute, "a join succeeds on a node at a new address", c.NewClient(room).Start().IsConfirmed)
}

func TestPowerLossAwaitsNoNodeThatWasLostLongBefore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.Loop.RunFor(2 * time.Second)
	c.Nodes[0].Kill()
	c.AddNode()
	c.Loop.RunFor(5 * time.Minute)
	restartStore(c, c.Database, slices.Concat(c.Nodes[1:], c.Gateways)...)
	c.WaitUntil(time.Minute, "a join succeeds", c.NewClient(room).Start().IsConfirmed)
}

// That is the last node of a rolling restart after every store member has moved.
func TestNodeWithoutTheStoreDrainsToPeersThatHaveRestarted(t *testing.T) {
	t.Parallel()
	expectedfailure.Mark(t, "a node without the store has a frozen registry, and appoints no peer that has restarted since")
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	for _, node := range c.Nodes {
		node.IsStoreBlocked = true
	}
	for _, node := range append(c.ListStandbys(room), c.ListOwners(room)...) {
		stopNodes(c, node)
		node.IsStoreBlocked = false
		node.Restart()
		c.Loop.RunFor(2 * time.Second)
	}
	c.Loop.RunFor(5 * time.Second)
	checkSessionCount(t, clients, 1)
}

func TestRefusedUndatedTokensAreCounted(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1})
	c.Loop.RunFor(2 * time.Second)
	dated, undated := c.NewClient(room), c.NewClient(room)
	dated.AccessToken = c.SignToken(dated.Claims)
	undated.AccessToken, _ = c.Keyring.SignAccessTokenAt(undated.Claims, time.UnixMilli(0), c.GetWallTime().Add(time.Hour))
	loseStore(c, memstore.New())
	c.Loop.RunFor(5 * time.Second)
	for expected, member := range []*client{dated, undated} {
		member.Start()
		c.WaitUntil(time.Second, "the join is refused", func() bool { return len(member.Errors) > 0 })
		if actual := c.Nodes[0].Node.GetStatus().UndatedTokenCount; actual != uint64(expected) {
			t.Fatalf("UndatedTokenCount is %d, expected %d", actual, expected)
		}
	}
}
