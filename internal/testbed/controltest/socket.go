package controltest

import (
	"encoding/json"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/protocol"
)

const clientLatency = 10 * time.Millisecond

// Socket is the client's end of a connection to a gateway.
type Socket struct {
	// Received holds the messages other than heartbeats, unless a Client handles them.
	Received []protocol.ServerMessage
	// IsClosed means that either end has closed the connection.
	IsClosed bool

	cluster    *Cluster
	instance   *instance
	connection *gateway.Connection
	handle     func(*protocol.ServerMessage)
}

// Dial opens a connection to a gateway.
func (c *Cluster) Dial(target *Process) *Socket {
	s := &Socket{cluster: c, instance: target.instance}
	s.handle = func(message *protocol.ServerMessage) {
		if message.Heartbeat == nil {
			s.Received = append(s.Received, *message)
		}
	}
	s.runOnGateway(func() { s.connection = target.Gateway.Accept(gatewaySocket{s}) })
	return s
}

// Send sends message.
func (s *Socket) Send(message protocol.ClientMessage) { s.SendText(string(message.Encode())) }

// SendText sends text as it is.
func (s *Socket) SendText(text string) {
	s.runOnGateway(func() { s.connection.HandleMessage([]byte(text)) })
}

// Close closes the connection.
func (s *Socket) Close() {
	s.IsClosed = true
	s.runOnGateway(func() { s.connection.HandleClose() })
}

func (s *Socket) runOnGateway(callback func()) {
	s.cluster.Loop.RunAfter(clientLatency, func() { s.instance.post(callback) })
}

// gatewaySocket implements gateway.Socket.
type gatewaySocket struct{ client *Socket }

func (g gatewaySocket) Send(text []byte) {
	s := g.client
	s.cluster.Loop.RunAfter(clientLatency, func() {
		var message protocol.ServerMessage
		if err := json.Unmarshal(text, &message); err != nil {
			s.cluster.t.Fatalf("server message %q: %v", text, err)
		}
		if !s.IsClosed {
			s.handle(&message)
		}
	})
}

func (g gatewaySocket) Close() {
	g.client.cluster.Loop.RunAfter(clientLatency, func() { g.client.IsClosed = true })
}
