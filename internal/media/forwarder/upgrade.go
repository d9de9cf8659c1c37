package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// An upgrade that lasts under briefUpgradeTime postpones the next by minUpgradeBackoff, doubling to maxUpgradeBackoff.
	briefUpgradeTime  = 1500 * time.Millisecond
	minUpgradeBackoff = 500 * time.Millisecond
	maxUpgradeBackoff = 4 * time.Second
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
	// The keyframe of an upper layer must cross the link before it expires, and before the frames behind it are overdue.
	maxCameraKeyframeTime = 600 * time.Millisecond
	maxScreenKeyframeTime = 1200 * time.Millisecond
)

// upgradeBackoff keeps a tile from repeating an upgrade that has failed.
type upgradeBackoff struct {
	// nextTime is the earliest upgrade, and delay the wait after one that fails.
	nextTime eventloop.Time
	delay    time.Duration
	// startEstimate is the estimate at the latest change of layer.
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

// handleDowngrade runs before the tile leaves its layer for a lower one.
func (t *tile) handleDowngrade(now eventloop.Time) {
	b, duration := &t.backoff, now.Sub(t.switchTime)
	if duration < briefUpgradeTime {
		b.delay = min(max(2*b.delay, minUpgradeBackoff), maxUpgradeBackoff)
	} else {
		b.delay /= 2
	}
	b.nextTime = now.Add(b.delay)
}

// handleLowerTarget runs when the tile's layer ceases to be its target.
func (t *tile) handleLowerTarget(now eventloop.Time) {
	b, link := &t.backoff, &t.receiver.downlink
	switch {
	case t.layer > t.getMaxLayer() || !t.track.layers[t.layer].isAvailable || link.isCapped() || b.markTime > t.switchTime:
	case now.Sub(t.switchTime) < marginalUpgradeTime && link.estimate > b.startEstimate.Scale(steadyEstimateShare):
		t.markMarginal(now, t.layer, b.startEstimate)
		retryEstimate := max(link.estimate.Scale(minRetryGain), min(b.startEstimate.Scale(minRetryGain), link.estimate.Scale(maxRetryGain)))
		b.retryShare = min(float64(retryEstimate)/float64(link.demand), 1)
	default:
		b.marginalDelay /= 2
	}
}

// handleLateKeyframe postpones an upgrade whose keyframe completed after later frames had been sent.
func (t *tile) handleLateKeyframe(now eventloop.Time, layer int) {
	b := &t.backoff
	if b.delay == maxUpgradeBackoff {
		t.markMarginal(now, layer, bwe.MaxEstimate)
	}
	b.delay = min(max(2*b.delay, minUpgradeBackoff), maxUpgradeBackoff)
	b.nextTime, t.target.Layer = now.Add(b.delay), t.layer
}

func (t *tile) markMarginal(now eventloop.Time, layer int, estimate bwe.Bitrate) {
	b := &t.backoff
	b.markTime, b.belowTime = now, now
	b.marginalDelay = min(max(2*b.marginalDelay, minMarginalBackoff), maxMarginalBackoff)
	b.marginalLayer, b.marginalEstimate, b.marginalEndTime = layer, estimate.Scale(marginalEstimateGain), now.Add(b.marginalDelay)
	b.retryShare = 0
}

// getMarginalEstimate returns the estimate that marginalLayer and those above it need, or 0.
func (b *upgradeBackoff) getMarginalEstimate(now eventloop.Time, demand bwe.Bitrate) bwe.Bitrate {
	switch {
	case b.marginalEndTime == 0 || now.Sub(b.markTime) >= maxMarginalBackoff:
		return 0
	case now < b.marginalEndTime:
		return b.marginalEstimate
	default:
		return demand.Scale(b.retryShare)
	}
}

// getKeyframeBitrate returns the estimate that the latest keyframe of an upper layer needs.
func (t *tile) getKeyframeBitrate(layer int) bwe.Bitrate {
	if layer == 0 || !t.track.layers[0].isAvailable {
		return 0
	}
	if t.track.isScreen() {
		return bwe.ComputeBitrate(t.track.layers[layer].keyframeSize, maxScreenKeyframeTime)
	}
	return bwe.ComputeBitrate(t.track.layers[layer].keyframeSize, maxCameraKeyframeTime)
}

// limitUpgrade lowers request.MaxLayer past the layers that the tile cannot start. It returns the estimate that they need.
func (t *tile) limitUpgrade(now eventloop.Time, request *allocator.Tile) (demand bwe.Bitrate) {
	b, estimate := &t.backoff, t.receiver.downlink.estimate
	marginalEstimate := b.getMarginalEstimate(now, t.receiver.downlink.demand)
	if estimate < marginalEstimate {
		b.belowTime = now
	}
	for ; request.MaxLayer > max(t.layer, 0); request.MaxLayer-- {
		// A layer that has sent no keyframe needs as much as the one below.
		required := max(t.getKeyframeBitrate(request.MaxLayer), t.getKeyframeBitrate(request.MaxLayer-1))
		isMarginal := marginalEstimate > 0 && request.MaxLayer >= b.marginalLayer && now.Sub(b.belowTime) < marginalHoldTime
		if required <= estimate && !isMarginal {
			break
		}
		if demand = max(demand, required); isMarginal && marginalEstimate <= bwe.MaxEstimate {
			demand = max(demand, marginalEstimate)
		}
	}
	return demand
}
