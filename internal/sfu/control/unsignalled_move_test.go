package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// A client learns of a new standby only through a gateway. Until then it cannot follow its room there.
func TestNoRoomMovesAwayFromClientsWithoutSignalling(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		causeMoves   func(*cluster, *process)
		blockClients func(*client)
	}{
		{"overloaded node, detached clients", slowDownNode, func(member *client) { member.IsSignallingBlocked = true }},
		{"overloaded node, gateways that deliver no offer", slowDownNode, func(member *client) { member.AnswerDelay = time.Hour }},
		{"node that drains and keeps running", startDrainByOperator, func(member *client) { member.IsSignallingBlocked = true }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c, clients := startLoadedCluster(t, controltest.Options{NodeCount: 5, WorkerCount: 1}, 50)
			for _, member := range clients {
				test.blockClients(member)
			}
			// Some rooms are then left with only new standbys.
			failed := c.Nodes[1:3]
			for index, node := range failed {
				node.Kill()
				waitForMedia(t, c, time.Second, clients, failed[:index+1]...)
				c.Loop.RunFor(time.Second)
			}
			test.causeMoves(c, c.Nodes[0])
			for range 30 {
				c.Loop.RunFor(time.Second)
				waitForMedia(t, c, time.Second, clients, failed...)
			}
			checkSessionCount(t, clients, 1)
		})
	}
}

func startDrainByOperator(c *cluster, node *process) {
	c.Gateways[0].Run(func() { c.Gateways[0].Gateway.DrainNode(node.Address, func(*protocol.Error) {}) })
}

func slowDownNode(_ *cluster, node *process) { node.Workers.CPUPerSession = 0.85 / 30 }

// The client has not learnt of the new near standby, and still knows the far one.
func TestRoomGoesToTheStandbyThatAClientWithoutSignallingKnows(t *testing.T) {
	t.Parallel()
	for name, removeOwner := range map[string]func(*cluster, *process){
		"exit": func(c *cluster, owner *process) {
			isDrained := false
			owner.Run(func() { owner.Node.Drain(func() { isDrained = true }) })
			c.WaitUntil(10*time.Second, "the drain is done", func() bool { return isDrained })
			owner.Kill()
		},
		"crash": func(_ *cluster, owner *process) { owner.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRegionalCluster(t, 4, 0)
			clients := joinFromRegions(c, room, "us", "us", "us")
			waitForHolderRegions(c, 10*time.Second, room, "us us eu")
			c.Loop.RunFor(2 * time.Second)
			clients[0].IsSignallingBlocked = true
			owner, near := c.GetRoles(room)
			near.Kill()
			c.Loop.RunFor(12 * time.Second)
			waitForHolderRegions(c, 0, room, "us us eu")
			removeOwner(c, owner)
			waitForMedia(t, c, time.Second, clients, owner)
			checkMediaHolds(t, c, 10*time.Second, clients, owner)
			checkSessionCount(t, clients, 1)
		})
	}
}
