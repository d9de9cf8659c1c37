package sim

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The one-way latency between servers, and TCP's retransmission timeouts.
const (
	minLatency               = 100 * time.Microsecond
	maxLatency               = time.Millisecond
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 10 * time.Second
)

// pipe delivers messages in order. While its path is down it retransmits with
// exponential backoff, so they arrive late and in a burst.
type pipe struct {
	sim            *simulation
	isPathUp       func() bool
	unacknowledged []func()
	lastArrival    eventloop.Time
	// getRetryDelay, unless it is nil, replaces each retransmission timeout.
	getRetryDelay func(timeout time.Duration) time.Duration
}

func (p *pipe) send(deliver func()) {
	p.unacknowledged = append(p.unacknowledged, deliver)
	if len(p.unacknowledged) == 1 {
		p.transmit(minRetransmissionTimeout)
	}
}

func (p *pipe) transmit(timeout time.Duration) {
	scheduler := p.sim.scheduler
	if !p.isPathUp() {
		delay := timeout
		if p.getRetryDelay != nil {
			delay = p.getRetryDelay(timeout)
		}
		scheduler.RunAfter(delay, func() { p.transmit(min(2*timeout, maxRetransmissionTimeout)) })
		return
	}
	p.lastArrival = max(p.lastArrival, scheduler.Now().Add(p.sim.drawDuration(minLatency, maxLatency)))
	for _, deliver := range p.unacknowledged {
		scheduler.NewTimer(deliver).SetAt(p.lastArrival)
	}
	clear(p.unacknowledged)
	p.unacknowledged = p.unacknowledged[:0]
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

// connect opens a connection, after delay, from a process or from a client if
// source is nil. accept runs on the destination's loop before any message arrives.
func (s *simulation) connect(source, destination *process, delay time.Duration, accept func(*socket)) *socket {
	local, remote := &socket{}, &socket{}
	local.remote, remote.remote = remote, local
	local.pipe = pipe{sim: s, lastArrival: s.scheduler.Now().Add(delay), isPathUp: func() bool {
		return canReach(source, destination) && (local.isEstablished || canReach(destination, source))
	}}
	remote.pipe = pipe{sim: s, isPathUp: func() bool { return canReach(destination, source) }}
	if source != nil {
		local.attachInstance(source.instance)
	}
	local.pipe.send(func() {
		local.isEstablished = true
		if destination.instance == nil || local.isClosed {
			remote.close()
			return
		}
		remote.attachInstance(destination.instance)
		remote.handleInput(func() { accept(remote) })
	})
	return local
}

func (s *socket) attachInstance(instance *instance) {
	s.instance = instance
	instance.sockets = append(instance.sockets, s)
}

// handleInput runs handle at this end, unless it is closed by then.
func (s *socket) handleInput(handle func()) {
	handleIfOpen := func() {
		if !s.isClosed {
			handle()
		}
	}
	switch {
	case s.instance == nil:
		handleIfOpen()
	case s.instance.isAlive():
		s.instance.handleInput(handleIfOpen)
	default:
		// A machine that has rebooted answers with a reset.
		s.close()
	}
}

// send runs deliver at the remote end.
func (s *socket) send(deliver func()) {
	if !s.isClosed {
		s.pipe.send(func() { s.remote.handleInput(deliver) })
	}
}

// close tells the remote end after the messages in flight.
func (s *socket) close() {
	s.send(func() {
		s.remote.markClosed()
		s.remote.handleClose()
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
