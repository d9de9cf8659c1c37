package ingest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// layerIdleTime is how long a layer stays on after its last tile. Resuming it costs a keyframe.
	layerIdleTime = 3 * time.Second
	// busyLayerIdleTime replaces it on a busy loop, which saves most in a surge of joins.
	busyLayerIdleTime = 500 * time.Millisecond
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
	// minLayerShare of its full bitrate is the lowest cap of an active layer.
	minLayerShare = 0.5
	// Below lowestStopShare a camera's lowest layer stops too, if every tile has the fallback stream.
	lowestStopShare = 0.25
	// topLayerDelay keeps the top camera layer off on an uplink that swings: a
	// collapse under it fills the link's queue before the sender can react.
	topLayerDelay = 15 * time.Second
	// A queue is the encoders' doing, and not a keyframe's, if the estimate is below
	// overloadFactor times their bitrate. They then get drainShare of their budget until it is gone.
	overloadFactor = 1.15
	drainShare     = 0.3
	// A rate bound under collapseShare of the encoders' bitrate stops the upper layers before a sample confirms it.
	collapseShare = 0.9
	// Under fallbackOnlyEstimate, the lowest layer would double the time that such a queue needs to drain.
	fallbackOnlyEstimate = 500 * bwe.Kbps
)

// A sender may use FEC once its budget has been fecRoomFactor times its encoders'
// bitrate for fecDelay. It keeps FEC on for 10 s after the last reported loss,
// through any collapse, so an uplink that has collapsed waits for swingingFECDelay.
const (
	fecRoomFactor    = 1.3
	fecDelay         = 4 * time.Second
	swingingFECDelay = 20 * time.Second
)

// encodingControl tells a client which layers to encode, and at what bitrate.
// It caps the encoders and not the pacer, so frames do not wait at the sender.
type encodingControl struct {
	uplink    *Uplink
	encodings protocol.Encodings
	// cost is the payload bitrate of the active layers.
	cost bwe.Bitrate
	// isOverloaded means that the encoders are cut back until the queue that they built has drained.
	isOverloaded bool
	// shortTime is when the uplink last had no room for the top camera layer,
	// or 0 if that has never coincided with a queue.
	shortTime eventloop.Time
	// tightTime is when the uplink last had no room for FEC.
	tightTime eventloop.Time
	// ScreenLimit caps the lowest layer of the screen unless it is 0. It was last needed at screenLimitTime.
	screenLimit     bwe.Bitrate
	screenLimitTime eventloop.Time
	// fallbackTime is when a tile last needed the fallback stream.
	fallbackTime eventloop.Time
	// hasUncoveredTile means that a tile of the camera has no fallback stream.
	hasUncoveredTile bool
	// neededTimes holds when a tile last needed each layer of the camera and the screen.
	neededTimes [2][allocator.LayerCount]eventloop.Time
}

func (c *encodingControl) initialize(u *Uplink, replica *Replica) {
	c.uplink, c.tightTime = u, u.engine.Loop.Now()
	c.encodings = protocol.Encodings{
		Camera:   slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.CameraLayerCount),
		Screen:   slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.ScreenLayerCount),
		Fallback: protocol.Encoding{IsActive: u.config.FallbackMID != 0},
	}
	c.fallbackTime = c.tightTime
	if replica != nil {
		c.encodings = replica.Encodings
		if replica.Estimate > 0 && !c.isCameraLayerActive(profile.CameraLayerCount-1) {
			c.shortTime = u.engine.Loop.Now()
		}
	}
	for index, encodings := range [...][]protocol.Encoding{c.encodings.Camera, c.encodings.Screen} {
		for layer, encoding := range encodings {
			if encoding.IsActive && !u.config.IsSlowStart {
				c.neededTimes[index][layer] = u.engine.Loop.Now()
			}
		}
	}
}

// getLayerIdleTime returns how long a layer stays on after its last tile.
func (c *encodingControl) getLayerIdleTime() time.Duration {
	if c.uplink.config.Session.GetLoad().IsBusy {
		return busyLayerIdleTime
	}
	return layerIdleTime
}

func (c *encodingControl) isCameraLayerActive(layer int) bool {
	return c.encodings.Camera[layer].IsActive
}

// isStopped reports whether the client has been told not to encode a layer of source.
func (c *encodingControl) isStopped(source *Track, layer int) bool {
	if source.IsScreen() {
		return layer < profile.ScreenLayerCount && !c.encodings.Screen[layer].IsActive
	}
	return !c.isCameraLayerActive(layer)
}

func (c *encodingControl) isUncongested(now eventloop.Time) bool {
	steering := &c.uplink.steering
	return !steering.isSteered(now) || now.Sub(steering.congestionTime) > minUncongestedTime
}

// isCollapsing reports whether the latest packets show that the uplink has fallen below the encoders' bitrate.
// A pause of the path looks the same at first, so this applies only to an uplink that has been short before.
func (c *encodingControl) isCollapsing() bool {
	steering := &c.uplink.steering
	return c.shortTime != 0 && !steering.hasCompetition() &&
		steering.estimator.GetRateBound() < c.cost.Scale(collapseShare)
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
	return c.uplink.Tracks[cameraTrack].isPublished && !c.isCameraLayerActive(1) &&
		(now.Sub(c.neededTimes[0][1]) < c.getLayerIdleTime() || lowest.MaxBitrate > 0 || !lowest.IsActive)
}

