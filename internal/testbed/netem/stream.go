package netem

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// TCP's retransmission timeout is the round trip plus minRetransmissionMargin,
// as in Linux, and doubles with each attempt up to maxRetransmissionTimeout.
const (
	minRetransmissionMargin  = 200 * time.Millisecond
	maxRetransmissionTimeout = 2 * time.Minute
)

// Stream is one direction of a TCP connection across a Link. Messages arrive
// in order and wait behind the link's queue, but take none of its rate. Loss
// and outages delay them by retransmission timeouts.
type Stream struct {
	link        *Link
	messages    fifo[message]
	lastArrival time.Duration
	timer       *eventloop.Timer
}

type message struct {
	arrival eventloop.Time
	deliver func()
}

// NewStream returns an empty Stream across the link.
func (l *Link) NewStream() *Stream {
	stream := &Stream{link: l}
	stream.timer = l.config.Loop.NewTimer(stream.deliverMessages)
	return stream
}

// Send calls deliver when a message that is sent now arrives.
func (s *Stream) Send(deliver func()) {
	config, now := &s.link.config, s.link.getElapsed()
	sendTime, timeout := now, 2*config.Link.Delay+minRetransmissionMargin
	for config.Link.Rate.GetRate(sendTime) == 0 || config.Random.Float64() < config.Link.Loss {
		if sendTime += timeout; sendTime > now+scenario.MaxDuration {
			break
		}
		timeout = min(2*timeout, maxRetransmissionTimeout)
	}
	s.lastArrival = max(s.lastArrival, max(sendTime, s.link.bottleneck.lastDeparture)+s.link.drawDelay())
	arrival := config.Start.Add(s.lastArrival)
	s.messages.pushBack(message{arrival, deliver})
	s.timer.SetNoLaterThan(arrival)
}

func (s *Stream) deliverMessages() {
	for s.messages.length > 0 {
		front := s.messages.getFront()
		if front.arrival > s.link.config.Loop.Now() {
			s.timer.SetAt(front.arrival)
			return
		}
		deliver := front.deliver
		front.deliver = nil
		s.messages.popFront()
		deliver()
	}
}
