package frames

import (
	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/codec/h264"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// h264Codec takes references from the dependency descriptor. Without one, each
// frame depends on the latest reference frame, no packet may be missing since,
// and only non-reference frames can be skipped. frame.data is in Annex B form
// until the frame is committed, and then holds the outgoing payloads.
type h264Codec struct {
	baseCodec

	// latestReference is 0 if a reference frame may have been skipped.
	latestReference ID
	annexB          []byte
}

func (c *h264Codec) ParsePacket(packet *rtppacket.Packet, info *PacketInfo) ([]byte, error) {
	data, summary, err := h264.Depacketize(c.annexB[:0], packet.Payload)
	c.annexB = data
	if err == nil && !summary.HasEssentialUnit && !packet.Marker {
		// Nothing marks such a packet as a frame's first, so it cannot be waited
		// for. It is dropped, but it may carry a keyframe's templates.
		if len(info.DependencyDescriptor) > 0 {
			_, _ = c.getGraph().parser.Parse(info.DependencyDescriptor)
		}
		return nil, nil
	}
	info.IsFirst, info.IsLast = summary.IsFrameStart, packet.Marker
	info.IsKey, info.Height = summary.HasSPS, min(summary.Width, summary.Height)
	if !summary.IsReference {
		info.Temporal = allocator.TemporalCount - 1
	}
	return data, err
}

func (c *h264Codec) ResolveFrame(f *Frame, isContiguous bool) resolution {
	f.IsKey = f.IsKey && h264.Summarize(f.Data).HasIDR
	f.ReferenceCount = 0
	isDecodable := isContiguous && c.latestReference != 0
	if len(f.DependencyDescriptor) > 0 {
		var references []graphNode
		references, isDecodable = c.getGraph().findReferences(f)
		for _, reference := range references {
			f.addReference(reference.id)
		}
		isDecodable = isDecodable && len(references) > 0
	} else {
		f.addReference(c.latestReference)
	}
	if f.IsKey {
		f.ReferenceCount, f.Temporal, isDecodable = 0, 0, true
	}
	// Repacketizing adds at most two bytes to each payload.
	return resolution{IsNext: isContiguous, IsDecodable: isDecodable && len(f.Data) < MaxFrameSize*99/100}
}

func (c *h264Codec) CommitFrame(f *Frame, result resolution) {
	if f.Temporal == 0 {
		c.latestReference = f.ID
	}
	if !result.IsDecodable {
		return
	}
	c.recordFrame(f)
	accessUnit := f.Data
	f.Data = c.pool.GrowBuffer(nil, len(accessUnit)+len(accessUnit)/100)
	for packetizer := h264.NewPacketizer(accessUnit, MaxPayloadSize); packetizer.HasPayload(); {
		f.Data = packetizer.AppendPayload(f.Data)
		f.PacketEnds = append(f.PacketEnds, int32(len(f.Data)))
	}
	c.pool.PutBuffer(accessUnit)
}

func (*h264Codec) NumberFrame(*Frame, *Numbering) {}

func (*h264Codec) AppendHeader(buffer []byte, header *rtppacket.Header, prefix []byte, f *Frame, packetIndex int, _ Numbering) []byte {
	return append(header.Append(buffer), prefix...)
}
