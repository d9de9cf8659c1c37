package workload

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/coder/websocket"

	"github.com/curvato/steadycall/test/blackbox/cluster"
	"github.com/curvato/steadycall/test/blackbox/record"
)

const (
	silenceTimeout = 3 * time.Second
	pingInterval   = 2 * time.Second
	// probeTimeout leaves a provisional answer the time to be confirmed or refused.
	probeTimeout = 5 * time.Second
)

// connection is one WebSocket, which records every message but pings and heartbeats.
type connection struct {
	session
	id        int64
	tokenTime time.Duration
	socket    *websocket.Conn
	outgoing  chan record.ClientMessage
}

func (s session) dialGateway(gateway *cluster.Process) (*connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), silenceTimeout)
	defer cancel()
	//nolint:bodyclose // The library closes the body.
	socket, _, err := websocket.Dial(ctx, "ws://"+gateway.GetSignallingAddress()+"/v1/signal",
		&websocket.DialOptions{HTTPClient: cluster.HTTPClient})
	if err != nil {
		return nil, err
	}
	socket.SetReadLimit(64 << 20)
	c := &connection{session: s, id: s.serial.Add(1), socket: socket, outgoing: make(chan record.ClientMessage, 1024)}
	go c.writeMessages()
	return c, nil
}

func (c *connection) sendMessage(message record.ClientMessage) {
	event := record.Event{Connection: c.id, Sent: &message}
	if message.Join != nil || message.Leave != nil {
		event.TokenTime = c.tokenTime
	}
	c.addEvent(event)
	c.outgoing <- message
}

func (c *connection) writeMessages() {
	defer c.closeSocket()
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for {
		message, isOpen := record.ClientMessage{Ping: &struct{}{}}, true
		select {
		case message, isOpen = <-c.outgoing:
		case <-ticker.C:
		}
		if !isOpen {
			return
		}
		text, err := json.Marshal(message)
		if err != nil {
			panic(err)
		}
		ctx, cancel := context.WithTimeout(context.Background(), silenceTimeout)
		_ = c.socket.Write(ctx, websocket.MessageText, text) // readMessage reports a broken socket.
		cancel()
	}
}

func (c *connection) readMessage() (*record.ServerMessage, error) {
	ctx, cancel := context.WithTimeout(context.Background(), silenceTimeout)
	defer cancel()
	_, text, err := c.socket.Read(ctx)
	if err != nil {
		return nil, err
	}
	message := &record.ServerMessage{}
	if err := json.Unmarshal(text, message); err != nil {
		c.addEvent(record.Event{Failure: fmt.Sprintf("invalid message %.200q: %v", text, err)})
		return nil, err
	}
	if message.Heartbeat == nil && *message != (record.ServerMessage{}) {
		c.addEvent(record.Event{Connection: c.id, Received: message})
	}
	return message, nil
}

func (c *connection) closeSocket() { c.socket.CloseNow() }

// closeAfterWrites must be the last call.
func (c *connection) closeAfterWrites() { close(c.outgoing) }

// sendProbe sends one message on a new connection, and returns the first final answer, or nil. It acknowledges nothing.
func (s session) sendProbe(gateway *cluster.Process, token accessToken, request record.ClientMessage) *record.ServerMessage {
	connection, err := s.dialGateway(gateway)
	if err != nil {
		return nil
	}
	defer connection.closeAfterWrites()
	connection.tokenTime = token.issueTime
	connection.sendMessage(request)
	for deadline := time.Now().Add(probeTimeout); time.Now().Before(deadline); {
		message, err := connection.readMessage()
		if err != nil {
			return nil
		}
		if message.Error != nil || message.Ack != nil || message.Joined != nil && !message.Joined.IsProvisional {
			return message
		}
	}
	return nil
}
