package bwe

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	delayBinDuration = 500 * time.Millisecond
	// delayBinCount gives the baseline a memory of 10 s. A longer one follows
	// clock drift and route changes more slowly; a shorter one mistakes a
	// standing queue for the path's own delay.
	delayBinCount = 20
	unknownDelay  = time.Duration(math.MaxInt64)
	// A stream with minDenseCount packets in a bin is on a link that needs at most maxOwnDelay for one of its frames.
	minDenseCount = 45
	maxOwnDelay   = 15 * time.Millisecond
	// The first minJitterBinCount bins can all have the queue with which a session starts.
	minJitterBinCount = 4
	// maxBaselineError exceeds the errors of a send time and of the feedback's arrival time on a busy event loop.
	maxBaselineError = 100 * time.Millisecond
)

// delayBaseline learns the one-way delay and the jitter of a path with an empty queue.
type delayBaseline struct {
	bins [delayBinCount]delayBin
	// binIndex counts bins from the first arrival.
	binIndex int
	binEnd   time.Duration
	// minimum includes the unknown offset between the two clocks.
	minimum time.Duration
	// margin is the delay above minimum that jitter alone explains.
	margin time.Duration
}

type delayBin struct {
	minimum time.Duration
	// sum adds each delay's excess over the minimum so far.
	sum time.Duration
	// meanSum adds each delay's excess over firstDelay.
	firstDelay, meanSum time.Duration
	count               int
}

// addDelay records the one-way delay of a packet, less its serialization time.
func (d *delayBaseline) addDelay(arrivalTime, delay time.Duration) {
	bin := &d.bins[d.binIndex%delayBinCount]
	if d.margin == 0 {
		d.minimum, d.margin, d.binEnd = delay, 20*time.Millisecond, arrivalTime+delayBinDuration
	} else if arrivalTime >= d.binEnd {
		d.binIndex++
		d.binEnd = arrivalTime + delayBinDuration
		bin = &d.bins[d.binIndex%delayBinCount]
		*bin = delayBin{}
		d.recomputeBaseline()
	}
	if bin.count == 0 {
		bin.minimum, bin.firstDelay = delay, delay
	}
	bin.minimum = min(bin.minimum, delay)
	bin.sum += delay - bin.minimum
	bin.meanSum += delay - bin.firstDelay
	bin.count++
	d.minimum = min(d.minimum, delay)
}

// recomputeBaseline takes the jitter from the bin with the lowest mean, which our own bursts disturb least.
func (d *delayBaseline) recomputeBaseline() {
	d.minimum = unknownDelay
	jitter, lowestMean := 10*time.Millisecond, unknownDelay
	hasJitter, isDense := false, false
	for _, bin := range d.bins {
		if bin.count > 0 {
			d.minimum = min(d.minimum, bin.minimum)
		}
		isDense = isDense || bin.count >= minDenseCount
		if bin.count >= 15 {
			if mean := bin.sum / time.Duration(bin.count); !hasJitter || mean < jitter {
				jitter, hasJitter = mean, true
			}
			lowestMean = min(lowestMean, bin.firstDelay+bin.meanSum/time.Duration(bin.count))
		}
	}
	// A path that keeps the order of packets delays a dense stream by nearly its whole jitter, with little variation.
	if isDense && d.binIndex >= minJitterBinCount {
		jitter = max(jitter, lowestMean-d.minimum-maxOwnDelay)
	}
	d.margin = min(2*jitter+5*time.Millisecond, 100*time.Millisecond)
}

// DiscardInvalidBaseline restarts the measurement if the last of results would have queued for longer than its round
// trip. A step of the receiver's clock causes that, or a report on a previous owner's packet with the same sequence
// number. Call it before HandleFeedback, and only if the send times are on the clock of now.
func (e *BacklogEstimator) DiscardInvalidBaseline(now eventloop.Time, results []PacketResult) {
	if e.meter.count == 0 || len(results) == 0 {
		return
	}
	last := &results[len(results)-1]
	queueDelay := last.ArrivalTime - time.Duration(last.SendTime) - e.meter.baseline.minimum
	if last.IsReceived && queueDelay > now.Sub(last.SendTime)+maxBaselineError {
		e.meter = meter{}
	}
}
