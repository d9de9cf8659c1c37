package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// A client learns of a new standby only through a gateway. Until then it cannot follow its room there.
func TestLoadMovesNoRoomAwayFromClientsWithoutSignalling(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		addLoad      func(*cluster, *process)
		blockClients func(*client)
	}{
		{"overloaded node, detached clients", slowDownNode, func(member *client) { member.IsSignallingBlocked = true }},
		{"overloaded node, gateways that deliver no offer", slowDownNode, func(member *client) { member.AnswerDelay = time.Hour }},
		{"starved node, detached clients", pauseRepeatedly, func(member *client) { member.IsSignallingBlocked = true }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c, clients := startLoadedCluster(t, controltest.Options{NodeCount: 5, WorkerCount: 1}, 50)
			for _, member := range clients {
				test.blockClients(member)
			}
			failed := c.Nodes[1]
			failed.Kill()
			waitForMedia(t, c, time.Second, clients, failed)
			test.addLoad(c, c.Nodes[0])
			for range 45 {
				c.Loop.RunFor(time.Second)
				waitForMedia(t, c, time.Second, clients, failed)
			}
			checkSessionCount(t, clients, 1)
		})
	}
}

func slowDownNode(_ *cluster, node *process) { node.Workers.CPUPerSession = 0.85 / 30 }

// pauseRepeatedly starves node with pauses that are too short for a takeover.
func pauseRepeatedly(c *cluster, node *process) {
	c.Loop.RunEvery(300*time.Millisecond, func() {
		node.SetPaused(true)
		c.Loop.RunAfter(140*time.Millisecond, func() { node.SetPaused(false) })
	})
}
