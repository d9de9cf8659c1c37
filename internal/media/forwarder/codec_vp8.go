package forwarder

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// vp8Codec infers references as a receiver must, since VP8's descriptor does
// not list them: a base-layer frame depends on the previous one, a sync frame
// on the latest base-layer frame, and any other on the latest frame of each
// temporal layer up to its own.
type vp8Codec struct {
	baseCodec

	pictureID uint16
	// tl0Index belongs to latest[0].
	tl0Index uint8
	// latest holds each temporal layer's newest frame, or 0 if that may have been skipped.
	latest [allocator.TemporalCount]frameID
}

func (*vp8Codec) parsePacket(packet *rtppacket.Packet, info *packetInfo) ([]byte, error) {
	data, err := info.vp8.Parse(packet.Payload)
	info.isFirst, info.isLast = info.vp8.IsFrameStart, packet.Marker
	if info.vp8.HasTemporalLayer {
		info.temporal = min(int(info.vp8.TemporalLayer), allocator.TemporalCount-1)
	}
	if err == nil && info.isFirst && vp8.IsKeyframe(data) {
		width, height := vp8.ParseDimensions(data)
		info.isKey, info.temporal, info.height = true, 0, min(width, height)
	}
	return data, err
}

func (c *vp8Codec) resolveFrame(f *frame, isContiguous bool) resolution {
	descriptor := &f.vp8
	mask := uint16(vp8.PictureIDMask)
	if descriptor.IsShortPictureID {
		mask = 1<<7 - 1
	}
	isNext := isContiguous || descriptor.HasPictureID && (descriptor.PictureID-c.pictureID)&mask == 1
	f.referenceCount = 0
	isDescribed := len(f.dependencyDescriptor) > 0 && c.translateDependencies(f)
	if f.isKey {
		return resolution{isNext: isNext, isDecodable: true}
	}
	isDecodable, topLayer := isNext, f.temporal
	switch {
	case len(f.dependencyDescriptor) > 0:
		isDecodable = isDescribed
		if descriptor.IsLayerSync {
			topLayer = 0
		}
	case !descriptor.HasTL0Index:
	case f.temporal == 0:
		isDecodable = descriptor.TL0Index == c.tl0Index+1
	case descriptor.IsLayerSync:
		isDecodable, topLayer = descriptor.TL0Index == c.tl0Index, 0
	default:
		isDecodable = isNext && descriptor.TL0Index == c.tl0Index
	}
	for _, id := range c.latest[:topLayer+1] {
		isDecodable = isDecodable && id != 0
		f.addReference(id)
	}
	return resolution{isNext: isNext, isDecodable: isDecodable}
}

// translateDependencies restores the temporal layer and sync flag, which a
// sender omits beside a dependency descriptor. It reports whether a receiver
// will infer every true reference from them.
func (c *vp8Codec) translateDependencies(f *frame) bool {
	references, isComplete := c.getGraph().findReferences(f)
	f.vp8.IsLayerSync = f.isKey || f.temporal > 0
	for _, reference := range references {
		isComplete = isComplete && slices.Contains(c.latest[:f.temporal+1], reference.id)
		f.vp8.IsLayerSync = f.vp8.IsLayerSync && reference.id == c.latest[0]
	}
	return isComplete
}

func (c *vp8Codec) commitFrame(f *frame, result resolution) {
	c.recordFrame(f)
	c.pictureID = f.vp8.PictureID
	if f.isKey || !result.isNext {
		clear(c.latest[1:])
	}
	c.latest[f.temporal] = f.id
	if f.temporal == 0 {
		c.tl0Index = f.vp8.TL0Index
	}
	if result.isDecodable {
		f.appendPackets(0, maxPayloadSize)
		f.isCutFreely = len(f.packetEnds) <= maxRecutPackets
	}
}

func (*vp8Codec) numberFrame(f *frame, numbering *frameNumbering) {
	numbering.pictureID = (numbering.pictureID + 1) & vp8.PictureIDMask
	if f.temporal == 0 {
		numbering.tl0Index++
	}
}

func (*vp8Codec) appendHeader(buffer []byte, header *rtppacket.Header, prefix []byte, f *frame, packetIndex int, numbering frameNumbering) []byte {
	descriptor := vp8.Descriptor{
		IsFrameStart: packetIndex == 0, IsNonReference: f.vp8.IsNonReference,
		HasPictureID: true, PictureID: numbering.pictureID,
		HasTL0Index: true, TL0Index: numbering.tl0Index,
		HasTemporalLayer: true, TemporalLayer: uint8(f.temporal), IsLayerSync: f.vp8.IsLayerSync,
	}
	return descriptor.Append(append(header.Append(buffer), prefix...))
}
