package sim

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// The one-way latency between servers, and TCP's retransmission timeouts.
const (
	minLatency               = 100 * time.Microsecond
	maxLatency               = time.Millisecond
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 10 * time.Second
)

// handshakeRoundTrips precede the first message between two servers: one for TCP and one for TLS.
const handshakeRoundTrips = 2

// pipe delivers messages in order. While its path is down, or after a loss, it retransmits
// with exponential backoff, so they arrive late and in a burst. It has no congestion window.
type pipe struct {
	sim            *simulation
	route          route
	isPathUp       func() bool
	unacknowledged []func()
	lastArrival    eventloop.Time
	// retransmissionTimer is set while unacknowledged is not empty.
	retransmissionTimer *eventloop.Timer
	// getRetryDelay, unless it is nil, replaces each retransmission timeout while the path is down.
	getRetryDelay func(timeout time.Duration) time.Duration
}

func (p *pipe) send(byteCount int, deliver func()) {
	p.route.countBytes(byteCount)
	p.unacknowledged = append(p.unacknowledged, deliver)
	if len(p.unacknowledged) == 1 {
		p.transmit(minRetransmissionTimeout + p.sim.getRoundTrip(p.route))
		return
	}
	// The acknowledgement of a later segment reveals a random loss before the timeout does.
	if path := p.sim.getImpairment(p.route); path.dropProbability > 0 && p.isPathUp() && !path.drawDrop(p.sim.random) {
		p.retransmissionTimer.SetNoLaterThan(p.sim.scheduler.Now().Add(p.sim.getRoundTrip(p.route) + maxLatency))
	}
}

func (p *pipe) transmit(timeout time.Duration) {
	scheduler, path, isPathUp := p.sim.scheduler, p.sim.getImpairment(p.route), p.isPathUp()
	if !isPathUp || path.drawDrop(p.sim.random) {
		delay := timeout
		if !isPathUp && p.getRetryDelay != nil {
			delay = p.getRetryDelay(timeout)
		}
		expiryTime := scheduler.Now().Add(delay)
		p.retransmissionTimer = scheduler.RunAfter(delay, func() {
			// Only an expiry doubles the timeout (RFC 6298, 5.5), and not a fast retransmission.
			if scheduler.Now() >= expiryTime {
				timeout = min(2*timeout, maxRetransmissionTimeout)
			}
			p.transmit(timeout)
		})
		return
	}
	p.lastArrival = max(p.lastArrival, scheduler.Now().Add(path.delay+p.sim.drawDuration(minLatency, maxLatency)))
	for _, deliver := range p.unacknowledged {
		scheduler.NewTimer(deliver).SetAt(p.lastArrival)
	}
	clear(p.unacknowledged)
	p.unacknowledged = p.unacknowledged[:0]
}

// drawTransitTime returns what distance, queues and retransmissions add to a message on a connection that has no pipe.
func (s *simulation) drawTransitTime(r route, byteCount int) time.Duration {
	r.countBytes(byteCount)
	path, timeout := s.getImpairment(r), minRetransmissionTimeout+s.getRoundTrip(r)
	for ; path.delay < scenario.MaxDuration && path.drawDrop(s.random); timeout = min(2*timeout, maxRetransmissionTimeout) {
		path.delay += timeout
	}
	return path.delay
}

// socket is one end of a TCP connection, in the control plane's phase.
type socket struct {
	pipe
	remote *socket
	// instance is nil at a client, and at a server until it accepts.
	instance *instance
	// handleClose reports that the remote end closed or reset the connection.
	handleClose   func()
	isEstablished bool
	isClosed      bool
}

// connect opens a connection, after delay, from the source of r to a server.
// accept runs on the destination's loop before any message arrives.
func (s *simulation) connect(r route, delay time.Duration, accept func(*socket)) *socket {
	source, destination := r.source.process, r.destination.process
	local, remote := &socket{}, &socket{}
	local.remote, remote.remote = remote, local
	local.pipe = pipe{sim: s, route: r, lastArrival: s.scheduler.Now().Add(delay), isPathUp: func() bool {
		return canReach(source, destination) && (local.isEstablished || canReach(destination, source))
	}}
	remote.pipe = pipe{sim: s, route: r.getReverse(), isPathUp: func() bool { return canReach(destination, source) }}
	if source != nil {
		local.attachInstance(source.instance)
	}
	setupCost := messageCost{byteCount: messageBytes, transfer: s.costs.Connection, isUrgent: true}
	local.transmitMessage(setupCost, func() {
		local.isEstablished = true
		if destination.instance == nil || local.isClosed {
			remote.close()
			return
		}
		remote.attachInstance(destination.instance)
		remote.handleInput(setupCost, func() { accept(remote) })
	})
	return local
}

func (s *socket) attachInstance(instance *instance) {
	s.instance = instance
	instance.sockets = append(instance.sockets, s)
}

// handleInput runs handle at this end, unless it is closed by then.
func (s *socket) handleInput(cost messageCost, handle func()) {
	handleIfOpen := func() {
		if !s.isClosed {
			handle()
		}
	}
	switch {
	case s.instance == nil:
		handleIfOpen()
	case s.instance.isAlive():
		s.instance.handleMessage(cost, handleIfOpen)
	default:
		// A machine that has rebooted answers with a reset.
		s.close()
	}
}

// send runs deliver at the remote end, after a message with payloadBytes that costs no CPU.
func (s *socket) send(payloadBytes int, deliver func()) {
	s.sendMessage(messageCost{byteCount: messageBytes + payloadBytes}, deliver)
}

func (s *socket) sendMessage(cost messageCost, deliver func()) {
	if !s.isClosed {
		s.transmitMessage(cost, func() { s.remote.handleInput(cost, deliver) })
	}
}

func (s *socket) transmitMessage(cost messageCost, handleArrival func()) {
	s.instance.sendMessage(cost, func() { s.pipe.send(cost.byteCount, handleArrival) })
}

// close tells the remote end after the messages in flight.
func (s *socket) close() {
	s.send(0, func() {
		s.remote.markClosed()
		// A limitedNode can end before it has transmitted its dial, so that nobody has accepted.
		if s.remote.handleClose != nil {
			s.remote.handleClose()
		}
	})
	s.markClosed()
}

func (s *socket) markClosed() {
	if !s.isClosed && s.instance != nil {
		index := slices.Index(s.instance.sockets, s)
		s.instance.sockets = slices.Delete(s.instance.sockets, index, index+1)
	}
	s.isClosed = true
}
