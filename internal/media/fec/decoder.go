package fec

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/curvato/steadycall/internal/media/rtppacket"
)

const (
	// mediaCapacity holds a full group and the packets that reordering puts
	// before its repair packets. Each entry keeps a packet buffer.
	mediaCapacity = 64
	// maxPendingRepairs bounds the repair packets that wait for more input.
	maxPendingRepairs = MaxMediaCount
)

type storedPacket struct {
	sequence int64
	data     []byte
}

type repairPacket struct {
	baseSequence int64
	// mask has bit i set if the packet covers baseSequence + i.
	mask       uint64
	headerSize int
	data       []byte
}

// Decoder recovers the lost media packets of one SSRC. The zero value is ready to use.
type Decoder struct {
	sequences rtppacket.Unwrapper
	media     [mediaCapacity]storedPacket
	// repairs keeps the buffers of removed entries beyond its length.
	repairs []repairPacket
	ssrc    uint32
}

// AddMedia copies a whole RED media packet that arrived on the SSRC itself. As
// in libwebrtc, a retransmission is not passed: its header may differ from the original's.
func (d *Decoder) AddMedia(packet []byte) error {
	if len(packet) < rtppacket.FixedHeaderSize {
		return ErrMalformed
	}
	sequence := d.sequences.UnwrapSequence(binary.BigEndian.Uint16(packet[2:]))
	stored := d.getEntry(sequence)
	if stored.sequence >= sequence {
		return nil
	}
	data, err := appendProtected(stored.data[:0], packet)
	if err == nil {
		*stored = storedPacket{sequence, data}
	}
	return err
}

// AddRepair copies the FEC payload, which follows the RED header, of a packet with the given header.
func (d *Decoder) AddRepair(header *rtppacket.Header, payload []byte) error {
	headerSize := maskOffset + shortMaskBits/8
	if len(payload) > 0 && payload[0]&longMaskFlag != 0 {
		headerSize = MaxHeaderSize
	}
	if len(payload) < headerSize {
		return ErrMalformed
	}
	size := headerSize + int(binary.BigEndian.Uint16(payload[protectionLengthOffset:]))
	if size > len(payload) {
		return ErrMalformed
	}
	var maskBytes [8]byte
	copy(maskBytes[:], payload[maskOffset:headerSize])
	repair := repairPacket{
		baseSequence: rtppacket.UnwrapSequence(d.sequences.UnwrapSequence(header.Sequence),
			binary.BigEndian.Uint16(payload[sequenceBaseOffset:])),
		mask:       bits.Reverse64(binary.BigEndian.Uint64(maskBytes[:])),
		headerSize: headerSize,
	}
	if d.getMissing(&repair) == 0 {
		return nil
	}
	if len(d.repairs) == maxPendingRepairs {
		d.removeRepair(0)
	}
	count := len(d.repairs)
	d.repairs = slices.Grow(d.repairs, 1)[:count+1]
	repair.data = d.repairs[count].data[:0]
	repair.data = append(repair.data, payload[:size]...)
	d.repairs[count], d.ssrc = repair, header.SSRC
	return nil
}

// RecoverPacket returns the next packet that the input so far restores, or nil.
// Call it until nil after each AddMedia and AddRepair. The packet has the
// codec's payload type, no RED header and a zero transport sequence number, and
// is valid until the next call of any method.
func (d *Decoder) RecoverPacket() []byte {
	for index := len(d.repairs) - 1; index >= 0; index-- {
		repair := &d.repairs[index]
		missing := d.getMissing(repair)
		if bits.OnesCount64(missing) > 1 {
			continue
		}
		var packet []byte
		if missing != 0 {
			packet = d.restorePacket(repair, bits.TrailingZeros64(missing))
		}
		d.removeRepair(index)
		if packet != nil {
			return packet
		}
	}
	return nil
}

func (d *Decoder) getEntry(sequence int64) *storedPacket { return &d.media[sequence&(mediaCapacity-1)] }

// getMissing returns the bits of repair.mask whose packets are absent. It
// returns 0 if repair is useless because one of them has left the media buffer.
func (d *Decoder) getMissing(repair *repairPacket) (missing uint64) {
	for mask := repair.mask; mask != 0; mask &= mask - 1 {
		sequence := repair.baseSequence + int64(bits.TrailingZeros64(mask))
		if sequence <= d.sequences.GetHighest()-mediaCapacity || sequence > d.sequences.GetHighest() {
			return 0
		}
		if d.getEntry(sequence).sequence != sequence {
			missing |= mask & -mask
		}
	}
	return missing
}

func (d *Decoder) removeRepair(index int) {
	last := len(d.repairs) - 1
	d.repairs[index], d.repairs[last] = d.repairs[last], d.repairs[index]
	d.repairs = d.repairs[:last]
}

// restorePacket consumes repair and stores its one missing packet. It returns nil if the lengths are inconsistent.
func (d *Decoder) restorePacket(repair *repairPacket, missingOffset int) []byte {
	header, body := repair.data[:repair.headerSize], repair.data[repair.headerSize:]
	for mask := repair.mask &^ (1 << missingOffset); mask != 0; mask &= mask - 1 {
		data := d.getEntry(repair.baseSequence + int64(bits.TrailingZeros64(mask))).data
		if len(data)-rtppacket.FixedHeaderSize > len(body) {
			return nil
		}
		xorPacket(header, body, data, nil)
	}
	length := int(binary.BigEndian.Uint16(header[lengthRecoveryOffset:]))
	if length > len(body) {
		return nil
	}
	sequence := repair.baseSequence + int64(missingOffset)
	stored := d.getEntry(sequence)
	stored.data = append(stored.data[:0], 0x80|header[0]&0x3f, header[1], byte(sequence>>8), byte(sequence))
	stored.data = binary.BigEndian.AppendUint32(append(stored.data, header[4:lengthRecoveryOffset]...), d.ssrc)
	stored.sequence, stored.data = sequence, append(stored.data, body[:length]...)
	return stored.data
}
