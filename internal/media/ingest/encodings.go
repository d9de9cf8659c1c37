package ingest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// layerIdleTime is how long a layer stays on after its last tile. Resuming it costs a keyframe.
	layerIdleTime = 3 * time.Second
	// bitrateSteps is the number of values that a layer's cap can take. Each change is a signalling message.
	bitrateSteps = 8
	// screenShare is the part of an uplink that a screen may take from the camera.
	screenShare = 0.8
)

const (
	// An upper layer starts when startShare of its full bitrate fits the uplink
	// and minUncongestedTime has passed without a queue. It stops below stopShare. An
	// earlier start raises both quality and stall.
	startShare         = 0.6
	stopShare          = 0.42
	minUncongestedTime = 500 * time.Millisecond
	// MinLayerShare of its full bitrate is the lowest cap of an active layer.
	MinLayerShare = 0.5
	// topLayerDelay keeps the top camera layer off on an uplink that swings: a
	// collapse under it fills the link's queue before the sender can react. Behind a policer,
	// every probe passes on the burst allowance, and would start that layer together with the one below.
	topLayerDelay = 15 * time.Second
	// A queue is the encoders' doing, and not a keyframe's, if the estimate is below
	// overloadFactor times their bitrate. They then get drainShare of their budget until it is gone.
	overloadFactor = 1.15
	drainShare     = 0.3
)

// A sender may use FEC once its budget has been fecRoomFactor times its encoders'
// bitrate for fecDelay. It keeps FEC on for 10 s after the last reported loss,
// through any collapse, so an uplink that has collapsed waits for swingingFECDelay.
const (
	fecRoomFactor    = 1.3
	fecDelay         = 4 * time.Second
	swingingFECDelay = 20 * time.Second
)

// libwebrtc spends up to browserFECShare of its estimate on FEC, whatever the node's budget.
// It restarts a screen's upper layer only if browserScreenBitrate remains: 200 kbps, and 1.35 times that layer's minimum of 600 kbps.
const (
	browserFECShare      = 0.5
	browserScreenBitrate = 1010 * bwe.Kbps
)

// encodingControl tells a client which layers to encode, and at what bitrate.
// It caps the encoders and not the pacer, so frames do not wait at the sender.
type encodingControl struct {
	uplink    *Uplink
	encodings protocol.Encodings
	// isUnsent means that encodings come from a replica, which may be older than the client's.
	isUnsent bool
	// cost is the payload bitrate of the active layers.
	cost bwe.Bitrate
	// isOverloaded means that the encoders are cut back until the queue that they built has drained.
	isOverloaded bool
	// shortTime is when the uplink last had no room for the top camera layer,
	// or 0 if that has never coincided with a queue or a policer.
	shortTime eventloop.Time
	// tightTime is when the uplink last had no room for FEC.
	tightTime eventloop.Time
	// ScreenLimit caps the lowest layer of the screen unless it is 0. It was last needed at screenLimitTime.
	screenLimit     bwe.Bitrate
	screenLimitTime eventloop.Time
	screenTrial     screenTrial
	// screenSettledTime is when the screen's upper layer was last stopped by the node, or running.
	screenSettledTime eventloop.Time
	// fallbackTime is when a tile last needed the fallback stream.
	fallbackTime eventloop.Time
	// HasUncoveredTile means that a tile of the camera has no fallback stream.
	hasUncoveredTile bool
	// neededTimes holds when a tile last needed each layer of the camera and of the screen.
	neededTimes [2][allocator.LayerCount]eventloop.Time
}

func (c *encodingControl) initialize(u *Uplink, replica *connection.Replica) {
	c.uplink, c.tightTime = u, u.engine.Loop.Now()
	c.encodings = protocol.Encodings{
		Camera:   slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.CameraLayerCount),
		Screen:   slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.ScreenLayerCount),
		Fallback: protocol.Encoding{IsActive: u.client.Config.Capabilities.HasFallback},
	}
	c.fallbackTime = c.tightTime
	if replica != nil {
		c.encodings, c.isUnsent = replica.Encodings, true
		if replica.UplinkEstimate > 0 && !c.isCameraLayerActive(profile.CameraLayerCount-1) {
			c.shortTime = u.engine.Loop.Now()
		}
	}
	for index, encodings := range [...][]protocol.Encoding{c.encodings.Camera, c.encodings.Screen} {
		for layer, encoding := range encodings {
			if encoding.IsActive && !u.client.Shedding.HasSlowStart() {
				c.neededTimes[index][layer] = u.engine.Loop.Now()
			}
		}
	}
}

