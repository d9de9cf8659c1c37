package bwe

import (
	"time"

	"github.com/curvato/steadycall/internal/media/coding"
)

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

// Code encodes or decodes the summary.
func (s *Summary) Code(c *coding.Coder) {
	const maxRTT = time.Hour
	coding.CodeBounded(c, &s.capacity, 1<<50)
	c.CodeShare(&s.lossRate)
	coding.CodeBounded(c, &s.rtt, maxRTT)
	coding.CodeBounded(c, &s.minRTT, maxRTT)
}
