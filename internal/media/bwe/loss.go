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
	// maxSteadyPolicedTime applies to a policer at the same rate after minSameRateCount probes. Each attempt to
	// exceed that costs keyframes, and a longer time delays the use of a higher rate.
	minSameRateCount     = 3
	maxSteadyPolicedTime = 32 * time.Second
	// minOutage without a delivery is an outage, which says nothing about loss or rate.
	minOutage       = 200 * time.Millisecond
	maxExcessWindow = time.Second
	// A window's longest run of losses is a shorter outage if it has minOutagePackets. A policer causes many runs.
	minOutagePackets = 8
	// heavyLossMargin is the rise of a heavy random loss share that counts as overload.
	heavyLossMargin = 0.15
	// After heavyLossLifetime a new trial must confirm heavy random loss, so that a wrong result does not last.
	heavyLossLifetime = 20 * time.Second
)

// lossModel separates a link's random loss from the loss that overload causes
// where no queue shows it: at a policer or a very short buffer.
type lossModel struct {
	background  float64
	sampleCount int
	policer     policerDetector
	// excessTime is the last excess, which packets sent before it cannot repeat.
	excessTime eventloop.Time
	// policedUntil ends the policedTime that follows it, in which the capacity is not raised.
	policedUntil eventloop.Time
	policedTime  time.Duration
	// policedRate is the delivered rate at the last excess. sameRateCount consecutive probes have found about that rate.
	policedRate   Bitrate
	sameRateCount int
	trial         cutTrial
	runsTrials    bool
	// heavyLoss is a loss share above maxBackgroundLoss that a trial has shown to be random, or 0.
	heavyLoss float64

	deliveryTime eventloop.Time
	lastSequence int64
	lastSendTime eventloop.Time
	window       lossWindow
}

// addPacket records the outcome of a packet that met no long queue.
func (l *lossModel) addPacket(result *PacketResult) {
	if result.SendTime < l.excessTime {
		return
	}
	// Packets whose feedback was lost leave a gap that is not part of the span.
	var interval time.Duration
	if l.lastSendTime != 0 && result.Sequence == l.lastSequence+1 {
		interval = result.SendTime.Sub(l.lastSendTime)
	}
	l.window.addPacket(result, interval)
	l.trial.addPacket(result, interval)
	// Heavy random loss has as many gaps as a policer, and only a trial tells them apart.
	if l.runsTrials && l.heavyLoss == 0 {
		l.policer.addPacket(result, interval, l.getPlausibleLoss(result.SendTime))
	}
	l.lastSequence, l.lastSendTime = result.Sequence, result.SendTime
	if result.IsReceived {
		l.deliveryTime = result.SendTime
		return
	}
	if result.SendTime.Sub(l.deliveryTime) > minOutage {
		l.discardEvidence()
	}
}

// pollExcess returns the delivered rate if the recent loss is too high to be
// background. Otherwise it learns from a window that has ended. capacity is the present belief.
func (l *lossModel) pollExcess(now eventloop.Time, capacity Bitrate) (delivered Bitrate, isExcessive bool) {
	var evidence lossWindow
	switch {
	case l.policer.isOverloaded():
		evidence = l.policer.window
	case l.window.span >= maxExcessWindow/4 && l.isWindowExcessive(now):
		evidence = l.window
	case l.window.span >= maxExcessWindow:
		l.learnWindow(now)
		return 0, false
	default:
		return 0, false
	}
	delivered, l.heavyLoss = evidence.getDeliveredRate(), 0
	if l.runsTrials && l.trial.capacity == 0 {
		l.trial = cutTrial{capacity: capacity, before: evidence}
	}
	l.updatePolicedTime(now, delivered)
	l.excessTime, l.policedUntil = now, now.Add(l.policedTime)
	l.discardEvidence()
	return delivered.Scale(1 / (1 - l.background)), true
}

