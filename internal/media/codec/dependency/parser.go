// Package dependency reads and writes the dependency descriptor header extension
// (AV1 RTP specification, appendix A), which states a frame's layer and
// references for any codec. Decode targets and chains are skipped: explicit
// references already decide what is decodable.
package dependency

import (
	"errors"

	"github.com/curvato/steadycall/internal/media/codec/bitstream"
)

// MaxReferences is the most references of one frame that a Descriptor holds.
const MaxReferences = 4

const (
	mandatorySize    = 3
	maxTemplateCount = 64
)

// The values of next_layer_idc, which separates templates.
const (
	sameLayer = iota
	nextTemporalLayer
	nextSpatialLayer
	noMoreTemplates
)

// Errors of Parser.Parse.
var (
	ErrMalformed       = errors.New("dependency descriptor is truncated, or has over 64 templates or 4 references")
	ErrUnknownTemplate = errors.New("dependency descriptor names a template that no received structure defines")
)

// Frame is a frame's position in the layer structure.
type Frame struct {
	SpatialLayer, TemporalLayer uint8
	// ReferenceDiffs are FrameNumber minus each referenced frame's number. Unused entries are 0 and last.
	ReferenceDiffs [MaxReferences]uint16
}

// Descriptor is the descriptor of one packet.
type Descriptor struct {
	Frame
	FrameNumber              uint16
	IsFrameStart, IsFrameEnd bool
}

type structure struct {
	idOffset          int
	templateCount     int
	decodeTargetCount int
	chainCount        int
	templates         [maxTemplateCount]Frame
}

// Parser reads the descriptors of one SSRC. It keeps the template structure
// that the first packet of a keyframe carries. The zero value is ready to use.
type Parser struct{ structure structure }

// Parse reads one extension value. An error leaves the Parser unchanged.
func (p *Parser) Parse(data []byte) (Descriptor, error) {
	reader := bitstream.NewReader(data)
	descriptor := Descriptor{IsFrameStart: reader.ReadFlag(), IsFrameEnd: reader.ReadFlag()}
	templateID := reader.ReadBits(6)
	descriptor.FrameNumber = uint16(reader.ReadBits(16))
	if len(data) <= mandatorySize {
		if reader.HasOverrun() {
			return Descriptor{}, ErrMalformed
		}
		return descriptor, p.structure.copyTemplate(templateID, &descriptor.Frame)
	}

	hasStructure, hasActiveTargets := reader.ReadFlag(), reader.ReadFlag()
	hasCustomTargets, hasCustomReferences, hasCustomChains := reader.ReadFlag(), reader.ReadFlag(), reader.ReadFlag()
	current := p.structure
	if hasStructure && !current.parse(&reader) {
		return Descriptor{}, ErrMalformed
	}
	if err := current.copyTemplate(templateID, &descriptor.Frame); err != nil {
		return Descriptor{}, err
	}
	if hasActiveTargets {
		reader.SkipBits(current.decodeTargetCount)
	}
	if hasCustomTargets {
		reader.SkipBits(2 * current.decodeTargetCount)
	}
	if hasCustomReferences && !descriptor.parseReferences(&reader, 2) {
		return Descriptor{}, ErrMalformed
	}
	if hasCustomChains {
		reader.SkipBits(8 * current.chainCount)
	}
	if reader.HasOverrun() {
		return Descriptor{}, ErrMalformed
	}
	p.structure = current
	return descriptor, nil
}

func (s *structure) copyTemplate(id int, frame *Frame) error {
	index := (id + maxTemplateCount - s.idOffset) % maxTemplateCount
	if index >= s.templateCount {
		return ErrUnknownTemplate
	}
	*frame = s.templates[index]
	return nil
}

// parseReferences reads differences that are each preceded by their size in
// nibbles, a field of sizeBits bits. It reports false if there are too many.
func (f *Frame) parseReferences(reader *bitstream.Reader, sizeBits int) bool {
	f.ReferenceDiffs = [MaxReferences]uint16{}
	for index := 0; ; index++ {
		nibbleCount := reader.ReadBits(sizeBits)
		if nibbleCount == 0 {
			return true
		}
		if index == MaxReferences {
			return false
		}
		f.ReferenceDiffs[index] = uint16(reader.ReadBits(4*nibbleCount) + 1)
	}
}

func (s *structure) parse(reader *bitstream.Reader) (isValid bool) {
	*s = structure{idOffset: reader.ReadBits(6), decodeTargetCount: reader.ReadBits(5) + 1}
	var layer Frame
	for next := sameLayer; next != noMoreTemplates; next = reader.ReadBits(2) {
		if s.templateCount == maxTemplateCount {
			return false
		}
		switch next {
		case nextTemporalLayer:
			layer.TemporalLayer++
		case nextSpatialLayer:
			layer = Frame{SpatialLayer: layer.SpatialLayer + 1}
		}
		s.templates[s.templateCount] = layer
		s.templateCount++
	}
	reader.SkipBits(2 * s.decodeTargetCount * s.templateCount)
	for index := range s.templateCount {
		if !s.templates[index].parseReferences(reader, 1) {
			return false
		}
	}
	if s.chainCount = reader.ReadNonSymmetric(s.decodeTargetCount + 1); s.chainCount > 0 {
		for range s.decodeTargetCount {
			reader.ReadNonSymmetric(s.chainCount)
		}
		reader.SkipBits(4 * s.chainCount * s.templateCount)
	}
	if hasResolutions := reader.ReadFlag(); hasResolutions {
		reader.SkipBits(32 * (int(layer.SpatialLayer) + 1))
	}
	return true
}
