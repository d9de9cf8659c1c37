package h264

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/codec/bitstream"
)

const (
	// maxSPSPrefix covers the fields up to the cropping window, with the largest scaling lists in practical use.
	maxSPSPrefix   = 256
	macroblockSize = 16
	maxDimension   = 1 << 14
)

// highProfiles are the values of profile_idc whose SPS has chroma format and scaling fields.
var highProfiles = []int{44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244}

// parseDimensions returns the cropped picture size from the body of an SPS, or zeros if it is invalid.
func parseDimensions(body []byte) (width, height int) {
	var storage [maxSPSPrefix]byte
	reader := bitstream.NewReader(appendUnescaped(storage[:0], body[:min(len(body), maxSPSPrefix)]))
	profile := reader.ReadBits(8)
	reader.SkipBits(16)    // constraint flags and level_idc
	reader.ReadExpGolomb() // seq_parameter_set_id
	chromaFormat := 1
	if slices.Contains(highProfiles, profile) {
		chromaFormat = readChromaFields(&reader)
	}
	reader.ReadExpGolomb() // log2_max_frame_num_minus4
	skipPictureOrderFields(&reader)
	reader.ReadExpGolomb() // max_num_ref_frames
	reader.SkipBits(1)     // gaps_in_frame_num_value_allowed_flag
	width, height = (reader.ReadExpGolomb()+1)*macroblockSize, (reader.ReadExpGolomb()+1)*macroblockSize
	cropUnitX, cropUnitY := 1, 1
	if chromaFormat == 1 || chromaFormat == 2 {
		cropUnitX, cropUnitY = 2, 3-chromaFormat
	}
	if isProgressive := reader.ReadFlag(); !isProgressive {
		height, cropUnitY = 2*height, 2*cropUnitY
		reader.SkipBits(1) // mb_adaptive_frame_field_flag
	}
	reader.SkipBits(1) // direct_8x8_inference_flag
	if isCropped := reader.ReadFlag(); isCropped {
		width -= cropUnitX * (reader.ReadExpGolomb() + reader.ReadExpGolomb())
		height -= cropUnitY * (reader.ReadExpGolomb() + reader.ReadExpGolomb())
	}
	if reader.HasOverrun() || min(width, height) <= 0 || max(width, height) > maxDimension {
		return 0, 0
	}
	return width, height
}

// appendUnescaped removes the emulation prevention bytes.
func appendUnescaped(buffer, escaped []byte) []byte {
	for index, value := range escaped {
		if value != 3 || index < 2 || escaped[index-1] != 0 || escaped[index-2] != 0 {
			buffer = append(buffer, value)
		}
	}
	return buffer
}

func readChromaFields(reader *bitstream.Reader) (chromaFormat int) {
	listCount := 8
	if chromaFormat = reader.ReadExpGolomb(); chromaFormat == 3 {
		listCount = 12
		reader.SkipBits(1) // separate_colour_plane_flag
	}
	reader.ReadExpGolomb() // bit_depth_luma_minus8
	reader.ReadExpGolomb() // bit_depth_chroma_minus8
	reader.SkipBits(1)     // qpprime_y_zero_transform_bypass_flag
	if hasScalingLists := reader.ReadFlag(); hasScalingLists {
		for index := range listCount {
			length := 16
			if index >= 6 {
				length = 64
			}
			if isPresent := reader.ReadFlag(); isPresent {
				skipScalingList(reader, length)
			}
		}
	}
	return chromaFormat
}

// skipScalingList reads signed deltas until the list is full or a scale of 0 ends it.
func skipScalingList(reader *bitstream.Reader, length int) {
	for scale := uint8(8); length > 0 && scale != 0; length-- {
		if code := reader.ReadExpGolomb(); code%2 == 1 {
			scale += uint8(code/2 + 1)
		} else {
			scale -= uint8(code / 2)
		}
	}
}

func skipPictureOrderFields(reader *bitstream.Reader) {
	switch orderType := reader.ReadExpGolomb(); orderType {
	case 0:
		reader.ReadExpGolomb() // log2_max_pic_order_cnt_lsb_minus4
	case 1:
		reader.SkipBits(1)     // delta_pic_order_always_zero_flag
		reader.ReadExpGolomb() // offset_for_non_ref_pic
		reader.ReadExpGolomb() // offset_for_top_to_bottom_field
		for remaining := reader.ReadExpGolomb(); remaining > 0 && !reader.HasOverrun(); remaining-- {
			reader.ReadExpGolomb() // offset_for_ref_frame
		}
	}
}
