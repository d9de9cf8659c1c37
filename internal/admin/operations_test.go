package admin

import (
	"testing"
	"time"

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
