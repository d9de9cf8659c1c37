package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/protocol"
)

// layerIdleTime is how long a layer stays on after its last tile. Resuming it costs a keyframe.
const layerIdleTime = 3 * time.Second

// encodingControl tells a client which layers to encode.
type encodingControl struct {
	uplink    *uplink
	encodings protocol.Encodings
	// neededTimes holds when a tile last needed each layer of each track.
	neededTimes [2][allocator.LayerCount]eventloop.Time
}

func (s *encodingControl) initialize(u *uplink, replica *Replica) {
	s.uplink = u
	s.encodings = protocol.Encodings{
		Camera: slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.CameraLayerCount),
		Screen: slices.Repeat([]protocol.Encoding{{IsActive: true}}, profile.ScreenLayerCount),
	}
	if replica != nil {
		s.encodings = replica.Encodings
	}
	for index, encodings := range [...][]protocol.Encoding{s.encodings.Camera, s.encodings.Screen} {
		for layer, encoding := range encodings {
			if encoding.IsActive {
				s.neededTimes[index][layer] = u.participant.engine.loop.Now()
			}
		}
	}
}

// updateEncodings pauses the layers above the largest tile. The lowest layer
// stays on, so that a new tile starts from its cached chain.
func (s *encodingControl) updateEncodings(now eventloop.Time) {
	hasChanged := false
	for index, encodings := range [...]*[]protocol.Encoding{&s.encodings.Camera, &s.encodings.Screen} {
		source, neededTimes := s.uplink.tracks[index], &s.neededTimes[index]
		height := 0
		for _, tile := range source.tiles {
			height = max(height, tile.height)
			if tile.paused == protocol.PauseCodec && !s.encodings.NeedsVP8 {
				s.encodings.NeedsVP8, hasChanged = true, true
			}
		}
		for layer := range source.findLayer(height) + 1 {
			neededTimes[layer] = now
		}
		for layer, encoding := range *encodings {
			if isActive := now.Sub(neededTimes[layer]) < layerIdleTime; source.isPublished && isActive != encoding.IsActive {
				// The previous value belongs to Output and to replicas.
				*encodings = slices.Clone(*encodings)
				(*encodings)[layer].IsActive, hasChanged = isActive, true
			}
		}
	}
	if hasChanged {
		s.uplink.participant.output.HandleEncodings(s.encodings)
		s.uplink.participant.output.HandleReplicaChange()
	}
}
