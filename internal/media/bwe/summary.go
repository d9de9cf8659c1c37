package bwe

import "time"

// Summary is the result of a BacklogEstimator, without its measurements.
type Summary struct {
	capacity    Bitrate
	lossRate    float64
	rtt, minRTT time.Duration
}

// GetSummary returns the estimate, the loss rate and the round-trip times.
func (e *BacklogEstimator) GetSummary() Summary {
	return Summary{e.capacity, e.loss.background, e.rtt, e.minRTT}
}

// SetSummary makes an estimator that receives no feedback report the result of another.
func (e *BacklogEstimator) SetSummary(summary Summary) {
	e.capacity, e.loss.background, e.rtt, e.minRTT = summary.capacity, summary.lossRate, summary.rtt, summary.minRTT
}