func (c *encodingControl) isCameraLayerActive(layer int) bool {
	return c.encodings.Camera[layer].IsActive
}

func (c *encodingControl) isLayerStopped(source *Track, layer int) bool {
	if source.IsScreen() {
		return layer < len(c.encodings.Screen) && !c.encodings.Screen[layer].IsActive
	}
	if source.IsFallback() {
		return !c.encodings.Fallback.IsActive
	}
	return !c.isCameraLayerActive(layer)
}

func (c *encodingControl) isUncongested(now eventloop.Time) bool {
	steering := &c.uplink.steering
	return !steering.isSteered(now) || now.Sub(steering.congestionTime) > minUncongestedTime
}

func (c *encodingControl) hasRoomForFEC(now eventloop.Time) bool {
	if c.shortTime == 0 {
		return now.Sub(c.tightTime) > fecDelay
	}
	return now.Sub(c.tightTime) > swingingFECDelay
}

// isHeldToLowestLayer reports whether the uplink, and not the demand, limits the camera to its lowest layer.
func (c *encodingControl) isHeldToLowestLayer(now eventloop.Time) bool {
	lowest := c.encodings.Camera[0]
	return c.uplink.tracks[0].isPublished && !c.isCameraLayerActive(1) && (now.Sub(c.neededTimes[0][1]) < c.uplink.getLayerIdleTime() || lowest.MaxBitrate > 0 || !lowest.IsActive)
}

// isScreenDisplacedByFEC reports whether a browser's FEC would leave too little for the upper layer of its screen. The browser
// would stop that layer, and restart it with keyframes whose FEC stops it again. The Go SDK limits its FEC to the budget.
func (c *encodingControl) isScreenDisplacedByFEC(cameraCost bwe.Bitrate) bool {
	u, estimate := c.uplink, c.uplink.steering.estimator.GetEstimate()
	if !u.isBrowser() || !u.steering.isActive || !u.tracks[1].isPublished {
		return false
	}
	// A stopped layer counts too if the uplink could carry it, even if no tile needs it, because FEC continues for 10 s after its restart.
	canRun := estimate > browserScreenBitrate
	return canRun && (estimate-profile.UplinkAudioBitrate).Scale(1-browserFECShare) < cameraCost+browserScreenBitrate
}

// updateDemand notes the layers up to the largest tile of each track.
func (c *encodingControl) updateDemand(now eventloop.Time) {
	needsVP8 := c.encodings.NeedsVP8
	for index, source := range c.uplink.tracks[:fallbackTrack] {
		demand := source.measureRoomDemand(now)
		needsVP8 = needsVP8 || demand.NeedsVP8
		if source.IsScreen() {
			c.updateScreenLimit(now, demand.ScreenLimit)
			// A share starts with both layers, as a session does, so that the sender probes for them.
			if !source.isPublished {
				demand.TopLayer = max(demand.TopLayer, 1)
			}
		} else {
			c.hasUncoveredTile = demand.HasUncoveredTile
		}
		if c.uplink.client.Shedding.IsCritical() {
			clear(c.neededTimes[index][:])
		}
		for layer := range demand.TopLayer + 1 {
			c.neededTimes[index][layer] = now
		}
	}
	c.pollScreenTrial(now)
	c.updateScreenSettledTime(now)
	hasChanged := c.updateFallback(now) || needsVP8 != c.encodings.NeedsVP8
	c.encodings.NeedsVP8 = needsVP8
	if c.fitUplink(now) || hasChanged || c.isUnsent {
		c.sendEncodings(now)
	}
}

