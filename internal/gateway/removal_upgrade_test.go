package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestReadmissionAtEarlierGatewayIsRetryable(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	removed := c.StartRoom(room, 2)[0]
	removeIdentity(t, c, removed.Claims.Identity)
	c.Loop.RunFor(2 * time.Second)
	// A gateway of commit 7f5a4ee does not send the token's times.
	c.ObserveEnvelope = func(source, _ *controltest.Process, envelope *wire.Envelope) {
		if envelope.Attach != nil && source == c.Gateways[0] {
			envelope.Attach.Member.Token = protocol.TokenPeriod{}
		}
	}
	returning := c.NewClient(room)
	returning.Claims.Identity, returning.OnlyGateway = removed.Claims.Identity, c.Gateways[0]
	returning.Start()
	c.Loop.RunFor(time.Second)
	if returning.MemberID != 0 || len(returning.Errors) == 0 || returning.Errors[0].Code != protocol.ErrorUnavailable {
		t.Fatalf("the client is member %d with errors %v, expected unavailable", returning.MemberID, returning.Errors)
	}
	returning.OnlyGateway = nil
	c.WaitUntil(2*time.Second, "the upgraded gateway admits the identity", returning.IsAttached)
}
