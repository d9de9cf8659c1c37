package controltest

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const clientLatency = 10 * time.Millisecond

// Socket is the client's end of a connection to a gateway.
type Socket struct {
	// Received holds the messages other than heartbeats, unless a Client handles them.
	Received []protocol.ServerMessage
	// HeartbeatCount counts the heartbeats, unless a Client handles them.
	HeartbeatCount int
	// LatestHeartbeat is the last of those.
	LatestHeartbeat protocol.Heartbeat
	// IsClosed means that either end has closed the connection.
	IsClosed bool
	// BytesPerSecond, if it is positive, is the rate at which the client receives.
	BytesPerSecond int
	// IsDiscarding drops the gateway's messages without decoding them, which makes a large room affordable.
	IsDiscarding bool
	// IgnoresRoster drops only the roster changes, and the members of a Joined.
	IgnoresRoster bool

	cluster    *Cluster
	instance   *instance
	connection *gateway.Connection
	handle     func(*protocol.ServerMessage)
	// receivedBytes, unless it is nil, sums the sizes of the gateway's messages.
	receivedBytes *int
	// drainTime is when the messages so far have passed BytesPerSecond.
	drainTime eventloop.Time
}

// Dial opens a connection to a gateway.
func (c *Cluster) Dial(target *Process) *Socket {
	s := &Socket{cluster: c, instance: target.instance}
	s.handle = func(message *protocol.ServerMessage) {
		if message.Heartbeat == nil {
			s.Received = append(s.Received, *message)
		} else {
			s.HeartbeatCount++
			s.LatestHeartbeat = *message.Heartbeat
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

// queueBytes returns the time until byteCount more bytes have passed BytesPerSecond.
func (s *Socket) queueBytes(byteCount int) time.Duration {
	now := s.cluster.Loop.Now()
	if s.drainTime = max(s.drainTime, now); s.BytesPerSecond > 0 {
		s.drainTime = s.drainTime.Add(time.Duration(byteCount) * time.Second / time.Duration(s.BytesPerSecond))
	}
	return s.drainTime.Sub(now)
}

// gatewaySocket implements gateway.Socket.
type gatewaySocket struct{ client *Socket }

func (g gatewaySocket) Send(text []byte) {
	s := g.client
	if s.receivedBytes != nil {
		*s.receivedBytes += len(text)
	}
	if s.IsDiscarding || s.IgnoresRoster && bytes.HasPrefix(text, []byte(`{"roster":`)) {
		return
	}
	if s.IgnoresRoster && bytes.HasPrefix(text, []byte(`{"joined":`)) {
		if joined, _, hasMembers := bytes.Cut(text, []byte(`,"members":`)); hasMembers {
			text = slices.Concat(joined, []byte(`,"members":[]}}`))
		}
	}
	s.cluster.Loop.RunAfter(s.queueBytes(len(text))+clientLatency, func() {
		if s.IsClosed {
			return
		}
		var message protocol.ServerMessage
		if err := json.Unmarshal(text, &message); err != nil {
			s.cluster.t.Fatalf("server message %q: %v", text, err)
		}
		s.handle(&message)
	})
}

func (g gatewaySocket) SendFragments(message []byte) {
	for _, text := range gateway.EncodeFragments(message) {
		g.Send(text)
	}
}

func (g gatewaySocket) RunWhenDrained(callback func()) {
	s := g.client
	s.cluster.Loop.RunAfter(max(0, s.drainTime.Sub(s.cluster.Loop.Now())), func() { s.instance.post(callback) })
}

func (g gatewaySocket) Close() {
	g.client.cluster.Loop.RunAfter(g.client.queueBytes(0)+clientLatency, func() { g.client.IsClosed = true })
}

// SetByteRate changes BytesPerSecond, for the open connection too.
func (c *Client) SetByteRate(bytesPerSecond int) {
	c.BytesPerSecond, c.socket.BytesPerSecond = bytesPerSecond, bytesPerSecond
}
