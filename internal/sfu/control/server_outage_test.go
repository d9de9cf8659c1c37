package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func checkIsForwarded(t *testing.T, node *process, member *client) {
	t.Helper()
	if !node.Workers.GetForwardedSources(member).Microphone {
		t.Fatalf("%s does not forward the microphone of %s", node.Address, member.Claims.Identity)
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

func TestMediaContinuesOnANodeThatHasLostTheStoreEveryGatewayAndEveryNode(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*process){
		"network outage": func(p *process) { p.SetIsolation(true, true) },
		"pause":          func(p *process) { p.SetPaused(true) },
		"kill":           (*process).Kill,
	} {
		for _, zoneCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s, %d zones", name, zoneCount), func(t *testing.T) {
				c, clients, owner := startAudioCall(t, controltest.Options{ZoneCount: zoneCount})
				c.IsStoreDown = true
				for _, p := range slices.Concat(c.Nodes, c.Gateways) {
					if p != owner {
						applyFault(p)
					}
				}
				for range 600 {
					c.Loop.RunFor(100 * time.Millisecond)
					for _, member := range clients {
						checkIsForwarded(t, owner, member)
					}
				}
				checkSessionCount(t, clients, 1)
			})
		}
	}
}

func TestRemovalIsPendingWhileStandbysWithoutAGatewayServeTheMember(t *testing.T) {
	t.Parallel()
	c, clients, _ := startAudioCall(t, controltest.Options{ZoneCount: 3})
	standbys := c.ListStandbys(room)
	cutOffWithoutGateway(c, standbys, clients, false)
	c.Loop.RunFor(8 * time.Second)
	checkIsForwarded(t, standbys[0], clients[0])
	checkRemovalIsPendingUntilAcknowledged(t, c, clients[0])
}
