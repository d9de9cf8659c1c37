// Package codec names the video codecs. Its subpackages hold their RTP payload formats.
package codec

import "github.com/curvato/steadycall/internal/media/profile"

// Video is a video codec.
type Video uint8

// The video codecs. VP8 and H264 are sent as simulcast, VP9 as one scalable stream.
const (
	VP8 Video = iota
	VP9
	H264
)

var payloadTypes = [...]uint8{VP8: profile.PayloadTypeVP8, VP9: profile.PayloadTypeVP9, H264: profile.PayloadTypeH264}

// GetPayloadType returns the codec's RTP payload type.
func (v Video) GetPayloadType() uint8 { return payloadTypes[v] }

// IsSupported reports whether a receiver with the given capabilities can decode the codec.
func (v Video) IsSupported(capabilities profile.Capabilities) bool {
	return v == VP8 || v == VP9 && capabilities.HasVP9 || v == H264 && capabilities.HasH264
}

// ParsePayloadType returns the codec with the given payload type.
func ParsePayloadType(payloadType uint8) (video Video, isVideo bool) {
	for index, candidate := range payloadTypes {
		if candidate == payloadType {
			return Video(index), true
		}
	}
	return 0, false
}

// GetRTXPayloadType returns the payload type that retransmits a video or video RED
// payloadType. Package profile assigns each the next number.
func GetRTXPayloadType(payloadType uint8) uint8 { return payloadType + 1 }

// GetOriginalPayloadType inverts GetRTXPayloadType.
func GetOriginalPayloadType(rtxPayloadType uint8) uint8 { return rtxPayloadType - 1 }

// IsRTXPayloadType reports whether payloadType carries retransmissions of video.
func IsRTXPayloadType(payloadType uint8) bool {
	original := GetOriginalPayloadType(payloadType)
	_, isVideo := ParsePayloadType(original)
	return isVideo || original == profile.PayloadTypeVideoRED
}
