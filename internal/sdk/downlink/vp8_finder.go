package downlink

import (
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

const (
	// maxTemporalLayers is the range of the descriptor's two-bit field.
	maxTemporalLayers = 4
	// baseHistoryLength bounds how many base-layer frames back a late frame can be resolved.
	baseHistoryLength = 32
)

// baseInterval holds the latest frame ID of each temporal layer, or 0, as of one TL0PICIDX.
type baseInterval struct {
	tl0Index int64
	latest   [maxTemporalLayers]int64
}

// vp8Finder derives references from picture ID, TL0PICIDX, temporal layer and
// sync flag by libwebrtc's rules. A base-layer frame references the previous one
// and a sync frame its own. Any other frame references the latest frame of each
// layer up to its own, and waits for every picture ID since those.
type vp8Finder struct {
	pictureIDs, tl0Indices rtppacket.Unwrapper
	intervals              [baseHistoryLength]baseInterval
	resolvedIDs            idSet
}

func (f *vp8Finder) findInterval(tl0Index int64) *baseInterval {
	if interval := &f.intervals[tl0Index&(baseHistoryLength-1)]; interval.tl0Index == tl0Index {
		return interval
	}
	return nil
}

func (f *vp8Finder) findReferences(frame *frame) resolution {
	if frame.id == 0 {
		frame.id = f.pictureIDs.Unwrap(uint32(frame.pictureID), vp8.PictureIDBits)
		frame.unwrappedTL0Index = f.tl0Indices.Unwrap(uint32(frame.tl0Index), 8)
	}
	frame.references = frame.references[:0]
	var result resolution
	if frame.isKeyframe || frame.temporalLayer == 0 {
		result = f.resolveBaseFrame(frame)
	} else {
		result = f.resolveUpperFrame(frame)
	}
	if result != resolved {
		return result
	}
	f.resolvedIDs.add(frame.id)
	for interval := f.findInterval(frame.unwrappedTL0Index); interval != nil; interval = f.findInterval(interval.tl0Index + 1) {
		if interval.latest[frame.temporalLayer] > frame.id {
			break
		}
		interval.latest[frame.temporalLayer] = frame.id
	}
	return resolved
}

func (f *vp8Finder) resolveBaseFrame(frame *frame) resolution {
	tl0Index := frame.unwrappedTL0Index
	entry := &f.intervals[tl0Index&(baseHistoryLength-1)]
	if frame.isKeyframe {
		if frame.temporalLayer != 0 {
			return rejected
		}
		*entry = baseInterval{tl0Index: tl0Index}
		return resolved
	}
	previous := f.findInterval(tl0Index - 1)
	if previous == nil {
		return deferred
	}
	if entry.tl0Index != tl0Index {
		*entry = baseInterval{tl0Index, previous.latest}
	}
	if entry.latest[0] >= frame.id {
		return rejected
	}
	frame.references = append(frame.references, entry.latest[0])
	return resolved
}

func (f *vp8Finder) resolveUpperFrame(frame *frame) resolution {
	interval := f.findInterval(frame.unwrappedTL0Index)
	if interval == nil {
		return deferred
	}
	if frame.isLayerSync {
		if interval.latest[frame.temporalLayer] >= frame.id {
			return rejected
		}
		frame.references = append(frame.references, interval.latest[0])
		return resolved
	}
	for _, reference := range interval.latest[:frame.temporalLayer+1] {
		if reference == 0 {
			return deferred
		}
		if reference >= frame.id {
			return rejected
		}
		for id := max(reference, frame.id-maxWaitingFrames) + 1; id < frame.id; id++ {
			if !f.resolvedIDs.contains(id) {
				return deferred
			}
		}
		frame.references = append(frame.references, reference)
	}
	return resolved
}
