package room_test

import (
	"testing"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/protocol"
)

// fakeOwner implements what a resume calls of room.Owner and room.Media.
type fakeOwner struct {
	room.Owner
	room.Media
	lastEnvelope *wire.Envelope
}

func (o *fakeOwner) SendEnvelope(_ string, envelope *wire.Envelope) { o.lastEnvelope = envelope }
func (o *fakeOwner) GetRunningTime() eventloop.Time                 { return 0 }
func (o *fakeOwner) OpenMedia(*room.Member) room.Media              { return o }
func (o *fakeOwner) GetHistograms() *quality.Histograms             { return new(quality.Histograms) }
func (o *fakeOwner) ResumeSession(*wire.Attach)                     {}

func TestRedirectTellsTheClientToRetry(t *testing.T) {
	owner, record := &fakeOwner{}, roster.Record{Member: protocol.Member{ID: 1}}
	r := room.New(roomName, eventloop.New(0), owner, 0)
	r.InheritReplica(1, 0, []*wire.MemberState{{Record: record}}, room.DataLog{})
	r.NewAttachment("gateway", &wire.Attach{Member: record}, func() {}).Start()
	r.RedirectClients("reason")
	message, err := protocol.DecodeServerMessage(owner.lastEnvelope.Delivery.Payload)
	if err != nil || !message.Error.IsFatal || message.Error.RetryAfterMillis <= 0 {
		t.Fatalf("sent %s, expected a fatal error with retryAfterMs", owner.lastEnvelope.Delivery.Payload)
	}
}
