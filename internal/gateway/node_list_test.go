package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// queryNode returns the listed node at address, or the zero value.
func queryNode(c *controltest.Cluster, address string) (summary gateway.NodeSummary) {
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
		g.QueryNodes(func(nodes []gateway.NodeSummary, err *protocol.Error) {
			if index := slices.IndexFunc(nodes, func(node gateway.NodeSummary) bool { return node.Address == address }); index >= 0 {
				summary = nodes[index]
			}
			done(err)
		})
	})
	return summary
}

func TestDrainedNodeStaysListedAndAcceptsAnotherDrain(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	if coverage := queryNode(c, owner.Address).Coverage; coverage == nil || *coverage != (wire.Coverage{MediaCount: 2, ProtectedCount: 2}) {
		t.Errorf("coverage: expected 2 of 2, actual %+v", coverage)
	}
	for range 2 {
		if code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.DrainNode(owner.Address, done) }); code != "" {
			t.Fatalf("drain: expected success, actual %s", code)
		}
		c.Loop.RunFor(5 * time.Second)
	}
	if node := queryNode(c, owner.Address); !node.IsUp || !node.Load.IsDraining || node.IsRegistered || node.Coverage == nil {
		t.Errorf("expected a running, drained and unregistered node with its coverage, actual %+v", node)
	}
	owner.Kill()
	c.Loop.RunFor(5 * time.Second)
	if node := queryNode(c, owner.Address); node.IsUp || !node.Load.IsDraining {
		t.Errorf("expected a drained node that is down, actual %+v", node)
	}
}

func TestDeadNodeStaysListedUntilItIsReplaced(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeName: "host"})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	c.Loop.RunFor(2 * time.Minute)
	if node := queryNode(c, owner.Address); node.Name == "" || node.IsUp || node.IsRegistered || node.Coverage != nil {
		t.Errorf("expected an unregistered node that is down, actual %+v", node)
	}
	c.AddNode()
	c.Loop.RunFor(time.Second)
	if node := queryNode(c, owner.Address); node.Name != "" {
		t.Errorf("expected no entry after a node of the same name has started, actual %+v", node)
	}
}
