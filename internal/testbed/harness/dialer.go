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

// DistantDialer is a raw dialer whose gateways may lie outside the client's region.
type DistantDialer interface {
	sdk.Dialer
	// GetRoundTrip returns the round trip between the client's region and the gateway of attempt.
	GetRoundTrip(attempt uint32) time.Duration
}

// dialer carries a client's signalling connections across its emulated link.
type dialer struct {
	raw      sdk.Dialer
	loop     *eventloop.Loop
	down, up *netem.Link
	// uplinkTransit is the part of the uplink's delay that raw adds. The handshakes do not pass through raw.
	uplinkTransit time.Duration
	// distant is nil if every gateway is in the client's region.
	distant DistantDialer
	// handleOpen is called when a connection that the client has not closed ends its handshakes.
	handleOpen func()
	// addressGeneration counts address changes. A connection of an earlier one carries nothing.
	addressGeneration int
}

func (d *dialer) disconnectSilently() { d.addressGeneration++ }

func (d *dialer) Dial(attempt uint32, handler sdk.ConnectionHandler) sdk.Connection {
	c := &connection{dialer: d, handler: handler, addressGeneration: d.addressGeneration, down: d.down.NewStream(), up: d.up.NewStream()}
	c.sendOn(c.up, func() { c.raw = d.raw.Dial(attempt, c) })
	rawDelay := d.uplinkTransit
	if d.distant != nil {
		rawDelay += d.distant.GetRoundTrip(attempt)
	}
	c.runHandshake(handshakeRoundTrips, rawDelay)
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

// runHandshake adds rawDelay to each round trip across the access link. As in both SDKs, the upgrade request carries an early join.
func (c *connection) runHandshake(roundTrips int, rawDelay time.Duration) {
	if roundTrips > 0 {
		sendReply := func() { c.sendOn(c.down, func() { c.runHandshake(roundTrips-1, rawDelay) }) }
		var earlyJoin *protocol.ClientMessage
		if isUpgrade := roundTrips == 1; isUpgrade && len(c.unsent) > 0 && !c.isClosed {
			earlyJoin = c.unsent[0].ToEarlyJoin()
		}
		c.sendOn(c.up, func() {
			c.dialer.loop.RunAfter(rawDelay, sendReply)
			if earlyJoin != nil {
				c.raw.Send(earlyJoin)
			}
		})
		return
	}
	c.isOpen = true
	if !c.isClosed {
		c.dialer.handleOpen()
	}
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
