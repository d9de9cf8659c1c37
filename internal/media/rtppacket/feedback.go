package rtppacket

import (
	"encoding/binary"
	"math/bits"

	"github.com/curvato/steadycall/internal/media/bwe"
)

const (
	rembIdentifier   = "REMB"
	rembMantissaBits = 18
	// maxREMBExponent saturates a REMB bitrate near 2^50, far below overflow.
	maxREMBExponent = 32
	firEntrySize    = 8
)

// AppendNACKSequences appends the sequence numbers that a NACK requests.
func (r *RTCP) AppendNACKSequences(sequences []uint16) []uint16 {
	for body := r.Body; len(body) >= 4; body = body[4:] {
		base := binary.BigEndian.Uint16(body)
		sequences = append(sequences, base)
		for mask := binary.BigEndian.Uint16(body[2:]); mask != 0; mask &= mask - 1 {
			sequences = append(sequences, base+1+uint16(bits.TrailingZeros16(mask)))
		}
	}
	return sequences
}

// AppendNACK appends a NACK for sequences, which is not empty and in ascending
// order. The packet takes at most 12 + 4*len(sequences) bytes.
func AppendNACK(buffer []byte, senderSSRC, mediaSSRC uint32, sequences []uint16) []byte {
	start := len(buffer)
	buffer = BeginFeedback(buffer, KindNACK, senderSSRC, mediaSSRC)
	for len(sequences) > 0 {
		base, mask := sequences[0], uint32(0)
		for sequences = sequences[1:]; len(sequences) > 0 && sequences[0]-base-1 < 16; sequences = sequences[1:] {
			mask |= 1 << (sequences[0] - base - 1)
		}
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(base)<<16|mask)
	}
	return FinishRTCP(buffer, start)
}

// AppendPLI appends a picture loss indication.
func AppendPLI(buffer []byte, senderSSRC, mediaSSRC uint32) []byte {
	return FinishRTCP(BeginFeedback(buffer, KindPLI, senderSSRC, mediaSSRC), len(buffer))
}

// AppendFIR appends one full intra request for all of mediaSSRCs. A sender ignores a repeated sequence.
func AppendFIR(buffer []byte, senderSSRC uint32, sequence uint8, mediaSSRCs ...uint32) []byte {
	start := len(buffer)
	buffer = BeginFeedback(buffer, KindFIR, senderSSRC, 0)
	for _, ssrc := range mediaSSRCs {
		buffer = append(binary.BigEndian.AppendUint32(buffer, ssrc), sequence, 0, 0, 0)
	}
	return FinishRTCP(buffer, start)
}

// GetFIRCount returns the number of entries of a full intra request.
func (r *RTCP) GetFIRCount() int { return len(r.Body) / firEntrySize }

// GetFIRSSRC returns the media SSRC of one entry of a full intra request.
func (r *RTCP) GetFIRSSRC(index int) uint32 {
	return binary.BigEndian.Uint32(r.Body[index*firEntrySize:])
}

// GetREMBBitrate returns the bitrate of a REMB packet.
func (r *RTCP) GetREMBBitrate() bwe.Bitrate {
	value := ReadUint24(r.Body[5:])
	return bwe.Bitrate(value&(1<<rembMantissaBits-1)) << min(value>>rembMantissaBits, maxREMBExponent)
}

// AppendREMB appends a receiver-estimated maximum bitrate. libwebrtc applies it
// to the whole transport, whichever mediaSSRCs it lists.
func AppendREMB(buffer []byte, senderSSRC uint32, bitrate bwe.Bitrate, mediaSSRCs ...uint32) []byte {
	start := len(buffer)
	buffer = append(BeginFeedback(buffer, KindREMB, senderSSRC, 0), rembIdentifier...)
	exponent := max(bits.Len64(uint64(bitrate))-rembMantissaBits, 0)
	buffer = append(buffer, byte(len(mediaSSRCs)))
	buffer = AppendUint24(buffer, uint32(exponent)<<rembMantissaBits|uint32(bitrate>>exponent))
	for _, ssrc := range mediaSSRCs {
		buffer = binary.BigEndian.AppendUint32(buffer, ssrc)
	}
	return FinishRTCP(buffer, start)
}

const chainRequestName = "SCCH"

// AppendChainRequest appends an APP packet that asks a sender to repeat its idle screen's frames since their keyframe.
func AppendChainRequest(buffer []byte, senderSSRC uint32) []byte {
	return FinishRTCP(append(BeginApplication(buffer, senderSSRC), chainRequestName...), len(buffer))
}

// IsChainRequest reports whether a packet of KindApplication is from AppendChainRequest.
func (r *RTCP) IsChainRequest() bool { return string(r.Body) == chainRequestName }
