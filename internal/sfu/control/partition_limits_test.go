package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestMemberWhoReachesOnlyIsolatedGatewayIsKept(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := startMixedRoom(c, 0)[0]
	member.OnlyGateway = c.Gateways[0]
	member.Disconnect()
	c.Gateways[0].SetIsolation(true, true)
	c.Loop.RunFor(time.Minute)
	checkMemberCount(t, c, 2)
}

func TestNewcomerAtStartOfAmbiguousPartitionJoinsTheCall(t *testing.T) {
	t.Parallel()
	c, clients, _ := ambiguousPartition{zoneCount: 3, isReset: true}.startPartition(t)
	newcomer := c.NewClient(room)
	newcomer.OnlyGateway = c.Gateways[1]
	newcomer.Start()
	c.Loop.RunFor(10 * time.Second)
	if newcomer.MemberID != 0 && newcomer.GetMediaNode() != clients[0].GetMediaNode() {
		t.Fatal("the newcomer is admitted, and has no media from the node that the others use")
	}
}

func TestClientsThatVanishWithHungZoneCauseNoLastingRefusal(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	clients := c.StartRoom(room, 5)
	moveToGateway(c, clients, c.Gateways[1])
	_, standby := c.GetRoles(room)
	c.IsStoreDown = true
	standby.SetPaused(true)
	c.Gateways[0].SetPaused(true)
	for _, member := range clients[:3] {
		member.IsOffline = true
	}
	c.Loop.RunFor(15 * time.Second)
	checkAllAttached(t, c, time.Second, clients[3:])
}

func TestRoomLeavesNodeThatOneOfItsClientsCannotReach(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	owner, _ := c.GetRoles(room)
	owner.BlockedClients, clients[0].SilenceTimeout = clients[:1], 5*time.Second
	c.Loop.RunFor(time.Second)
	waitForMedia(t, c, time.Minute, clients)
}

func TestMemberWhoseOnlyGatewayHasExitedIsKept(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := startMixedRoom(c, 0)[0]
	member.OnlyGateway = c.Gateways[0]
	moveToGateway(c, []*client{member}, c.Gateways[0])
	c.Gateways[0].Kill()
	c.Loop.RunFor(time.Minute)
	checkMemberCount(t, c, 2)
}

func TestMemberWhoVanishesWithAnExitedGatewayIsRemoved(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		c := controltest.New(t, controltest.Options{})
		member := startMixedRoom(c, 0)[0]
		moveToGateway(c, []*client{member}, c.Gateways[0])
		c.Gateways[0].Kill()
		member.IsOffline = true
		c.Loop.RunFor(time.Minute)
		if isRestarted {
			c.Gateways[0].Restart()
		} else {
			c.Loop.RunFor(9 * time.Minute)
		}
		c.Loop.RunFor(35 * time.Second)
		checkMemberCount(t, c, 1)
	}
}

func TestMemberWhoseOnlyGatewayHasExitedIsKeptThroughARollingRestart(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := startMixedRoom(c, 0)[0]
	member.OnlyGateway = c.Gateways[0]
	moveToGateway(c, []*client{member}, c.Gateways[0])
	c.Gateways[0].Kill()
	for _, node := range c.Nodes {
		node.Run(func() { node.Node.Drain(node.Kill) })
		c.Loop.RunFor(5 * time.Second)
		node.Restart()
		c.Loop.RunFor(5 * time.Second)
	}
	c.Loop.RunFor(time.Minute)
	checkMemberCount(t, c, 2)
	c.Loop.RunFor(10 * time.Minute)
	checkMemberCount(t, c, 1)
}

// The store's side has the same inputs as after a crash of the other side, so it must time the members out.
func TestMembersOfACutOffOwnerKeepTheirMediaAndLearnOfTheirTimeout(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 2)
	moveToGateway(c, clients, c.Gateways[0])
	owner, _ := c.GetRoles(room)
	standbys := c.ListStandbys(room)
	owner.IsStoreBlocked, c.Gateways[0].IsStoreBlocked = true, true
	cutOff(c, []*process{owner, c.Gateways[0]}, false)
	for _, standby := range standbys {
		standby.Restart()
	}
	c.Loop.RunFor(8 * time.Second)
	checkAllAttached(t, c, 15*time.Second, []*client{startClientAt(c, c.Gateways[1], true, false)})
	c.Loop.RunFor(40 * time.Second)
	checkMemberCount(t, c, 1)
	moveToGateway(c, clients, c.Gateways[0])
	checkAllAttached(t, c, time.Second, clients)
	for _, member := range clients {
		if member.IsConfirmed() || member.GetMediaNode() != owner {
			t.Fatalf("%s has IsProvisional %t, expected true and media from the cut-off owner", member.Claims.Identity, member.IsProvisional)
		}
	}
	healPartition(c)
	c.WaitUntil(5*time.Second, "the members are told of their leaves", func() bool { return clients[0].HasLeft && clients[1].HasLeft })
	if reason := clients[0].Errors[len(clients[0].Errors)-1].LeaveReason; reason != protocol.LeaveTimeout {
		t.Fatalf("the reason is %q, expected %q", reason, protocol.LeaveTimeout)
	}
}
