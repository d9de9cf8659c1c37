// Package channel carries small messages between two nodes in authenticated, encrypted datagrams. It repairs a loss by
// parity and by retransmission, and delivers each message at most once, as soon as it arrives: a lost one delays no
// other. It estimates the bitrate of a congested path, within which its caller must stay. journal/relay.md compares it with TCP.
package channel

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/curvato/steadycall/internal/media/coding"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxPayloadSize keeps a parity datagram within an MTU of 1,420 bytes. Only a larger message exceeds it.
	maxPayloadSize = 1280
	// historySize is the number of datagrams that can be sent again: 0.5 s at 40 Mbps.
	historySize = 2048
	// MaxAge is the age at which a message is of no more use, and is dropped.
	MaxAge = time.Second
	// packetOverhead is the headers of IPv6 and UDP.
	packetOverhead = 48
	// Repair traffic must not cause the loss that it repairs. A path with a recent queue gets the least parity, none while
	// that is severe, and retransmissions for resendShare of its other bytes, in bursts of up to maxResendCredit bytes.
	resendShare, maxResendCredit = 0.4, 32 << 10
	maxResendCount               = 3
	feedbackInterval             = 50 * time.Millisecond
	// After confirmationTimeout without an echo, the peer may have forgotten this end.
	confirmationTimeout = time.Second
)

// Config configures a Channel.
type Config struct {
	Loop *eventloop.Loop
	// Random must be cryptographically secure.
	Random *rand.Rand
	Peer   Receiver
	// Greeting tells the peer who sends. It is repeated until the peer has responded.
	Greeting []byte
	// Send transmits one datagram, which is valid only during the call.
	Send          func(datagram []byte)
	HandleMessage func(message Message)
}

// Message is one that has arrived.
type Message struct {
	// Data is never modified again.
	Data []byte
	// Sequence does not fall from one message to the next that the peer has sent.
	Sequence int64
	// SendTime is on this node's clock. It is 0 until a round trip has related the clocks, and has so proven that the
	// peer's datagrams are no recording.
	SendTime eventloop.Time
}

// Channel is both directions between two nodes. It belongs to one event loop.
type Channel struct {
	config Config
	sealer *sealer
	timer  *eventloop.Timer
	// inbound is nil until Attach.
	inbound *Inbound
	clock   clockEstimate
	// confirmationTime is the arrival of the peer's latest echo.
	confirmationTime eventloop.Time
	// feedbackTime is when feedback was last sent.
	feedbackTime     eventloop.Time
	isFeedbackUrgent bool

	// sequence is that of the latest datagram. payload is that of the next, opened at openTime, or empty.
	sequence int64
	payload  []byte
	openTime eventloop.Time
	history  [historySize]*sentDatagram
	encoder  parityEncoder

	congestion congestionEstimator
	// sentBytes and resentBytes are the results of the next TakeSentBytes.
	sentBytes, resentBytes int
	resendCredit           float64

	// Scratch space, valid within one call.
	datagram, record []byte
	missing          []uint16
}

type sentDatagram struct {
	payload     []byte
	sendTime    eventloop.Time
	resendCount int
	hasMessage  bool
}

// New returns a Channel that has sent nothing.
func New(config Config) *Channel {
	var salt Salt
	for index := range salt {
		salt[index] = byte(config.Random.Uint32())
	}
	c := &Channel{config: config, sealer: newSealer(config.Peer, salt)}
	c.encoder.lossRate, c.timer = initialLossRate, config.Loop.NewTimer(c.handleTimer)
	return c
}

// Close stops the channel's timer.
func (c *Channel) Close() { c.timer.Stop() }

// GetRTT returns the fastest recent round trip, or 0.
func (c *Channel) GetRTT() time.Duration { return c.clock.rtt }

// GetLimit returns what the path to the peer carries.
func (c *Channel) GetLimit() Limit { return c.congestion.limit }

// TakeSentBytes returns the bytes of the packets since the previous call, and those of the retransmissions among them.
func (c *Channel) TakeSentBytes() (totalBytes, resentBytes int) {
	totalBytes, resentBytes = c.sentBytes, c.resentBytes
	c.sentBytes, c.resentBytes = 0, 0
	return totalBytes, resentBytes
}

// SendMessage copies a message. Those of one instant share datagrams, and leave after the timers that are due.
func (c *Channel) SendMessage(data []byte) {
	now := c.config.Loop.Now()
	if len(c.payload) > 0 && c.openTime != now {
		c.sendPayload()
	}
	if len(c.payload) == 0 {
		c.openPayload(now, true)
	}
	if len(c.payload)+recordHeaderSize+len(data) > maxPayloadSize && len(c.payload) > sendTimeSize {
		c.sendPayload()
		c.openPayload(now, false)
	}
	c.payload = appendRecord(c.payload, kindMessage, data)
	c.timer.SetNoLaterThan(now)
}

