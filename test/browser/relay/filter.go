package main

import (
	"github.com/pion/rtp"

	"github.com/curvato/steadycall/internal/media/profile"
)

// frameFilter selects the VP8 frames whose RTP timestamp leaves Remainder when divided by Modulus.
// It excludes those with a CSRC, and so all keyframes.
type frameFilter struct {
	Modulus     uint32 `json:"modulus"`
	Remainder   uint32 `json:"remainder"`
	DelayMillis int64  `json:"delayMs"`
}

func (f *frameFilter) matchPacket(packet []byte) bool {
	var header rtp.Header
	if _, err := header.Unmarshal(packet); err != nil || header.Version != 2 || f.Modulus == 0 {
		return false
	}
	isVP8 := header.PayloadType == profile.PayloadTypeVP8 || header.PayloadType == profile.PayloadTypeVP8RTX
	return isVP8 && len(header.CSRC) == 0 && header.Timestamp%f.Modulus == f.Remainder
}
