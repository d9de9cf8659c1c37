package testmedia

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// The synthetic media model. Bitrates count payload only.
const (
	AudioBitrate       = 32 * bwe.Kbps
	AudioFrameDuration = 20 * time.Millisecond
	MaxLayerCount      = 3
	TemporalLayerCount = 3
)

// FallbackLayer is the VideoTag.Layer of a camera's fallback stream, which is VP8 with two temporal layers beside a
// camera of either codec. Its frame numbers and keyframes are independent of the other layers'.
const FallbackLayer = MaxLayerCount

// Layer is one simulcast or spatial layer of a synthetic source.
type Layer struct {
	Width, Height int
	// Bitrate is the payload rate when the uplink allows it.
	Bitrate         bwe.Bitrate
	FramesPerSecond int
}

var (
	vp8CameraLayers = []Layer{
		{320, 180, 120 * bwe.Kbps, 30}, {640, 360, 500 * bwe.Kbps, 30}, {1280, 720, 1500 * bwe.Kbps, 30},
	}
	vp9CameraLayers = []Layer{
		{320, 180, 84 * bwe.Kbps, 30}, {640, 360, 350 * bwe.Kbps, 30}, {1280, 720, 1050 * bwe.Kbps, 30},
	}
	fallbackLayers = []Layer{{160, 90, 20 * bwe.Kbps, 15}}
	screenLayers   = []Layer{{960, 540, 200 * bwe.Kbps, 5}, {1920, 1080, 1200 * bwe.Kbps, 15}}
)

// GetLayers returns the layers of a source, lowest first. The slice is read-only.
// A screen share is VP8 simulcast whatever the cameras' codec.
func GetLayers(source protocol.Source, codec scenario.Codec) []Layer {
	switch {
	case source == protocol.SourceScreen:
		return screenLayers
	case source == protocol.SourceFallback:
		return fallbackLayers
	case codec == scenario.CodecVP9SVC:
		return vp9CameraLayers
	default:
		return vp8CameraLayers
	}
}
