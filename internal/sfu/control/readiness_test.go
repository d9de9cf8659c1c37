package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestNodeIsNotReadyWhileNoProcessReachesTheStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.IsStoreDown = true
	c.Loop.RunFor(20 * time.Second)
	if c.Nodes[0].Node.GetStatus().IsReady {
		t.Error("the node is ready after 20 s without the store")
	}
	c.IsStoreDown = false
	c.WaitUntil(2*time.Second, "the node is ready", func() bool { return c.Nodes[0].Node.GetStatus().IsReady })
}

func TestNodeIsNotReadyAfterItHasLostEveryGateway(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	isReady := func() bool { return c.Nodes[0].Node.GetStatus().IsReady }
	for _, gateway := range c.Gateways {
		gateway.Kill()
	}
	if c.Loop.RunFor(3 * time.Second); !isReady() {
		t.Error("the node is not ready after 3 s without a gateway, as in their restart")
	}
	c.WaitUntil(15*time.Second, "the node is not ready", func() bool { return !isReady() })
	c.Gateways[0].Restart()
	c.WaitUntil(2*time.Second, "the node is ready", isReady)
}

func TestGatewayIsReadyWhileNoNodeHasReturnedFromAPowerLoss(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	for _, node := range c.Nodes {
		node.Kill()
	}
	restartStore(c, c.Database, c.Gateways...)
	checkGatewayReadiness := func(isExpectedReady bool, state string) {
		t.Helper()
		c.Loop.RunFor(5 * time.Second)
		if status := c.Gateways[0].Gateway.GetStatus(); status.IsReady != isExpectedReady {
			t.Fatalf("%s: status is %+v, expected IsReady %t", state, status, isExpectedReady)
		}
	}
	checkGatewayReadiness(true, "during the wait")
	c.Gateways[0].IsStoreBlocked = true
	checkGatewayReadiness(false, "without the store")
	c.Gateways[0].IsStoreBlocked = false
	c.OpenGeneration()
	checkGatewayReadiness(false, "without nodes after the wait")
}

func TestGatewayThatReachesNoReportedNodeIsNotReadyDuringAWait(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	c.Nodes[0].Kill()
	c.Gateways[0].SetBlockedPeers(c.Nodes...)
	restartStore(c, c.Database, slices.Concat(c.Nodes[1:], c.Gateways)...)
	c.Loop.RunFor(10 * time.Second)
	for index, gateway := range c.Gateways {
		if status := gateway.Gateway.GetStatus(); status.GenerationWait == "" || status.IsReady != (index > 0) {
			t.Errorf("gateway %d has the status %+v, expected a wait and IsReady %t", index, status, index > 0)
		}
	}
}
