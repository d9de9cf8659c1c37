package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// stopNodes does what SIGTERM does to each of nodes, and waits for their exits.
func stopNodes(c *cluster, nodes ...*process) {
	runningCount := len(nodes)
	for _, node := range nodes {
		node.Run(func() {
			node.Node.PrepareExit(func() {
				c.Loop.RunAfter(0, func() { node.Kill(); runningCount-- })
			})
		})
	}
	c.WaitUntil(20*time.Second, "every node has exited", func() bool { return runningCount == 0 })
}

func TestRequestsAreConfirmedAfterAScaleDownToOneHost(t *testing.T) {
	t.Parallel()
	// The ranks select from the owner, the first standby and the second. Those of one step are stopped together.
	for _, steps := range [][][]int{{{0}}, {{1}}, {{0, 1}}, {{0, 2}}, {{1, 2}}, {{0}, {1}}, {{1}, {0}}, {{2}, {1}}} {
		for _, mediaCount := range []int{0, 3} {
			for _, delay := range []time.Duration{0, time.Second, 20 * time.Second} {
				t.Run(fmt.Sprintf("steps %v, mediaCount %d, delay %s", steps, mediaCount, delay), func(t *testing.T) {
					t.Parallel()
					c := controltest.New(t, controltest.Options{NodeCount: len(slices.Concat(steps...)) + 1, ZoneCount: 1, GatewayCount: 3})
					clients := startMixedRoom(c, mediaCount)
					holders := append(c.ListOwners(room), c.ListStandbys(room)...)
					c.Gateways[0].Kill()
					c.Gateways[2].Kill()
					for _, ranks := range steps {
						var stopped []*process
						for _, rank := range ranks {
							stopped = append(stopped, holders[rank])
						}
						stopNodes(c, stopped...)
					}
					if mediaCount > 0 {
						setOffline(clients[1:mediaCount], true)
					}
					c.Loop.RunFor(delay)
					for _, operation := range []string{"mute", "remove", "end"} {
						checkOperationCode(t, c, operation, clients[0], "")
					}
				})
			}
		}
	}
}

func TestResumesContinueInAStoreOutageLongAfterAScaleDown(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 3, ZoneCount: 1, GatewayCount: 2})
	clients := startMixedRoom(c, 0)
	c.Gateways[0].Kill()
	stopNodes(c, c.ListStandbys(room)...)
	c.Loop.RunFor(11 * time.Minute)
	c.IsStoreDown = true
	c.Loop.RunFor(10 * time.Second)
	clients[0].Disconnect()
	c.Loop.RunFor(time.Second)
	checkAllAttached(t, c, 5*time.Second, clients)
}

func TestAnnouncedExitDoesNotApplyToTheNextProcessAtItsAddress(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 3, ZoneCount: 3, GatewayCount: 3})
	for _, node := range c.Nodes {
		stopNodes(c, node)
		node.Restart()
		c.Loop.RunFor(2 * time.Second)
	}
	clients := c.StartRoom(room, 3)
	for _, node := range c.ListStandbys(room) {
		stopNodes(c, node)
		node.Restart()
		c.Loop.RunFor(5 * time.Second)
	}
	moveToGateway(c, clients, c.Gateways[0])
	cutOffStandby(c, true)
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
}
