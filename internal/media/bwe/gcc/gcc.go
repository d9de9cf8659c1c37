// Package gcc is Google Congestion Control with the default parameters of
// libwebrtc M150: a delay-gradient detector that drives AIMD, probing, the
// loss-based estimator v2 and the congestion window. The Go SDK uses it so that
// its uplink behaves like Chromium's. The constants are libwebrtc's and are not tuned here.
//
// It deviates in one respect: the round-trip time comes from transport
// feedback, not from receiver reports.
package gcc

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	unlimitedBitrate = 1000 * bwe.Mbps
	defaultRTT       = 200 * time.Millisecond

	// windowQueueDelay is the queueing that the congestion window allows beyond the feedback RTT.
	windowQueueDelay = 350 * time.Millisecond
	minWindow        = 3000
	rttWindowLength  = 32

	// While feedback is more than backoffRTT late, the estimate falls by backoffFactor each second.
	backoffRTT    = 3 * time.Second
	backoffFactor = 0.8
)

// Config configures an Estimator.
type Config struct {
	StartBitrate bwe.Bitrate
	MinBitrate   bwe.Bitrate
	// MinBackoffBitrate bounds the fall of the estimate while feedback is late. libwebrtc's is 0.
	MinBackoffBitrate bwe.Bitrate
	// HasPeriodicProbing probes every 5 s while the sender is application
	// limited. Chromium enables it only for screen shares.
	HasPeriodicProbing bool
}

// Estimator estimates a sender's link from transport feedback.
type Estimator struct {
	// Config.HasPeriodicProbing may change at any time.
	Config
	estimate      bwe.Bitrate
	receiverLimit bwe.Bitrate

	throughput   throughputEstimator
	detector     delayDetector
	rateControl  aimdController
	loss         lossEstimator
	probes       probeController
	probeResults probeEstimator
	limiter      applicationLimitDetector

	rtt              time.Duration
	maxFeedbackRTTs  [rttWindowLength]time.Duration
	feedbackCount    int
	window           int
	lastFeedbackTime eventloop.Time
	lastSendTime     eventloop.Time
	lastBackoffTime  eventloop.Time
	received         []bwe.PacketResult
}

// New returns an Estimator at config.StartBitrate.
func New(config Config) *Estimator {
	return &Estimator{
		Config:        config,
		estimate:      config.StartBitrate,
		receiverLimit: unlimitedBitrate,
		detector:      newDelayDetector(),
		rateControl:   aimdController{bitrate: config.StartBitrate, minBitrate: config.MinBitrate},
		loss:          newLossEstimator(),
		probes:        probeController{estimate: config.StartBitrate},
		rtt:           defaultRTT,
		window:        math.MaxInt32,
	}
}

// GetEstimate returns the target bitrate.
func (e *Estimator) GetEstimate() bwe.Bitrate { return e.estimate }

// GetWindow returns the congestion window, which is unlimited before the first feedback.
func (e *Estimator) GetWindow() int { return e.window }

// SetReceiverLimit caps the estimate at the bitrate of a REMB packet; 0 removes the cap.
func (e *Estimator) SetReceiverLimit(now eventloop.Time, limit bwe.Bitrate) {
	e.receiverLimit = cmp.Or(limit, unlimitedBitrate)
	e.updateEstimate(now)
}

// NeedsPadding reports whether the sender should pad up to the estimate,
// because the loss-based estimator is testing a higher rate.
func (e *Estimator) NeedsPadding() bool { return e.loss.state == lossIncreasing }

// HandleSent records a packet that left the pacer.
func (e *Estimator) HandleSent(now eventloop.Time, size int) {
	e.lastSendTime = now
	e.limiter.handleSent(now, size, e.estimate)
}

