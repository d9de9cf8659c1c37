package checker

import (
	"errors"
	"fmt"

	"github.com/pion/rtp/codecs"

	"github.com/curvato/steadycall/internal/testbed/testmedia"
)

func parseVP8Descriptor(payload []byte, hasMarker bool) (descriptor, []byte, error) {
	var packet codecs.VP8Packet
	data, err := packet.Unmarshal(payload)
	if err != nil {
		return descriptor{}, nil, fmt.Errorf("malformed VP8 payload descriptor: %w", err)
	}
	if packet.I == 0 || packet.L == 0 || packet.T == 0 || packet.TID >= testmedia.TemporalLayerCount {
		return descriptor{}, nil, errors.New("the VP8 payload descriptor lacks a picture ID, TL0PICIDX or valid temporal layer")
	}
	return descriptor{
		isFirst: packet.S == 1 && packet.PID == 0, isLast: hasMarker, pictureID: packet.PictureID,
		baseIndex: packet.TL0PICIDX, temporalLayer: packet.TID, isLayerSync: packet.Y == 1,
	}, data, nil
}

// vp8Headers is the headerModel of VP8 in Chromium. A
// base-layer or layer-sync frame references the latest base-layer frame. Any
// other references the latest frame of each temporal layer up to its own, and
// waits for every picture ID since those.
type vp8Headers struct {
	previous     descriptor
	isIncomplete bool
	// frameCount numbers the stream's frames from 1.
	frameCount int
	// lastHole is the number of the latest frame that follows a missing or incomplete picture.
	lastHole int
	latest   [testmedia.TemporalLayerCount]headerFrame
}

type headerFrame struct {
	isPresent, isComplete bool
	// isAssumed stands for a frame that could not be observed.
	isAssumed bool
	position  int
	// number is the frame's true number.
	number uint32
}

func (h *vp8Headers) admitFrame(frame *frameAssembly) error {
	current, previous := frame.descriptor, h.previous
	pictureStep, baseStep := (current.pictureID-previous.pictureID)&pictureIDMask, int8(current.baseIndex-previous.baseIndex)
	isBaseStepValid := baseStep == 0
	if current.temporalLayer == 0 {
		isBaseStepValid = baseStep == 1 || baseStep > 1 && frame.tag.IsKeyframe
	}
	if h.frameCount > 0 && !isBaseStepValid {
		return fmt.Errorf("TL0PICIDX %d in temporal layer %d does not follow %d", current.baseIndex, current.temporalLayer, previous.baseIndex)
	}
	if pictureStep != 1 || h.isIncomplete {
		h.lastHole = h.frameCount + 1
	}
	if frame.tag.IsKeyframe {
		if current.temporalLayer != 0 {
			return fmt.Errorf("the keyframe is marked as temporal layer %d", current.temporalLayer)
		}
		clear(h.latest[:])
	} else if err := h.checkReferences(frame); err != nil {
		return err
	}
	h.appendFrame(frame)
	return nil
}

func (h *vp8Headers) checkReferences(frame *frameAssembly) error {
	inferred := h.latest[:1]
	waitsForHoles := frame.descriptor.temporalLayer > 0 && !frame.descriptor.isLayerSync
	if waitsForHoles {
		inferred = h.latest[:frame.descriptor.temporalLayer+1]
	}
	for layer, reference := range inferred {
		switch {
		case reference.isAssumed:
			return nil
		case !reference.isPresent || !reference.isComplete:
			return fmt.Errorf("its headers reference a frame of temporal layer %d that was not forwarded completely", layer)
		case waitsForHoles && reference.position < h.lastHole:
			return fmt.Errorf("its headers make a receiver wait for a missing picture after frame %d", reference.number)
		}
	}
	for _, offset := range frame.tag.ReferenceOffsets {
		isInferred := offset == 0
		for _, reference := range inferred {
			isInferred = isInferred || reference.number == frame.tag.Number-uint32(offset)
		}
		if !isInferred {
			return fmt.Errorf("its headers omit its true reference, frame %d", frame.tag.Number-uint32(offset))
		}
	}
	return nil
}

func (h *vp8Headers) appendFrame(frame *frameAssembly) {
	h.frameCount++
	h.previous, h.isIncomplete = frame.descriptor, true
	h.latest[frame.descriptor.temporalLayer] = headerFrame{isPresent: true, position: h.frameCount, number: frame.tag.Number}
}

func (h *vp8Headers) completeFrame(frame *frameAssembly) {
	h.isIncomplete, h.latest[frame.descriptor.temporalLayer].isComplete = false, true
}

func (h *vp8Headers) assumeHistory(frame *frameAssembly) {
	for layer := range h.latest {
		h.latest[layer] = headerFrame{isAssumed: true}
	}
	h.appendFrame(frame)
}
