package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// pauseStandbyDuringStoreOutage returns a room of two whose owner has just seen the store fail, and whose only standby is silent.
func pauseStandbyDuringStoreOutage(t *testing.T) (c *cluster, members []*client, standby *process) {
	t.Helper()
	c = controltest.New(t, controltest.Options{NodeCount: 2})
	members = c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	c.IsStoreDown = true
	members[0].Publish(protocol.Publishing{Camera: true})
	standby.SetPaused(true)
	owner.SetBlockedPeers(standby)
	c.Loop.RunFor(time.Second)
	c.IsStoreDown = false
	return c, members, standby
}

func checkEndSurvivesLossOfOwnerAndStore(t *testing.T, c *cluster, member *client, standby *process) {
	t.Helper()
	c.Loop.RunFor(100 * time.Millisecond)
	c.IsStoreDown = true
	crashOtherNodes(c, standby)
	resetAllConnections(c, standby)
	for _, node := range c.Nodes {
		node.SetBlockedPeers()
	}
	checkRoomStaysEnded(t, c, memstore.New(), member)
}

func TestRequestOnAnEmptyRoomWaitsForAStandbyThatLacksTheLeaves(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"end", "remove", "mute"} {
		t.Run(operation, func(t *testing.T) {
			t.Parallel()
			c, members, standby := pauseStandbyDuringStoreOutage(t)
			for _, member := range members {
				member.Leave()
			}
			c.WaitUntil(2*time.Second, "the room is empty", func() bool { return c.ReadHeader(room).MemberCount == 0 })
			checkOperationCode(t, c, operation, members[0], protocol.ErrorNotFound)
			checkEndSurvivesLossOfOwnerAndStore(t, c, members[0], standby)
		})
	}
}

func TestEndDropsASilentStandbyJustAfterAStoreOutage(t *testing.T) {
	t.Parallel()
	c, members, standby := pauseStandbyDuringStoreOutage(t)
	checkOperationCode(t, c, "end", members[0], "")
	checkEndSurvivesLossOfOwnerAndStore(t, c, members[0], standby)
}
