// Package fec implements ULPFEC (RFC 5109) as libwebrtc uses it. Media and
// repair packets share one SSRC and sequence space, and both are wrapped in RED.
// A repair packet is the XOR of some media packets in their protected form:
// without the RED header, and with the mutable header extensions zeroed.
package fec

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/curvato/steadycall/internal/media/red"
	"github.com/curvato/steadycall/internal/media/rtppacket"
)

// MaxMediaCount is the span of sequence numbers that one repair packet can cover.
const MaxMediaCount = longMaskBits

// MaxHeaderSize is the largest FEC header. A repair payload is its header plus
// the longest covered packet, less that packet's 12 fixed bytes and RED header.
const MaxHeaderSize = maskOffset + longMaskBits/8

// Layout of the FEC header and the level 0 header that follows it.
const (
	sequenceBaseOffset     = 2
	lengthRecoveryOffset   = 8
	protectionLengthOffset = 10
	maskOffset             = 12
	longMaskFlag           = 0x40
	shortMaskBits          = 16
	longMaskBits           = 48
)

// ErrMalformed is the error for a packet that lacks a valid RTP, RED or FEC header.
var ErrMalformed = errors.New("FEC input has a truncated RTP, RED or FEC header")

// appendProtected appends the protected form of a RED packet, or of a prefix
// of it that includes the RED header.
func appendProtected(buffer, packet []byte) ([]byte, error) {
	headerSize, err := rtppacket.GetHeaderSize(packet)
	if err != nil {
		return buffer, ErrMalformed
	}
	payloadType, data, isValid := red.ParseVideo(packet[headerSize:])
	if !isValid {
		return buffer, ErrMalformed
	}
	start := len(buffer)
	buffer = append(buffer, packet[:headerSize]...)
	rtppacket.ClearMutableExtensions(buffer[start:])
	buffer[start+1] = buffer[start+1]&0x80 | payloadType
	return append(buffer, data...), nil
}

// xorPacket adds the protected packet prefix + suffix to the recovery fields of
// an FEC header and to body, which is at least as long as the packet less its
// fixed header. The sequence number base is left unchanged.
func xorPacket(header, body, prefix, suffix []byte) {
	const timestampOffset = 4
	header[0] ^= prefix[0]
	header[1] ^= prefix[1]
	for index := timestampOffset; index < lengthRecoveryOffset; index++ {
		header[index] ^= prefix[index]
	}
	prefix = prefix[rtppacket.FixedHeaderSize:]
	length := binary.BigEndian.Uint16(header[lengthRecoveryOffset:]) ^ uint16(len(prefix)+len(suffix))
	binary.BigEndian.PutUint16(header[lengthRecoveryOffset:], length)
	body = body[subtle.XORBytes(body, body, prefix):]
	subtle.XORBytes(body, body, suffix)
}

func appendZeros(buffer []byte, count int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, count)[:start+count]
	clear(buffer[start:])
	return buffer
}
