package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestEndIsConfirmedIfTheOnlyLostGatewayExitedLongBeforeTheStandbys(t *testing.T) {
	for _, test := range []struct{ mediaCount, killedCount int }{{2, 1}, {0, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
			c.Loop.RunFor(2 * time.Second)
			c.Gateways[0].Kill()
			c.Loop.RunFor(30 * time.Second)
			clients := startMixedRoom(c, test.mediaCount)
			for _, standby := range c.ListStandbys(room)[:test.killedCount] {
				standby.Kill()
			}
			checkOperationCode(t, c, "end", clients[0], "")
		})
	}
}

func TestRemovalOfALaterMemberIsConfirmedDespiteALostMajority(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3})
	earlier := startMixedRoom(c, 0)[0]
	for _, p := range append(c.ListStandbys(room), c.Gateways[0]) {
		p.Kill()
	}
	c.Loop.RunFor(10 * time.Second)
	checkOperationCode(t, c, "remove", startDataClient(c, c.Gateways[1]), "")
	checkOperationCode(t, c, "remove", earlier, protocol.ErrorUnavailable)
}

func TestNodeThatWasLostEarlierDoesNotCauseASuspension(t *testing.T) {
	for _, isDrain := range []bool{false, true} {
		c, clients, owner := startAudioCall(t, controltest.Options{})
		standbys := c.ListStandbys(room)
		if isDrain {
			standbys[0].Run(func() { standbys[0].Node.Drain(standbys[0].Kill) })
		} else {
			standbys[0].Kill()
		}
		c.Loop.RunFor(10 * time.Second)
		c.IsStoreDown = true
		for _, p := range append(standbys[1:], c.Gateways...) {
			p.Kill()
		}
		c.Loop.RunFor(time.Minute)
		checkIsForwarded(t, owner, clients[0])
	}
}

func TestCallFailsOverWithoutTheStoreAndTheGateways(t *testing.T) {
	for _, nodeCount := range []int{2, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			c, clients, owner := startAudioCall(t, controltest.Options{NodeCount: nodeCount})
			_, standby := c.GetRoles(room)
			c.IsStoreDown = true
			if nodeCount == 2 {
				// Only a gateway can be the witness of this takeover.
				owner.Kill()
				c.Loop.RunFor(200 * time.Millisecond)
			}
			for _, gateway := range c.Gateways {
				gateway.Kill()
			}
			if nodeCount == 3 {
				owner.Kill()
			}
			c.Loop.RunFor(time.Minute)
			waitForMedia(t, c, time.Second, clients, owner)
			checkIsForwarded(t, standby, clients[0])
		})
	}
}

func TestEndIsUnavailableBesideARivalWhoseGatewayWasResetEarlier(t *testing.T) {
	c, clients, _ := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	_, standby := c.GetRoles(room)
	c.Gateways[0].RefusedPeers = slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node == standby })
	c.Loop.RunFor(10 * time.Second)
	cutOffStandby(c, true)
	checkOperationCode(t, c, "end", clients[0], protocol.ErrorUnavailable)
	checkIsForwarded(t, standby, clients[0])
}

func TestEndIsUnavailableBesideARivalWhoseGatewaySeemedToExitEarlier(t *testing.T) {
	checkEndAfterGatewayReset(t, 6*time.Second)
}

func TestEndIsUnavailableBesideARivalWhoseGatewaySeemedToExitLongAgo(t *testing.T) {
	checkEndAfterGatewayReset(t, 11*time.Minute)
}

func TestRemovalIsUnavailableBesideAMajorityWhoseGatewaySeemedToExitEarlier(t *testing.T) {
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	member := startDataClient(c, c.Gateways[1])
	c.Loop.RunFor(3 * time.Second)
	resetAndRefusePeers(c.Gateways[0], c.ListOwners(room))
	c.Loop.RunFor(6 * time.Second)
	side := append(c.ListStandbys(room), c.Gateways[0])
	for _, p := range side {
		p.IsStoreBlocked = true
	}
	cutOff(c, side, true)
	checkOperationCode(t, c, "remove", member, protocol.ErrorUnavailable)
}

// resetAndRefusePeers makes each of nodes take gateway for exited.
func resetAndRefusePeers(gateway *process, nodes []*process) {
	gateway.RefusedPeers = nodes
	for _, node := range nodes {
		gateway.ResetConnection(node)
	}
}

// checkEndAfterGatewayReset leaves two members with a gateway that reaches only the standby, and cuts off that standby after delay.
func checkEndAfterGatewayReset(t *testing.T, delay time.Duration) {
	c, clients, _ := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	_, standby := c.GetRoles(room)
	gateway := c.Gateways[0]
	for _, member := range clients[:2] {
		member.OnlyGateway = gateway
		member.Disconnect()
	}
	resetAndRefusePeers(gateway, slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node == standby }))
	c.Loop.RunFor(delay)
	defer func() {
	}()
	cutOffStandby(c, true)
	checkOperationCode(t, c, "end", clients[0], protocol.ErrorUnavailable)
	checkIsForwarded(t, standby, clients[0])
}
