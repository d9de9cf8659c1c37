package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestNodeWithoutStoreGivesUpItsRooms(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, firstStandby := c.GetRoles(room)
	for _, isolated := range []*process{owner, firstStandby} {
		isolated.IsStoreBlocked = true
	}
	latecomer := c.NewClient(room).Start()
	c.WaitUntil(20*time.Second, "the join commits", func() bool { return latecomer.MemberID != 0 })
	if owner.Node.GetStatus().IsReady {
		t.Fatalf("%s is ready without the store", owner.Address)
	}
	for index := range 20 {
		host := c.NewClient(fmt.Sprint("new-", index)).Start()
		c.WaitUntil(100*time.Millisecond, "a new room opens", func() bool { return host.MemberID != 0 })
	}
	checkSessionCount(t, clients, 1)
	checkTakeoverCount(t, c, 0)
	owner.IsStoreBlocked = false
	c.WaitUntil(time.Second, "the node is ready again", func() bool { return owner.Node.GetStatus().IsReady })
}

func TestRoomWithoutStandbyLeavesNodeWithoutStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	owner.IsStoreBlocked = true
	for _, standby := range c.ListStandbys(room) {
		standby.Restart()
	}
	c.WaitUntil(30*time.Second, "the room has another owner", func() bool {
		owners := c.ListOwners(room)
		return len(owners) == 1 && owners[0] != owner
	})
	checkRoomWorks(t, c, clients)
}

func TestStoreOutageMovesNoRoom(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	for outage := time.Second; outage < 20*time.Second; outage += 2300 * time.Millisecond {
		clients[0].Publish(clients[0].Join.Publishing)
		c.IsStoreDown, owner.IsStoreBlocked = true, true
		c.Loop.RunFor(outage)
		c.IsStoreDown = false
		// The owner reconnects last.
		c.Loop.RunFor(2 * time.Second)
		if actual, _ := c.GetRoles(room); actual != owner || !owner.Node.GetStatus().IsReady {
			t.Fatalf("after an outage of %s the owner is %s, expected %s to stay owner and ready", outage, actual.Address, owner.Address)
		}
		owner.IsStoreBlocked = false
		c.Loop.RunFor(time.Second)
	}
}

func TestNodeWithoutStorePassesOnTheOnlyCopy(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 1)[0].Leave()
	c.Loop.RunFor(10 * time.Second)
	expected := c.ReadRoster(room).Changes
	c.IsStoreDown, c.Nodes[0].IsStoreBlocked = true, true
	c.Nodes[1].Restart()
	c.Nodes[2].Restart()
	loseStore(c, memstore.New())
	newcomer := c.NewClient(room).Start()
	c.WaitUntil(32*time.Second, "the join commits", func() bool { return newcomer.MemberID != 0 })
	if actual := c.ReadRoster(room).Changes; len(actual) != 3 || !slices.Equal(actual[:2], expected) {
		t.Fatalf("log is %+v, expected %+v and one join", actual, expected)
	}
}
