package dependency

import (
	"math/bits"

	"github.com/curvato/steadycall/internal/media/codec/bitstream"
)

// TemporalLayerCount is the number of temporal layers in the structure that Append writes.
const TemporalLayerCount = 3

// Decode target indications.
const (
	targetNotPresent = 0
	targetRequired   = 3
)

// getTemplate returns a frame of the steady state of LxT3_KEY, whose temporal
// pattern is 0, 2, 1, 2 with one frame of each spatial layer in each picture.
func getTemplate(index, spatialLayerCount int) Frame {
	temporalLayer := index % TemporalLayerCount
	return Frame{
		SpatialLayer: uint8(index / TemporalLayerCount), TemporalLayer: uint8(temporalLayer),
		ReferenceDiffs: [MaxReferences]uint16{uint16(4 * spatialLayerCount >> temporalLayer)},
	}
}

// Append appends the descriptor for a stream of spatialLayerCount layers, from
// 1 to 3, each with TemporalLayerCount temporal layers. hasStructure is set for
// the first packet of a keyframe. Each reference difference is at most 4096.
func (d *Descriptor) Append(buffer []byte, spatialLayerCount int, hasStructure bool) []byte {
	writer := bitstream.Writer{Buffer: buffer}
	templateID := int(d.SpatialLayer)*TemporalLayerCount + int(d.TemporalLayer)
	writer.WriteFlag(d.IsFrameStart)
	writer.WriteFlag(d.IsFrameEnd)
	writer.WriteBits(templateID, 6)
	writer.WriteBits(int(d.FrameNumber), 16)
	hasCustomReferences := d.Frame != getTemplate(templateID, spatialLayerCount)
	if !hasStructure && !hasCustomReferences {
		return writer.Buffer
	}
	// The other flags announce active decode targets, custom indications and custom chains.
	for _, flag := range [...]bool{hasStructure, false, false, hasCustomReferences, false} {
		writer.WriteFlag(flag)
	}
	if hasStructure {
		writeStructure(&writer, spatialLayerCount)
	}
	if hasCustomReferences {
		for _, difference := range d.ReferenceDiffs {
			if difference != 0 {
				nibbleCount := max((bits.Len16(difference-1)+3)/4, 1)
				writer.WriteBits(nibbleCount, 2)
				writer.WriteBits(int(difference-1), 4*nibbleCount)
			}
		}
		writer.WriteBits(0, 2)
	}
	return writer.Buffer
}

// writeStructure writes one template and one decode target for each layer, and no chains or resolutions.
func writeStructure(writer *bitstream.Writer, spatialLayerCount int) {
	count := spatialLayerCount * TemporalLayerCount
	writer.WriteBits(0, 6)
	writer.WriteBits(count-1, 5)
	for next := 1; next < count; next++ {
		if next%TemporalLayerCount == 0 {
			writer.WriteBits(nextSpatialLayer, 2)
		} else {
			writer.WriteBits(nextTemporalLayer, 2)
		}
	}
	writer.WriteBits(noMoreTemplates, 2)
	for template := range count {
		for target := range count {
			// A key picture uses the base-layer templates, and its frames serve the higher spatial layers too.
			if target >= template && (template%TemporalLayerCount == 0 || target/TemporalLayerCount == template/TemporalLayerCount) {
				writer.WriteBits(targetRequired, 2)
			} else {
				writer.WriteBits(targetNotPresent, 2)
			}
		}
	}
	for template := range count {
		writer.WriteFlag(true)
		writer.WriteBits(int(getTemplate(template, spatialLayerCount).ReferenceDiffs[0]-1), 4)
		writer.WriteFlag(false)
	}
	// This is 0 in the ns(count+1) coding.
	writer.WriteBits(0, bits.Len(uint(count+1))-1)
	writer.WriteFlag(false)
}
