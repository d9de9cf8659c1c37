package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestFullClusterWithStoreIsolatedNodesAnswersNoCapacity(t *testing.T) {
	c := controltest.New(t, controltest.Options{MaxParticipants: 4})
	for _, node := range c.Nodes[1:] {
		node.IsStoreBlocked = true
	}
	c.WaitUntil(20*time.Second, "two nodes are not ready", func() bool {
		return !c.Nodes[1].Node.GetStatus().IsReady && !c.Nodes[2].Node.GetStatus().IsReady
	})
	c.StartRoom("full", 4)
	socket := sendFirstMessage(c, newJoin(c, "ada", "first"))
	c.WaitUntil(10*time.Second, "the join is answered", func() bool { return len(socket.Received) > 0 })
	if err := socket.Received[0].Error; err == nil || err.Code != protocol.ErrorNoCapacity {
		t.Fatalf("the reply is %s, expected %s", socket.Received[0].Encode(), protocol.ErrorNoCapacity)
	}
}
