package client

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// The structs here and in events.go are converted to and from those of the core,
// so a change of the core that would alter the public API does not compile.

// Bitrate is an integer number of bits per second.
type Bitrate = bwe.Bitrate

// Time is an integer number of nanoseconds since the Unix epoch, on a clock that never decreases.
// It has the methods Add(time.Duration), Sub(Time) and ToStandard, which returns a time.Time.
type Time = eventloop.Time

// Codec identifies a video codec. This SDK supports only VP8, the zero value.
type Codec = codec.Video

// VideoConfig describes the encoder of one video source.
type VideoConfig struct {
	Codec Codec
	// Layers are the simulcast layers, lowest first. A source without layers cannot be sent.
	Layers []Layer
}

// Layer describes one simulcast layer.
type Layer struct {
	Width, Height int
	// MaxBitrate is the payload rate when the link allows it.
	MaxBitrate Bitrate
}

// EncoderTarget instructs the encoder for one captured picture.
type EncoderTarget struct {
	Codec Codec
	// IsDropped means that the picture must not be encoded on any layer.
	IsDropped bool
	// IsKeyframe demands a keyframe on every active layer. It stays set until one is sent.
	IsKeyframe bool
	// Bitrates are the layers' payload rates. A layer with 0 is not encoded.
	Bitrates [3]Bitrate
}

// VideoFrame is one layer of one encoded picture to send.
type VideoFrame struct {
	Source protocol.Source
	// Layer is an index into VideoConfig.Layers.
	Layer         int
	TemporalLayer int
	IsKeyframe    bool
	// IsLayerSync means that a frame above temporal layer 0 references only the latest frame of that layer.
	IsLayerSync bool
	// IsNonReference means that no later frame references this one.
	IsNonReference bool
	// ReferenceOffsets is unused for VP8.
	ReferenceOffsets [2]uint8
	// CaptureTime is from ReadClock.
	CaptureTime Time
	// The frame's bytes are Data, which is copied, followed by SharedData, which
	// is retained for retransmission and must never change. Either may be empty.
	Data, SharedData []byte
}

// AudioFrame is one 20 ms Opus frame to send.
type AudioFrame struct {
	// CaptureTime is from ReadClock; 0 means now.
	CaptureTime Time
	// Level is in -dBov, from 0 (loudest) to 127 (silence).
	Level   uint8
	IsVoice bool
	// Data is copied.
	Data []byte
}

// ReceivedVideo is a complete frame whose references have all been delivered.
type ReceivedVideo struct {
	// Slot identifies the stream. Each needs a decoder of its own.
	Slot       int
	Codec      Codec
	MemberID   protocol.MemberID
	IsKeyframe bool
	// ID rises in decode order within the slot, and restarts after a takeover.
	ID int64
	// References are the IDs of the frames on which this one depends.
	References []int64
	// SpatialLayer and IsPictureEnd matter only for scalable codecs.
	SpatialLayer  int
	TemporalLayer int
	IsPictureEnd  bool
	// Timestamp is the RTP timestamp, at 90 kHz.
	Timestamp uint32
	// CaptureTime synchronizes a member's video and audio. It is 0 before the first sender report.
	CaptureTime Time
	// DecodeTime is when the frame became decodable.
	DecodeTime Time
	// PlayoutDelay is the buffering that the node asks for, to hide repairs.
	PlayoutDelay time.Duration
	// Size is the length of Data.
	Size int
	Data []byte
}

// ReceivedAudio is one Opus frame of another member. A repaired frame arrives out of order.
type ReceivedAudio struct {
	Slot     int
	MemberID protocol.MemberID
	// Timestamp is the RTP timestamp, at 48 kHz.
	Timestamp uint32
	// CaptureTime is as in ReceivedVideo.
	CaptureTime Time
	Data        []byte
}

func convertVideoConfig(config VideoConfig) uplink.VideoConfig {
	converted := uplink.VideoConfig{Codec: config.Codec}
	for _, layer := range config.Layers {
		converted.Layers = append(converted.Layers, uplink.Layer(layer))
	}
	return converted
}
