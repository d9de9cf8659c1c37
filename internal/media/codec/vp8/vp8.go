// Package vp8 parses and builds the VP8 RTP payload descriptor (RFC 7741) and
// the start of the VP8 frame header (RFC 6386).
package vp8

import (
	"encoding/binary"
	"errors"

	"github.com/curvato/steadycall/internal/media/codec/bitstream"
)

// Limits of the descriptor.
const (
	MaxDescriptorSize = 6
	PictureIDBits     = 15
	PictureIDMask     = 1<<PictureIDBits - 1
)

// KeyframeHeaderSize is the size of a keyframe's frame tag, start code and dimensions.
const KeyframeHeaderSize = 10

const (
	extendedFlag      = 0x80
	nonReferenceFlag  = 0x20
	startFlag         = 0x10
	partitionMask     = 0x07
	pictureIDFlag     = 0x80
	tl0IndexFlag      = 0x40
	temporalLayerFlag = 0x20
	keyIndexFlag      = 0x10
	longPictureIDFlag = 0x80
	layerSyncFlag     = 0x20
	keyframeStartCode = "\x9d\x01\x2a"
	dimensionMask     = 0x3fff
)

// ErrTruncated is the error for a payload that ends before its first VP8 byte.
var ErrTruncated = errors.New("VP8 payload has no data after its descriptor")

// Descriptor is the payload descriptor. KEYIDX, which no browser sends, is skipped.
type Descriptor struct {
	// IsFrameStart marks the start of partition 0.
	IsFrameStart   bool
	IsNonReference bool

	HasPictureID bool
	// IsShortPictureID means that a parsed PictureID has 7 bits. Append always writes 15.
	IsShortPictureID bool
	PictureID        uint16

	HasTL0Index bool
	TL0Index    uint8

	HasTemporalLayer bool
	TemporalLayer    uint8
	// IsLayerSync means that the frame depends only on the latest base-layer frame.
	IsLayerSync bool
}

// Parse overwrites d with the descriptor of an RTP payload and returns the VP8
// data that follows, which is not empty.
func (d *Descriptor) Parse(payload []byte) (data []byte, err error) {
	var padded [MaxDescriptorSize]byte
	copy(padded[:], payload)
	*d = Descriptor{
		IsFrameStart:   padded[0]&(startFlag|partitionMask) == startFlag,
		IsNonReference: padded[0]&nonReferenceFlag != 0,
	}
	size := 1
	if padded[0]&extendedFlag != 0 {
		size = d.parseExtension(&padded)
	}
	if size >= len(payload) {
		return nil, ErrTruncated
	}
	return payload[size:], nil
}

func (d *Descriptor) parseExtension(data *[MaxDescriptorSize]byte) (size int) {
	flags, size := data[1], 2
	if flags&pictureIDFlag != 0 {
		d.HasPictureID, d.IsShortPictureID = true, data[size]&longPictureIDFlag == 0
		d.PictureID = uint16(data[size] &^ longPictureIDFlag)
		size++
		if !d.IsShortPictureID {
			d.PictureID = d.PictureID<<8 | uint16(data[size])
			size++
		}
	}
	if flags&tl0IndexFlag != 0 {
		d.HasTL0Index, d.TL0Index = true, data[size]
		size++
	}
	if flags&temporalLayerFlag != 0 {
		d.HasTemporalLayer, d.TemporalLayer, d.IsLayerSync = true, data[size]>>6, data[size]&layerSyncFlag != 0
	}
	if flags&(temporalLayerFlag|keyIndexFlag) != 0 {
		size++
	}
	return size
}

// Append appends the descriptor to buffer.
func (d *Descriptor) Append(buffer []byte) []byte {
	first := bitstream.SelectFlag(d.IsFrameStart, startFlag) | bitstream.SelectFlag(d.IsNonReference, nonReferenceFlag)
	flags := bitstream.SelectFlag(d.HasPictureID, pictureIDFlag) | bitstream.SelectFlag(d.HasTL0Index, tl0IndexFlag) |
		bitstream.SelectFlag(d.HasTemporalLayer, temporalLayerFlag)
	if flags == 0 {
		return append(buffer, first)
	}
	buffer = append(buffer, first|extendedFlag, flags)
	if d.HasPictureID {
		buffer = binary.BigEndian.AppendUint16(buffer, longPictureIDFlag<<8|d.PictureID)
	}
	if d.HasTL0Index {
		buffer = append(buffer, d.TL0Index)
	}
	if d.HasTemporalLayer {
		buffer = append(buffer, d.TemporalLayer<<6|bitstream.SelectFlag(d.IsLayerSync, layerSyncFlag))
	}
	return buffer
}

// IsKeyframe reports whether frame, the VP8 data from a frame's start, is a keyframe.
func IsKeyframe(frame []byte) bool { return len(frame) > 0 && frame[0]&1 == 0 }

// ParseDimensions returns the size in pixels of a keyframe, or zeros if frame has no keyframe header.
func ParseDimensions(frame []byte) (width, height int) {
	if len(frame) < KeyframeHeaderSize || !IsKeyframe(frame) || string(frame[3:6]) != keyframeStartCode {
		return 0, 0
	}
	return int(binary.LittleEndian.Uint16(frame[6:]) & dimensionMask),
		int(binary.LittleEndian.Uint16(frame[8:]) & dimensionMask)
}
