package channel

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// journal/relay-congestion.md has the effect of these.
const (
	// The path is judged in intervals of minInterval, which last up to maxInterval until they have minIntervalCount datagrams.
	minInterval, maxInterval = 200 * time.Millisecond, 600 * time.Millisecond
	minIntervalCount         = 40
	// A queue is a delay of minQueueDelay over the lowest of the last one to two baseDelayPeriod. It must also grow by
	// minQueueGrowth in each interval, since a longer route does not. From severeQueueDelay it endangers audio.
	minQueueDelay, minQueueGrowth = 30 * time.Millisecond, 4 * time.Millisecond
	severeQueueDelay              = 150 * time.Millisecond
	baseDelayPeriod               = 15 * time.Second
	// Without a queue, congestion is a loss of minCongestionLoss in minGapCount bursts. Parity repairs a lower one.
	// With such a loss, minShallowDelay shows the queue of a small buffer. minPolicerLoss limits the repairs by itself.
	minPolicerLoss                 = 0.45
	minCongestionLoss, minGapCount = 0.1, 3
	minShallowDelay                = 10 * time.Millisecond
	// The estimate falls to decreaseFactor of the delivered bitrate, which drains the queue.
	decreaseFactor = 0.85
	// The first congestion may be a brief fault, so after firstHoldTime the estimate grows by firstIncreaseFactor a second.
	// After one within recurrenceTime it grows by increaseFactor, and its hold doubles each time.
	firstHoldTime, firstIncreaseFactor = 500 * time.Millisecond, 4
	recurrenceTime                     = 10 * time.Second
	increaseFactor                     = 1.2
	minHoldTime, maxHoldTime           = 3 * time.Second, 30 * time.Second
	// A Limit is certain after minSevereDuration of such a queue. A brief fault ends sooner, as does an excess of upper layers.
	minSevereDuration = 2 * time.Second
	// maxEstimate ends the limit.
	maxEstimate = 1000 * bwe.Mbps
	// queueMemory is how long a loss counts as that of a queue, which further repair traffic would lengthen.
	queueMemory = 30 * time.Second
)

// deliveryCounts are totals of one direction's datagrams.
type deliveryCounts struct {
	// highestSequence is that of the newest one. Before it, lostCount were missing at first, in gapCount bursts.
	highestSequence, lostCount, gapCount int64
	// byteCount includes packetOverhead.
	byteCount int64
}

// Limit is the bitrate that a congested path carries.
type Limit struct {
	// Bitrate is 0 while no limit is known.
	Bitrate bwe.Bitrate
	// IsCertain means that a lasting queue, which is long or overflows, has shown it. A loss alone may not depend on the bitrate.
	IsCertain bool
}

// congestionEstimator derives a Limit from the peer's feedback. Its delays include the offset of the peer's clock.
type congestionEstimator struct {
	limit Limit
	// The interval began with startCounts, at startTime on the peer's clock. minDelay is its lowest delay.
	startCounts deliveryCounts
	startTime   eventloop.Time
	minDelay    time.Duration
	// previousDelay and previousBitrate are those of the previous interval, and the flags its results.
	previousDelay           time.Duration
	previousBitrate         bwe.Bitrate
	wasCongested, wasSevere bool
	route                   routeDetector
	// baseDelays are the lowest of the period that began at baseTime, and of the previous one.
	baseDelays [2]time.Duration
	baseTime   eventloop.Time

	holdTime, severeDuration  time.Duration
	congestionTime, queueTime eventloop.Time
}

// addReport takes counts as of the datagram that left at sendTime, and reached the peer at its time arrivalTime.
func (e *congestionEstimator) addReport(now, sendTime, arrivalTime eventloop.Time, counts deliveryCounts) {
	delay, count, duration := arrivalTime.Sub(sendTime), counts.highestSequence-e.startCounts.highestSequence, arrivalTime.Sub(e.startTime)
	switch {
	case e.startTime == 0:
		e.baseDelays, e.baseTime, e.previousDelay = [2]time.Duration{delay, delay}, now, delay
	case count <= 0:
		return
	default:
		e.minDelay = min(e.minDelay, delay)
		if routeDelay, isLonger := e.route.addDelay(now, delay, e.getBaseDelay(), e.wasSevere, e.limit.IsCertain); isLonger {
			e.baseDelays = [2]time.Duration{routeDelay, routeDelay}
			e.limit.IsCertain, e.queueTime, e.severeDuration = false, 0, 0
		}
		if duration < minInterval || count < minIntervalCount && duration < maxInterval {
			return
		}
		e.finishInterval(now, duration, counts)
	}
	e.startCounts, e.startTime, e.minDelay = counts, arrivalTime, math.MaxInt64
}

