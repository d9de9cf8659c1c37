package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/egress/audio"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// The shares are parts of the estimate. journal/allocation.md has their effects.
const (
	// mediaShare is for audio and the layers that a tile cannot leave without a
	// keyframe. Each point more gains about half a point of quality and adds stalls.
	mediaShare = 0.86
	// repairFactor is the bytes of repair that each lost byte takes from mediaShare.
	repairFactor = 1.3
	// frameRateShare more goes to upper temporal layers, which the pacer sheds when it must.
	frameRateShare = 0.18
	// A layer that a fallback stream covers stays until it needs downgradeShare more. That exceeds the noise of the
	// estimate and of the layer's cost, which would otherwise switch layers on a steady link.
	downgradeShare = 0.18
	// upgradeMargin is the part of the budget within which a new layer must fit.
	upgradeMargin = 0.95
	// The playing tiles may need keepMargin of the budget at their lowest frame
	// rate. With more, keyframes and repairs find no room and every tile stalls.
	keepMargin = 0.7
	// A paused tile resumes if all fit, at half frame rate, in resumeShare less one
	// speaker, and the link's queue has been drained for resumeDelay.
	resumeShare = 0.64
	resumeDelay = 500 * time.Millisecond
	// bridgeShare bounds the base frames of all tiles while some wait for a lower layer, or for their pause to be known.
	bridgeShare = 0.9
	// After freshKeyframeWait a paused speaker displaces a tile even if its keyframe is too large for a replay.
	freshKeyframeWait = 3 * time.Second
	// controlBitrate covers RTCP and STUN.
	controlBitrate = 14 * bwe.Kbps
	// largeTileHeight, in pixels, makes a tile the main one of its layout.
	largeTileHeight = 540
)

// allocation is the scratch space of view.allocateLayers.
type allocation struct {
	order []*tile
	tiles []allocator.Tile
	// estimate is the one that the targets were computed for.
	estimate bwe.Bitrate
	// upgradeDemand is the estimate that a layer needs beyond its bitrate: for its keyframe, or after a failed upgrade.
	upgradeDemand bwe.Bitrate
	// waitingSpeaker is the speaker's paused tile if it would play once it had a keyframe, and otherwise nil.
	waitingSpeaker *tile
	trialTiles     []allocator.Tile
}

// allocateLayers chooses the layer of each tile for the current estimate.
func (v *view) allocateLayers() {
	r, state := v.receiver, &v.allocation
	now, link := r.engine.Loop.Now(), &r.downlink
	v.pairSpeaker()
	v.updateFallbacks(now)
	v.orderTiles(now)
	state.tiles, state.upgradeDemand = state.tiles[:0], 0
	var demand bwe.Bitrate
	for _, t := range state.order {
		t.lateness.PollExpiry(now)
		state.tiles = append(state.tiles, allocator.Tile{
			Costs: &t.track.Costs, MaxLayer: t.getMaxLayer(), Target: t.target,
			CanUpgrade: now >= max(t.backoff.GetNextTime(), link.Estimator.GetDrainTime(), link.upgradeTime),
			// A paused speaker displaces a tile only once it can start from a short chain, or has waited for one in vain.
			IsPreferred: t.track.IsScreen() || t.isSpeaker() && (t.target.Layer >= 0 || t.canReplayChain(now) || t.hasFreshKeyframe(now)),
			IsLarge:     t.isLarge(),
		})
		request := &state.tiles[len(state.tiles)-1]
		t.describeFallback(now, request)
		demand += request.GetDemand()
		state.upgradeDemand = max(state.upgradeDemand, t.limitUpgrade(now, request))
	}
	share := mediaShare - repairFactor*link.Estimator.GetLossRate()
	reserved := r.audio.GetBitrate(now) + controlBitrate
	link.Demand, state.estimate = (demand + reserved).Scale(1/share), link.Estimate
	budget := v.widenAfterTakeover(now, link.getVideoBudget(now, share, reserved))
	state.waitingSpeaker = state.findWaitingSpeaker(budget)
	link.VideoCost = allocator.Allocate(state.tiles, budget)
	v.applyTargets(now, link.Estimate.Scale(bridgeShare)-reserved)
	v.sendSnapshots(now)
	v.reportStates()
}

