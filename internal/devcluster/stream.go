package devcluster

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// TCP's retransmission timeout starts at the round trip plus minRetransmissionTimeout, as in Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 10 * time.Second
	// A stream is relayed in chunks of at most chunkBytes, of which maxChunksInFlight can be delayed at a time.
	chunkBytes        = 16 << 10
	maxChunksInFlight = 1024
	// chunkHeaderBytes are those of TCP and IP.
	chunkHeaderBytes = 52
)

// Path is what the distance between two hosts adds to their traffic, in each direction.
type Path struct {
	RoundTrip time.Duration
	LossShare float64
}

// StreamPath is one direction of an emulated TCP connection. It has no congestion window.
type StreamPath struct {
	Path
	Shapers []*Shaper
	// WaitUntilOpen returns once no partition blocks the path.
	WaitUntilOpen func()
}

type chunk struct {
	data     []byte
	sendTime eventloop.Time
	// delay and isDropped describe the latest transmission.
	delay     time.Duration
	isDropped bool
}

// stream is one call of CopyStream.
type stream struct {
	StreamPath
	chunks chan chunk
	// deliveredSendTime is the send time of the latest chunk whose first transmission was not dropped.
	// deliveries signals its changes.
	deliveredSendTime atomic.Int64
	deliveries, done  chan struct{}
}

// CopyStream copies input to output until either ends. A dropped chunk
// delays itself and those behind it until its retransmission.
func (p StreamPath) CopyStream(output io.Writer, input io.Reader) {
	s := &stream{
		StreamPath: p, chunks: make(chan chunk, maxChunksInFlight),
		deliveries: make(chan struct{}, 1), done: make(chan struct{}),
	}
	defer close(s.done)
	go s.readChunks(input)
	var retransmissionTime eventloop.Time
	for next := range s.chunks {
		// A retransmission carries every chunk that was sent before it.
		if next.isDropped && next.sendTime > retransmissionTime {
			next = s.retransmitChunk(next)
			retransmissionTime = next.sendTime
		}
		time.Sleep(next.sendTime.Add(next.delay).Sub(eventloop.ReadClock()))
		p.WaitUntilOpen()
		if len(next.data) == 0 {
			continue
		}
		if _, err := output.Write(next.data); err != nil {
			return
		}
	}
}

// readChunks ends with a chunk that may be empty, and stands for the close.
func (s *stream) readChunks(input io.Reader) {
	defer close(s.chunks)
	buffer := make([]byte, chunkBytes)
	var nextReadTime eventloop.Time
	for err := error(nil); err == nil; {
		var byteCount int
		byteCount, err = input.Read(buffer)
		next := s.transmitChunk(bytes.Clone(buffer[:byteCount]))
		if !next.isDropped {
			s.deliveredSendTime.Store(int64(next.sendTime))
			select {
			case s.deliveries <- struct{}{}:
			default:
			}
		}
		select {
		case s.chunks <- next:
		case <-s.done:
			return
		}
		// A sender finds the rate of its bottleneck.
		for _, shaper := range s.Shapers {
			nextReadTime = max(nextReadTime, next.sendTime.Add(shaper.getTransmitTime(byteCount+chunkHeaderBytes)))
		}
		time.Sleep(nextReadTime.Sub(eventloop.ReadClock()))
	}
}

func (s *stream) transmitChunk(data []byte) chunk {
	sent := chunk{data: data, sendTime: eventloop.ReadClock(), delay: s.RoundTrip / 2, isDropped: DrawLoss(s.LossShare)}
	for _, shaper := range s.Shapers {
		delay, isDropped := shaper.AdmitPacket(sent.sendTime, len(data)+chunkHeaderBytes)
		sent.delay, sent.isDropped = sent.delay+delay, sent.isDropped || isDropped
	}
	return sent
}

// retransmitChunk repeats a chunk after each timeout, or one round trip after a later chunk that was delivered.
func (s *stream) retransmitChunk(lost chunk) chunk {
	for timeout := s.RoundTrip + minRetransmissionTimeout; lost.isDropped; lost = s.transmitChunk(lost.data) {
		expiryTime := lost.sendTime.Add(timeout)
		if sendTime, isDelivered := s.waitForLaterDelivery(lost.sendTime, expiryTime); isDelivered {
			time.Sleep(min(sendTime.Add(s.RoundTrip), expiryTime).Sub(eventloop.ReadClock()))
		} else {
			// Only an expiry doubles the timeout (RFC 6298, 5.5).
			timeout = min(2*timeout, maxRetransmissionTimeout)
		}
	}
	return lost
}

// waitForLaterDelivery waits until a chunk that was sent after lostSendTime has been delivered, or until deadline.
func (s *stream) waitForLaterDelivery(lostSendTime, deadline eventloop.Time) (sendTime eventloop.Time, isDelivered bool) {
	for expiry := time.After(deadline.Sub(eventloop.ReadClock())); ; {
		if sendTime = eventloop.Time(s.deliveredSendTime.Load()); sendTime > lostSendTime {
			return sendTime, true
		}
		select {
		case <-s.deliveries:
		case <-expiry:
			return 0, false
		}
	}
}
