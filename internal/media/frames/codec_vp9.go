package frames

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/codec/vp9"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

const (
	pictureHistorySize = vp9.MaxReferenceDiff + 1
	// vp9KeyPayloadSize leaves room for the resolutions that a keyframe's descriptor lists.
	vp9KeyPayloadSize = MaxPayloadSize - 4
)

// vp9Codec makes each spatial layer of a scalable stream a self-contained
// stream, like a simulcast layer: a frame that references a lower spatial layer
// of its picture gets a copy of that frame as a prefix. In L3T3_KEY that happens
// only in key pictures. Receivers get flexible mode, whatever the sender uses.
type vp9Codec struct {
	baseCodec

	pictureIDs rtppacket.Unwrapper
	structure  vp9.Structure
	// structurePicture is the picture that carried structure.
	structurePicture int64
	layers           [allocator.LayerCount]vp9Layer
}

type vp9Layer struct {
	// latestPicture is the newest that has been committed, decodable or not.
	latestPicture int64
	pictures      [pictureHistorySize]vp9Picture
}

// vp9Picture is a decodable frame of one spatial layer.
type vp9Picture struct {
	Handle

	picture   int64
	id        ID
	partCount int
}

// vp9Part is the part of an outgoing frame that one spatial layer contributes.
type vp9Part struct {
	descriptor vp9.Descriptor
	resolution vp9.Resolution
	// packetEnd is the index of the packet after the part's last.
	packetEnd int
}

func (c *vp9Codec) unwrapPicture(descriptor *vp9.Descriptor) int64 {
	return c.pictureIDs.Unwrap(uint32(descriptor.PictureID), descriptor.GetPictureIDBits())
}

func (c *vp9Codec) findPicture(spatial int, picture int64) *vp9Picture {
	if entry := &c.layers[spatial].pictures[picture&(pictureHistorySize-1)]; entry.picture == picture {
		return entry
	}
	return nil
}

func (c *vp9Codec) ParsePacket(packet *rtppacket.Packet, info *PacketInfo) ([]byte, error) {
	descriptor := &info.vp9
	data, err := descriptor.Parse(packet.Payload, &c.structure)
	info.Spatial = int(descriptor.SpatialLayer)
	if info.Layer += info.Spatial; err != nil || info.Layer >= allocator.LayerCount {
		return nil, err
	}
	if descriptor.HasStructure {
		c.structurePicture = c.unwrapPicture(descriptor)
	}
	info.IsFirst, info.IsLast = descriptor.IsFrameStart, descriptor.IsFrameEnd
	info.IsKey = descriptor.IsFrameStart && !descriptor.IsInterPicture
	if !info.IsKey {
		info.Temporal = min(int(descriptor.TemporalLayer), allocator.TemporalCount-1)
	}
	return data, nil
}

func (c *vp9Codec) ResolveFrame(f *Frame, isContiguous bool) resolution {
	descriptor := &f.vp9
	picture := c.unwrapPicture(descriptor)
	needsLower := descriptor.HasInterLayerReference && f.Spatial > 0
	if needsLower && c.layers[f.Spatial-1].latestPicture < picture {
		return resolution{}
	}
	isNext := isContiguous || picture == c.layers[f.Spatial].latestPicture+1
	if !c.findReferenceDiffs(f, picture) {
		return resolution{IsNext: isNext}
	}
	f.vp9Parts, f.ReferenceCount = f.vp9Parts[:0], 0
	if descriptor.HasInterLayerReference {
		lower := c.findLowerFrame(f, picture)
		if lower == nil || len(lower.Data)+len(f.Data) > MaxFrameSize {
			return resolution{IsNext: isNext}
		}
		f.vp9Parts = append(f.vp9Parts, lower.vp9Parts...)
	}
	own := vp9Part{descriptor: *descriptor}
	if f.Spatial < len(c.structure.Resolutions) {
		own.resolution = c.structure.Resolutions[f.Spatial]
	}
	f.vp9Parts = append(f.vp9Parts, own)
	isDecodable := c.addReferences(f, picture)
	if f.IsKey = isDecodable && f.ReferenceCount == 0; f.IsKey {
		f.Temporal, f.Height = 0, int(min(own.resolution.Width, own.resolution.Height))
	}
	return resolution{IsNext: isNext, IsDecodable: isDecodable}
}

func (c *vp9Codec) findLowerFrame(f *Frame, picture int64) *Frame {
	if f.Spatial > 0 {
		if lower := c.findPicture(f.Spatial-1, picture); lower != nil {
			return lower.GetFrame()
		}
	}
	return nil
}