// updatePolicedTime backs probing off while the loss recurs, because a policer passes a probe on its burst allowance.
func (l *lossModel) updatePolicedTime(now eventloop.Time, delivered Bitrate) {
	// A sender that follows a cut at once and loses packets without a probe has another cause of loss.
	isContinuous := l.runsTrials && now < l.policedUntil
	isSameRate := l.isPolicedRate(now, delivered)
	if l.policedRate = delivered; !isSameRate || now.Sub(l.policedUntil) > l.getPolicerTimeout() {
		l.sameRateCount, l.policedTime = 0, min(l.policedTime, maxPolicedTime)
	} else if now >= l.policedUntil {
		l.sameRateCount++
	}
	switch {
	case l.sameRateCount >= minSameRateCount:
		if now >= l.policedUntil {
			l.policedTime = min(2*l.policedTime, maxSteadyPolicedTime)
		}
	case now.Sub(l.policedUntil) > maxPolicedTime/2 && (l.runsTrials || l.sameRateCount == 0):
		l.policedTime = minPolicedTime
	case l.runsTrials && delivered < starvedCapacity:
		// A probe costs a starved link almost nothing, and is its only way to recover.
		l.policedTime = minPolicedTime
	case isContinuous && now.Sub(l.excessTime) < minPolicedTime:
		l.policedTime = max(l.policedTime/2, minPolicedTime)
	case !isContinuous:
		l.policedTime = min(2*l.policedTime, maxPolicedTime)
	}
}

// getPolicerTimeout returns the time after policedUntil from which an excess starts a new backoff.
// A remote encoder exceeds the policer only once its top layer starts, which the node delays.
func (l *lossModel) getPolicerTimeout() time.Duration {
	if l.runsTrials {
		return 2 * maxPolicedTime
	}
	return maxSteadyPolicedTime
}

// isPolicedRate reports whether the rate delivered at an excess is that of the previous one.
// The first loss after a probe measures the burst allowance too, so the rate may seem higher.
func (l *lossModel) isPolicedRate(now eventloop.Time, delivered Bitrate) bool {
	const minRatio, maxRatio, maxRemoteRatio = 0.75, 1.4, 2
	ratio := float64(delivered) / float64(max(l.policedRate, 1))
	switch {
	case delivered < starvedCapacity:
		return false
	case l.runsTrials:
		return ratio > minRatio && ratio < maxRatio
	default:
		// A remote encoder overshoots further, and needs several cuts, of which only the last shows the policer's rate.
		return now < l.policedUntil || ratio > minRatio && ratio < maxRemoteRatio
	}
}

// pollRestoredCapacity returns, once, the capacity before a cut that did not reduce the loss, and otherwise 0.
func (l *lossModel) pollRestoredCapacity(now eventloop.Time) Bitrate {
	if !l.trial.isComplete() {
		return 0
	}
	trial := l.trial
	l.trial = cutTrial{}
	if !trial.isLossRandom() {
		return 0
	}
	l.heavyLoss = (trial.before.getLossShare() + trial.after.getLossShare()) / 2
	l.policedUntil, l.policedTime = now, minPolicedTime
	l.discardEvidence()
	return trial.capacity
}

// getPlausibleLoss returns the share to which the random loss may just have risen. That is
// the maximum, unless the link has lately shown a policer.
func (l *lossModel) getPlausibleLoss(now eventloop.Time) float64 {
	if now.Sub(l.policedUntil) > maxPolicedTime {
		return maxBackgroundLoss
	}
	return minGapRate
}

// isWindowExcessive reports whether the window has lost more packets than random loss and one outage explain.
func (l *lossModel) isWindowExcessive(now eventloop.Time) bool {
	window := l.window.removeOutage()
	packetCount, lostCount := float64(window.packetCount), float64(window.lostCount)
	if l.heavyLoss > 0 {
		// The second term is three standard deviations at a share of one half.
		return lostCount > (l.heavyLoss+heavyLossMargin)*packetCount+1.5*math.Sqrt(packetCount)
	}
	// Bursts make the variance of the count about three times its mean.
	expected := max(l.background, minGapRate, 0.1*(1-float64(l.sampleCount)/lossMemory)) * packetCount
	plausible := l.getPlausibleLoss(now) * packetCount
	return lostCount > max(expected+5*math.Sqrt(3*expected)+8, plausible+3*math.Sqrt(3*plausible))
}

// learnWindow takes the window's loss as random, and starts a new window.
func (l *lossModel) learnWindow(now eventloop.Time) {
	window := l.window.removeOutage()
	l.window = lossWindow{}
	l.sampleCount = min(l.sampleCount+window.packetCount, max(lossMemory, window.packetCount))
	l.background += (float64(window.lostCount) - l.background*float64(window.packetCount)) / float64(l.sampleCount)
	l.background = min(l.background, maxBackgroundLoss)
	if l.heavyLoss > 0 {
		l.heavyLoss = (l.heavyLoss + window.getLossShare()) / 2
	}
	if l.heavyLoss <= maxBackgroundLoss || now.Sub(l.excessTime) > heavyLossLifetime {
		l.heavyLoss = 0
	}
}

// discardEvidence forgets the recent losses, whose cause is known.
func (l *lossModel) discardEvidence() {
	l.window = lossWindow{}
	l.policer.resetScore()
}
