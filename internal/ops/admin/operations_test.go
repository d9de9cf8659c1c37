package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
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

// sampleNodeList calls check with the reply to GET nodes, unless that is an error. It needs up to 1 s for the reply.
func sampleNodeList(c *controltest.Cluster, check func(nodes []gateway.NodeSummary)) {
	c.Gateways[0].Run(func() {
		listNodes(c.Gateways[0].Gateway, nil, func(body any, err *protocol.Error) {
			if err == nil {
				check(body.([]gateway.NodeSummary))
			}
		})
	})
}

func TestNodeListOmitsNoRunningNodeDuringARestoration(t *testing.T) {
	for _, restartsGateway := range []bool{false, true} {
		for blockedCount := range 4 {
			t.Run(fmt.Sprintf("restart %t, %d blocked", restartsGateway, blockedCount), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{NodeCount: 3})
				c.StartRoom("standup", 1)
				if c.IsStoreDown = true; restartsGateway {
					c.Gateways[0].Restart()
				}
				c.Loop.RunFor(time.Minute)
				for _, node := range c.Nodes[:blockedCount] {
					node.IsStoreBlocked = true
				}
				c.Database.Restore(memstore.New())
				c.IsStoreDown = false
				replyCount := 0
				for step := range 1000 {
					sampleNodeList(c, func(nodes []gateway.NodeSummary) {
						if replyCount++; len(nodes) != len(c.Nodes) {
							t.Fatalf("step %d lists %d nodes, expected %d", step, len(nodes), len(c.Nodes))
						}
					})
					if c.Loop.RunFor(10 * time.Millisecond); step == 500 {
						for _, node := range c.Nodes {
							node.IsStoreBlocked = false
						}
					}
				}
				if replyCount == 0 {
					t.Fatal("no request has succeeded in 10 s, expected the list after the restoration")
				}
			})
		}
	}
}

func TestRestartedGatewayListsNodesBesideADrainedOne(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 3})
	c.StartRoom("standup", 1)
	c.Gateways[0].Run(func() { c.Gateways[0].Gateway.DrainNode(c.Nodes[0].Address, func(*protocol.Error) {}) })
	c.Loop.RunFor(20 * time.Second)
	c.Gateways[0].Restart()
	c.Loop.RunFor(3 * time.Second)
	nodeCount := 0
	sampleNodeList(c, func(nodes []gateway.NodeSummary) { nodeCount = len(nodes) })
	if c.Loop.RunFor(time.Second); nodeCount != 3 {
		t.Fatalf("the reply has %d nodes, expected 3", nodeCount)
	}
}
