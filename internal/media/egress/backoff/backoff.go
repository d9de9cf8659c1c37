package backoff

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// An upgrade that lasts under briefUpgradeTime postpones the next by minUpgradeBackoff, doubling to maxUpgradeBackoff.
	briefUpgradeTime  = 1500 * time.Millisecond
	minUpgradeBackoff = 500 * time.Millisecond
	maxUpgradeBackoff = 4 * time.Second
	// toleranceDivisor gives tolerances of 0 to 333 ms. A lower one starts a layer sooner, with a longer stall.
	toleranceDivisor = 12
	// A layer is marginal if the tile leaves it within marginalUpgradeTime, at over steadyEstimateShare of the estimate at which it started.
	// It is tried again after marginalHoldTime at marginalEstimateGain times that estimate, or after a backoff. Longer ones cost quality on links that vary a little.
	marginalUpgradeTime  = time.Minute
	steadyEstimateShare  = 0.7
	marginalEstimateGain = 1.25
	marginalHoldTime     = time.Second
	minMarginalBackoff   = 30 * time.Second
	maxMarginalBackoff   = 4 * time.Minute
	// The estimate varies on a steady link, so one of its peaks would repeat the failure after each backoff. Until maxMarginalBackoff,
	// a retry also needs minRetryGain times the estimate at the attempt's start and end, but at most maxRetryGain times that at its end.
	// That estimate must last for marginalHoldTime, and it scales with the link's demand.
	minRetryGain = 1.15
	maxRetryGain = 1.3
)

// Upgrade keeps a tile from repeating an upgrade that has failed.
type Upgrade struct {
	// nextTime is the earliest upgrade, and delay the wait after one that fails.
	nextTime eventloop.Time
	delay    time.Duration
	// switchTime and startEstimate are those of the latest change of layer.
	switchTime    eventloop.Time
	startEstimate bwe.Bitrate
	// Until marginalEndTime, marginalLayer and those above it need marginalEstimate.
	marginalLayer    int
	marginalEstimate bwe.Bitrate
	marginalEndTime  eventloop.Time
	marginalDelay    time.Duration
	// retryShare of the link's demand replaces marginalEstimate after marginalEndTime.
	retryShare float64
	// markTime is when the layer was found marginal, and belowTime when the estimate was last under the required one.
	markTime, belowTime eventloop.Time
}

// getMarginalEstimate returns the estimate that marginalLayer and those above it need, or 0.
func (b *Upgrade) getMarginalEstimate(now eventloop.Time, demand bwe.Bitrate) bwe.Bitrate {
	switch {
	case b.marginalEndTime == 0 || now.Sub(b.markTime) >= maxMarginalBackoff:
		return 0
	case now < b.marginalEndTime:
		return b.marginalEstimate
	default:
		return demand.Scale(b.retryShare)
	}
}

// GetNextTime returns the time of the earliest upgrade.
func (b *Upgrade) GetNextTime() eventloop.Time { return b.nextTime }

// HandleSwitch takes a change of the tile's layer.
func (b *Upgrade) HandleSwitch(now eventloop.Time, estimate bwe.Bitrate) {
	b.switchTime, b.startEstimate = now, estimate
}

// HandleLayout takes a new layout, which may leave room for a marginal layer.
func (b *Upgrade) HandleLayout() { b.marginalEndTime = 0 }

// HandleDowngrade runs before the tile leaves its layer for a lower one.
func (b *Upgrade) HandleDowngrade(now eventloop.Time) {
	if now.Sub(b.switchTime) < briefUpgradeTime {
		b.delay = min(max(2*b.delay, minUpgradeBackoff), maxUpgradeBackoff)
	} else {
		b.delay /= 2
	}
	b.nextTime = now.Add(b.delay)
}

// HandleLowerTarget runs when the link's estimate and demand stop layer from being the tile's target.
func (b *Upgrade) HandleLowerTarget(now eventloop.Time, layer int, estimate, demand bwe.Bitrate) {
	switch {
	case b.markTime > b.switchTime:
	case now.Sub(b.switchTime) < marginalUpgradeTime && estimate > b.startEstimate.Scale(steadyEstimateShare):
		b.MarkMarginal(now, layer, b.startEstimate)
		retryEstimate := max(estimate.Scale(minRetryGain), min(b.startEstimate.Scale(minRetryGain), estimate.Scale(maxRetryGain)))
		b.retryShare = min(float64(retryEstimate)/float64(demand), 1)
	default:
		b.marginalDelay /= 2
	}
}

// HandleLateKeyframe postpones an upgrade whose keyframe completed after later frames had been sent, or would arrive late.
func (b *Upgrade) HandleLateKeyframe(now eventloop.Time, layer int) {
	if b.delay == maxUpgradeBackoff {
		b.MarkMarginal(now, layer, bwe.MaxEstimate)
	}
	b.delay = min(max(2*b.delay, minUpgradeBackoff), maxUpgradeBackoff)
	b.nextTime = now.Add(b.delay)
}

// MarkMarginal records that layer has failed at estimate.
func (b *Upgrade) MarkMarginal(now eventloop.Time, layer int, estimate bwe.Bitrate) {
	b.markTime, b.belowTime = now, now
	b.marginalDelay = min(max(2*b.marginalDelay, minMarginalBackoff), maxMarginalBackoff)
	b.marginalLayer, b.marginalEstimate, b.marginalEndTime = layer, estimate.Scale(marginalEstimateGain), now.Add(b.marginalDelay)
	b.retryShare = 0
}

// PollMarginal returns the lowest layer that the tile must not try yet, and the estimate that this needs.
// requiredEstimate is 0 if there is no such layer.
func (b *Upgrade) PollMarginal(now eventloop.Time, estimate, demand bwe.Bitrate) (layer int, requiredEstimate bwe.Bitrate) {
	if requiredEstimate = b.getMarginalEstimate(now, demand); estimate < requiredEstimate {
		b.belowTime = now
	}
	if now.Sub(b.belowTime) >= marginalHoldTime {
		return 0, 0
	}
	return b.marginalLayer, requiredEstimate
}

// GetKeyframeTolerance returns by how much the keyframe of an upgrade may miss its deadline. It grows with each
// postponed upgrade, so that a layer whose keyframes are all large still starts.
func (b *Upgrade) GetKeyframeTolerance() time.Duration { return b.delay / toleranceDivisor }