// HandleFeedback updates the estimate from the results of one feedback packet.
func (e *Estimator) HandleFeedback(now eventloop.Time, results []bwe.PacketResult) {
	if len(results) == 0 {
		return
	}
	e.received = e.received[:0]
	for index := range results {
		if results[index].IsReceived {
			e.received = append(e.received, results[index])
		}
	}
	if len(e.received) > 0 {
		e.updateRTT(now)
		slices.SortStableFunc(e.received, func(a, b bwe.PacketResult) int { return cmp.Compare(a.ArrivalTime, b.ArrivalTime) })
		e.updateDelayBasedBitrate(now)
	}
	e.loss.handleFeedback(results, e.rateControl.bitrate, e.throughput.bitrate, e.limiter.isLimited())
	e.updateEstimate(now)
}

func (e *Estimator) updateRTT(now eventloop.Time) {
	e.lastFeedbackTime = now
	newest := now.Sub(e.received[len(e.received)-1].SendTime)
	if e.feedbackCount == 0 {
		e.rtt = newest
	}
	e.rtt += (newest - e.rtt) / 8
	e.maxFeedbackRTTs[e.feedbackCount%rttWindowLength] = now.Sub(e.received[0].SendTime)
	e.feedbackCount++
	feedbackRTT := slices.Min(e.maxFeedbackRTTs[:min(e.feedbackCount, rttWindowLength)])
	window := e.estimate.GetBytes(feedbackRTT + windowQueueDelay)
	if e.feedbackCount > 1 {
		window = (window + e.window) / 2
	}
	e.window = max(window, minWindow)
}

func (e *Estimator) updateDelayBasedBitrate(now eventloop.Time) {
	var probeBitrate bwe.Bitrate
	hasRecovered := false
	for index := range e.received {
		packet := &e.received[index]
		e.throughput.addPacket(packet)
		if packet.ProbeID != 0 {
			probeBitrate = cmp.Or(e.probeResults.addPacket(packet), probeBitrate)
		}
		previous := e.detector.state
		e.detector.addPacket(now, packet)
		hasRecovered = hasRecovered || previous == linkUnderused && e.detector.state == linkNormal
	}
	throughput := e.throughput.updateBitrate()
	switch {
	case e.detector.state == linkOverused:
		e.rateControl.handleOveruse(now, throughput, e.rtt)
	case probeBitrate != 0:
		// A low probe result cannot cut the rate by more than an overuse would.
		floor := min(e.rateControl.bitrate, throughput.Scale(decreaseFactor))
		e.rateControl.setBitrate(now, max(probeBitrate, floor))
		e.loss.setBitrate(e.rateControl.bitrate)
	default:
		e.rateControl.handleNoOveruse(now, e.detector.state, throughput, e.rtt)
		if hasRecovered && e.limiter.wasLimitedRecently(now) {
			e.probes.requestRecoveryProbe(now)
		}
	}
}

func (e *Estimator) updateEstimate(now eventloop.Time) {
	estimate := min(e.rateControl.bitrate, e.loss.getBitrate(), e.receiverLimit)
	isFeedbackLate := e.lastFeedbackTime != 0 && e.lastSendTime.Sub(e.lastFeedbackTime)+e.rtt > backoffRTT
	if isFeedbackLate {
		estimate = min(estimate, e.estimate)
		if now.Sub(e.lastBackoffTime) >= time.Second {
			estimate, e.lastBackoffTime = min(estimate, max(e.estimate.Scale(backoffFactor), e.MinBackoffBitrate)), now
		}
	}
	e.estimate = max(estimate, e.MinBitrate)
	e.probes.setEstimate(now, e.estimate, isFeedbackLate || e.detector.state != linkNormal || e.loss.state != lossUnlimited)
}

// PollProbe returns a probe that is due. It also runs the timeouts, so call it about every 25 ms.
func (e *Estimator) PollProbe(now eventloop.Time, demand bwe.Bitrate) (probe bwe.Probe, isDue bool) {
	e.updateEstimate(now)
	e.probes.startDueProbes(now, demand, e.limiter.startTime, e.HasPeriodicProbing)
	probe, isDue = e.probes.popProbe()
	if isDue {
		e.probeResults.addProbe(probe)
	}
	return probe, isDue
}
