package bwe

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// The spacing test takes between minSpacingCount and maxSpacingCount gaps between consecutive packets.
	minSpacingCount = 6
	maxSpacingCount = 20
	// minSpacingErrorRatio is how much better the send times must explain those gaps than the sizes do.
	// A lower ratio detects external delay under more jitter, and takes more real collapses for it.
	minSpacingErrorRatio = 2
	// externalDelayMemory is how long later delays count as external too, unless their spacing refutes that.
	externalDelayMemory = 15 * time.Second
	// externalHoldTime is how long the queue counts as shared after each report of an external delay.
	externalHoldTime = time.Second
	// minSharedCapacity carries audio and a small picture. A higher one overloads a link that many calls share.
	minSharedCapacity = 420 * Kbps
)

// delayCause is what the spacing of delayed packets shows.
type delayCause int

const (
	causeUnknown delayCause = iota
	// Packets leave a queue of their own at gaps that are proportional to their sizes.
	causeOwnQueue
	// Behind cross traffic or a slow host they keep the gaps with which they were sent, stretched while the delay grows.
	causeExternal
)

// HasExternalDelay reports whether the link's delay has lately persisted at a rate that cannot have caused it.
func (e *BacklogEstimator) HasExternalDelay(now eventloop.Time) bool { return now < e.externalUntil }

// handleExternalDelay bounds the cuts that an external delay causes. While that delay grows, each sample is below
// the rate that was sent, however low that is. The first cuts stay, since the other traffic may be calls that yield too.
func (e *BacklogEstimator) handleExternalDelay(now eventloop.Time) {
	// A policer has no queue whose spacing could refute an external delay, and drops whatever exceeds its rate.
	if now < e.loss.policedUntil {
		e.externalUntil = 0
		return
	}
	isBelowMinimum := e.capacity < minSharedCapacity
	if !isBelowMinimum && (e.queue.startTime == 0 || !e.HasExternalDelay(now)) {
		return
	}
	switch e.meter.classifyDelay() {
	case causeExternal:
		e.externalUntil = now.Add(externalDelayMemory)
	case causeOwnQueue:
		e.externalUntil = 0
	case causeUnknown:
	}
	if !e.HasExternalDelay(now) {
		return
	}
	e.queue.sharedUntil = max(e.queue.sharedUntil, now.Add(externalHoldTime))
	e.peakCapacity = max(e.peakCapacity, minSharedCapacity.Scale(1/fairShare)+Kbps)
	if isBelowMinimum {
		e.capacity = minSharedCapacity
	}
}

// classifyDelay fits both causes to the gaps between the latest packets.
func (m *meter) classifyDelay() delayCause {
	if m.waitedCount < minSpacingCount {
		return causeUnknown
	}
	var gapCount, byteCount int
	var arrivalSpan, sendSpan time.Duration
	for packet, previous := range m.iterateWaitingPairs {
		gapCount++
		byteCount += int(packet.size)
		arrivalSpan += packet.arrivalTime - previous.arrivalTime
		sendSpan += packet.sendTime - previous.sendTime
	}
	if gapCount < minSpacingCount || sendSpan == 0 {
		return causeUnknown
	}
	var sizeError, sendError time.Duration
	stretch := float64(arrivalSpan) / float64(sendSpan)
	for packet, previous := range m.iterateWaitingPairs {
		gap := packet.arrivalTime - previous.arrivalTime
		sizeError += (gap - arrivalSpan*time.Duration(packet.size)/time.Duration(byteCount)).Abs()
		sendError += (gap - time.Duration(stretch*float64(packet.sendTime-previous.sendTime))).Abs()
	}
	switch {
	case sizeError > max(minSpacingErrorRatio*sendError+m.baseline.margin, arrivalSpan/3):
		return causeExternal
	case sendError > minSpacingErrorRatio*sizeError+m.baseline.margin:
		return causeOwnQueue
	default:
		return causeUnknown
	}
}

// iterateWaitingPairs yields the latest packets that waited, each with its predecessor, unless a loss separates them.
func (m *meter) iterateWaitingPairs(yield func(packet, previous *arrival) bool) {
	for age := range min(m.waitedCount, maxSpacingCount) {
		if packet := m.getArrival(age); packet.lostBytes == 0 && !yield(packet, m.getArrival(age+1)) {
			return
		}
	}
}
