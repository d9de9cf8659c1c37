// Package gateway is the sans-IO core of the gateway role. It checks tokens,
// places rooms and relays signalling between clients and the rooms' owners.
package gateway

import (
	"log/slog"
	"math/rand/v2"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Config configures a Gateway. Every field is required.
type Config struct {
	Loop    *eventloop.Loop
	Network wire.Network
	Store   store.Store
	Random  *rand.Rand
	Logger  *slog.Logger
	Keyring *protocol.Keyring
	// Address is the advertised cluster address.
	Address string
}

// Gateway is one gateway process. All its methods run on Config.Loop.
type Gateway struct{}

// New starts a Gateway.
func New(config Config) *Gateway { return &Gateway{} }

// HandleEnvelope implements wire.Handler.
func (g *Gateway) HandleEnvelope(address string, envelope *wire.Envelope) {}

// HandleDisconnect implements wire.Handler.
func (g *Gateway) HandleDisconnect(address string) {}

// Status is a snapshot of a Gateway.
type Status struct {
	// IsReady means that the gateway knows at least one forwarding node.
	IsReady         bool
	NodeCount       int
	ConnectionCount int
}

// GetStatus returns a snapshot.
func (g *Gateway) GetStatus() Status { return Status{} }

// Socket is the driver's side of one client connection. Its methods must not
// block or call back into the Gateway.
type Socket interface {
	// Send queues one text message, which is immutable and may be shared with
	// other sockets. The driver closes a connection whose backlog grows too large.
	Send(message []byte)
	// Close ends the connection after the queued messages.
	Close()
}

// Connection is the gateway's side of one client connection.
type Connection struct{}

// Accept registers a new client connection.
func (g *Gateway) Accept(socket Socket) *Connection { return &Connection{} }

// HandleMessage takes one message, which it does not retain. For a message over
// protocol.MaxMessageBytes, the driver passes the first MaxMessageBytes+1 bytes.
func (c *Connection) HandleMessage(message []byte) {}

// HandleClose reports that the connection has ended. It may follow Socket.Close.
func (c *Connection) HandleClose() {}
