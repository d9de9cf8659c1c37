package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// clearAttachmentKind makes an Attach that of a gateway of commit 7f5a4ee.
func clearAttachmentKind(_, _ *process, envelope *wire.Envelope) {
	if attach := envelope.Attach; attach != nil {
		attach.IsReattachment, attach.IsFirstAttachment = false, false
	}
}

func TestReattachmentByAnOlderGatewayDoesNotConfirmARemoval(t *testing.T) {
	c, clients, owner := startAudioCall(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	c.ObserveEnvelope = clearAttachmentKind
	for _, member := range clients[:2] {
		member.IsSignallingBlocked = true
	}
	cutOffWithoutGateway(c, []*process{owner}, clients[:2], false)
	c.Loop.RunFor(6 * time.Second)
	checkOperationCode(t, c, "remove", clients[0], protocol.ErrorUnavailable)
	checkIsForwarded(t, owner, clients[0])
}