// applyTargets passes the allocation to the streams. One that leaves its layer continues it within
// spare, at the cost of the others' upper temporal layers, which the pacer sheds.
func (v *view) applyTargets(now eventloop.Time, spare bwe.Bitrate) {
	state := &v.allocation
	for index := range state.tiles {
		spare -= state.tiles[index].GetBaseCost()
	}
	applyTarget := func(t *tile, target allocator.Target) {
		canBridge := false
		if t.layer > target.Layer && (target.Layer >= 0 || !t.isCovered()) {
			extra := t.track.Layers[t.layer].Costs[0]
			if target.Layer >= 0 {
				extra -= t.track.Costs[target.Layer][0]
			}
			if canBridge = extra <= spare; canBridge {
				spare -= extra
			}
		}
		t.setTarget(now, target, canBridge)
	}
	for index, t := range state.order {
		chosen := &state.tiles[index]
		if t.fallback != nil {
			applyTarget(t.fallback, chosen.Fallback)
		}
		applyTarget(t, chosen.Target)
		t.requestKeyframes(now)
		switch {
		case chosen.Target.Layer < 0 && chosen.Fallback.Layer < 0:
			t.paused, t.pictureTime = protocol.PauseDownlink, 0
		case t.awaitsIdleSender(now):
			t.paused, t.pictureTime = protocol.PauseSender, 0
		case t.paused != "":
			t.pollResume(now)
		}
	}
}

func (t *tile) isLarge() bool { return t.track.IsScreen() || t.height >= largeTileHeight }

// getSharpPauseReason returns why the sender offers no sharp stream that the receiver can use, or "".
func (t *tile) getSharpPauseReason(now eventloop.Time) protocol.PauseReason {
	switch source := t.track; {
	case source.IsSilent(now) || source.IsStalled(now):
		return protocol.PauseSender
	case source.Codec != nil && !source.Codec.IsSupported(t.receiver.Config.Capabilities):
		return protocol.PauseCodec
	default:
		return ""
	}
}

// findWaitingSpeaker tries the allocation with the speaker's paused tile preferred, and returns that tile if it then plays.
func (a *allocation) findWaitingSpeaker(budget allocator.Budget) *tile {
	index := slices.IndexFunc(a.order, func(t *tile) bool { return t.target.Layer < 0 && t.isSpeaker() && !t.track.IsScreen() })
	if index < 0 || a.tiles[index].FallbackCosts != nil {
		return nil
	}
	a.trialTiles = append(a.trialTiles[:0], a.tiles...)
	a.trialTiles[index].IsPreferred = true
	if allocator.Allocate(a.trialTiles, budget); a.trialTiles[index].Target.Layer < 0 {
		return nil
	}
	return a.order[index]
}

// hasFreshKeyframe reports whether the cached chain is as short as a new keyframe would make it.
func (t *tile) hasFreshKeyframe(now eventloop.Time) bool {
	const maxLength = 2
	chain := t.track.Cache.Frames
	return len(chain) > 0 && len(chain) <= maxLength && now.Sub(t.pauseTime) > freshKeyframeWait
}

func (d *downlink) getVideoBudget(now eventloop.Time, share float64, reserved bwe.Bitrate) allocator.Budget {
	budget := allocator.Budget{Current: d.Estimate.Scale(share) - reserved, IsAudioOnly: d.Estimator.IsBelowFloor(now)}
	budget.Upgrade = budget.Current.Scale(upgradeMargin)
	budget.FrameRate = budget.Current + d.Estimate.Scale(frameRateShare)
	// The number of tiles ignores how many people speak, which changes too often.
	budget.Keep = d.Estimate.Scale(share*keepMargin) - audio.StreamBitrate - controlBitrate
	budget.SharpKeep = d.Estimate.Scale(share) - audio.StreamBitrate - audio.RedundancyBitrate - controlBitrate
	budget.Downgrade = budget.SharpKeep + d.Estimate.Scale(downgradeShare)
	budget.FallbackKeep = d.Estimate.Scale(share*fallbackKeepMargin) - audio.StreamBitrate - controlBitrate
	if now >= d.Estimator.GetDrainTime().Add(resumeDelay) {
		budget.FallbackResume = budget.FallbackKeep.Scale(fallbackResumeMargin)
		// The stall budget's limit is constant and far under the link's rate, so a paused tile needs no margin for a dip.
		if d.IsBoundByStallBudget() {
			budget.FallbackResume = budget.FallbackKeep.Scale(upgradeMargin)
		}
		budget.Resume = d.Estimate.Scale(resumeShare) - audio.StreamBitrate
	}
	return budget
}

