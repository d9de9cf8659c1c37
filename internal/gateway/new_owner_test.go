package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestHeartbeatReportsAnOwnerAsNewBeforeAlive(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	socket := dialMember(t, c)
	c.Loop.RunFor(3 * time.Second)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	for _, isOwnerNew := range []bool{true, false} {
		c.Loop.RunFor(1500 * time.Millisecond)
		socket.Send(protocol.ClientMessage{Ping: &protocol.Ping{}})
		c.Loop.RunFor(50 * time.Millisecond)
		if actual := socket.LatestHeartbeat; actual.IsOwnerNew != isOwnerNew || actual.IsOwnerAlive == isOwnerNew || actual.Epoch != 2 {
			t.Errorf("expected IsOwnerNew %t and IsOwnerAlive %t at epoch 2, actual %+v", isOwnerNew, !isOwnerNew, actual)
		}
	}
}