// updateDemand notes the layers up to the largest tile of each track.
func (c *encodingControl) updateDemand(now eventloop.Time) {
	needsVP8 := c.encodings.NeedsVP8
	for index, source := range c.uplink.Tracks[:fallbackTrack] {
		demand := source.measureRoomDemand(now)
		needsVP8 = needsVP8 || demand.NeedsVP8
		if source.IsScreen() {
			c.updateScreenLimit(now, demand.ScreenLimit)
		} else {
			c.hasUncoveredTile = demand.HasUncoveredTile
		}
		// A new share keeps its layers until its tiles exist. Restarting one would repeat every keyframe.
		if source.IsScreen() && !source.isPublished {
			demand.TopLayer = profile.ScreenLayerCount - 1
		}
		if c.uplink.config.Session.GetLoad().IsCritical {
			clear(c.neededTimes[index][:])
		}
		for layer := range demand.TopLayer + 1 {
			c.neededTimes[index][layer] = now
		}
	}
	hasChanged := c.updateFallback(now) || needsVP8 != c.encodings.NeedsVP8
	c.encodings.NeedsVP8 = needsVP8
	if c.fitUplink(now) || hasChanged {
		c.sendEncodings(now)
	}
}

// fitUplink divides the uplink's budget among the needed layers and reports whether any changed.
func (c *encodingControl) fitUplink(now eventloop.Time) bool {
	steering := &c.uplink.steering
	budget := steering.getVideoBudget(now) - c.getFallbackCost()
	c.isOverloaded = steering.isSteered(now) && steering.isDraining() &&
		(c.isOverloaded || steering.estimator.GetEstimate() < c.cost.Scale(overloadFactor)+uplinkAudioBitrate)
	if c.isOverloaded {
		budget = budget.Scale(drainShare)
	}
	screenCost, hasScreenChanged := c.fitTrack(now, screenTrack, &c.encodings.Screen, budget.Scale(screenShare))
	cameraCost, hasCameraChanged := c.fitTrack(now, cameraTrack, &c.encodings.Camera, budget-screenCost)
	c.cost = screenCost + cameraCost
	if budget < c.cost.Scale(fecRoomFactor) || c.isHeldToLowestLayer(now) {
		c.tightTime = now
	}
	return hasScreenChanged || hasCameraChanged
}

// needsLowestLayer reports false if the uplink can carry only the camera's fallback stream, and every tile has that.
func (c *encodingControl) needsLowestLayer(now eventloop.Time) bool {
	u := c.uplink
	if c.hasUncoveredTile || !u.Tracks[cameraTrack].HasFallback(now) {
		return true
	}
	// Stopping an upper layer costs a keyframe anyway, so the lowest layer's is merely postponed until the drain ends.
	if c.isOverloaded && u.GetEstimate() < fallbackOnlyEstimate && c.isCameraLayerActive(1) {
		return false
	}
	budget := u.steering.getVideoBudget(now) - c.getFallbackCost()
	if u.Tracks[screenTrack].isPublished {
		budget -= screenDefaults[0].bitrate.Scale(minLayerShare)
	}
	if c.isCameraLayerActive(0) {
		return budget >= cameraDefaults[0].bitrate.Scale(lowestStopShare)
	}
	return budget >= cameraDefaults[0].bitrate.Scale(minLayerShare) && c.isUncongested(now)
}

// fitTrack fills the layers of one track from the lowest, which stays on without any tile,
// so that a new tile starts from its cached chain.
func (c *encodingControl) fitTrack(
	now eventloop.Time, index int, encodings *[]protocol.Encoding, budget bwe.Bitrate,
) (cost bwe.Bitrate, hasChanged bool) {
	source := c.uplink.Tracks[index]
	if !source.isPublished {
		return 0, false
	}
	isUncongested := c.isUncongested(now)
	isActive := source.IsScreen() || c.needsLowestLayer(now)
	for layer, previous := range *encodings {
		fullBitrate := source.getDefaults()[layer].bitrate
		share := float64(budget-cost) / float64(fullBitrate)
		if layer == profile.CameraLayerCount-1 {
			if share < stopShare && (c.shortTime != 0 || c.uplink.steering.isDraining()) {
				c.shortTime = now
			}
			isActive = isActive && now.Sub(c.shortTime) > topLayerDelay
		}
		if layer > 0 {
			isActive = isActive && !c.uplink.steering.isRestoring(now) &&
				now.Sub(c.neededTimes[index][layer]) < c.getLayerIdleTime() &&
				(previous.IsActive && share >= stopShare || share >= startShare && isUncongested)
		}
		next := protocol.Encoding{IsActive: isActive}
		if isActive {
			bitrate := fullBitrate.Scale(min(float64(int(max(share, minLayerShare)*bitrateSteps))/bitrateSteps, 1))
			if previous.MaxBitrate > 0 && !isUncongested {
				bitrate = min(bitrate, bwe.Bitrate(previous.MaxBitrate))
			}
			if source.IsScreen() && layer == 0 {
				bitrate = mergeLimits(bitrate, c.screenLimit)
			}
			cost += bitrate
			if bitrate < fullBitrate {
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
	c.uplink.config.Session.HandleEncodings(c.encodings)
	c.uplink.Tracks[cameraTrack].updateLayers(now)
	c.uplink.Tracks[screenTrack].updateLayers(now)
}
