package harness

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/protocol"
)

// handshakeRoundTrips is the cost of a new connection: TCP, then the WebSocket upgrade.
const handshakeRoundTrips = 2

// dialer carries a client's signalling connections across its emulated link.
type dialer struct {
	raw      sdk.Dialer
	down, up *netem.Link
	loop     *eventloop.Loop
	// uplinkTransit is the delay that up omits because raw adds it. A handshake's messages do not pass through raw.
	uplinkTransit time.Duration
	// addressGeneration counts address changes. A connection of an earlier one carries nothing.
	addressGeneration int
}

func (d *dialer) disconnectSilently() { d.addressGeneration++ }

func (d *dialer) Dial(attempt uint32, earlyJoin *protocol.ClientMessage, handler sdk.ConnectionHandler) sdk.Connection {
	c := &connection{
		dialer: d, handler: handler, addressGeneration: d.addressGeneration, down: d.down.NewStream(), up: d.up.NewStream(),
	}
	c.sendOn(c.up, func() { c.raw = d.raw.Dial(attempt, nil, c) })
	c.runHandshake(handshakeRoundTrips, earlyJoin)
	return c
}

type connection struct {
	dialer            *dialer
	handler           sdk.ConnectionHandler
	raw               sdk.Connection
	addressGeneration int
	down, up          *netem.Stream
	isOpen, isClosed  bool
	unsent            []*protocol.ClientMessage
}

func (c *connection) sendOn(stream *netem.Stream, deliver func()) {
	stream.Send(func() {
		if c.addressGeneration == c.dialer.addressGeneration {
			deliver()
		}
	})
}

// runHandshake delivers earlyJoin, unless it is nil, with the last request.
func (c *connection) runHandshake(roundTrips int, earlyJoin *protocol.ClientMessage) {
	if roundTrips > 0 {
		sendReply := func() { c.sendOn(c.down, func() { c.runHandshake(roundTrips-1, earlyJoin) }) }
		c.sendOn(c.up, func() {
			if roundTrips == 1 && earlyJoin != nil && !c.isClosed {
				c.raw.Send(earlyJoin)
			}
			c.dialer.loop.RunAfter(c.dialer.uplinkTransit, sendReply)
		})
		return
	}
	c.isOpen = true
	for _, message := range c.unsent {
		c.Send(message)
	}
	c.unsent = nil
}

func (c *connection) Send(message *protocol.ClientMessage) {
	switch {
	case c.isClosed:
	case c.isOpen:
		c.sendOn(c.up, func() { c.raw.Send(message) })
	default:
		c.unsent = append(c.unsent, message)
	}
}

func (c *connection) Close() {
	if !c.isClosed {
		c.isClosed = true
		c.sendOn(c.up, func() { c.raw.Close() })
	}
}

func (c *connection) HandleMessage(message *protocol.ServerMessage) {
	c.sendOn(c.down, func() { c.handler.HandleMessage(message) })
}

func (c *connection) HandleClose() { c.sendOn(c.down, c.handler.HandleClose) }