// fitUplink divides the uplink's budget among the needed layers and reports whether any changed.
func (c *encodingControl) fitUplink(now eventloop.Time) bool {
	steering := &c.uplink.steering
	budget := steering.getVideoBudget(now) - c.getFallbackCost()
	c.isOverloaded = steering.isSteered(now) && steering.isDraining() &&
		(c.isOverloaded || steering.estimator.GetEstimate() < c.cost.Scale(overloadFactor)+profile.UplinkAudioBitrate)
	if c.isOverloaded {
		budget = budget.Scale(drainShare)
	}
	screenCost, hasScreenChanged := c.fitTrack(now, 1, &c.encodings.Screen, budget.Scale(screenShare))
	cameraCost, hasCameraChanged := c.fitTrack(now, 0, &c.encodings.Camera, budget-screenCost)
	c.cost = screenCost + cameraCost
	// The camera's unused share is no room for FEC against the loss that a screen causes by overflowing the link's queue.
	isScreenTight := !steering.isLossy() && budget.Scale(screenShare) < screenCost.Scale(fecRoomFactor)
	if budget < c.cost.Scale(fecRoomFactor) || isScreenTight || c.isScreenDisplacedByFEC(cameraCost) || c.isHeldToLowestLayer(now) {
		c.tightTime = now
	}
	return hasScreenChanged || hasCameraChanged
}

// fitTrack fills the layers of one track from the lowest, which stays on without any tile, so that
// a new tile starts from its cached chain.
func (c *encodingControl) fitTrack(now eventloop.Time, index int, encodings *[]protocol.Encoding, budget bwe.Bitrate) (cost bwe.Bitrate, hasChanged bool) {
	source := c.uplink.tracks[index]
	if !source.isPublished {
		return 0, false
	}
	isUncongested := c.isUncongested(now)
	isActive := source.IsScreen() || c.needsLowestLayer(now)
	for layer, previous := range *encodings {
		fullBitrate := source.getDefaults()[layer].Bitrate
		share := float64(budget-cost) / float64(fullBitrate)
		if layer == profile.CameraLayerCount-1 {
			if share < stopShare && (c.shortTime != 0 || c.uplink.steering.isDraining() || c.uplink.steering.estimator.IsPoliced(now)) {
				c.shortTime = now
			}
			isActive = isActive && now.Sub(c.shortTime) > topLayerDelay
		}
		if layer > 0 {
			isActive = isActive && !c.uplink.steering.isRestoring(now) && now.Sub(c.neededTimes[index][layer]) < c.uplink.getLayerIdleTime() &&
				(previous.IsActive && share >= stopShare || share >= startShare && isUncongested)
		}
		next := protocol.Encoding{IsActive: isActive}
		if isActive {
			bitrate := fullBitrate.Scale(min(float64(int(max(share, MinLayerShare)*bitrateSteps))/bitrateSteps, 1))
			if previous.MaxBitrate > 0 && !isUncongested {
				bitrate = min(bitrate, bwe.Bitrate(previous.MaxBitrate))
			}
			if source.IsScreen() && layer == 0 {
				bitrate = mergeLimits(bitrate, c.screenLimit)
			}
			if source.IsScreen() && layer > 0 {
				bitrate -= c.getProbeOffset(now)
			}
			if cost += bitrate; bitrate < fullBitrate {
				next.MaxBitrate = int64(bitrate)
			}
		}
		if next != previous {
			// The previous value belongs to Output and to replicas.
			*encodings = slices.Clone(*encodings)
			(*encodings)[layer], hasChanged = next, true
		}
	}
	return cost, hasChanged
}

func (c *encodingControl) sendEncodings(now eventloop.Time) {
	c.isUnsent = false
	c.uplink.observer.HandleEncodings(c.encodings)
	c.uplink.tracks[0].updateLayers(now)
}

// sheddingLayerIdleTime replaces layerIdleTime on a busy loop. That saves most in a surge of joins, and costs a
// keyframe if the layer is needed again.
const sheddingLayerIdleTime = 500 * time.Millisecond

// getLayerIdleTime returns how long a layer of the sender stays on after its last tile.
func (u *Uplink) getLayerIdleTime() time.Duration {
	if u.client.Shedding.IsBusy() {
		return sheddingLayerIdleTime
	}
	return layerIdleTime
}
