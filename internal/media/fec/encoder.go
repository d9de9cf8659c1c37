package fec

import (
	"encoding/binary"
	"math/bits"

	"github.com/curvato/steadycall/internal/media/rtppacket"
)

type mediaPacket struct {
	// prefixStart and prefixEnd locate the protected header in Encoder.prefixes.
	prefixStart, prefixEnd int
	payload                []byte
	sequenceOffset         int
}

// Encoder builds the repair packets of one group of media packets. The zero value is an empty group.
type Encoder struct {
	packets      []mediaPacket
	prefixes     []byte
	baseSequence uint16
}

// Reset empties the group.
func (e *Encoder) Reset() {
	clear(e.packets)
	e.packets, e.prefixes = e.packets[:0], e.prefixes[:0]
}

// GetMediaCount returns the number of packets in the group.
func (e *Encoder) GetMediaCount() int { return len(e.packets) }

// AddPacket adds the RED packet header + payload, exactly as it is sent. header
// extends at least through the RED header and is copied; payload must stay
// unchanged until Reset. Sequence numbers must ascend and may have gaps.
// AddPacket reports false, and adds nothing, if header is malformed or the
// group would span more than MaxMediaCount sequence numbers.
func (e *Encoder) AddPacket(header, payload []byte) bool {
	prefixes, err := appendProtected(e.prefixes, header)
	if err != nil {
		return false
	}
	sequence := binary.BigEndian.Uint16(header[2:])
	if len(e.packets) == 0 {
		e.baseSequence = sequence
	}
	offset := int(sequence - e.baseSequence)
	if offset >= MaxMediaCount {
		return false
	}
	e.packets = append(e.packets, mediaPacket{len(e.prefixes), len(prefixes), payload, offset})
	e.prefixes = prefixes
	return true
}

func (e *Encoder) getSizes(mask uint64) (headerSize, bodySize int) {
	headerSize = maskOffset + shortMaskBits/8
	for ; mask != 0; mask &= mask - 1 {
		packet := &e.packets[bits.TrailingZeros64(mask)]
		bodySize = max(bodySize, packet.prefixEnd-packet.prefixStart+len(packet.payload)-rtppacket.FixedHeaderSize)
		if packet.sequenceOffset >= shortMaskBits {
			headerSize = MaxHeaderSize
		}
	}
	return headerSize, bodySize
}

// AppendRepair appends the FEC payload with the given index, out of repairCount
// for a group that is not empty. The caller has appended an RTP header with the
// last media packet's timestamp and no marker, and a RED header with profile.PayloadTypeULPFEC.
func (e *Encoder) AppendRepair(buffer []byte, index, repairCount int) []byte {
	mask := getMask(len(e.packets), repairCount, index)
	headerSize, bodySize := e.getSizes(mask)
	start := len(buffer)
	buffer = appendZeros(buffer, headerSize+bodySize)
	header, body := buffer[start:start+headerSize], buffer[start+headerSize:]
	for ; mask != 0; mask &= mask - 1 {
		packet := &e.packets[bits.TrailingZeros64(mask)]
		xorPacket(header, body, e.prefixes[packet.prefixStart:packet.prefixEnd], packet.payload)
		header[maskOffset+packet.sequenceOffset/8] |= 0x80 >> (packet.sequenceOffset % 8)
	}
	header[0] &= 0x3f
	if headerSize == MaxHeaderSize {
		header[0] |= longMaskFlag
	}
	binary.BigEndian.PutUint16(header[sequenceBaseOffset:], e.baseSequence)
	binary.BigEndian.PutUint16(header[protectionLengthOffset:], uint16(bodySize))
	return buffer
}
