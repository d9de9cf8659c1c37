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
