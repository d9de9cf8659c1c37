package netem

import (
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	minQueuePackets = 10
	fullPacketSize  = 1500
)

// bottleneck serializes packets at a link's true rate. The whole schedule is
// known, so a packet's departure is computed on arrival, across rate changes.
// Times are since the start of the run.
type bottleneck struct {
	link *scenario.Link
	// arrivalStep and departureStep are monotonic cursors into link.Rate.
	arrivalStep, departureStep int
	queue                      fifo[queuedPacket]
	queuedBytes                int
	lastDeparture              time.Duration
	// usedTokens is how many bytes the policer's bucket lacked at lastRefill.
	usedTokens float64
	lastRefill time.Duration
}

type queuedPacket struct {
	departure time.Duration
	size      int
}

// admitPacket returns when a packet of size bytes leaves, or false if it is dropped.
func (b *bottleneck) admitPacket(now time.Duration, size int) (departure time.Duration, isAdmitted bool) {
	schedule := b.link.Rate
	for schedule.GetStepEnd(b.arrivalStep) <= now {
		b.arrivalStep++
	}
	bytesPerNanosecond := float64(schedule[b.arrivalStep].Rate) / 8e9
	if b.link.Policer > 0 {
		return now, b.takeTokens(now, size, bytesPerNanosecond)
	}
	for b.queue.length > 0 && b.queue.getFront().departure <= now {
		b.queuedBytes -= b.queue.popFront().size
	}
	if b.queue.length >= minQueuePackets && float64(b.queuedBytes+size) > bytesPerNanosecond*float64(b.link.Queue) {
		return 0, false
	}
	b.lastDeparture = b.computeDeparture(max(now, b.lastDeparture), size)
	b.queue.pushBack(queuedPacket{b.lastDeparture, size})
	b.queuedBytes += size
	return b.lastDeparture, true
}

func (b *bottleneck) computeDeparture(at time.Duration, size int) time.Duration {
	schedule, remainingBits := b.link.Rate, float64(8*size)
	for ; at < scenario.Forever; b.departureStep++ {
		end := schedule.GetStepEnd(b.departureStep)
		if end <= at {
			continue
		}
		bitsPerNanosecond := float64(schedule[b.departureStep].Rate) / 1e9
		stepBits := bitsPerNanosecond * float64(end-at)
		if remainingBits <= stepBits {
			return at + time.Duration(remainingBits/bitsPerNanosecond)
		}
		remainingBits -= stepBits
		at = end
	}
	return scenario.Forever
}

func (b *bottleneck) takeTokens(now time.Duration, size int, bytesPerNanosecond float64) bool {
	b.usedTokens = max(0, b.usedTokens-bytesPerNanosecond*float64(now-b.lastRefill))
	b.lastRefill = now
	depth := max(bytesPerNanosecond*float64(b.link.Policer), 2*fullPacketSize)
	if bytesPerNanosecond == 0 || b.usedTokens+float64(size) > depth {
		return false
	}
	b.usedTokens += float64(size)
	return true
}
