package harness

import (
	"net/netip"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

// cutoffFilter applies a scenario.Cutoff to the raw network of one client. Its zero value passes everything.
type cutoffFilter struct {
	raw                    sdk.Dialer
	isActive, keepsGateway bool
	// node is the source of the last RTP packet before the cutoff.
	node netip.AddrPort
	// held is the signalling that TCP delivers after the cutoff.
	held []func()
}

func (f *cutoffFilter) scheduleCutoff(loop *eventloop.Loop, start eventloop.Time, cutoff scenario.Cutoff) {
	f.keepsGateway = cutoff.KeepsGateway
	loop.NewTimer(func() { f.isActive = true }).SetAt(start.Add(cutoff.At))
	loop.NewTimer(func() {
		f.isActive = false
		for _, deliver := range f.held {
			deliver()
		}
		f.held = nil
	}).SetAt(start.Add(cutoff.At + cutoff.RecoverAfter))
}

func (f *cutoffFilter) canReach(address netip.AddrPort) bool { return !f.isActive || address == f.node }

func (f *cutoffFilter) noteDatagram(source netip.AddrPort, payload []byte) {
	if !f.isActive && secure.ClassifyPacket(payload) == secure.PacketRTP {
		f.node = source
	}
}

// Dial implements sdk.Dialer.
func (f *cutoffFilter) Dial(attempt uint32, handler sdk.ConnectionHandler) sdk.Connection {
	c := &cutoffConnection{filter: f, handler: handler, isKept: f.keepsGateway && !f.isActive}
	c.deliverOrHold(func() { c.raw = f.raw.Dial(attempt, c) })
	return c
}

type cutoffConnection struct {
	filter  *cutoffFilter
	handler sdk.ConnectionHandler
	raw     sdk.Connection
	isKept  bool
}

func (c *cutoffConnection) deliverOrHold(deliver func()) {
	if c.filter.isActive && !c.isKept {
		c.filter.held = append(c.filter.held, deliver)
	} else {
		deliver()
	}
}

func (c *cutoffConnection) Send(message *protocol.ClientMessage) {
	c.deliverOrHold(func() { c.raw.Send(message) })
}

func (c *cutoffConnection) Close() { c.deliverOrHold(func() { c.raw.Close() }) }

func (c *cutoffConnection) HandleMessage(message *protocol.ServerMessage) {
	c.deliverOrHold(func() { c.handler.HandleMessage(message) })
}

func (c *cutoffConnection) HandleClose() { c.deliverOrHold(c.handler.HandleClose) }
