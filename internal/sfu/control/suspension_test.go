package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/protocol"
)

func checkIsForwarded(t *testing.T, node *process, member *client, expected bool) {
	t.Helper()
	if actual := node.Workers.GetForwardedSources(member).Microphone; actual != expected {
		t.Fatalf("forwarding of %s by %s is %t, expected %t", member.Claims.Identity, node.Address, actual, expected)
	}
}

func startAudioCall(t *testing.T, options controltest.Options) (c *cluster, clients []*client, owner *process) {
	c = controltest.New(t, options)
	clients = c.StartRoom(room, 3)
	for _, member := range clients {
		member.Publish(protocol.Publishing{Microphone: true})
	}
	c.Loop.RunFor(time.Second)
	owner, _ = c.GetRoles(room)
	return c, clients, owner
}

// cutOffWithoutGateway separates the nodes of side and hiddenClients from the other nodes, and side from the gateways and the store.
func cutOffWithoutGateway(c *cluster, side []*process, hiddenClients []*client, isReset bool) {
	for _, node := range c.Nodes {
		if node.IsStoreBlocked = slices.Contains(side, node); !node.IsStoreBlocked {
			node.BlockedClients = hiddenClients
		}
	}
	cutOff(c, side, isReset)
}

func TestOwnerWithoutAGatewayForwardsNothingOnceARemovalIsConfirmed(t *testing.T) {
	for _, counts := range [][3]int{{3, 1, 2}, {3, 3, 3}, {4, 2, 2}, {12, 3, 24}} {
		for _, isReset := range []bool{false, true} {
			for _, operation := range []string{"mute", "remove", "end"} {
				t.Run(fmt.Sprintf("nodes, zones and gateways %v, reset %t, %s", counts, isReset, operation), func(t *testing.T) {
					c, clients, owner := startAudioCall(t, controltest.Options{NodeCount: counts[0], ZoneCount: counts[1], GatewayCount: counts[2]})
					cutOffWithoutGateway(c, []*process{owner}, clients[:2], isReset)
					checkOperationCode(t, c, operation, clients[0], "")
					for _, member := range clients {
						checkIsForwarded(t, owner, member, false)
					}
				})
			}
		}
	}
}

// The owner's side sees the same after the crash of a host with a node, the store and every gateway.
func TestRemovalIsUnavailableWhileHalfOfTheNodesServeTheMemberWithoutAGateway(t *testing.T) {
	for _, nodeCount := range []int{2, 3} {
		for _, delay := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprintf("%d nodes, after %s", nodeCount, delay), func(t *testing.T) {
				c, clients, owner := startAudioCall(t, controltest.Options{NodeCount: nodeCount})
				cutOffWithoutGateway(c, append(c.ListStandbys(room)[1:], owner), clients[:2], false)
				c.Loop.RunFor(delay)
				checkOperationCode(t, c, "remove", clients[0], protocol.ErrorUnavailable)
				checkIsForwarded(t, owner, clients[0], true)
				checkOperationCode(t, c, "remove", clients[2], "")
				healPartition(c)
				c.Loop.RunFor(10 * time.Second)
				checkOperationCode(t, c, "remove", clients[0], protocol.ErrorNotFound)
				checkHasSession(t, owner, clients[0], false)
			})
		}
	}
}

func TestForwardingIsSuspendedOnlyWithoutTheStoreTheGatewaysAndAMajority(t *testing.T) {
	for _, test := range []struct {
		nodeCount, pausedNodeCount, pausedGatewayCount int
		isStoreDown, isSuspended                       bool
	}{{2, 1, 2, true, false}, {3, 1, 2, true, false}, {3, 2, 1, true, false}, {3, 2, 2, false, false}, {3, 2, 2, true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c, clients, owner := startAudioCall(t, controltest.Options{NodeCount: test.nodeCount, GatewayCount: 2})
			paused := slices.Concat(c.ListStandbys(room)[:test.pausedNodeCount], c.Gateways[:test.pausedGatewayCount])
			for _, p := range paused {
				p.SetPaused(true)
			}
			c.IsStoreDown = test.isStoreDown
			for range 200 {
				if c.Loop.RunFor(100 * time.Millisecond); !test.isSuspended {
					checkIsForwarded(t, owner, clients[0], true)
				}
			}
			checkIsForwarded(t, owner, clients[0], !test.isSuspended)
			c.Gateways[0].SetPaused(false)
			c.Loop.RunFor(time.Second)
			checkIsForwarded(t, owner, clients[0], true)
			checkSessionCount(t, clients, 1)
		})
	}
}

func TestRivalForwardsNothingOnceItsRecordHasExpired(t *testing.T) {
	c, clients, _ := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	moveToGateway(c, clients, c.Gateways[0])
	_, rival := cutOffStandby(c, true)
	checkOperationCode(t, c, "end", clients[0], protocol.ErrorUnavailable)
	c.Loop.RunFor(20 * time.Second)
	checkIsForwarded(t, rival, clients[0], true)
	skipDay(c, rival)
	checkOperationCode(t, c, "end", clients[0], protocol.ErrorNotFound)
	for _, member := range clients {
		checkIsForwarded(t, rival, member, false)
	}
}
