package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/tune"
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

var (
	// An upper layer starts when startShare of its full bitrate fits the uplink, and stops below stopShare.
	startShare = tune.F("LSTART", 0.65)
	overloadFactor = tune.F("OVERLOAD", 1.3)
 topLayerDelay = tune.D("TOPDELAY", 15000)
	stopShare  = tune.F("LSTOP", 0.42)
)

// encodingControl tells a client which layers to encode, and at what bitrate.
// It caps the encoders and not the pacer, so frames do not wait at the sender.
type encodingControl struct {
	uplink    *uplink
	encodings protocol.Encodings
	// cost is the payload bitrate of the active layers.
	cost bwe.Bitrate
	isOverloaded bool
	// shortTime is when the uplink last had no room for the top camera layer.
	shortTime eventloop.Time
	// neededTimes holds when a tile last needed each layer of each track.
	neededTimes [2][allocator.LayerCount]eventloop.Time
}

func (c *encodingControl) initialize(u *uplink, replica *Replica) {
	c.uplink = u
	c.encodings = protocol.Encodings{
		Camera: slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.CameraLayerCount),
		Screen: slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.ScreenLayerCount),
	}
	if replica != nil {
		c.encodings = replica.Encodings
	}
	for index, encodings := range [...][]protocol.Encoding{c.encodings.Camera, c.encodings.Screen} {
		for layer, encoding := range encodings {
			if encoding.IsActive {
				c.neededTimes[index][layer] = u.participant.engine.loop.Now()
			}
		}
	}
}

func (c *encodingControl) isCameraLayerActive(layer int) bool { return c.encodings.Camera[layer].IsActive }

func (c *encodingControl) isHeldToLowestLayer(now eventloop.Time) bool {
	lowest := c.encodings.Camera[0]
	return c.uplink.tracks[0].isPublished && !c.isCameraLayerActive(1) && (now.Sub(c.neededTimes[0][1]) < layerIdleTime || lowest.MaxBitrate > 0)
}

// updateDemand notes the layers up to the largest tile of each track.
func (c *encodingControl) updateDemand(now eventloop.Time) {
	needsVP8 := c.encodings.NeedsVP8
	for index, source := range c.uplink.tracks {
		height := 0
		for _, tile := range source.tiles {
			height = max(height, tile.height)
			needsVP8 = needsVP8 || tile.paused == protocol.PauseCodec
		}
		for layer := range source.findLayer(height) + 1 {
			c.neededTimes[index][layer] = now
		}
	}
	hasChanged := needsVP8 != c.encodings.NeedsVP8
	c.encodings.NeedsVP8 = needsVP8
	if c.fitUplink(now) || hasChanged {
		c.sendEncodings(now)
	}
}

// fitUplink divides the uplink's budget among the needed layers and reports whether any changed.
func (c *encodingControl) fitUplink(now eventloop.Time) bool {
	budget := c.uplink.steering.getVideoBudget(now)
	// A queue that a keyframe built drains by itself. One that the encoders built needs room.
	if steering := &c.uplink.steering; steering.isDraining() && (steering.estimator.GetEstimate() < c.cost.Scale(overloadFactor)+uplinkAudioBitrate || c.isOverloaded) {
		c.isOverloaded, budget = true, budget.Scale(drainShare)
	} else {
		c.isOverloaded = false
	}
	screenCost, hasScreenChanged := c.fitTrack(now, 1, &c.encodings.Screen, budget.Scale(screenShare))
	cameraCost, hasCameraChanged := c.fitTrack(now, 0, &c.encodings.Camera, budget-screenCost)
	c.cost = screenCost + cameraCost
	return hasScreenChanged || hasCameraChanged
}

// fitTrack fills the layers of one track from the lowest, which stays on so that
// a new tile starts from its cached chain.
func (c *encodingControl) fitTrack(now eventloop.Time, index int, encodings *[]protocol.Encoding, budget bwe.Bitrate) (cost bwe.Bitrate, hasChanged bool) {
	source := c.uplink.tracks[index]
	if !source.isPublished {
		return 0, false
	}
	calmTime := now.Sub(c.uplink.steering.congestionTime)
	isActive := true
	for layer, previous := range *encodings {
		fullBitrate := source.getDefaults()[layer].bitrate
		share := float64(budget-cost) / float64(fullBitrate)
		if layer == 2 && c.uplink.steering.isSteered(now) {
			if share < stopShare || c.shortTime == 0 {
				c.shortTime = now
			}
			isActive = isActive && now.Sub(c.shortTime) > topLayerDelay
		}
		if layer > 0 {
			isActive = isActive && now.Sub(c.neededTimes[index][layer]) < layerIdleTime &&
				(previous.IsActive && share >= stopShare || share >= startShare && calmTime > uplinkHoldTime)
		}
		next := protocol.Encoding{IsActive: isActive}
		if isActive {
			bitrate := fullBitrate.Scale(min(float64(int(max(share, 0.5)*bitrateSteps))/bitrateSteps, 1))
			if previous.MaxBitrate > 0 && calmTime < uplinkHoldTime {
				bitrate = min(bitrate, bwe.Bitrate(previous.MaxBitrate))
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
	c.uplink.participant.output.HandleEncodings(c.encodings)
	c.uplink.participant.output.HandleReplicaChange()
	c.uplink.tracks[0].updateLayers(now)
}
