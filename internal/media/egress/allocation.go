package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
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
	// A layer stays until it needs downgradeShare more. That exceeds the noise of the estimate and of the layer's
	// cost, which would otherwise switch layers on a steady link.
	downgradeShare = 0.18
	// upgradeMargin is the part of the budget within which a new layer must fit.
	upgradeMargin = 1.03
	// The playing tiles may need keepMargin of the budget at their lowest frame
	// rate. With more, keyframes and repairs find no room and every tile stalls.
	keepMargin = 0.7
	// A paused tile resumes if all fit, at half frame rate, in resumeShare less one
	// speaker, and the link's queue has been drained for resumeDelay.
	resumeShare = 0.64
	resumeDelay = 500 * time.Millisecond
	// The fallback streams may take fallbackKeepMargin of the budget. One resumes within fallbackResumeMargin of that.
	fallbackKeepMargin   = 0.82
	fallbackResumeMargin = 0.72
	// A fallback stream that its sender's takeover interrupts keeps reservedBitrate for reservationTime.
	// Otherwise a paused tile would resume in its place.
	reservedBitrate = 20 * bwe.Kbps
	reservationTime = 1500 * time.Millisecond
	// A tile that has fallen back stays so for sharpRestTime, unless it is the speaker's. Less makes it flicker.
	sharpRestTime = 3 * time.Second
	// bridgeShare bounds the base frames of all tiles while some wait for a lower layer, or for their pause to be known.
	bridgeShare = 0.9
	// controlBitrate covers RTCP and STUN.
	controlBitrate = 14 * bwe.Kbps
	// largeTileHeight, in pixels, makes a tile the main one of its layout.
	largeTileHeight = 540
)

// allocation is the scratch space of view.AllocateLayers.
type allocation struct {
	order []*tile
	tiles []allocator.Tile
	// estimate is the one that the targets were computed for.
	estimate bwe.Bitrate
	// videoCost is the bitrate of the targets.
	videoCost bwe.Bitrate
}

// AllocateLayers chooses the layer of each tile for the current estimate.
func (v *view) allocateLayers() {
	r, state := v.receiver, &v.allocation
	now, link := r.engine.loop.Now(), &r.downlink
	v.pairSpeaker()
	v.updateFallbacks(now)
	v.orderTiles(now)
	state.tiles = state.tiles[:0]
	var demand bwe.Bitrate
	for _, t := range state.order {
		state.tiles = append(state.tiles, t.describeChoices(now))
		demand += state.tiles[len(state.tiles)-1].GetDemand()
	}
	share := mediaShare - repairFactor*link.estimator.GetLossRate()
	reserved := r.audio.getBitrate(now) + controlBitrate
	link.demand, state.estimate = max((demand+reserved).Scale(1/share), v.getMinDemand()), link.estimate
	state.videoCost = allocator.Allocate(state.tiles, v.widenAfterTakeover(now, link.getVideoBudget(now, share, reserved)))

	v.applyTargets(now, link.estimate.Scale(bridgeShare)-reserved)
	v.reportStates()
}

// noCosts describes a track that has no layer to offer.
var noCosts allocator.Costs

func (t *tile) describeChoices(now eventloop.Time) allocator.Tile {
	s, link := &t.sharp, &t.receiver.downlink
	choices := allocator.Tile{
		Costs: &t.track.Costs, MaxLayer: s.getMaxLayer(), Target: s.target, Fallback: allocator.Paused,
		CanUpgrade: now >= max(s.upgradeTime, link.estimator.GetDrainTime()),
		IsLarge:    t.isLarge(),
	}
	if s.target.Layer < 0 && s.isCovered() && !t.isSpeaker() && now.Sub(s.pauseTime) < sharpRestTime {
		choices.CanUpgrade = false
	}
	if now < link.upgradeTime {
		choices.MaxLayer = 0
	}
	if t.canUseFallback(now) {
		choices.FallbackCosts, choices.Fallback = &t.fallback.track.Layers[0].Costs, t.fallback.target
		if t.getSharpPauseReason(now) != "" || t.receiver.Shedding.PausedShare > 0 {
			choices.Costs = &noCosts
		}
		if now < t.reservedUntil {
			choices.Fallback, t.reservedUntil = allocator.Target{}, 0
		}
	} else if t.fallback != nil && t.fallback.target.Layer >= 0 && t.fallback.sentCaptureTime != 0 {
		t.reservedUntil = now.Add(reservationTime)
	}
	// Without a fallback, a paused speaker displaces a tile only once it can start from a short chain.
	choices.IsPreferred = t.track.IsScreen() ||
		t.isSpeaker() && (choices.FallbackCosts != nil || s.target.Layer >= 0 || s.canReplayChain(now))
	return choices
}

