package bwe

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/tune"
)

// Bounds of an estimate. The floor covers one audio stream and control traffic.
const (
	MinEstimate = 110 * Kbps
	MaxEstimate = 40 * Mbps
)

var (
	// usableShare is the part of the measured capacity that can be used without a standing queue.
	usableShare = tune.F("USABLE", 0.9)
	// targetQueueDelay is the queue that may remain after a collapse before video resumes.
	targetQueueDelay = tune.D("TARGETQ", 80)
	// assumedQueueLimit bounds the wait after a collapse: a drop-tail buffer has
	// discarded the rest, and a deeper one shows itself in later feedback.
	assumedQueueLimit = tune.D("QLIMIT", 250)
	probeInterval     = tune.D("PROBEINT", 1000)
	probeDuration     = tune.D("PROBEDUR", 60)
	maxBurstGain      = tune.F("BURSTGAIN", 4)
	sharedOverload    = tune.F("SHAREDOVER", 1.2)
	sharedHoldTime    = tune.D("SHAREDHOLD", 4000)
	deepQueueDelay    = tune.D("DEEPQ", 500)
	fairShare         = tune.F("FAIR", 0.55)
	probeGain         = tune.F("PROBEGAIN", 3)
)

const (
	// maxDrainTime is how long a standing queue is taken to be ours. One that
	// outlasts it belongs to a competing flow, and yielding would starve the call.
	maxDrainTime = 1500 * time.Millisecond
	// demandHeadroom is the multiple of demand up to which probing continues, so
	// that keyframes pass without delay.
	demandHeadroom = 2
)

// BacklogEstimator follows a link by its Meter. It moves to each measurement in
// one step, in either direction, and sends probes to get measurements above the
// current rate. Random loss has no effect on it.
type BacklogEstimator struct {
	meter    Meter
	loss     lossModel
	capacity Bitrate
	// weight is the span of the samples that agree with capacity.
	weight time.Duration

	rtt          time.Duration
	minRTT       time.Duration
	lostBytes    int
	lastSequence int64
	// pendingBytes were sent after the latest reported packet.
	pendingBytes int
	// queueStart is when the current standing queue was first reported.
	queueStart     eventloop.Time
	peakCapacity   Bitrate
	peakQueueDelay time.Duration
	sharedUntil    eventloop.Time
	standingQueue  time.Duration
	drainTime      eventloop.Time
	// policedUntil is the end of the caution that follows excessive loss.
	policedUntil eventloop.Time
	policedTime  time.Duration
	cutTime      eventloop.Time
	// reactionTime is the last cut; packets sent before it cannot judge it.
	reactionTime eventloop.Time

	probeID       int
	nextProbeTime eventloop.Time
	train         train
}

// train accumulates the received packets of the latest probe.
type train struct {
	firstSend, lastSend       eventloop.Time
	firstArrival, lastArrival time.Duration
	packetCount               int
	// byteCount omits the first packet, whose transfer precedes the span.
	byteCount int
}

// NewBacklogEstimator returns an estimator that starts at estimate, with background loss lossRate.
func NewBacklogEstimator(estimate Bitrate, lossRate float64) *BacklogEstimator {
	e := &BacklogEstimator{rtt: 150 * time.Millisecond}
	e.loss.background = lossRate
	e.setCapacity(estimate.Scale(1 / usableShare))
	return e
}

// GetEstimate implements Estimator.
func (e *BacklogEstimator) GetEstimate() Bitrate {
	return max(e.capacity.Scale(usableShare), MinEstimate) / Kbps * Kbps
}

// GetWindow implements Estimator. Feedback is lost and delayed on the uplink
// too, so the window only stops video to a receiver that has gone silent.
func (e *BacklogEstimator) GetWindow() int {
	return max(e.capacity.GetBytes(e.minRTT+600*time.Millisecond), 20_000)
}

// GetLossRate returns the share of packets that the link loses at random.
func (e *BacklogEstimator) GetLossRate() float64 { return e.loss.background }

// GetRTT returns the smoothed round-trip time, queues included.
func (e *BacklogEstimator) GetRTT() time.Duration { return e.rtt }

// GetQueueDelay returns the queue that the latest reported packet met.
func (e *BacklogEstimator) GetQueueDelay() time.Duration { return e.meter.GetQueueDelay() }

// GetStandingQueue returns the least queue delay, beyond jitter, of the packets in the latest feedback.
func (e *BacklogEstimator) GetStandingQueue() time.Duration { return e.standingQueue }

