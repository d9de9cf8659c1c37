package frames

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
	// Tl0Index belongs to latest[0].
	tl0Index uint8
	// latest holds each temporal layer's newest frame, or 0 if that may have been skipped.
	latest [allocator.TemporalCount]ID
}

func (*vp8Codec) ParsePacket(packet *rtppacket.Packet, info *PacketInfo) ([]byte, error) {
	data, err := info.Vp8.Parse(packet.Payload)
	info.IsFirst, info.IsLast = info.Vp8.IsFrameStart, packet.Marker
	if info.Vp8.HasTemporalLayer {
		info.Temporal = min(int(info.Vp8.TemporalLayer), allocator.TemporalCount-1)
	}
	if err == nil && info.IsFirst && vp8.IsKeyframe(data) {
		width, height := vp8.ParseDimensions(data)
		info.IsKey, info.Temporal, info.Height = true, 0, min(width, height)
	}
	return data, err
}

func (c *vp8Codec) ResolveFrame(f *Frame, isContiguous bool) resolution {
	descriptor := &f.Vp8
	mask := uint16(vp8.PictureIDMask)
	if descriptor.IsShortPictureID {
		mask = 1<<7 - 1
	}
	isNext := isContiguous || descriptor.HasPictureID && (descriptor.PictureID-c.pictureID)&mask == 1
	f.ReferenceCount = 0
	isDescribed := len(f.DependencyDescriptor) > 0 && c.translateDependencies(f)
	if f.IsKey {
		return resolution{IsNext: isNext, IsDecodable: true}
	}
	isDecodable, topLayer := isNext, f.Temporal
	switch {
	case len(f.DependencyDescriptor) > 0:
		isDecodable = isDescribed
		if descriptor.IsLayerSync {
			topLayer = 0
		}
	case !descriptor.HasTL0Index:
	case f.Temporal == 0:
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
	return resolution{IsNext: isNext, IsDecodable: isDecodable}
}

// translateDependencies restores the temporal layer and sync flag, which a
// sender omits beside a dependency descriptor. It reports whether a receiver
// will infer every true reference from them.
func (c *vp8Codec) translateDependencies(f *Frame) bool {
	references, isComplete := c.getGraph().findReferences(f)
	f.Vp8.IsLayerSync = f.IsKey || f.Temporal > 0
	for _, reference := range references {
		isComplete = isComplete && slices.Contains(c.latest[:f.Temporal+1], reference.id)
		f.Vp8.IsLayerSync = f.Vp8.IsLayerSync && reference.id == c.latest[0]
	}
	return isComplete
}

func (c *vp8Codec) CommitFrame(f *Frame, result resolution) {
	c.recordFrame(f)
	c.pictureID = f.Vp8.PictureID
	if f.IsKey || !result.IsNext {
		clear(c.latest[1:])
	}
	c.latest[f.Temporal] = f.ID
	if f.Temporal == 0 {
		c.tl0Index = f.Vp8.TL0Index
	}
	if result.IsDecodable {
		f.AppendPackets(0, MaxPayloadSize)
		f.IsCutFreely = len(f.PacketEnds) <= maxRecutPackets
	}
}

func (*vp8Codec) NumberFrame(f *Frame, numbering *Numbering) {
	numbering.PictureID = (numbering.PictureID + 1) & vp8.PictureIDMask
	if f.Temporal == 0 {
		numbering.Tl0Index++
	}
}

func (*vp8Codec) AppendHeader(buffer []byte, header *rtppacket.Header, prefix []byte, f *Frame, packetIndex int, numbering Numbering) []byte {
	descriptor := vp8.Descriptor{
		IsFrameStart: packetIndex == 0, IsNonReference: f.Vp8.IsNonReference,
		HasPictureID: true, PictureID: numbering.PictureID,
		HasTL0Index: true, TL0Index: numbering.Tl0Index,
		HasTemporalLayer: true, TemporalLayer: uint8(f.Temporal), IsLayerSync: f.Vp8.IsLayerSync,
	}
	return descriptor.Append(append(header.Append(buffer), prefix...))
}
