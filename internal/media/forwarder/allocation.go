package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/tune"
	"github.com/curvato/steadycall/protocol"
)

var (
	// mediaShare is the part of the estimate for audio and delta frames on a
	// clean link. The rest absorbs keyframes and the variation of frame sizes.
	mediaShare = tune.F("MEDIASHARE", 0.86)
	// repairFactor is the bytes of repair that each lost byte costs.
	repairFactor = tune.F("REPAIRFACTOR", 1.3)
	// upgradeShare is the part of the budget within which a new layer must fit.
	keepShare      = tune.F("KEEP", 0.7)
	resumeShare    = tune.F("RESUME", 0.64)
	resumeOffset   = bwe.Bitrate(tune.F("RESUMEOFF", 70)) * bwe.Kbps
	bridgeShare    = tune.F("BRIDGE", 1)
	frameRateShare = tune.F("TSHARE", 0.18)
	upgradeShare   = tune.F("UPGRADESHARE", 0.95)
)

const (
	// controlBitrate covers RTCP and STUN.
	controlBitrate = 14 * bwe.Kbps
	// largeTileHeight, in pixels, makes a tile the main one of its layout.
	largeTileHeight = 540
)

// allocation is the scratch space of view.allocate.
type allocation struct {
	order []*tile
	tiles []allocator.Tile
	// estimate is the one that the targets were computed for.
	estimate bwe.Bitrate
	// videoCost is the bitrate of the targets.
	videoCost bwe.Bitrate
}

// allocate chooses the layer of each tile for the current estimate.
func (v *view) allocate() {
	p, state := v.participant, &v.allocation
	now, link := p.engine.loop.Now(), &p.downlink
	v.pairSpeaker()
	v.orderTiles(now)
	state.tiles = state.tiles[:0]
	var demand bwe.Bitrate
	for _, t := range state.order {
		state.tiles = append(state.tiles, allocator.Tile{
			Costs: &t.track.costs, MaxLayer: t.track.findLayer(t.height), Target: t.target,
			CanUpgrade:  now >= t.upgradeTime && now >= link.estimator.GetDrainTime(),
			IsPreferred: t.track.isScreen() || t.track.id.MemberID == p.room.speakers.dominant,
			IsLarge:     t.track.isScreen() || t.height >= largeTileHeight,
		})
		demand += state.tiles[len(state.tiles)-1].GetDemand()
	}
	share := mediaShare - repairFactor*link.estimator.GetLossRate()
	reserved := p.audio.getBitrate(now) + controlBitrate
	budget := link.estimate.Scale(share) - reserved
	link.demand, state.estimate = (demand + reserved).Scale(1/share), link.estimate
	resume := link.estimate.Scale(resumeShare) - resumeOffset
	if now < link.estimator.GetDrainTime().Add(500*time.Millisecond) {
		resume = 0
	}
	state.videoCost = allocator.Allocate(state.tiles, allocator.Budget{
		Current: budget, Upgrade: budget.Scale(upgradeShare),
		Keep: link.estimate.Scale(share*keepShare) - audioStreamBitrate - controlBitrate, Resume: resume, FrameRate: budget + link.estimate.Scale(frameRateShare),
	})

	spare := link.estimate.Scale(bridgeShare) - reserved - state.videoCost
	for index, t := range state.order {
		target := state.tiles[index].Target
		canBridge := false
		if t.layer > target.Layer {
			extra := t.track.layers[t.layer].costs[0]
			if target.Layer >= 0 {
				extra -= t.track.costs[target.Layer][target.Temporal]
			}
			if canBridge = extra <= spare; canBridge {
				spare -= extra
			}
		}
		t.setTarget(now, target, canBridge)
		// A tile stays paused until it has a keyframe to show.
		if target.Layer < 0 {
			t.paused = protocol.PauseDownlink
		} else if t.hasPicture(now) {
			t.paused = ""
		}
	}
	v.reportStates()
}

// orderTiles lists the tiles that can play: screens, then the dominant speaker,
// then the rest in the client's order. It pauses the others.
func (v *view) orderTiles(now eventloop.Time) {
	p, order := v.participant, v.allocation.order[:0]
	screenCount := 0
	for _, t := range v.tiles {
		switch source := t.track; {
		case t.slot == nil:
			t.pause(now, protocol.PauseNoSlot)
		case source.isSilent(now):
			t.pause(now, protocol.PauseSender)
		case source.codec != nil && !source.codec.isSupported(p.config.Capabilities):
			t.pause(now, protocol.PauseCodec)
		case source.isScreen():
			order = slices.Insert(order, screenCount, t)
			screenCount++
		case source.id.MemberID == p.room.speakers.dominant:
			order = slices.Insert(order, screenCount, t)
		default:
			order = append(order, t)
		}
	}
	v.allocation.order = order
}

func (t *tile) pause(now eventloop.Time, reason protocol.PauseReason) {
	t.paused = reason
	t.setTarget(now, allocator.Paused, false)
}

// getPlayoutDelay returns the jitter buffer delay that hides repair on the
// sender's link and the receiver's. Clean links need none.
func (t *tile) getPlayoutDelay() time.Duration {
	var delay time.Duration
	if link := &t.view.participant.downlink; link.isLossy() {
		delay += 2*link.estimator.GetMinRTT() + playoutMargin
	}
	if sender := t.track.sender; sender != nil && sender.steering.isLossy() {
		delay += sender.participant.downlink.estimator.GetMinRTT() + playoutMargin/2
	}
	return min(delay, maxPlayoutDelay).Round(50 * time.Millisecond)
}

var (
	playoutMargin   = tune.D("PLAYOUTMARGIN", 100)
	maxPlayoutDelay = tune.D("PLAYOUTMAX", 350)
)
