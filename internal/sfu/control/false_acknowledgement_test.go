package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// The removed member and one other keep their media at the cut-off owner. The former also reaches the new owner.
func TestFalseAcknowledgementDoesNotConfirmARemoval(t *testing.T) {
	expectedfailure.Mark(t, "a client's acknowledgement is the only evidence that it has left a dropped node")
	t.Parallel()
	c, clients, _ := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	moveToGateway(c, clients[2:], c.Gateways[1])
	removed, owner := clients[0], cutOffOwner(c, clients[:2], true, 2*time.Second)
	checkOperationCode(t, c, "remove", removed, controltest.CodePending)
	socket := c.Dial(c.Gateways[1])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: removed.ResumeToken, Attempt: 1000}})
	c.Loop.RunFor(time.Second)
	socket.Send(protocol.ClientMessage{Applied: &protocol.Applied{HasLeft: true}})
	c.Loop.RunFor(time.Second)
	checkIsForwarded(t, owner, removed)
	checkHasSession(t, owner, clients[1], true)
	checkOperationCode(t, c, "remove", removed, controltest.CodePending)
}