// GetDrainTime returns the time until which video should wait for the link's queue to drain.
func (e *BacklogEstimator) GetDrainTime() eventloop.Time { return e.drainTime }

// HandleSent implements Estimator.
func (e *BacklogEstimator) HandleSent(_ eventloop.Time, size int) { e.pendingBytes += size }

// SetPendingBytes corrects the bytes sent after the latest reported packet.
func (e *BacklogEstimator) SetPendingBytes(byteCount int) { e.pendingBytes = byteCount }

// HandleFeedback implements Estimator.
func (e *BacklogEstimator) HandleFeedback(now eventloop.Time, results []PacketResult) {
	var lastSendTime eventloop.Time
	minQueueDelay := unknownDelay
	for index := range results {
		result := &results[index]
		// The packets of a lost report used the link for a time that no sample may include.
		if result.Sequence != e.lastSequence+1 {
			e.meter.BreakRun()
			e.train.packetCount = 0
		}
		e.lastSequence = result.Sequence
		if e.meter.GetQueueDelay() > e.meter.GetJitter()+60*time.Millisecond {
			e.loss.discardWindow()
		} else if result.SendTime > e.reactionTime && result.ProbeID == 0 {
			e.loss.addPacket(result)
		}
		if !result.IsReceived {
			e.lostBytes += result.Size
			continue
		}
		e.handleProbeResult(now, result)
		sample, isValid := e.meter.AddArrival(time.Duration(result.SendTime), result.ArrivalTime, result.Size, e.lostBytes, e.capacity)
		if isValid {
			e.handleSample(now, sample)
		}
		e.lostBytes, lastSendTime = 0, result.SendTime
		minQueueDelay = min(minQueueDelay, e.meter.GetQueueDelay())
	}
	if lastSendTime == 0 {
		return
	}
	e.updateRTT(now.Sub(lastSendTime))
	if sample, isValid := e.meter.GetSample(); isValid {
		e.handleSample(now, sample)
	} else if e.meter.GetQueueDelay() <= e.meter.GetJitter() && now > e.policedUntil {
		delivered := e.meter.GetDeliveryRate(maxSampleSpan)
		e.setCapacity(max(e.capacity, delivered, min(e.meter.GetBurstRate(), delivered.Scale(maxBurstGain))))
	}
	if delivered, isExcessive := e.loss.pollExcess(); isExcessive {
		e.setCapacity(min(e.capacity, delivered))
		// A policer passes a probe on its burst allowance, so probing backs off while the loss recurs.
		if e.policedTime *= 2; now.Sub(e.policedUntil) > 5*time.Second {
			e.policedTime = time.Second
		}
		e.reactionTime, e.policedUntil = now, now.Add(min(e.policedTime, 8*time.Second))
		e.policedTime = e.policedUntil.Sub(now)
	}
	e.updateDrainTime(now, lastSendTime)
	if now < e.sharedUntil {
		e.setCapacity(min(e.capacity, e.peakCapacity.Scale(fairShare)))
	} else {
		e.peakCapacity = max(e.capacity, e.peakCapacity.Scale(0.997))
	}
	e.standingQueue = 0
	if e.queueStart != 0 && now >= e.sharedUntil {
		e.standingQueue = max(minQueueDelay-e.meter.GetJitter(), 0)
	}
}

func (e *BacklogEstimator) updateRTT(sample time.Duration) {
	if e.minRTT == 0 {
		e.rtt, e.minRTT = sample, sample
	}
	e.rtt += (sample - e.rtt) / 8
	e.minRTT = min(e.minRTT+100*time.Microsecond, sample)
}

func (e *BacklogEstimator) handleSample(now eventloop.Time, sample Sample) {
	// Jitter moves both ends of the span.
	noise := 0.03 + float64(e.meter.GetJitter())/2/float64(sample.Span)
	ratio := float64(sample.Capacity) / float64(e.capacity)
	overload := 1.04
	if now < e.sharedUntil {
		overload = sharedOverload + noise
	}
	switch {
	case ratio < 1 && sample.SendRate < sample.Capacity.Scale(overload):
		// The queue is not growing, so it does not show that we send too much.
	case ratio < 1-noise && (ratio < 0.5 || now.Sub(e.cutTime) > 500*time.Millisecond || e.weight < maxSampleSpan):
		e.cutTime = now
		e.setCapacity(sample.Capacity.Scale(1 + noise/4))
		e.meter.burstBytes, e.meter.burstSeconds = 0, 0
		e.weight = sample.Span
		e.nextProbeTime = max(e.nextProbeTime, now.Add(probeInterval/2))
	case ratio > 1+noise:
		e.setCapacity(max(e.capacity, min(sample.Capacity.Scale(1/(1+noise/2)), 3*e.capacity)))
		e.weight = sample.Span
	default:
		e.weight = min(e.weight+sample.Span, 4*maxSampleSpan)
		e.setCapacity(e.capacity + (sample.Capacity - e.capacity).Scale(float64(sample.Span)/float64(max(e.weight, sample.Span))))
	}
}

