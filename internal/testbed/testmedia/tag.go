// Package testmedia defines the synthetic media: its layers and rates, and the tags
// inside its frames that state where each really came from. Times are durations
// since the start of the run.
package testmedia

import (
	"encoding/binary"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// A video frame is a codec header in its first VideoTagOffset bytes, then the
// tag, then filler. An Opus frame has its tag after the table-of-contents byte.
const (
	VideoTagOffset = 10
	// MinVideoFrameSize is the length of the prefix that ParseVideoTag needs.
	MinVideoFrameSize = VideoTagOffset + 28
	audioTagOffset    = 1
	minAudioFrameSize = audioTagOffset + 14

	tagMagic = 0x5ca1
)

const (
	flagKeyframe = 1 << iota
	flagScreen
	flagInterLayer
)

// VideoTag is the true description of a synthetic video frame.
type VideoTag struct {
	// Sender is the participant's index in the Plan.
	Sender int
	Source protocol.Source
	// Layer is the simulcast or spatial layer, lowest first, or FallbackLayer.
	Layer         int
	TemporalLayer int
	// IsKeyframe is set on every layer of a key picture.
	IsKeyframe bool
	// HasInterLayerReference means that the frame also references the frame of
	// Layer-1 with the same CaptureAt.
	HasInterLayerReference bool
	// Number counts the frames of this sender, source and layer.
	Number uint32
	// ReferenceOffsets name the referenced frames of this layer, each as Number
	// minus its number. Unused entries are 0.
	ReferenceOffsets [2]uint8
	CaptureAt        time.Duration
	// Size is the length of the whole frame in bytes.
	Size int
}

// Write stores the tag in frame, which has at least MinVideoFrameSize bytes.
func (t *VideoTag) Write(frame []byte) {
	var flags byte
	if t.IsKeyframe {
		flags |= flagKeyframe
	}
	if t.Source == protocol.SourceScreen {
		flags |= flagScreen
	}
	if t.HasInterLayerReference {
		flags |= flagInterLayer
	}
	tag := frame[VideoTagOffset:MinVideoFrameSize]
	writeOrigin(tag, t.Sender, t.CaptureAt)
	tag[14], tag[15], tag[16] = flags, byte(t.Layer), byte(t.TemporalLayer)
	tag[17], tag[18], tag[19] = t.ReferenceOffsets[0], t.ReferenceOffsets[1], 0
	binary.BigEndian.PutUint32(tag[20:], t.Number)
	binary.BigEndian.PutUint32(tag[24:], uint32(t.Size))
}

// ParseVideoTag reads the tag from a prefix of a frame.
func ParseVideoTag(frame []byte) (result VideoTag, isValid bool) {
	if len(frame) < MinVideoFrameSize || binary.BigEndian.Uint16(frame[VideoTagOffset:]) != tagMagic {
		return VideoTag{}, false
	}
	tag := frame[VideoTagOffset:MinVideoFrameSize]
	result = VideoTag{
		Source:                 protocol.SourceCamera,
		Layer:                  int(tag[15]),
		TemporalLayer:          int(tag[16]),
		IsKeyframe:             tag[14]&flagKeyframe != 0,
		HasInterLayerReference: tag[14]&flagInterLayer != 0,
		Number:                 binary.BigEndian.Uint32(tag[20:]),
		ReferenceOffsets:       [2]uint8{tag[17], tag[18]},
		Size:                   int(binary.BigEndian.Uint32(tag[24:])),
	}
	result.Sender, result.CaptureAt = readOrigin(tag)
	if tag[14]&flagScreen != 0 {
		result.Source = protocol.SourceScreen
	}
	return result, result.Layer <= FallbackLayer && result.TemporalLayer < TemporalLayerCount
}

// AudioTag is the true description of a spoken frame. Silent frames have none.
type AudioTag struct {
	// Sender is the participant's index in the Plan.
	Sender    int
	CaptureAt time.Duration
}

// Write stores the tag in frame, which has at least 15 bytes.
func (t AudioTag) Write(frame []byte) { writeOrigin(frame[audioTagOffset:], t.Sender, t.CaptureAt) }

// ParseAudioTag reads the tag of an Opus frame.
func ParseAudioTag(frame []byte) (tag AudioTag, isValid bool) {
	if len(frame) < minAudioFrameSize || binary.BigEndian.Uint16(frame[audioTagOffset:]) != tagMagic {
		return AudioTag{}, false
	}
	tag.Sender, tag.CaptureAt = readOrigin(frame[audioTagOffset:])
	return tag, true
}

func writeOrigin(tag []byte, sender int, captureAt time.Duration) {
	binary.BigEndian.PutUint16(tag, tagMagic)
	binary.BigEndian.PutUint32(tag[2:], uint32(sender))
	binary.BigEndian.PutUint64(tag[6:], uint64(captureAt))
}

func readOrigin(tag []byte) (sender int, captureAt time.Duration) {
	return int(binary.BigEndian.Uint32(tag[2:])), time.Duration(binary.BigEndian.Uint64(tag[6:]))
}