func (t *tile) isLarge() bool { return t.track.IsScreen() || t.height >= largeTileHeight }

func (t *tile) canUseFallback(now eventloop.Time) bool {
	return t.fallback != nil && t.track.HasFallback(now)
}

// getSharpPauseReason returns why the sender offers no sharp stream that the receiver can use, or "".
func (t *tile) getSharpPauseReason(now eventloop.Time) protocol.PauseReason {
	switch source := t.track; {
	case source.IsSilent(now) || source.IsStalled(now):
		return protocol.PauseSender
	case source.Codec != nil && !source.Codec.IsSupported(t.receiver.config.Capabilities):
		return protocol.PauseCodec
	default:
		return ""
	}
}

// applyTargets passes the allocation to the streams. One that leaves its layer continues it within
// bridgeBudget, at the cost of the others' upper temporal layers, which the pacer sheds.
func (v *view) applyTargets(now eventloop.Time, bridgeBudget bwe.Bitrate) {
	state, spare := &v.allocation, bridgeBudget
	for index := range state.tiles {
		spare -= state.tiles[index].GetBaseCost()
	}
	applyTarget := func(s *stream, target allocator.Target) {
		canBridge := false
		if s.layer > target.Layer && (target.Layer >= 0 || !s.isCovered()) {
			extra := s.track.Layers[s.layer].Costs[0]
			if target.Layer >= 0 {
				extra -= s.track.Costs[target.Layer][0]
			}
			canBridge = extra <= spare
			if canBridge {
				spare -= extra
			}
		}
		s.setTarget(now, target, canBridge)
	}
	for index, t := range state.order {
		chosen := &state.tiles[index]
		if t.fallback != nil {
			applyTarget(t.fallback, chosen.Fallback)
		}
		applyTarget(&t.sharp, chosen.Target)
		t.requestKeyframes(now)
		if chosen.Target.Layer < 0 && chosen.Fallback.Layer < 0 {
			t.paused, t.pictureTime = protocol.PauseDownlink, 0
		} else if t.paused != "" {
			t.pollResume(now)
		}
	}
}

func (d *downlink) getVideoBudget(now eventloop.Time, share float64, reserved bwe.Bitrate) allocator.Budget {
	// The floor of the estimate says only that the link is no faster, so audio may need all of it.
	if d.estimator.GetEstimate() <= bwe.MinEstimate {
		return allocator.Budget{IsAudioOnly: d.estimator.IsBelowFloor(now)}
	}
	budget := allocator.Budget{Current: d.estimate.Scale(share) - reserved}
	budget.Upgrade = budget.Current.Scale(upgradeMargin)
	budget.FrameRate = budget.Current + d.estimate.Scale(frameRateShare)
	// What the tiles keep ignores how many people speak, which changes too often.
	budget.SpeakerKeep = d.estimate.Scale(share) - audioStreamBitrate - redundancyBitrate - controlBitrate
	budget.Downgrade = budget.SpeakerKeep + d.estimate.Scale(downgradeShare)
	budget.Keep = d.estimate.Scale(share*keepMargin) - audioStreamBitrate - controlBitrate
	budget.FallbackKeep = d.estimate.Scale(fallbackKeepMargin*share) - audioStreamBitrate - controlBitrate
	if now >= d.estimator.GetDrainTime().Add(resumeDelay) {
		budget.FallbackResume = budget.FallbackKeep.Scale(fallbackResumeMargin) - d.receiver.view.sumReservations(now)
		budget.Resume = d.estimate.Scale(resumeShare) - audioStreamBitrate
	}
	return budget
}

func (v *view) sumReservations(now eventloop.Time) (total bwe.Bitrate) {
	for _, t := range v.tiles {
		if now < t.reservedUntil {
			total += reservedBitrate
		}
	}
	return total
}

// orderTiles lists the tiles that can play: screens, then the dominant speaker,
// then the rest in the client's order. It pauses the others.
func (v *view) orderTiles(now eventloop.Time) {
	r, order := v.receiver, v.allocation.order[:0]
	screenCount := 0
	for _, t := range v.tiles {
		switch reason := t.getSharpPauseReason(now); {
		case t.sharp.slot == nil:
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
	playingCount := len(order) - int(r.Shedding.PausedShare*float64(len(order)))
	for _, t := range order[playingCount:] {
		t.pause(now, protocol.PauseOverload)
	}
	v.allocation.order = order[:playingCount]
}
