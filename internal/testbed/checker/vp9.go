package checker

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pion/rtp/codecs"

	"github.com/curvato/steadycall/internal/testbed/testmedia"
)

// vp9HistoryLength exceeds the picture offsets of any synthetic pattern.
const vp9HistoryLength = 16

// vp9Headers is the headerModel of VP9's flexible mode, in which each frame
// lists the picture IDs that it references in its own spatial layer.
type vp9Headers struct {
	// frames is indexed by spatial layer and picture ID.
	frames [testmedia.MaxLayerCount][vp9HistoryLength]vp9Frame
	// hasUnobservedFrames means that frames since the last keyframe were lost before the link.
	hasUnobservedFrames bool
	offsetBuffer        [3]uint8
}

type vp9Frame struct {
	isPresent, isComplete bool
	pictureID             uint16
	// number is the frame's true number.
	number uint32
}

func (h *vp9Headers) parseDescriptor(payload []byte) (descriptor, []byte, error) {
	packet := codecs.VP9Packet{PDiff: h.offsetBuffer[:0]}
	data, err := packet.Unmarshal(payload)
	if err != nil {
		return descriptor{}, nil, fmt.Errorf("malformed VP9 payload descriptor: %w", err)
	}
	if !packet.I || !packet.L || !packet.F || packet.SID >= testmedia.MaxLayerCount {
		return descriptor{}, nil, errors.New("the VP9 payload descriptor is not in flexible mode, or lacks a picture ID or valid layer indexes")
	}
	result := descriptor{
		isVP9: true, isFirst: packet.B, isLast: packet.E, pictureID: packet.PictureID,
		temporalLayer: packet.TID, spatialLayer: packet.SID, hasInterLayerReference: packet.D,
	}
	copy(result.pictureOffsets[:], packet.PDiff)
	return result, data, nil
}

func (h *vp9Headers) admitFrame(frame *frameAssembly) error {
	current, tag := &frame.descriptor, &frame.tag
	if current.hasInterLayerReference != tag.HasInterLayerReference {
		return fmt.Errorf("its D bit is %t", current.hasInterLayerReference)
	}
	if tag.IsKeyframe && !tag.HasInterLayerReference {
		*h = vp9Headers{}
	}
	// inferred lists the references as offsets from the frame's true number.
	var inferred [len(current.pictureOffsets)]uint8
	isVerifiable := true
	for index, offset := range current.pictureOffsets {
		pictureID := (current.pictureID - uint16(offset)) & pictureIDMask
		reference := &h.frames[current.spatialLayer][pictureID%vp9HistoryLength]
		isKnown := reference.isPresent && reference.pictureID == pictureID
		switch {
		case offset == 0:
		case !isKnown && h.hasUnobservedFrames:
			isVerifiable = false
		case !isKnown || !reference.isComplete:
			return fmt.Errorf("its headers reference picture %d, which was not forwarded completely", pictureID)
		default:
			inferred[index] = uint8(tag.Number - reference.number)
		}
	}
	for _, offset := range tag.ReferenceOffsets {
		if offset != 0 && isVerifiable && !slices.Contains(inferred[:], offset) {
			return fmt.Errorf("its headers omit its true reference, frame %d", tag.Number-uint32(offset))
		}
	}
	h.appendFrame(frame)
	return nil
}

func (h *vp9Headers) getEntry(frame *frameAssembly) *vp9Frame {
	return &h.frames[frame.descriptor.spatialLayer][frame.descriptor.pictureID%vp9HistoryLength]
}

func (h *vp9Headers) appendFrame(frame *frameAssembly) {
	*h.getEntry(frame) = vp9Frame{isPresent: true, pictureID: frame.descriptor.pictureID, number: frame.tag.Number}
}

func (h *vp9Headers) completeFrame(frame *frameAssembly) { h.getEntry(frame).isComplete = true }

func (h *vp9Headers) assumeHistory(frame *frameAssembly) {
	*h = vp9Headers{hasUnobservedFrames: true}
	h.appendFrame(frame)
}
