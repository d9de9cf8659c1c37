// Package vp9 parses and builds the VP9 RTP payload descriptor (RFC 9628).
package vp9

import (
	"encoding/binary"
	"errors"

	"github.com/curvato/steadycall/internal/media/codec/bitstream"
)

// Limits of the descriptor.
const (
	PictureIDBits      = 15
	ShortPictureIDBits = 7
	PictureIDMask      = 1<<PictureIDBits - 1
	MaxReferences      = 3
	MaxReferenceDiff   = 127
	// MaxDescriptorSize bounds Append for a keyframe with three resolutions, and for any other frame.
	MaxDescriptorSize = 17
)

const (
	pictureIDFlag = 0x80 >> iota
	interPictureFlag
	layerFlag
	flexibleFlag
	startFlag
	endFlag
	structureFlag
	notInterLayerReferenceFlag
)

// Errors of Descriptor.Parse.
var (
	ErrMalformed   = errors.New("VP9 payload is truncated, or its descriptor has an invalid reference list")
	ErrNoPictureID = errors.New("VP9 payload descriptor has no picture ID")
)

// ReferenceDiffs are a frame's picture ID minus those of the pictures that it
// references in its own spatial layer. Unused entries are 0 and last.
type ReferenceDiffs [MaxReferences]uint8

// Descriptor is the payload descriptor. TL0PICIDX is skipped.
type Descriptor struct {
	PictureID uint16
	// IsShortPictureID means that a parsed PictureID has 7 bits. Append always writes 15.
	IsShortPictureID bool
	// IsFrameStart and IsFrameEnd delimit the frame of one spatial layer.
	IsFrameStart, IsFrameEnd bool

	SpatialLayer, TemporalLayer uint8
	IsSwitchingUpPoint          bool
	// HasInterLayerReference means that the frame references the next lower spatial layer of its picture.
	HasInterLayerReference bool
	// IsNotInterLayerReference means that no higher spatial layer references the frame.
	IsNotInterLayerReference bool

	// Parse sets these three; Append derives them. In flexible mode ReferenceDiffs
	// is filled. Otherwise Structure.Group lists an inter-picture frame's references.
	IsInterPicture bool
	IsFlexible     bool
	HasStructure   bool
	ReferenceDiffs ReferenceDiffs
}

// Resolution is the size of one spatial layer in pixels.
type Resolution struct{ Width, Height uint16 }

// Structure is the scalability structure. Either list may be empty.
type Structure struct {
	Resolutions []Resolution
	// Group is the repeating reference pattern, from the picture that carried the structure.
	Group []ReferenceDiffs
}

// Parse overwrites d with the descriptor of an RTP payload, and structure if
// d.HasStructure. It returns the VP9 data that follows, which is not empty.
func (d *Descriptor) Parse(payload []byte, structure *Structure) (data []byte, err error) {
	reader := bitstream.NewReader(payload)
	flags := reader.ReadBits(8)
	if flags&pictureIDFlag == 0 {
		return nil, ErrNoPictureID
	}
	*d = Descriptor{
		IsInterPicture: flags&interPictureFlag != 0, IsFlexible: flags&flexibleFlag != 0,
		IsFrameStart: flags&startFlag != 0, IsFrameEnd: flags&endFlag != 0, HasStructure: flags&structureFlag != 0,
		IsNotInterLayerReference: flags&notInterLayerReferenceFlag != 0, IsShortPictureID: !reader.ReadFlag(),
	}
	d.PictureID = uint16(reader.ReadBits(d.GetPictureIDBits()))
	if flags&layerFlag != 0 {
		d.TemporalLayer, d.IsSwitchingUpPoint = uint8(reader.ReadBits(3)), reader.ReadFlag()
		d.SpatialLayer, d.HasInterLayerReference = uint8(reader.ReadBits(3)), reader.ReadFlag()
		if !d.IsFlexible {
			reader.SkipBits(8)
		}
	}
	for index, hasNext := 0, d.IsFlexible && d.IsInterPicture; hasNext; index++ {
		difference := uint8(reader.ReadBits(7))
		if difference == 0 || index == MaxReferences {
			return nil, ErrMalformed
		}
		d.ReferenceDiffs[index], hasNext = difference, reader.ReadFlag()
	}
	if d.HasStructure {
		structure.parse(&reader)
	}
	if data = reader.GetRemainingBytes(); len(data) == 0 {
		return nil, ErrMalformed
	}
	return data, nil
}

// GetPictureIDBits returns the width of a parsed PictureID.
func (d *Descriptor) GetPictureIDBits() int {
	if d.IsShortPictureID {
		return ShortPictureIDBits
	}
	return PictureIDBits
}

func (s *Structure) parse(reader *bitstream.Reader) {
	layerCount, hasResolutions, hasGroup := reader.ReadBits(3)+1, reader.ReadFlag(), reader.ReadFlag()
	reader.SkipBits(3)
	s.Resolutions, s.Group = s.Resolutions[:0], s.Group[:0]
	for hasResolutions && len(s.Resolutions) < layerCount {
		s.Resolutions = append(s.Resolutions, Resolution{uint16(reader.ReadBits(16)), uint16(reader.ReadBits(16))})
	}
	if !hasGroup {
		return
	}
	for range reader.ReadBits(8) {
		var differences ReferenceDiffs
		for index := range reader.ReadBits(8) >> 2 & 3 {
			differences[index] = uint8(reader.ReadBits(8))
		}
		s.Group = append(s.Group, differences)
	}
}

// Append appends the descriptor in flexible mode, with a scalability structure if there are resolutions.
func (d *Descriptor) Append(buffer []byte, resolutions []Resolution) []byte {
	const longPictureIDFlag, switchingUpFlag, resolutionFlag = 0x8000, 0x10, 0x10
	buffer = append(buffer, pictureIDFlag|layerFlag|flexibleFlag|
		bitstream.SelectFlag(d.ReferenceDiffs[0] != 0, interPictureFlag)|
		bitstream.SelectFlag(d.IsFrameStart, startFlag)|bitstream.SelectFlag(d.IsFrameEnd, endFlag)|
		bitstream.SelectFlag(len(resolutions) > 0, structureFlag)|
		bitstream.SelectFlag(d.IsNotInterLayerReference, notInterLayerReferenceFlag))
	buffer = binary.BigEndian.AppendUint16(buffer, longPictureIDFlag|d.PictureID)
	buffer = append(buffer, d.TemporalLayer<<5|bitstream.SelectFlag(d.IsSwitchingUpPoint, switchingUpFlag)|
		d.SpatialLayer<<1|bitstream.SelectFlag(d.HasInterLayerReference, 1))
	for index, difference := range d.ReferenceDiffs {
		if difference == 0 {
			break
		}
		if index > 0 {
			buffer[len(buffer)-1] |= 1
		}
		buffer = append(buffer, difference<<1)
	}
	if len(resolutions) > 0 {
		buffer = append(buffer, byte(len(resolutions)-1)<<5|resolutionFlag)
	}
	for _, resolution := range resolutions {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(resolution.Width)<<16|uint32(resolution.Height))
	}
	return buffer
}
