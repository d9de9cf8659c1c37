package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func checkMemberCount(t *testing.T, c *cluster, expected int) {
	t.Helper()
	if members := c.ReadRoster(room).Members; len(members) != expected {
		t.Fatalf("the roster is %v, expected %d members", members, expected)
	}
}

func drainNode(c *cluster, node *process) {
	c.Gateways[0].Run(func() { c.Gateways[0].Gateway.DrainNode(node.Address, func(*protocol.Error) {}) })
	c.Loop.RunFor(4 * time.Second)
}

func TestOwnerThatNoGatewayReachesGivesUpItsRooms(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startMixedRoom(c, 2)
	owner, standby := c.GetRoles(room)
	owner.SetBlockedPeers(c.Gateways...)
	standby.SetBlockedPeers(c.Gateways...)
	clients = append(clients, c.NewClient(room).Start())
	c.Loop.RunFor(15 * time.Second)
	checkAllAttached(t, c, time.Second, clients)
	checkRoomWorks(t, c, clients)
	checkSessionCount(t, clients[:2], 1)
}

func TestOutageOfAllGatewaysMovesNoRoomAndRemovesNobody(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startMixedRoom(c, 1)
	owner, _ := c.GetRoles(room)
	for _, gateway := range c.Gateways {
		gateway.Kill()
	}
	c.Loop.RunFor(time.Minute)
	c.Gateways[0].Restart()
	checkAllAttached(t, c, 5*time.Second, clients)
	c.Loop.RunFor(5 * time.Second)
	if actual, _ := c.GetRoles(room); actual != owner {
		t.Fatalf("the room moved from %s to %s", owner.Address, actual.Address)
	}
	checkMemberCount(t, c, 3)
}

func TestMemberWhoseGatewayCannotReachOwnerIsKept(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startMixedRoom(c, 0)
	owner, _ := c.GetRoles(room)
	clients[0].OnlyGateway = c.Gateways[0]
	clients[0].Disconnect()
	owner.SetBlockedPeers(c.Gateways[0])
	c.Loop.RunFor(time.Minute)
	checkMemberCount(t, c, 2)
	clients[0].IsOffline = true
	c.Loop.RunFor(40 * time.Second)
	checkMemberCount(t, c, 1)
}

func TestMembersResumeWhileEveryNodeDrains(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{GatewayCount: 1})
	clients := startMixedRoom(c, 1)
	for _, node := range c.Nodes {
		drainNode(c, node)
	}
	owner, _ := c.GetRoles(room)
	for _, member := range clients {
		member.Disconnect()
	}
	checkAllAttached(t, c, time.Second, clients)
	owner.Kill()
	c.Loop.RunFor(time.Second)
	checkRoomWorks(t, c, clients)
}

func TestNewGatewayFindsRoomOfDrainedNode(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, GatewayCount: 1})
	clients := startMixedRoom(c, 1)
	drainNode(c, c.Nodes[0])
	c.Gateways[0].Kill()
	c.Loop.RunFor(20 * time.Second)
	c.Gateways[0].Restart()
	c.Loop.RunFor(2 * time.Second)
	checkRoomWorks(t, c, clients)
	if !c.Gateways[0].Gateway.GetStatus().IsReady {
		t.Fatal("the gateway is not ready, so a load balancer would send it no member")
	}
}

func TestClosedClientTimesOutAndIsNotAwaitedWhileRoomMoves(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	clients[2].IsOffline = true
	clients[2].Disconnect()
	c.Loop.RunFor(time.Second)
	for range 7 {
		owner, _ := c.GetRoles(room)
		drainNode(c, owner)
		if clients[0].Speakers.IsIncomplete {
			t.Fatal("speakers has senderMissing for a client that has closed")
		}
		owner.Restart()
		c.Loop.RunFor(2 * time.Second)
	}
	checkMemberCount(t, c, 2)
}

func TestMemberTimesOutDespiteRecurringShortOutages(t *testing.T) {
	t.Parallel()
	for name, setOutage := range map[string]func(c *cluster, isOut bool){
		"store": func(c *cluster, isOut bool) { c.IsStoreDown = isOut },
		"gateways": func(c *cluster, isOut bool) {
			for _, gateway := range c.Gateways {
				gateway.SetPaused(isOut)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients := c.StartRoom(room, 2)
			clients[1].IsOffline = true
			clients[1].Disconnect()
			for second := range 80 {
				setOutage(c, second%20 >= 10 && second%20 < 13)
				clients[0].Publish(protocol.Publishing{Screen: second%2 == 0})
				c.Loop.RunFor(time.Second)
			}
			checkMemberCount(t, c, 1)
		})
	}
}
