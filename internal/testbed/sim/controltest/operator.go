package controltest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/protocol"
)

// RetireNodes does what an operator does about nodes that have ended for good. It repeats the request until it succeeds.
func (c *Cluster) RetireNodes(nodes ...*Process) {
	c.t.Helper()
	for _, node := range nodes {
		c.repeatOperation("retire "+node.Address, func(core *gateway.Gateway, done func(*protocol.Error)) {
			core.RetireNodes(gateway.NodeSelector{Node: node.Address}, func(_ []gateway.NodeIdentity, err *protocol.Error) { done(err) })
		})
	}
}

// repeatOperation calls start at each running gateway in turn, until it reports no error.
func (c *Cluster) repeatOperation(description string, start func(*gateway.Gateway, func(*protocol.Error))) {
	c.t.Helper()
	gateways := slices.DeleteFunc(slices.Clone(c.Gateways), func(p *Process) bool { return p.instance == nil || p.isPaused })
	attemptCount, isRunning, hasSucceeded := 0, false, false
	c.WaitUntil(10*time.Second, "the operator's request succeeds: "+description, func() bool {
		if !isRunning && !hasSucceeded {
			p := gateways[attemptCount%len(gateways)]
			attemptCount, isRunning = attemptCount+1, true
			p.Run(func() { start(p.Gateway, func(err *protocol.Error) { isRunning, hasSucceeded = false, err == nil }) })
		}
		return hasSucceeded
	})
}
