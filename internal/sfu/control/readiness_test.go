package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestNodeIsNotReadyWhileNoProcessReachesTheStore(t *testing.T) {
	expectedfailure.Mark(t, "a node reports only the lack of a store or a gateway that a peer has")
	c := controltest.New(t, controltest.Options{})
	c.IsStoreDown = true
	c.Loop.RunFor(20 * time.Second)
	if c.Nodes[0].Node.GetStatus().IsReady {
		t.Error("the node is ready after 20 s without the store")
	}
}
