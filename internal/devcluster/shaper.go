package devcluster

import (
	"cmp"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// shaperBuffer is the length of a Shaper's drop-tail queue.
	shaperBuffer = 50 * time.Millisecond
	// TCP's retransmission timeout starts at the round trip plus minRetransmissionTimeout, as in Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 10 * time.Second
	// A stream is relayed in chunks of at most chunkBytes, of which maxChunksInFlight can be delayed at a time.
	chunkBytes        = 16 << 10
	maxChunksInFlight = 1024
)

// Shaper emulates one direction of a process's network interface, without the process's knowledge. The zero value
// passes everything. It is safe for concurrent use.
type Shaper struct {
	// Capacity is the permanent rate limit, or 0 for none. Set it before the first use.
	Capacity bwe.Bitrate

	mutex         sync.Mutex
	lossShare     float64
	rateLimit     bwe.Bitrate
	lastDeparture eventloop.Time
}

// SetImpairment replaces the share of packets that is lost, and a further rate limit. Zeros remove them.
func (s *Shaper) SetImpairment(lossShare float64, rateLimit bwe.Bitrate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lossShare, s.rateLimit = lossShare, rateLimit
}

// AdmitPacket returns how long a packet of size bytes waits, or that it is dropped.
func (s *Shaper) AdmitPacket(now eventloop.Time, size int) (delay time.Duration, isDropped bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if limit := min(cmp.Or(s.Capacity, s.rateLimit), cmp.Or(s.rateLimit, s.Capacity)); limit > 0 {
		if s.lastDeparture.Sub(now) >= shaperBuffer {
			return 0, true
		}
		s.lastDeparture = max(now, s.lastDeparture).Add(limit.GetDuration(size))
		delay = s.lastDeparture.Sub(now)
	}
	return delay, s.lossShare > 0 && rand.Float64() < s.lossShare
}

// StreamPath is one direction of an emulated TCP connection.
type StreamPath struct {
	RoundTrip time.Duration
	Shapers   []*Shaper
	// WaitUntilOpen returns once no partition blocks the path.
	WaitUntilOpen func()
}

type chunk struct {
	data     []byte
	sendTime eventloop.Time
	// delay and isDropped describe the first transmission.
	delay     time.Duration
	isDropped bool
}

// CopyStream copies input to output until either ends. A dropped chunk delays itself and those behind it until its
// retransmission.
func (p StreamPath) CopyStream(output io.Writer, input io.Reader) {
	chunks, acknowledgements, done := make(chan chunk, maxChunksInFlight), make(chan struct{}, 1), make(chan struct{})
	defer close(done)
	go p.readChunks(input, chunks, acknowledgements, done)
	var retransmissionTime eventloop.Time
	for next := range chunks {
		// A retransmission carries every chunk that was sent before it.
		if next.isDropped && next.sendTime > retransmissionTime {
			next = p.retransmitChunk(next, acknowledgements)
			retransmissionTime = next.sendTime
		}
		time.Sleep(next.sendTime.Add(next.delay).Sub(eventloop.ReadClock()))
		p.WaitUntilOpen()
		if _, err := output.Write(next.data); err != nil {
			return
		}
	}
	p.WaitUntilOpen()
}

func (p StreamPath) readChunks(
	input io.Reader,
	chunks chan<- chunk,
	acknowledgements chan struct{},
	done <-chan struct{},
) {
	defer close(chunks)
	for buffer := make([]byte, chunkBytes); ; {
		byteCount, err := input.Read(buffer)
		next := p.transmitChunk(slices.Clone(buffer[:byteCount]))
		// The channel holds a value if the latest chunk was delivered.
		select {
		case <-acknowledgements:
		default:
		}
		if !next.isDropped {
			acknowledgements <- struct{}{}
		}
		select {
		case chunks <- next:
		case <-done:
			return
		}
		if err != nil {
			return
		}
	}
}

func (p StreamPath) transmitChunk(data []byte) chunk {
	sent := chunk{data: data, sendTime: eventloop.ReadClock(), delay: p.RoundTrip / 2}
	for _, shaper := range p.Shapers {
		delay, isDropped := shaper.AdmitPacket(sent.sendTime, len(data))
		sent.delay, sent.isDropped = sent.delay+delay, sent.isDropped || isDropped
	}
	return sent
}

// retransmitChunk repeats a chunk after each timeout, or one round trip after a later chunk has been delivered.
func (p StreamPath) retransmitChunk(lost chunk, acknowledgements <-chan struct{}) chunk {
	timeout := p.RoundTrip + minRetransmissionTimeout
	for ; lost.isDropped; timeout = min(2*timeout, maxRetransmissionTimeout) {
		deadline := lost.sendTime.Add(timeout)
		select {
		case <-time.After(deadline.Sub(eventloop.ReadClock())):
		case <-acknowledgements:
			time.Sleep(min(p.RoundTrip, deadline.Sub(eventloop.ReadClock())))
		}
		lost = p.transmitChunk(lost.data)
	}
	return lost
}
