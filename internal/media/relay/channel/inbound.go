package channel

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/nack"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// The errors of a datagram that is dropped.
var (
	ErrAuthentication = errors.New("datagram is truncated or has an invalid authentication tag")
	ErrDuplicate      = errors.New("datagram was already received")
	ErrNoGreeting     = errors.New("datagram precedes its sender's greeting")
)

const (
	// chunkSize is the bytes of payloads that share one allocation.
	chunkSize = 32 << 10
	// lossMemory is the number of datagrams over which the loss rate is averaged.
	lossMemory = 2048
	// retryMargin covers the peer's wait for its next pass.
	retryMargin = 15 * time.Millisecond
)

// Inbound is the state of the datagrams with one salt.
type Inbound struct {
	sealer  *sealer
	window  Window
	missing nack.Generator
	// peerTime is the send time of the datagram with the highest sequence number, which arrived at arrivalTime.
	peerTime, arrivalTime eventloop.Time
	// lossRate weights the nth loss of a burst by n, since a burst needs that much more parity to be repaired as soon.
	lossRate float64
	counts   deliveryCounts
	decoder  parityDecoder
	chunk    []byte
}

// Accept authenticates a datagram with an unknown salt, and returns its greeting. Pass the result to Attach, and then
// the datagram to HandleDatagram.
func (r Receiver) Accept(datagram []byte) (inbound *Inbound, greeting []byte, err error) {
	_, salt, isValid := ParseHeader(datagram)
	if !isValid {
		return nil, nil, ErrAuthentication
	}
	sealer := newSealer(r, salt)
	_, payload, err := sealer.openDatagram(nil, datagram)
	if err != nil {
		return nil, nil, ErrAuthentication
	}
	if greeting = findGreeting(payload); greeting == nil {
		return nil, nil, ErrNoGreeting
	}
	inbound = &Inbound{sealer: sealer, lossRate: initialLossRate}
	inbound.missing.Config = nack.Config{MaxRequestCount: maxResendCount + 1, MaxAge: MaxAge, MaxMissingCount: maxNACKCount}
	// The first sequence number is 1.
	inbound.missing.HandlePacket(0, 0)
	return inbound, greeting, nil
}

func findGreeting(payload []byte) []byte {
	for kind, body := range iterateRecords(payload) {
		if kind == kindGreeting {
			return body
		}
	}
	return nil
}

// Attach replaces the incoming direction.
func (c *Channel) Attach(inbound *Inbound) {
	c.inbound, c.confirmationTime, c.clock = inbound, 0, clockEstimate{}
	c.congestion = congestionEstimator{}
}

// HandleDatagram takes a datagram with a valid header and the attached salt, and does not retain it.
func (c *Channel) HandleDatagram(datagram []byte) error {
	in, now := c.inbound, c.config.Loop.Now()
	if cap(in.chunk) < len(datagram) {
		in.chunk = make([]byte, 0, max(chunkSize, len(datagram)))
	}
	sequence, payload, err := in.sealer.openDatagram(in.chunk, datagram)
	if err != nil || len(payload) < sendTimeSize {
		return ErrAuthentication
	}
	// A retransmission of a datagram that parity has restored has used the path too.
	if in.counts.byteCount += int64(len(datagram) + packetOverhead); in.window.Contains(sequence) {
		return ErrDuplicate
	}
	in.chunk, payload = payload[len(payload):], slices.Clip(payload)
	if lostCount := sequence - in.window.GetHighest() - 1; lostCount >= 0 {
		in.counts.highestSequence = sequence
		in.counts.lostCount += lostCount
		in.counts.gapCount += min(lostCount, 1)
		burst := float64(min(lostCount, maxCountedBurst))
		in.lossRate += (burst*(burst+1)/2 - in.lossRate) / lossMemory
		in.peerTime, in.arrivalTime = getSendTime(payload), c.config.Loop.GetArrivalTime()
	}
	c.handlePayload(now, sequence, payload)
	for {
		sequence, payload, isRestored := in.decoder.pollPayload()
		if !isRestored {
			return nil
		}
		c.handlePayload(now, sequence, payload)
	}
}

func getSendTime(payload []byte) eventloop.Time {
	return eventloop.Time(binary.BigEndian.Uint64(payload))
}

func (c *Channel) handlePayload(now eventloop.Time, sequence int64, payload []byte) {
	in := c.inbound
	if !in.window.Add(sequence) {
		return
	}
	in.decoder.addPayload(sequence, payload)
	in.missing.RetryInterval = c.clock.rtt*5/4 + retryMargin
	if in.missing.HandlePacket(now, sequence) == nack.AfterGap {
		c.timer.SetNoLaterThan(now)
	}
	peerTime := getSendTime(payload)
	for kind, body := range iterateRecords(payload) {
		switch kind {
		case kindGreeting:
			c.isFeedbackUrgent = true
			c.timer.SetNoLaterThan(now)
		case kindFeedback:
			c.handleFeedback(body, peerTime)
		case kindParity:
			in.decoder.addParity(body)
		case kindMessage:
			message := Message{Data: body, Sequence: sequence}
			if c.clock.sampleTime != 0 {
				message.SendTime = peerTime.Add(c.clock.offset)
			}
			if message.SendTime == 0 || now.Sub(message.SendTime) <= MaxAge {
				c.config.HandleMessage(message)
			}
		}
	}
}
