package forwarder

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
	latestReference frameID
	annexB          []byte
}

func (c *h264Codec) parsePacket(packet *rtppacket.Packet, info *packetInfo) ([]byte, error) {
	data, summary, err := h264.Depacketize(c.annexB[:0], packet.Payload)
	c.annexB = data
	if err == nil && !summary.HasEssentialUnit && !packet.Marker {
		// Nothing marks such a packet as a frame's first, so it cannot be waited
		// for. It is dropped, but it may carry a keyframe's templates.
		if len(info.dependencyDescriptor) > 0 {
			_, _ = c.getGraph().parser.Parse(info.dependencyDescriptor)
		}
		return nil, nil
	}
	info.isFirst, info.isLast = summary.IsFrameStart, packet.Marker
	info.isKey, info.height = summary.HasSPS, min(summary.Width, summary.Height)
	if !summary.IsReference {
		info.temporal = allocator.TemporalCount - 1
	}
	return data, err
}

func (c *h264Codec) resolveFrame(f *frame, isContiguous bool) resolution {
	f.isKey = f.isKey && h264.Summarize(f.data).HasIDR
	f.referenceCount = 0
	isDecodable := isContiguous && c.latestReference != 0
	if len(f.dependencyDescriptor) > 0 {
		var references []graphNode
		references, isDecodable = c.getGraph().findReferences(f)
		for _, reference := range references {
			f.addReference(reference.id)
		}
		isDecodable = isDecodable && len(references) > 0
	} else {
		f.addReference(c.latestReference)
	}
	if f.isKey {
		f.referenceCount, f.temporal, isDecodable = 0, 0, true
	}
	// Repacketizing adds at most two bytes to each payload.
	return resolution{isNext: isContiguous, isDecodable: isDecodable && len(f.data) < maxFrameSize*99/100}
}

func (c *h264Codec) commitFrame(f *frame, result resolution) {
	if f.temporal == 0 {
		c.latestReference = f.id
	}
	if !result.isDecodable {
		return
	}
	c.recordFrame(f)
	accessUnit := f.data
	f.data = c.pool.growBuffer(nil, len(accessUnit)+len(accessUnit)/100)
	for packetizer := h264.NewPacketizer(accessUnit, maxPayloadSize); packetizer.HasPayload(); {
		f.data = packetizer.AppendPayload(f.data)
		f.packetEnds = append(f.packetEnds, int32(len(f.data)))
	}
	c.pool.putBuffer(accessUnit)
}

func (*h264Codec) numberFrame(*frame, *frameNumbering) {}

func (*h264Codec) appendHeader(buffer []byte, header *rtppacket.Header, prefix []byte, f *frame, packetIndex int, _ frameNumbering) []byte {
	return append(header.Append(buffer), prefix...)
}