// orderTiles lists the tiles that can play: screens, then the dominant speaker,
// then the rest in the client's order. It pauses the others.
func (v *view) orderTiles(now eventloop.Time) {
	r, order := v.receiver, v.allocation.order[:0]
	screenCount := 0
	for _, t := range v.tiles {
		switch reason := t.getSharpPauseReason(now); {
		case t.slot == nil:
			t.pause(now, protocol.PauseNoSlot)
		case reason != "" && !t.canUseFallback(now):
			t.pause(now, reason)
		case t.track.IsScreen():
			order = slices.Insert(order, screenCount, t)
			screenCount++
		case t.isSpeaker():
			order = slices.Insert(order, screenCount, t)
		default:
			order = append(order, t)
		}
	}
	playingCount := len(order) - int(r.GetShedding().PausedShare*float64(len(order)))
	for _, t := range order[playingCount:] {
		t.pause(now, protocol.PauseOverload)
	}
	v.allocation.order = order[:playingCount]
}

func (t *tile) pause(now eventloop.Time, reason protocol.PauseReason) {
	t.paused, t.pictureTime = reason, 0
	t.setTarget(now, allocator.Paused, false)
	if t.fallback != nil {
		t.fallback.setTarget(now, allocator.Paused, false)
	}
	t.requestKeyframes(now)
}

// pollResume ends a pause once the client's jitter buffer can have shown a picture.
func (t *tile) pollResume(now eventloop.Time) {
	if t.pictureTime == 0 && (t.hasPicture(now) || t.fallback != nil && t.fallback.hasPicture(now)) {
		t.pictureTime = now
	}
	if t.pictureTime != 0 && now.Sub(t.pictureTime) >= t.getPlayoutDelay() {
		t.paused = ""
	}
}

const (
	// The keyframe of an upper layer must cross the link before it expires, and before the frames behind it are overdue.
	maxCameraKeyframeTime = 600 * time.Millisecond
	maxScreenKeyframeTime = 1200 * time.Millisecond
)

// getKeyframeBitrate returns the estimate that the latest keyframe of an upper layer needs.
func (t *tile) getKeyframeBitrate(layer int) bwe.Bitrate {
	if layer == 0 || !t.track.Layers[0].IsAvailable {
		return 0
	}
	if t.track.IsScreen() {
		return bwe.ComputeBitrate(t.track.Layers[layer].KeyframeSize, maxScreenKeyframeTime)
	}
	return bwe.ComputeBitrate(t.track.Layers[layer].KeyframeSize, maxCameraKeyframeTime)
}

// limitUpgrade lowers request.MaxLayer past the layers that the tile cannot start. It returns the estimate that they need.
func (t *tile) limitUpgrade(now eventloop.Time, request *allocator.Tile) (demand bwe.Bitrate) {
	estimate := t.receiver.downlink.Estimate
	marginalLayer, marginalEstimate := t.backoff.PollMarginal(now, estimate, t.receiver.downlink.Demand)
	for ; request.MaxLayer > max(t.layer, 0); request.MaxLayer-- {
		// A layer that has sent no keyframe needs as much as the one below.
		required := max(t.getKeyframeBitrate(request.MaxLayer), t.getKeyframeBitrate(request.MaxLayer-1))
		isMarginal := marginalEstimate > 0 && request.MaxLayer >= marginalLayer
		if required <= estimate && !isMarginal {
			break
		}
		if demand = max(demand, required); isMarginal && marginalEstimate <= bwe.MaxEstimate {
			demand = max(demand, marginalEstimate)
		}
	}
	return demand
}
