package servers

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

// handshakeRoundTrips precede the first message of a connection: one for TCP and one for TLS.
const handshakeRoundTrips = 2

// pipe delivers messages in order. While its path is down, or after a loss, it
// retransmits with exponential backoff, so they arrive late and in a burst.
type pipe struct {
	cluster *Cluster
	// A nil process stands for a client.
	source, destination *Process
	isPathUp            func() bool
	maxTimeout          time.Duration
	// messages[:inFlightCount] are on their way. The others wait for retransmissionTimer.
	messages                          []pipeMessage
	inFlightCount                     int
	lastArrival                       eventloop.Time
	arrivalTimer, retransmissionTimer *eventloop.Timer
}

type pipeMessage struct {
	arrival eventloop.Time
	deliver func()
}

func (c *Cluster) newPipe(source, destination *Process, isPathUp func() bool) *pipe {
	p := &pipe{cluster: c, source: source, destination: destination, isPathUp: isPathUp}
	p.arrivalTimer, p.maxTimeout = c.Loop.NewTimer(p.deliverMessage), maxRetransmissionTimeout
	return p
}

func (p *pipe) send(size int, deliver func()) {
	if p.source != nil {
		p.source.egress.byteCount += size
	}
	if p.destination != nil {
		p.destination.ingress.byteCount += size
	}
	p.messages = append(p.messages, pipeMessage{deliver: deliver})
	if c := p.cluster; len(p.messages) == p.inFlightCount+1 {
		p.transmit(0)
	} else if c.getPath(p.source, p.destination).DropProbability > 0 && p.drawDelivery() {
		// The acknowledgement of a later segment reveals a random loss before the timeout does.
		p.retransmissionTimer.SetNoLaterThan(c.Loop.Now().Add(c.getRoundTrip(p.source, p.destination) + maxLatency))
	}
}

func (p *pipe) drawDelivery() bool {
	return p.isPathUp() && !p.cluster.getPath(p.source, p.destination).DrawDrop(p.cluster.Random)
}

// transmit sends the messages that are not in flight. previousTimeout is the latest that has expired, or 0.
func (p *pipe) transmit(previousTimeout time.Duration) {
	c := p.cluster
	if !p.drawDelivery() {
		timeout := max(c.getRoundTrip(p.source, p.destination)+minRetransmissionTimeout, 2*previousTimeout)
		timeout = min(timeout, p.maxTimeout)
		expiryTime := c.Loop.Now().Add(timeout)
		p.retransmissionTimer = c.Loop.RunAfter(timeout, func() {
			// Only an expiry doubles the timeout (RFC 6298, 5.5), and not a fast retransmission.
			if c.Loop.Now() < expiryTime {
				timeout = previousTimeout
			}
			p.transmit(timeout)
		})
		return
	}
	delay := c.getPath(p.source, p.destination).Delay + c.DrawDuration(minLatency, maxLatency)
	p.lastArrival = max(p.lastArrival, c.Loop.Now().Add(delay))
	for ; p.inFlightCount < len(p.messages); p.inFlightCount++ {
		p.messages[p.inFlightCount].arrival = p.lastArrival
	}
	p.arrivalTimer.SetNoLaterThan(p.lastArrival)
}

func (p *pipe) deliverMessage() {
	deliver := p.messages[0].deliver
	p.messages, p.inFlightCount = slices.Delete(p.messages, 0, 1), p.inFlightCount-1
	if p.inFlightCount > 0 {
		p.arrivalTimer.SetAt(p.messages[0].arrival)
	}
	deliver()
}

// drawTransitTime returns what distance, queues and retransmissions add to a message on a connection that has no pipe.
func (c *Cluster) drawTransitTime(source, destination *Process) time.Duration {
	if source == destination {
		return 0
	}
	path, timeout := c.getPath(source, destination), c.getRoundTrip(source, destination)+minRetransmissionTimeout
	for ; timeout < maxRetransmissionTimeout && path.DrawDrop(c.Random); timeout *= 2 {
		path.Delay += timeout
	}
	return path.Delay
}
