package control_test

import (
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
