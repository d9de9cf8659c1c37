package control_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestMemberWithoutAnyRightReceivesNothingOfTheMeeting(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	host := c.StartRoom(room, 1)[0]
	host.OnlyGateway = host.GetGateway()
	outsider := c.NewClient(room)
	outsider.Claims.Rights, outsider.Join.Publishing = protocol.Rights{}, protocol.Publishing{}
	outsider.OnlyGateway = c.Gateways[1-slices.Index(c.Gateways, host.OnlyGateway)]
	c.ObserveEnvelope = func(_, target *process, envelope *wire.Envelope) {
		if delivery := envelope.Delivery; target == outsider.OnlyGateway && delivery != nil {
			for _, prefix := range []string{`{"roster"`, `{"speakers"`, `{"data`} {
				if bytes.HasPrefix(delivery.Payload, []byte(prefix)) {
					t.Fatalf("the member without rights was sent %s", delivery.Payload)
				}
			}
		}
	}
	c.WaitUntil(time.Second, "the member has joined", outsider.Start().IsAttached)
	for _, interrupt := range []func(){func() {}, outsider.Disconnect, func() { killRoomOwner(c) }} {
		interrupt()
		guest := c.NewClient(room)
		guest.OnlyGateway = host.OnlyGateway
		guest.Start()
		host.SendData("to all")
		host.SendData("private", outsider.MemberID)
		host.SendUnreliableData("reaction")
		c.Loop.RunFor(3 * time.Second)
		outsider.Send(protocol.ClientMessage{Sync: &protocol.Sync{}})
		c.Loop.RunFor(time.Second)
	}
	if len(outsider.Members) != 1 || outsider.Members[0].ID != outsider.MemberID || len(host.Members) != 5 || len(host.Data) != 6 {
		t.Fatalf("the member without rights sees %+v, and the host %d members and %d messages", outsider.Members, len(host.Members), len(host.Data))
	}
	outsider.Leave()
	c.WaitUntil(time.Second, "the leave is acknowledged", func() bool { return outsider.HasLeft })
}