// findReferenceDiffs completes the descriptor of f for flexible mode, from the
// dependency descriptor if there is one, and reports whether that succeeded.
func (c *vp9Codec) findReferenceDiffs(f *Frame, picture int64) bool {
	descriptor := &f.vp9
	switch groupSize := int64(len(c.structure.Group)); {
	case len(f.DependencyDescriptor) > 0:
		references, isComplete := c.getGraph().findReferences(f)
		differences := make([]uint8, 0, maxReferences)
		for _, reference := range references {
			difference := (descriptor.PictureID - reference.pictureID) & (1<<descriptor.GetPictureIDBits() - 1)
			if difference != 0 {
				isComplete = isComplete && reference.spatial == descriptor.SpatialLayer && difference <= vp9.MaxReferenceDiff
				differences = append(differences, uint8(difference))
			}
		}
		descriptor.ReferenceDiffs = vp9.ReferenceDiffs{}
		return copy(descriptor.ReferenceDiffs[:], differences) == len(differences) && isComplete &&
			descriptor.IsInterPicture == (len(differences) > 0)
	case descriptor.IsFlexible || !descriptor.IsInterPicture:
	case groupSize > 0:
		descriptor.ReferenceDiffs = c.structure.Group[((picture-c.structurePicture)%groupSize+groupSize)%groupSize]
		return descriptor.ReferenceDiffs[0] != 0 && slices.Max(descriptor.ReferenceDiffs[:]) <= vp9.MaxReferenceDiff
	default:
		descriptor.ReferenceDiffs = vp9.ReferenceDiffs{1}
	}
	return true
}

// addReferences finds, for each reference of each part of f, the earlier frame
// of f's own layer that contains the referenced part. It reports false if one is missing.
func (c *vp9Codec) addReferences(f *Frame, picture int64) bool {
	for index := range f.vp9Parts {
		for _, difference := range f.vp9Parts[index].descriptor.ReferenceDiffs {
			if difference == 0 {
				break
			}
			reference := c.findPicture(f.Spatial, picture-int64(difference))
			if reference == nil || reference.partCount < len(f.vp9Parts)-index || !f.addReference(reference.id) {
				return false
			}
		}
	}
	return true
}

func (c *vp9Codec) CommitFrame(f *Frame, result resolution) {
	picture, layer := c.unwrapPicture(&f.vp9), &c.layers[f.Spatial]
	layer.latestPicture, f.vp9Picture = picture, picture
	if !result.IsDecodable {
		return
	}
	c.recordFrame(f)
	layer.pictures[picture&(pictureHistorySize-1)] = vp9Picture{f.GetHandle(), picture, f.ID, len(f.vp9Parts)}
	start, payloadSize := 0, MaxPayloadSize
	if f.IsKey {
		payloadSize = vp9KeyPayloadSize
	}
	if len(f.vp9Parts) > 1 {
		lower := c.findLowerFrame(f, picture)
		start, f.PacketEnds = len(lower.Data), append(f.PacketEnds, lower.PacketEnds...)
		f.Data = slices.Insert(c.pool.GrowBuffer(f.Data, start+len(f.Data)), 0, lower.Data...)
	}
	f.AppendPackets(start, payloadSize)
	f.vp9Parts[len(f.vp9Parts)-1].packetEnd = len(f.PacketEnds)
}

// NumberFrame keeps the sender's gaps between picture IDs, which the references count.
func (*vp9Codec) NumberFrame(f *Frame, numbering *Numbering) {
	picture := uint16(f.vp9Picture)
	if f.IsKey {
		numbering.pictureOffset = numbering.PictureID + 1 - picture
	}
	numbering.PictureID = (picture + numbering.pictureOffset) & vp9.PictureIDMask
}

func (*vp9Codec) AppendHeader(buffer []byte, header *rtppacket.Header, prefix []byte, f *Frame, packetIndex int, numbering Numbering) []byte {
	partIndex, partStart := 0, 0
	for ; f.vp9Parts[partIndex].packetEnd <= packetIndex; partIndex++ {
		partStart = f.vp9Parts[partIndex].packetEnd
	}
	part := &f.vp9Parts[partIndex]
	descriptor := part.descriptor
	descriptor.PictureID, descriptor.TemporalLayer = numbering.PictureID, uint8(f.Temporal)
	descriptor.IsFrameStart, descriptor.IsFrameEnd = packetIndex == partStart, packetIndex == part.packetEnd-1
	descriptor.IsNotInterLayerReference = partIndex == len(f.vp9Parts)-1

	var resolutions [allocator.LayerCount]vp9.Resolution
	resolutionCount := 0
	if packetIndex == 0 && f.IsKey && f.Height > 0 {
		for _, part := range f.vp9Parts {
			resolutions[part.descriptor.SpatialLayer] = part.resolution
		}
		resolutionCount = f.Spatial + 1
	}
	return descriptor.Append(append(header.Append(buffer), prefix...), resolutions[:resolutionCount])
}
