package gcc

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

type lossState uint8

const (
	// lossUnlimited means that the delay-based bitrate is the lower one.
	lossUnlimited lossState = iota
	lossIncreasing
	lossDecreasing
)

const (
	observationDuration = 250 * time.Millisecond
	minObservationCount = 3
	minLossBasedBitrate = 5 * bwe.Kbps

	// While loss limited, the capacity grows by at most maxIncreaseFactor per increaseInterval.
	maxIncreaseFactor = 1.3
	increaseInterval  = 300 * time.Millisecond
	// An increase that stalls for paddingDuration ends.
	paddingDuration = 2 * time.Second
	// Each decrease holds the rate twice as long as the one before.
	initialHoldDuration = 300 * time.Millisecond
	maxHoldDuration     = time.Minute
)

// lossEstimator picks the channelModel that best explains recent loss. Its times are send times.
type lossEstimator struct {
	state   lossState
	bitrate bwe.Bitrate
	model   channelModel
	window  observationWindow

	partialTotalSize, partialLostSize int
	observationTime                   eventloop.Time

	increaseLimit     bwe.Bitrate
	increaseLimitTime eventloop.Time
	paddingBitrate    bwe.Bitrate
	paddingTime       eventloop.Time
	holdBitrate       bwe.Bitrate
	holdEndTime       eventloop.Time
	holdDuration      time.Duration
}

func newLossEstimator() lossEstimator {
	return lossEstimator{model: channelModel{inherentLoss: 0.01}, holdDuration: initialHoldDuration}
}

func (l *lossEstimator) getBitrate() bwe.Bitrate {
	if len(l.window.observations) < minObservationCount {
		return unlimitedBitrate
	}
	return l.bitrate
}

// setBitrate adopts the result of a probe.
func (l *lossEstimator) setBitrate(bitrate bwe.Bitrate) {
	l.model.capacity, l.bitrate, l.state = bitrate, bitrate, lossUnlimited
}

func (l *lossEstimator) handleFeedback(results []bwe.PacketResult, delayBased, throughput bwe.Bitrate, isApplicationLimited bool) {
	if !l.addResults(results) {
		return
	}
	if l.model.capacity == 0 {
		l.setBitrate(delayBased)
	}
	best := l.selectModel(delayBased, throughput, isApplicationLimited)
	l.limitIncrease(&best, throughput)
	lowerBound := max(throughput, minLossBasedBitrate)
	bounded := max(lowerBound, min(best.capacity, l.window.getUpperBound(), delayBased))
	if bounded < best.capacity {
		l.model = channelModel{capacity: bounded}
	} else {
		l.model = channelModel{capacity: max(best.capacity, lowerBound), inherentLoss: best.inherentLoss}
	}
	if l.state == lossDecreasing && l.observationTime < l.holdEndTime && bounded < delayBased {
		l.holdBitrate = max(l.holdBitrate, lowerBound)
		l.bitrate = min(l.holdBitrate, bounded)
		return
	}
	l.updateState(bounded, delayBased)
}

// addResults reports whether the results completed an observation.
func (l *lossEstimator) addResults(results []bwe.PacketResult) bool {
	for index := range results {
		l.partialTotalSize += results[index].Size
		if !results[index].IsReceived {
			l.partialLostSize += results[index].Size
		}
	}
	if l.observationTime == 0 {
		l.observationTime = results[0].SendTime
	}
	duration := results[len(results)-1].SendTime.Sub(l.observationTime)
	if duration < observationDuration {
		return false
	}
	l.window.addObservation(observation{
		bwe.ComputeBitrate(l.partialTotalSize, duration), float64(l.partialTotalSize) / 1000, float64(l.partialLostSize) / 1000,
	})
	l.observationTime, l.partialTotalSize, l.partialLostSize = l.observationTime.Add(duration), 0, 0
	return true
}

func (l *lossEstimator) selectModel(delayBased, throughput bwe.Bitrate, isApplicationLimited bool) channelModel {
	current := l.model.capacity
	candidates := append(make([]bwe.Bitrate, 0, 5), current.Scale(1.02), current, current.Scale(0.95))
	if throughput != 0 && (!isApplicationLimited || l.observationTime.Sub(l.paddingTime) <= paddingDuration) {
		candidates = append(candidates, throughput)
	}
	if delayBased > current {
		candidates = append(candidates, delayBased)
	}
	best, bestLikelihood := l.model, math.Inf(-1)
	for _, capacity := range candidates {
		if l.state != lossUnlimited {
			capacity = min(capacity, max(current, l.increaseLimit))
		}
		model := channelModel{capacity, l.model.inherentLoss}
		if likelihood := l.window.fitModel(&model); likelihood > bestLikelihood {
			best, bestLikelihood = model, likelihood
		}
	}
	return best
}

func (l *lossEstimator) limitIncrease(best *channelModel, throughput bwe.Bitrate) {
	current := l.model.capacity
	if l.window.averageLoss > best.inherentLoss {
		best.capacity = min(best.capacity, current)
	}
	if l.state == lossUnlimited {
		return
	}
	if l.observationTime.Sub(l.increaseLimitTime) < increaseInterval {
		best.capacity = min(best.capacity, l.increaseLimit)
	}
	if throughput == 0 || !l.isIncrease(current, best.capacity) {
		return
	}
	factor := maxThroughputFactor
	if throughput < l.holdBitrate.Scale(maxIncreaseFactor) {
		factor = 1.2
	}
	best.capacity = max(current, min(best.capacity, throughput.Scale(factor)))
	if l.state == lossDecreasing && best.capacity == current {
		// The smallest increase leaves lossDecreasing, so that padding can raise the throughput.
		best.capacity++
	}
}

func (l *lossEstimator) isIncrease(previous, next bwe.Bitrate) bool {
	return l.state != lossUnlimited && (next > previous || next == previous && l.state == lossIncreasing)
}

func (l *lossEstimator) updateState(bitrate, delayBased bwe.Bitrate) {
	now := l.observationTime
	isStalled := l.state == lossIncreasing && now.Sub(l.paddingTime) > paddingDuration && bitrate <= l.paddingBitrate
	switch {
	case bitrate >= delayBased:
		l.state, l.paddingBitrate, l.paddingTime = lossUnlimited, 0, 0
		l.holdBitrate, l.holdEndTime, l.holdDuration = 0, 0, initialHoldDuration
	case l.isIncrease(l.bitrate, bitrate) && !isStalled:
		l.state = lossIncreasing
		if bitrate > l.paddingBitrate {
			l.paddingBitrate, l.paddingTime = bitrate, now
		}
	default:
		if l.state != lossDecreasing {
			l.holdBitrate, l.holdEndTime = bitrate, now.Add(l.holdDuration)
			l.holdDuration = min(2*l.holdDuration, maxHoldDuration)
		}
		l.state, l.paddingBitrate, l.paddingTime = lossDecreasing, 0, 0
	}
	l.bitrate = bitrate
	if l.state != lossUnlimited && now.Sub(l.increaseLimitTime) > increaseInterval {
		l.increaseLimit, l.increaseLimitTime = l.model.capacity.Scale(maxIncreaseFactor), now
	}
}
