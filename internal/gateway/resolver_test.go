package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startLoadedNode returns a large cluster whose first node owns every room.
func startLoadedNode(t *testing.T) (*controltest.Cluster, []*controltest.Client) {
	c := controltest.New(t, controltest.Options{NodeCount: 100, GatewayCount: 10, ZoneCount: 3})
	for _, gateway := range c.Gateways {
		gateway.SetBlockedPeers(c.Nodes[1:]...)
	}
	c.Loop.RunFor(2 * time.Second)
	var clients []*controltest.Client
	for index := range 180 {
		clients = append(clients, c.NewClient(fmt.Sprint(index/6)).Start())
	}
	c.Loop.RunFor(time.Second)
	for _, gateway := range c.Gateways {
		gateway.SetBlockedPeers()
	}
	c.Loop.RunFor(3 * time.Second)
	return c, clients
}

func TestSlowTakeoverOpensFewConnectionsToTheStandbys(t *testing.T) {
	const maxNewPeerCount = 20
	c, clients := startLoadedNode(t)
	owner, others := c.Nodes[0], c.Nodes[1:]
	// After a short stall the standbys use the longer timeout, so the gateways give the owner up first.
	owner.SetPaused(true)
	c.Loop.RunFor(170 * time.Millisecond)
	owner.SetPaused(false)
	c.Loop.RunFor(500 * time.Millisecond)
	var peerCounts []int
	for _, node := range others {
		peerCounts = append(peerCounts, node.ConnectionCount)
	}
	owner.SetPaused(true)
	c.Loop.RunFor(2 * time.Second)
	c.CheckRosters(clients...)
	if count := c.CountTakeovers(); count != 30 {
		t.Fatalf("%d rooms were taken over, expected 30", count)
	}
	for index, node := range others {
		if count := node.ConnectionCount - peerCounts[index]; count > maxNewPeerCount {
			t.Fatalf("%d more processes have connected to %s, expected at most %d", count, node.Address, maxNewPeerCount)
		}
	}
}

func TestRoomsOfALargeClusterRecoverWithoutStandbys(t *testing.T) {
	c, clients := startLoadedNode(t)
	for _, node := range c.Nodes {
		if status := node.Node.GetStatus(); len(status.OwnedRooms)+len(status.StandbyRooms) > 0 {
			node.SetPaused(true)
		}
	}
	c.WaitUntil(time.Second, "every client is told to rejoin", func() bool {
		return !slices.ContainsFunc(clients, func(client *controltest.Client) bool { return client.RejoinTime == 0 })
	})
	c.Loop.RunFor(time.Second)
	c.CheckRosters(clients...)
}
