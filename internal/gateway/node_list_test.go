package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// queryNode returns the listed node at address, or the zero value.
func queryNode(c *controltest.Cluster, address string) (summary gateway.NodeSummary) {
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
		g.QueryNodes(func(nodes []gateway.NodeSummary, err *protocol.Error) {
			if index := slices.IndexFunc(nodes, func(node gateway.NodeSummary) bool { return node.Address == address }); index >= 0 {
				summary = nodes[index]
			}
			done(err)
		})
	})
	return summary
}

func TestDrainedNodeStaysListedAndAcceptsAnotherDrain(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	if coverage := queryNode(c, owner.Address).Coverage; coverage == nil || *coverage != (wire.Coverage{MediaCount: 2, ProtectedCount: 2}) {
		t.Errorf("coverage: expected 2 of 2, actual %+v", coverage)
	}
	for range 2 {
		if code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.DrainNode(owner.Address, done) }); code != "" {
			t.Fatalf("drain: expected success, actual %s", code)
		}
		c.Loop.RunFor(5 * time.Second)
	}
	if node := queryNode(c, owner.Address); !node.IsUp || !node.Load.IsDraining || node.IsRegistered || node.Coverage == nil {
		t.Errorf("expected a running, drained and unregistered node with its coverage, actual %+v", node)
	}
	owner.Kill()
	c.Loop.RunFor(5 * time.Second)
	if node := queryNode(c, owner.Address); node.IsUp || !node.Load.IsDraining {
		t.Errorf("expected a drained node that is down, actual %+v", node)
	}
}

func TestRetiredNodeIsListedAsRetired(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	c.Loop.RunFor(2 * time.Minute)
	if node := queryNode(c, owner.Address); node.IsRetired {
		t.Errorf("expected a node that is only down, actual %+v", node)
	}
	c.RetireNodes(owner)
	c.Loop.RunFor(time.Second)
	if node := queryNode(c, owner.Address); !node.IsRetired {
		t.Errorf("expected a retired node, actual %+v", node)
	}
}

func TestDeadNodeStaysListedUntilItIsReplaced(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeName: "host"})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	c.Loop.RunFor(2 * time.Minute)
	if node := queryNode(c, owner.Address); node.Name == "" || node.IsUp || node.IsRegistered || node.Coverage != nil {
		t.Errorf("expected an unregistered node that is down, actual %+v", node)
	}
	c.AddNode()
	c.Loop.RunFor(time.Second)
	if node := queryNode(c, owner.Address); node.Name != "" {
		t.Errorf("expected no entry after a node of the same name has started, actual %+v", node)
	}
}

func TestNodesAreListedTrulyAfterAStallOfTheGateway(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		c := controltest.New(t, controltest.Options{GatewayCount: 1})
		c.Loop.RunFor(time.Second)
		stalled, hung := c.Gateways[0], c.Nodes[0]
		stalled.SetPaused(true)
		c.Loop.RunFor(6 * time.Second)
		// The nodes end an idle connection.
		for _, node := range c.Nodes[1:] {
			node.CloseConnection(stalled)
		}
		hung.SetPaused(true)
		c.Loop.RunFor(time.Second)
		stalled.SetPaused(false)
		if node, expected := queryNode(c, c.Nodes[index].Address), index > 0; node.Name == "" || node.IsUp != expected {
			t.Errorf("node %d is listed as %+v, expected IsUp %t", index, node, expected)
		}
	}
}

func TestNodeIsListedAsFullWhileItRefusesRooms(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, MaxParticipants: 20})
	for index, isRefused := 0, false; !isRefused; index++ {
		c.Loop.RunFor(time.Second)
		isFull := queryNode(c, c.Nodes[0].Address).IsFull
		client := c.NewClient(fmt.Sprint("room-", index)).Start()
		c.Loop.RunFor(500 * time.Millisecond)
		if isRefused = !client.IsAttached(); isRefused != isFull {
			t.Fatalf("room %d: IsFull is %t, and the join has errors %v", index, isFull, client.Errors)
		}
	}
}

func TestPausedNodeIsNotListedAsFirstStandby(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	standbys := c.ListStandbys(room)
	standbys[0].SetPaused(true)
	c.Loop.RunFor(5 * time.Second)
	var rooms []gateway.RoomSummary
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
		g.ListRooms(func(listed []gateway.RoomSummary, err *protocol.Error) {
			rooms = listed
			done(err)
		})
	})
	if len(rooms) != 1 || rooms[0].StandbyAddress != standbys[1].Address {
		t.Errorf("the rooms are %+v, expected the first standby %s", rooms, standbys[1].Address)
	}
}

func TestRetirementAfterAStallOfTheGatewaySparesTheRunningNodes(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{GatewayCount: 1, NodeName: "host"})
	c.Loop.RunFor(time.Second)
	stalled := c.Gateways[0]
	c.Nodes[0].Kill()
	stalled.SetPaused(true)
	c.Loop.RunFor(6 * time.Second)
	for _, node := range c.Nodes[1:] {
		node.CloseConnection(stalled)
	}
	c.Loop.RunFor(time.Second)
	stalled.SetPaused(false)
	var retired []gateway.NodeIdentity
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
		g.RetireNodes(gateway.NodeSelector{Node: "host"}, func(nodes []gateway.NodeIdentity, err *protocol.Error) {
			retired = nodes
			done(err)
		})
	})
	if len(retired) != 1 || retired[0].Address != c.Nodes[0].Address {
		t.Errorf("the retired nodes are %+v, expected only %s", retired, c.Nodes[0].Address)
	}
}

func TestDrainedNodeIsKnownToRun(t *testing.T) {
	for name, interrupt := range map[string]func(c *controltest.Cluster){
		"after its pause": func(c *controltest.Cluster) {
			c.Nodes[0].SetPaused(true)
			c.Loop.RunFor(3 * time.Second)
			c.Nodes[0].SetPaused(false)
		},
		"after a restart of the gateway": func(c *controltest.Cluster) {
			c.Gateways[0].Kill()
			c.Gateways[0].Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{GatewayCount: 1})
			drainNode := func() {
				if code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.DrainNode(c.Nodes[0].Address, done) }); code != "" {
					t.Fatalf("drain: expected success, actual %s", code)
				}
			}
			drainNode()
			c.Loop.RunFor(5 * time.Second)
			interrupt(c)
			c.Loop.RunFor(30 * time.Second)
			if lost := c.Gateways[0].Gateway.GetStatus().LostNodes; len(lost) > 0 {
				t.Errorf("the lost nodes are %+v, expected none", lost)
			}
			if node := queryNode(c, c.Nodes[0].Address); !node.IsUp || !node.Load.IsDraining {
				t.Errorf("expected a running, drained node, actual %+v", node)
			}
			drainNode()
		})
	}
}
