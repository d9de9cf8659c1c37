package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestConnectionWithoutAppliedClosesThreeSecondsAfterLeft(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	removed := c.StartRoom(room, 2)[0]
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
		g.RemoveMember(room, removed.Claims.Identity, controltest.MapPending(done))
	})
	socket := c.Dial(c.Gateways[1])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: removed.ResumeToken, Attempt: 9}})
	c.Loop.RunFor(2900 * time.Millisecond)
	if socket.IsClosed {
		t.Fatal("the connection closed before the timeout for Applied")
	}
	c.Loop.RunFor(300 * time.Millisecond)
	checkError(t, socket, protocol.ErrorLeft, string(protocol.LeaveRemoved), true)
}
