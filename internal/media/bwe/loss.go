package bwe

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// lossMemory is the number of packets over which background loss is averaged.
	lossMemory = 800
	// maxBackgroundLoss keeps a policer's drops from being learned as background.
	maxBackgroundLoss = 0.15
	// Behind overflowQueueDelay of queue, a loss may be an overflow, which the meter handles.
	overflowQueueDelay = 60 * time.Millisecond
	minPolicedTime     = time.Second
	maxPolicedTime     = 8 * time.Second
	// minOutage without a delivery is an outage, which says nothing about loss or rate.
	minOutage       = 200 * time.Millisecond
	maxExcessWindow = time.Second
	// A window's longest run of losses is a shorter outage if it has minOutagePackets. A policer causes many runs.
	minOutagePackets = 8
)

// lossModel separates a link's random loss from the loss that overload causes
// where no queue shows it: at a policer or a very short buffer.
type lossModel struct {
	background  float64
	sampleCount int
	// excessTime is the last excess, which packets sent before it cannot repeat.
	excessTime eventloop.Time
	// policedUntil ends the policedTime that follows it, in which the capacity is not raised.
	policedUntil eventloop.Time
	policedTime  time.Duration

	deliveryTime   eventloop.Time
	lastSequence   int64
	lastSendTime   eventloop.Time
	span           time.Duration
	packetCount    int
	lostCount      int
	deliveredBytes int
	// runLength counts the latest consecutive losses.
	runLength, longestRunLength int
}

// addPacket records the outcome of a packet that met no long queue.
func (l *lossModel) addPacket(result *PacketResult) {
	if result.SendTime < l.excessTime {
		return
	}
	// Packets whose feedback was lost leave a gap that is not part of the span.
	if l.packetCount > 0 && result.Sequence == l.lastSequence+1 {
		l.span += result.SendTime.Sub(l.lastSendTime)
	}
	l.lastSequence, l.lastSendTime = result.Sequence, result.SendTime
	l.packetCount++
	if result.IsReceived {
		l.deliveredBytes += result.Size
		l.deliveryTime, l.runLength = result.SendTime, 0
		return
	}
	l.lostCount++
	l.runLength++
	l.longestRunLength = max(l.longestRunLength, l.runLength)
	if result.SendTime.Sub(l.deliveryTime) > minOutage {
		l.discardWindow()
	}
}

// pollExcess returns the delivered rate if the window's loss is too high to be
// background. Otherwise it learns from a window that has ended.
func (l *lossModel) pollExcess(now eventloop.Time) (delivered Bitrate, isExcessive bool) {
	span := l.span
	if l.packetCount == 0 || span < maxExcessWindow/4 {
		return 0, false
	}
	packetCount, lostCount := l.packetCount, l.lostCount
	if l.longestRunLength >= minOutagePackets {
		packetCount, lostCount = max(packetCount-l.longestRunLength, 1), lostCount-l.longestRunLength
	}
	// Bursts make the variance of the count about three times its mean.
	expected := max(l.background, 0.02, 0.1*(1-float64(l.sampleCount)/lossMemory)) * float64(packetCount)
	isExcessive = float64(lostCount) > expected+5*math.Sqrt(3*expected)+8
	// Unless the link has just shown a policer, its background loss may have risen to the maximum.
	if expected = maxBackgroundLoss * float64(packetCount); now.Sub(l.policedUntil) > maxPolicedTime {
		isExcessive = isExcessive && float64(lostCount) > expected+3*math.Sqrt(3*expected)
	}
	if !isExcessive && span < maxExcessWindow {
		return 0, false
	}
	if isExcessive {
		// A policer passes a probe on its burst allowance, so probing backs off while the loss recurs.
		if l.policedTime = min(2*l.policedTime, maxPolicedTime); now.Sub(l.policedUntil) > maxPolicedTime/2 {
			l.policedTime = minPolicedTime
		}
		l.excessTime, l.policedUntil = now, now.Add(l.policedTime)
	} else {
		l.sampleCount = min(l.sampleCount+packetCount, max(lossMemory, packetCount))
		l.background += (float64(lostCount) - l.background*float64(packetCount)) / float64(l.sampleCount)
		l.background = min(l.background, maxBackgroundLoss)
	}
	delivered = ComputeBitrate(l.deliveredBytes, span).Scale(1 / (1 - l.background))
	l.discardWindow()
	return delivered, isExcessive
}

func (l *lossModel) discardWindow() {
	l.span, l.packetCount, l.lostCount, l.deliveredBytes = 0, 0, 0, 0
	l.runLength, l.longestRunLength = 0, 0
}
