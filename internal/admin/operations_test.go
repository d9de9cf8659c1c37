package admin

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/protocol"
)

func checkUnavailable(t *testing.T, c *controltest.Cluster, call func(done reply)) {
	t.Helper()
	var actual *protocol.Error
	c.Gateways[0].Run(func() { call(func(_ any, err *protocol.Error) { actual = err }) })
	if c.Loop.RunFor(10 * time.Second); actual == nil || actual.Code != protocol.ErrorUnavailable {
		t.Errorf("the error is %v, expected %s", actual, protocol.ErrorUnavailable)
	}
}

func TestNodeOperationsAreUnavailableUntilTheRegistryIsRead(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.IsStoreDown = true
	c.Gateways[0].Restart()
	c.Loop.RunFor(5 * time.Second)
	core := c.Gateways[0].Gateway
	checkUnavailable(t, c, func(done reply) { listTakeovers(core, nil, done) })
	checkUnavailable(t, c, func(done reply) { core.DrainNode(c.Nodes[0].Address, func(err *protocol.Error) { done(nil, err) }) })
}

func TestTakeoversAreUnavailableIfARunningNodeDoesNotAnswer(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.Nodes[0].SetPaused(true)
	checkUnavailable(t, c, func(done reply) { listTakeovers(c.Gateways[0].Gateway, nil, done) })
}

func TestRestartedGatewayDeniesNoNodeDuringARestoration(t *testing.T) {
	for _, blockedCount := range []int{1, 3} {
		c := controltest.New(t, controltest.Options{NodeCount: 3})
		c.StartRoom("standup", 1)
		c.IsStoreDown = true
		c.Gateways[0].Restart()
		c.Loop.RunFor(time.Minute)
		for _, node := range c.Nodes[:blockedCount] {
			node.IsStoreBlocked = true
		}
		c.Database.Restore(memstore.New())
		c.IsStoreDown = false
		for range 500 {
			c.Gateways[0].Run(func() {
				c.Gateways[0].Gateway.DrainNode(c.Nodes[0].Address, func(err *protocol.Error) {
					if err != nil && err.Code == protocol.ErrorNotFound {
						t.Fatalf("with blockedCount %d the error is %v, expected none or %s", blockedCount, err, protocol.ErrorUnavailable)
					}
				})
			})
			if c.Loop.RunFor(10 * time.Millisecond); len(c.Gateways[0].Gateway.ListNodes()) > 0 {
				c.Nodes[0].IsStoreBlocked = false
			}
		}
	}
}
