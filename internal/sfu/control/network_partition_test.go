package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// The standby cannot tell this from a partition of its own zone until the clients report their silence.
func TestLastOfThreeZonesTakesOverOnlyWhenClientsLoseMedia(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	c.IsStoreDown = true
	for _, node := range c.Nodes {
		node.SetPaused(node != standby)
	}
	c.Loop.RunFor(time.Second)
	checkTakeoverCount(t, c, 0)

	for _, member := range clients {
		member.Send(protocol.ClientMessage{Rejoin: &protocol.Rejoin{SessionID: 1 << 40}})
	}
	waitForMedia(t, c, 400*time.Millisecond, clients, owner)
	checkTakeoverCount(t, c, 1)
}

func TestOneOfTwoZonesTakesOverWithoutStoreOnlyWhenClientsLoseMedia(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, ZoneCount: 2})
	clients := c.StartRoom(room, 4)
	owner, standby := c.GetRoles(room)
	c.IsStoreDown = true
	standby.SetBlockedPeers(owner, c.Gateways[0])
	c.Gateways[1].SetBlockedPeers(owner)
	c.Loop.RunFor(700 * time.Millisecond)
	checkTakeoverCount(t, c, 0)

	owner.SetPaused(true)
	for _, member := range clients {
		member.Send(protocol.ClientMessage{Ping: &protocol.Ping{IsMediaSilent: true}})
	}
	waitForMedia(t, c, 200*time.Millisecond, clients, owner)
	checkTakeoverCount(t, c, 1)
}

func TestOnlyNodeOfZoneIsReplacedWithoutStoreOrClientReport(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, ZoneCount: 2})
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	c.IsStoreDown = true
	owner.SetPaused(true)
	c.WaitUntil(260*time.Millisecond, "the standby takes over", func() bool { return c.CountTakeovers() == 1 })
	checkSessionCount(t, clients, 1)
}

func TestStandbyTakesNothingWhileItsConnectionsRecover(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	standby.SetIsolation(true, true)
	c.Loop.RunFor(time.Second)
	// The paths to the owner are the last to heal.
	for _, p := range slices.Concat(c.Gateways, []*process{standby}) {
		p.SetBlockedPeers(owner)
	}
	standby.SetIsolation(false, false)
	c.IsStoreDown = true
	c.Loop.RunFor(600 * time.Millisecond)
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestGatewayThatRestartsWithoutTheStoreFindsItsRooms(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{GatewayCount: 1})
	clients := c.StartRoom(room, 2)
	c.IsStoreDown = true
	c.Gateways[0].Restart()
	c.Loop.RunFor(2 * time.Second)
	clients[0].SendUnreliableData("text")
	c.WaitUntil(time.Second, "the data message arrives", func() bool { return len(clients[1].Data) == 1 })
}
