package sdk

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// pingInterval is a third of the silence after which a gateway closes the
	// connection. Pings are most of an idle member's cost to a gateway.
	pingInterval  = 5 * time.Second
	checkInterval = time.Second
	// signallingTimeout spans three heartbeats. Lower values replace healthy
	// connections on lossy links; higher ones delay roster events after a gateway hangs.
	signallingTimeout = 3 * time.Second
	// After an event that the server follows with a message, the client pings when none has
	// come for suspicionDelay, and leaves the gateway when none comes for silenceTimeout more.
	suspicionDelay = 300 * time.Millisecond
	// attachTimeout bounds the wait for Joined on a connection that still has heartbeats.
	attachTimeout = 10 * time.Second
	// The first redial is nearly immediate, because a rejoin may depend on it.
	// maxBackoff bounds both the load of a long outage and the delay after it.
	minBackoff = 50 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// signalling keeps one connection to a gateway open and attached to the member.
type signalling struct {
	client     *Client
	connection Connection
	attempt    uint32
	// isAttached means that Joined has arrived on connection.
	isAttached bool
	// mayHaveJoined means that a Join was sent whose outcome is unknown.
	mayHaveJoined   bool
	backoff         time.Duration
	dialTime        eventloop.Time
	pingTime        eventloop.Time
	lastMessageTime eventloop.Time
	dialTimer       *eventloop.Timer
	checkTimer      *eventloop.Timer
	// expectationTime is that of the latest expectMessage.
	expectationTime  eventloop.Time
	expectationTimer *eventloop.Timer
	// partialMessage holds the fragments that connection has received of one message.
	partialMessage []byte
}

// connectionHandler discards the input of connections that were replaced.
type connectionHandler struct {
	signalling *signalling
	attempt    uint32
}

func (h connectionHandler) isCurrent() bool {
	return h.signalling.connection != nil && h.signalling.attempt == h.attempt
}

func (h connectionHandler) HandleMessage(message *protocol.ServerMessage) {
	if h.isCurrent() {
		h.signalling.lastMessageTime = h.signalling.client.loop.Now()
		h.signalling.client.handleMessage(message)
	}
}

func (h connectionHandler) HandleClose() {
	if h.isCurrent() {
		h.signalling.reconnect(h.signalling.drawBackoff())
	}
}

func (s *signalling) initialize(client *Client) {
	s.client = client
	s.backoff = minBackoff
	s.dialTimer = client.loop.NewTimer(s.dial)
	s.checkTimer = client.loop.NewTimer(s.handleCheckTimer)
	s.expectationTimer = client.loop.NewTimer(s.checkExpectation)
}

func (s *signalling) dial() {
	client := s.client
	if client.isClosed {
		return
	}
	s.attempt++
	now := client.loop.Now()
	s.dialTime, s.pingTime, s.lastMessageTime = now, now, now
	s.connection = client.environment.Dialer.Dial(s.attempt, connectionHandler{s, s.attempt})
	s.checkTimer.SetAfter(checkInterval)
	message := client.buildFirstMessage(s.attempt)
	s.connection.Send(message)
	if message.Join != nil {
		s.mayHaveJoined = true
		client.emit(JoinRequested{RequestID: message.Join.RequestID, Attempt: s.attempt})
	}
}

// send drops message unless the connection is attached. Every request is repeated after Joined.
func (s *signalling) send(message *protocol.ClientMessage) {
	if s.isAttached {
		s.connection.Send(message)
	}
}

func (s *signalling) handleFragment(fragment *protocol.Fragment) {
	if s.partialMessage = append(s.partialMessage, fragment.Text...); !fragment.IsLast {
		return
	}
	message, err := protocol.DecodeServerMessage(s.partialMessage)
	if s.partialMessage = nil; err != nil {
		s.reconnect(s.drawBackoff())
		return
	}
	s.client.handleMessage(message)
}

var pingMessage = &protocol.ClientMessage{Ping: &protocol.Ping{}}

func (s *signalling) handleCheckTimer() {
	now := s.client.loop.Now()
	if now.Sub(s.lastMessageTime) >= signallingTimeout || !s.isAttached && now.Sub(s.dialTime) >= attachTimeout {
		s.reconnect(0)
		return
	}
	if now.Sub(s.pingTime) >= pingInterval {
		s.pingTime = now
		s.connection.Send(pingMessage)
	}
	s.checkTimer.SetAfter(checkInterval)
}

// redialIfStalled follows the end of an outage. A dial that began during it would wait for TCP's next retransmission.
func (s *signalling) redialIfStalled() {
	if !s.isAttached && s.connection != nil && s.client.loop.Now().Sub(s.lastMessageTime) >= silenceTimeout {
		s.reconnect(0)
	}
}

// expectMessage checks the gateway after a handshake or a takeover. Until the next offer arrives, the session may have no standby.
func (s *signalling) expectMessage() {
	s.expectationTime = s.client.loop.Now()
	s.expectationTimer.SetAfter(suspicionDelay)
}

func (s *signalling) checkExpectation() {
	switch now := s.client.loop.Now(); {
	case !s.isAttached || s.lastMessageTime > s.expectationTime:
	case s.pingTime <= s.expectationTime || now.Sub(s.pingTime) < silenceTimeout:
		s.pingTime = now
		s.connection.Send(pingMessage)
		s.expectationTimer.SetAfter(silenceTimeout)
	default:
		s.reconnect(0)
	}
}

func (s *signalling) markAttached() {
	s.isAttached = true
	s.backoff = minBackoff
}

// drawBackoff returns a jittered delay, so that the clients of a dead gateway do not return together.
func (s *signalling) drawBackoff() time.Duration {
	delay := s.backoff/2 + time.Duration(s.client.environment.Random.Int64N(int64(s.backoff/2)))
	s.backoff = min(2*s.backoff, maxBackoff)
	return delay
}

func (s *signalling) reconnectAfterRefusal(refusal *protocol.Error) {
	s.reconnect(time.Duration(refusal.RetryAfterMillis)*time.Millisecond + s.drawBackoff())
}

func (s *signalling) reconnect(delay time.Duration) {
	wasAttached := s.isAttached
	s.stop()
	s.dialTimer.SetAfter(delay)
	if wasAttached {
		s.client.watchdog.handleSignallingLoss()
		s.client.emit(SignallingChanged{IsConnected: false})
	}
}

func (s *signalling) stop() {
	if s.connection != nil {
		s.connection.Close()
	}
	s.connection, s.isAttached, s.partialMessage = nil, false, nil
	s.dialTimer.Stop()
	s.checkTimer.Stop()
	s.expectationTimer.Stop()
}