// openPayload starts a datagram. With mayAddControl it begins with the greeting and the feedback, if those are due.
func (c *Channel) openPayload(now eventloop.Time, mayAddControl bool) {
	c.payload, c.openTime = binary.BigEndian.AppendUint64(c.payload[:0], uint64(now)), now
	if !mayAddControl {
		return
	}
	isUnconfirmed := c.confirmationTime == 0 || now.Sub(c.confirmationTime) > confirmationTimeout
	if isUnconfirmed {
		c.payload = appendRecord(c.payload, kindGreeting, c.config.Greeting)
	}
	if in := c.inbound; in != nil && (isUnconfirmed || c.isFeedbackUrgent || now.Sub(c.feedbackTime) >= feedbackInterval) {
		c.missing = in.missing.AppendDue(now, c.missing[:0])
		report := feedback{in.peerTime, max(now.Sub(in.arrivalTime), 0), in.lossRate, c.missing, in.counts}
		encoder := coding.NewEncoder(c.record[:0], now)
		report.code(&encoder)
		c.record, c.feedbackTime, c.isFeedbackUrgent = encoder.GetData(), now, false
		c.payload = appendRecord(c.payload, kindFeedback, c.record)
	}
}

func (c *Channel) sendPayload() {
	c.sequence++
	entry := &c.history[c.sequence%historySize]
	if *entry == nil {
		*entry = &sentDatagram{}
	}
	sent := *entry
	*sent = sentDatagram{payload: append(sent.payload[:0], c.payload...), sendTime: c.openTime}
	for kind := range iterateRecords(sent.payload) {
		sent.hasMessage = kind == kindMessage
	}
	c.payload = c.payload[:0]
	c.transmitPayload(c.sequence)
	c.resendCredit = min(c.resendCredit+resendShare*float64(len(c.datagram)), maxResendCredit)
	if sent.hasMessage {
		c.planParity()
	}
}

func (c *Channel) transmitPayload(sequence int64) {
	c.datagram = c.sealer.sealPayload(c.datagram, sequence, c.history[sequence%historySize].payload)
	c.sentBytes += len(c.datagram) + packetOverhead
	c.config.Send(c.datagram)
}

func (c *Channel) handleTimer() {
	now := c.config.Loop.Now()
	if len(c.payload) > 0 {
		c.sendPayload()
	}
	if c.inbound != nil && (c.isFeedbackUrgent || c.inbound.missing.GetDeadline() <= now) {
		c.isFeedbackUrgent = true
		c.openPayload(now, true)
		c.sendPayload()
	}
	if c.encoder.dueTime != 0 && c.encoder.dueTime <= now {
		c.sendParity(now)
	}
	if c.encoder.dueTime != 0 {
		c.timer.SetNoLaterThan(c.encoder.dueTime)
	}
	if c.inbound != nil {
		c.timer.SetNoLaterThan(c.inbound.missing.GetDeadline())
	}
}

// handleFeedback takes a record of a datagram that left the peer at peerTime.
func (c *Channel) handleFeedback(body []byte, peerTime eventloop.Time) {
	const maxRTT = 2 * time.Second
	now, arrivalTime := c.config.Loop.Now(), c.config.Loop.GetArrivalTime()
	var report feedback
	decoder := coding.NewDecoder(body, 0)
	if report.code(&decoder); decoder.GetError() != nil {
		return
	}
	// A recording echoes an old time.
	if age := now.Sub(report.echoTime); age < 0 || age > maxRTT {
		return
	}
	c.clock.addSample(arrivalTime, peerTime, max(arrivalTime.Sub(report.echoTime)-report.holdDuration, 0))
	c.confirmationTime, c.encoder.lossRate = now, report.lossRate
	c.congestion.addReport(now, report.echoTime, peerTime.Add(-report.holdDuration), report.counts)
	hasQueue := c.congestion.hasRecentQueue(now)
	if hasQueue {
		c.encoder.lossRate = min(report.lossRate, initialLossRate)
		if c.congestion.wasSevere {
			c.encoder.lossRate = 0
		}
	}
	for _, lowBits := range report.missing {
		sequence := rtppacket.UnwrapSequence(c.sequence, lowBits)
		if sequence <= max(c.sequence-historySize, 0) || sequence > c.sequence {
			continue
		}
		if sent := c.history[sequence%historySize]; sent.resendCount < maxResendCount && now.Sub(sent.sendTime) < MaxAge && (!hasQueue || c.resendCredit > 0) {
			sent.resendCount++
			c.transmitPayload(sequence)
			c.resentBytes += len(c.datagram) + packetOverhead
			c.resendCredit = max(c.resendCredit-float64(len(c.datagram)), -maxPayloadSize)
		}
	}
}