// updateDrainTime predicts the queue that the packets still in flight have built.
func (e *BacklogEstimator) updateDrainTime(now, lastSendTime eventloop.Time) {
	queueDelay := e.meter.GetQueueDelay()
	if queueDelay < e.meter.GetJitter()+20*time.Millisecond {
		e.queueStart, e.peakQueueDelay = 0, 0
		return
	}
	if e.queueStart == 0 {
		e.queueStart = now
	}
	// A queue of ours falls once we send less than the link delivers.
	if now.Sub(e.queueStart) > maxDrainTime && queueDelay > e.peakQueueDelay/2 && queueDelay < deepQueueDelay {
		e.sharedUntil = now.Add(sharedHoldTime)
	}
	e.peakQueueDelay = max(e.peakQueueDelay, queueDelay)
	if now < e.sharedUntil && queueDelay < deepQueueDelay || lastSendTime < e.drainTime && queueDelay < 2*assumedQueueLimit {
		return
	}
	predicted := queueDelay + e.capacity.GetDuration(e.pendingBytes) - now.Sub(lastSendTime)
	predicted = min(predicted, max(assumedQueueLimit, queueDelay))
	if predicted > targetQueueDelay {
		e.drainTime = now.Add(predicted - targetQueueDelay)
	}
}

// PollProbe implements Estimator.
func (e *BacklogEstimator) PollProbe(now eventloop.Time, demand Bitrate) (probe Probe, isDue bool) {
	if now < e.nextProbeTime || e.GetEstimate() >= min(demandHeadroom*demand, MaxEstimate.Scale(0.8)) || now < e.policedUntil ||
		now.Sub(e.queueStart) < maxDrainTime && now >= e.sharedUntil {
		return Probe{}, false
	}
	e.probeID++
	e.train = train{}
	e.nextProbeTime = now.Add(probeInterval)
	if e.GetEstimate() > demand.Scale(1.3) {
		e.nextProbeTime = now.Add(4 * probeInterval)
	}
	return Probe{
		ID: e.probeID, Bitrate: e.capacity.Scale(probeGain),
		MinBytes: max(e.capacity.GetBytes(probeDuration), 2000), MinPackets: 4,
	}, true
}

// handleProbeResult raises the capacity to the rate at which a train arrived.
// A train that the link could not carry is measured by the Meter.
func (e *BacklogEstimator) handleProbeResult(now eventloop.Time, result *PacketResult) {
	train := &e.train
	if result.ProbeID != 0 && result.ProbeID == e.probeID {
		if train.packetCount == 0 {
			train.firstSend, train.firstArrival = result.SendTime, result.ArrivalTime
		} else {
			train.byteCount += result.Size
		}
		train.packetCount++
		train.lastSend, train.lastArrival = result.SendTime, max(train.lastArrival, result.ArrivalTime)
		return
	}
	if train.packetCount >= 3 {
		span := max(train.lastArrival-train.firstArrival+e.meter.GetJitter()/3, train.lastSend.Sub(train.firstSend))
		if rate := ComputeBitrate(train.byteCount, span); rate > e.capacity.Scale(1.1) {
			if rate > e.capacity.Scale(1.5) {
				e.nextProbeTime = now
			}
			e.setCapacity(rate)
			e.weight = span / 2
		}
	}
	train.packetCount = 0
}

func (e *BacklogEstimator) setCapacity(capacity Bitrate) {
	e.capacity = min(max(capacity, MinEstimate), MaxEstimate)
}

// GetMinRTT returns the round-trip time with empty queues.
func (e *BacklogEstimator) GetMinRTT() time.Duration {
	return min(e.rtt, cmp.Or(e.minRTT, 40*time.Millisecond))
}

// GetJitter returns the queue delay that jitter alone explains.
func (e *BacklogEstimator) GetJitter() time.Duration { return e.meter.GetJitter() }
