package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/bwe/gcc"
	"github.com/curvato/steadycall/internal/tune"
)

// usesGCC selects GCC for the downlink, for comparison: 1 as in Chromium, 2 with periodic probing.
var usesGCC = tune.F("GCC", 0)

// comparedEstimator takes the estimate and probes from GCC, if set, and only RTT and loss from the BacklogEstimator.
type comparedEstimator struct {
	*bwe.BacklogEstimator

	gcc *gcc.Estimator
}

func newComparedEstimator(estimate bwe.Bitrate, lossRate float64) *comparedEstimator {
	e := &comparedEstimator{BacklogEstimator: bwe.NewBacklogEstimator(estimate, lossRate)}
	if usesGCC > 0 {
		e.gcc = gcc.New(gcc.Config{StartBitrate: estimate, MinBitrate: bwe.MinEstimate, HasPeriodicProbing: usesGCC > 1})
	}
	return e
}

func (e *comparedEstimator) HandleSent(now eventloop.Time, size int) {
	if e.gcc != nil {
		e.gcc.HandleSent(now, size)
	}
}

func (e *comparedEstimator) HandleFeedback(now eventloop.Time, results []bwe.PacketResult) {
	if e.BacklogEstimator.HandleFeedback(now, results); e.gcc != nil {
		e.gcc.HandleFeedback(now, results)
	}
}

func (e *comparedEstimator) GetEstimate() bwe.Bitrate {
	if e.gcc != nil {
		return min(e.gcc.GetEstimate(), bwe.MaxEstimate) / bwe.Kbps * bwe.Kbps
	}
	return e.BacklogEstimator.GetEstimate()
}

func (e *comparedEstimator) PollProbe(now eventloop.Time, demand bwe.Bitrate) (bwe.Probe, bool) {
	if e.gcc != nil {
		return e.gcc.PollProbe(now, demand)
	}
	return e.BacklogEstimator.PollProbe(now, demand)
}

func (e *comparedEstimator) GetDrainTime() eventloop.Time {
	if e.gcc != nil {
		return 0
	}
	return e.BacklogEstimator.GetDrainTime()
}

func (e *comparedEstimator) GetStandingQueue() time.Duration {
	if e.gcc != nil {
		return 0
	}
	return e.BacklogEstimator.GetStandingQueue()
}
