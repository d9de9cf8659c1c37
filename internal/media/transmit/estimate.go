package transmit

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// From a demand of saturatedShare of the estimate, a window of the limiter has no room for the video of two owners.
	saturatedShare = 0.8
	// A receiver that has reported nothing for silenceThreshold counts as silent.
	silenceThreshold = 4 * connection.TickInterval
)

// UpdateEstimate applies the stall budget and the egress limit to the estimator's output.
func (l *Link) UpdateEstimate() {
	now := l.client.Worker.Loop.Now()
	l.StallBudget.refillCredit(now)
	l.Estimate = min(l.Estimator.GetReliableEstimate(), l.StallBudget.GetRateLimit(), l.client.Worker.ReceiverLimit)
	l.reportedEstimate = min(l.Estimate, l.Estimator.GetEstimateBound())
	// A takeover can overflow the egress before the limit falls, and so push the estimate below it.
	if l.IsCapped() || l.initialEstimate > l.client.Worker.ReceiverLimit && now.Sub(l.client.TakeoverTime) < connection.SnapshotTime {
		l.cappedTime = now
	}
}

// WasCappedRecently also covers the time that the estimate needs to rise after the limit has.
func (l *Link) WasCappedRecently() bool {
	const riseTime = 3 * time.Second
	return l.cappedTime != 0 && l.client.Worker.Loop.Now().Sub(l.cappedTime) < riseTime
}

// IsSilent reports whether the client has sent no feedback for silenceThreshold.
func (l *Link) IsSilent(now eventloop.Time) bool {
	return now.Sub(l.feedbackTime) > silenceThreshold
}

func (l *Link) isSaturated() bool { return l.Demand > l.Estimate.Scale(saturatedShare) }

// IsCapped reports whether the node's egress limit, and not the link, bounds the estimate.
func (l *Link) IsCapped() bool {
	return l.Estimate >= l.client.Worker.ReceiverLimit && l.Estimate < bwe.MaxEstimate
}

// IsBoundByStallBudget reports whether the stall budget holds the estimate well under what the link carries.
func (l *Link) IsBoundByStallBudget() bool {
	const minHeadroom = 1.4
	return l.Estimate == l.StallBudget.GetRateLimit() && l.Estimator.GetReliableEstimate() > l.Estimate.Scale(minHeadroom)
}

// IsLossy reports whether the link loses enough packets to need redundancy.
func (l *Link) IsLossy() bool { return l.Estimator.GetLossRate() > MinRepairedLoss }

// IsLimited reports whether the link, and not the layout, bounds the quality.
func (l *Link) IsLimited() bool { return l.Demand > l.Estimate }

// GetSlack returns by how much a packet that is sent at now beats the deadline of media captured at captureTime.
func (l *Link) GetSlack(now, captureTime eventloop.Time) time.Duration {
	return captureTime.Add(mediaDeadline).Sub(now) - l.Estimator.GetMinRTT()/2 - l.Estimator.PredictQueueDelay(now)
}

// GetBacklog returns the time that the link or the pacer needs for what has been sent.
func (l *Link) GetBacklog(now eventloop.Time) time.Duration {
	return max(l.Estimator.PredictQueueDelay(now), l.Pacer.GetBacklog(now))
}

// reportDelay is the usual time from a loss to the feedback packet that reports it.
const reportDelay = 55 * time.Millisecond

// IsFeedbackLate reports whether a queue in the receiver's uplink leaves no time for any repair. The smoothed
// round trip needs rttSettlingTime to forget a queue in the downlink.
func (l *Link) IsFeedbackLate(now eventloop.Time) bool {
	const maxFeedbackDelay, rttSettlingTime = 200 * time.Millisecond, time.Second
	estimator := &l.Estimator
	return estimator.GetRTT()-estimator.GetMinRTT()-estimator.GetQueueDelay() > maxFeedbackDelay &&
		now.Sub(estimator.GetDrainTime()) > rttSettlingTime
}

// ComputeRisk returns the probability that transmissionCount copies of a packet are lost, and that every round of
// repair within slack fails. A round fails if its report or its retransmission is lost.
func (l *Link) ComputeRisk(transmissionCount int, slack time.Duration) float64 {
	lossRate, roundCount := l.Estimator.GetLossRate(), max(slack/(l.Estimator.GetMinRTT()+reportDelay), 0)
	return math.Pow(lossRate, float64(transmissionCount)) * math.Pow(2*lossRate, float64(roundCount))
}