func (e *congestionEstimator) finishInterval(now eventloop.Time, duration time.Duration, counts deliveryCounts) {
	if now.Sub(e.baseTime) > baseDelayPeriod {
		e.baseDelays, e.baseTime = [2]time.Duration{e.minDelay, e.baseDelays[0]}, now
	}
	e.baseDelays[0] = min(e.baseDelays[0], e.minDelay)
	start := &e.startCounts
	lossRate := float64(counts.lostCount-start.lostCount) / float64(counts.highestSequence-start.highestSequence)
	bitrate := bwe.ComputeBitrate(int(counts.byteCount-start.byteCount), duration)
	queueDelay := e.minDelay - e.getBaseDelay()
	isLossy := lossRate > minCongestionLoss && counts.gapCount-start.gapCount >= minGapCount
	isGrowing := queueDelay > minQueueDelay && e.minDelay-e.previousDelay > minQueueGrowth
	isCongested := isGrowing || isLossy
	isSevere := isGrowing && queueDelay > severeQueueDelay || isLossy && (queueDelay > minShallowDelay || lossRate > minPolicerLoss)
	switch {
	case !isCongested:
		if e.holdTime == firstHoldTime && e.limit.Bitrate != 0 && queueDelay < minShallowDelay {
			e.limit.Bitrate = max(e.limit.Bitrate, bitrate)
		}
		e.raiseLimit(now, min(duration, maxInterval))
	case !e.wasCongested:
		// One interval may be an outage, or a keyframe.
	default:
		e.lowerLimit(now, max(bitrate, e.previousBitrate).Scale(decreaseFactor))
		if isSevere && e.wasSevere {
			if e.queueTime = now; queueDelay > minShallowDelay {
				e.severeDuration += min(duration, maxInterval)
			}
		}
		e.limit.IsCertain = e.hasRecentQueue(now) && e.severeDuration >= minSevereDuration
	}
	e.previousDelay, e.previousBitrate, e.wasCongested, e.wasSevere = e.minDelay, bitrate, isCongested, isSevere
}

func (e *congestionEstimator) getBaseDelay() time.Duration {
	return min(e.baseDelays[0], e.baseDelays[1])
}

func (e *congestionEstimator) raiseLimit(now eventloop.Time, duration time.Duration) {
	if now.Sub(e.congestionTime) <= e.holdTime {
		return
	}
	factor := increaseFactor
	if e.holdTime == firstHoldTime {
		factor = firstIncreaseFactor
	}
	if e.limit.Bitrate = e.limit.Bitrate.Scale(math.Pow(factor, duration.Seconds())); e.limit.Bitrate > maxEstimate {
		e.limit = Limit{}
	}
}

func (e *congestionEstimator) lowerLimit(now eventloop.Time, bitrate bwe.Bitrate) {
	switch age := now.Sub(e.congestionTime); {
	case age > e.holdTime+maxHoldTime || e.limit.Bitrate == 0 && age > recurrenceTime:
		e.holdTime, e.severeDuration = firstHoldTime, 0
	case age > max(e.holdTime, 2*maxInterval):
		e.holdTime = min(max(2*e.holdTime, minHoldTime), maxHoldTime)
	}
	if e.limit.Bitrate != 0 {
		bitrate = min(bitrate, e.limit.Bitrate)
	}
	e.limit.Bitrate, e.congestionTime = max(bitrate, bwe.MinEstimate), now
}

func (e *congestionEstimator) hasRecentQueue(now eventloop.Time) bool {
	return e.queueTime != 0 && now.Sub(e.queueTime) < queueMemory
}
