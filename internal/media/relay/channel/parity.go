package channel

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/curvato/steadycall/internal/media/coding"
	"github.com/curvato/steadycall/internal/media/erasure"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// journal/relay.md has the effect of these.
const (
	// Under minParityRTT a retransmission is about as soon as parity, and costs less.
	minParityRTT = 40 * time.Millisecond
	// A path gets parity from minParityLossRate, which one loss exceeds for some thousand datagrams. A new one is
	// assumed to have initialLossRate.
	minParityLossRate = 0.0001
	initialLossRate   = 0.005
	// A burst counts as at most maxCountedBurst losses, since parity cannot cover an outage.
	maxCountedBurst = 4
	// Each datagram earns minParityShare of a parity datagram, and parityLossFactor times the loss rate more.
	minParityShare   = 0.04
	parityLossFactor = 4
	// maxParityWait bounds the time from a datagram until the first parity that covers it.
	maxParityWait = 50 * time.Millisecond
	// Parity covers the datagrams of the last parityWindowTime, up to maxParitySpan.
	parityWindowTime = 120 * time.Millisecond
	maxParitySpan    = 64
)

// parityEncoder times a channel's parity.
type parityEncoder struct {
	// lossRate is what the peer has last reported.
	lossRate float64
	// credit is the number of parity datagrams that are earned and not sent.
	credit float64
	// dueTime is 0 if every datagram has been covered.
	dueTime eventloop.Time
	row     uint8
	sum     []byte
}

// planParity follows each datagram that has a message.
func (c *Channel) planParity() {
	e, now := &c.encoder, c.config.Loop.Now()
	if c.clock.rtt < minParityRTT || e.lossRate < minParityLossRate {
		return
	}
	if e.credit += minParityShare + parityLossFactor*e.lossRate; e.credit >= 1 {
		c.sendParity(now)
		return
	}
	e.dueTime = cmp.Or(e.dueTime, now.Add(maxParityWait))
	c.timer.SetNoLaterThan(e.dueTime)
}

// sendParity needs an empty c.payload.
func (c *Channel) sendParity(now eventloop.Time) {
	e := &c.encoder
	e.credit, e.dueTime, e.sum = min(max(e.credit-1, 0), 1), 0, e.sum[:0]
	record := parity{firstSequence: max(c.sequence-maxParitySpan+1, 1)}
	e.row++
	for e.row-uint8(record.firstSequence) < maxParitySpan {
		e.row++
	}
	for sequence := record.firstSequence; sequence <= c.sequence; sequence++ {
		if sent := c.history[sequence%historySize]; sent.hasMessage && now.Sub(sent.sendTime) <= parityWindowTime {
			record.mask |= 1 << (sequence - record.firstSequence)
			e.sum = erasure.AddMultiple(e.sum, sent.payload, erasure.GetCoefficient(e.row, uint8(sequence)))
		}
	}
	if record.mask == 0 {
		return
	}
	record.row, record.sum = e.row, e.sum
	encoder := coding.NewEncoder(c.record[:0], now)
	record.code(&encoder)
	c.openPayload(now, false)
	c.record = encoder.GetData()
	c.payload = appendRecord(c.payload, kindParity, c.record)
	c.sendPayload()
}

// parityDecoder restores payloads. The low byte of a sequence number is its ID in the code.
type parityDecoder struct {
	solver erasure.Solver
	// payloads holds those of the erasure.IDCount sequence numbers up to highest, or nil for one that is missing.
	payloads [erasure.IDCount][]byte
	highest  int64
}

func (d *parityDecoder) isInWindow(sequence int64) bool {
	return sequence > d.highest-erasure.IDCount && sequence <= d.highest
}

func (d *parityDecoder) addPayload(sequence int64, payload []byte) {
	for next := max(d.highest, sequence-erasure.IDCount) + 1; next <= sequence; next++ {
		d.payloads[uint8(next)] = nil
		d.solver.ReleaseID(uint8(next))
	}
	if d.highest = max(d.highest, sequence); d.isInWindow(sequence) {
		d.payloads[uint8(sequence)] = payload
		d.solver.AddSymbol(uint8(sequence), payload, 0)
	}
}

func (d *parityDecoder) addParity(body []byte) {
	var record parity
	decoder := coding.NewDecoder(body, 0)
	record.code(&decoder)
	lastSequence := record.firstSequence + int64(bits.Len64(record.mask)) - 1
	if decoder.GetError() != nil || !d.isInWindow(record.firstSequence) || !d.isInWindow(lastSequence) {
		return
	}
	ids := make([]byte, 0, maxParitySpan)
	for mask := record.mask; mask != 0; mask &= mask - 1 {
		ids = append(ids, uint8(record.firstSequence)+uint8(bits.TrailingZeros64(mask)))
	}
	d.solver.AddSum(record.row, ids, record.sum, func(id uint8) []byte { return d.payloads[id] }, 0)
}

// pollPayload returns a payload that has not arrived, and is now determined.
func (d *parityDecoder) pollPayload() (sequence int64, payload []byte, isRestored bool) {
	for {
		id, symbol, isSolved := d.solver.PollSymbol()
		if !isSolved {
			return 0, nil, false
		}
		if d.payloads[id] == nil && len(symbol) >= sendTimeSize {
			return d.highest - int64(uint8(d.highest)-id), symbol, true
		}
	}
}
