package downlink

// A packetBuffer grows between these capacities. The maximum is libwebrtc's.
const (
	minPacketCapacity = 128
	maxPacketCapacity = 2048
)

type bufferedPacket struct {
	sequence int64
	payloadHeader
	// isContinuous means that the frame's packets up to this one are present.
	isContinuous bool
	// isAssembled means that the packet's frame has left the buffer.
	isAssembled bool
	size        uint16
	data        []byte
}

// packetBuffer holds packets by sequence number until their frame is complete.
// Assembled entries stay until they are overwritten, which detects duplicates.
type packetBuffer struct {
	packets []bufferedPacket
	// Packets below obsoleteBelow precede a delivered frame, and may be overwritten.
	obsoleteBelow int64
}

func (b *packetBuffer) getEntry(sequence int64) *bufferedPacket {
	return &b.packets[sequence&int64(len(b.packets)-1)]
}

// find returns nil if the packet is absent.
func (b *packetBuffer) find(sequence int64) *bufferedPacket {
	if len(b.packets) > 0 {
		if entry := b.getEntry(sequence); entry.sequence == sequence {
			return entry
		}
	}
	return nil
}

// insertPacket stores a packet. If maxFrameBytes is not 0, it copies only that
// much of a frame's first packet. On overflow it discards every other packet.
func (b *packetBuffer) insertPacket(sequence int64, header *payloadHeader, data []byte, maxFrameBytes int) (isNew, hasOverflowed bool) {
	if b.packets == nil {
		b.packets = make([]bufferedPacket, minPacketCapacity)
	}
	entry := b.getEntry(sequence)
	if entry.sequence == sequence || entry.sequence > sequence && sequence <= b.obsoleteBelow {
		return false, false
	}
	// The other packet may be the newer one, if this is a late retransmission.
	for entry.sequence >= max(b.obsoleteBelow, 1) && len(b.packets) < maxPacketCapacity {
		b.grow()
		entry = b.getEntry(sequence)
	}
	if entry.sequence > sequence {
		return false, false
	}
	if entry.sequence > b.obsoleteBelow && !entry.isAssembled && !entry.isEmpty {
		b.obsoleteBelow, hasOverflowed = sequence, true
		clear(b.packets)
	}
	size := len(data)
	if maxFrameBytes != 0 {
		if !header.isFrameStart {
			maxFrameBytes = 0
		}
		data = data[:min(size, maxFrameBytes)]
	}
	*entry = bufferedPacket{sequence: sequence, payloadHeader: *header, size: uint16(size), data: append(entry.data[:0], data...)}
	return true, hasOverflowed
}

func (b *packetBuffer) grow() {
	old := b.packets
	b.packets = make([]bufferedPacket, 2*len(old))
	for _, packet := range old {
		if packet.sequence != 0 {
			*b.getEntry(packet.sequence) = packet
		}
	}
}

// findFrameEnd extends continuity from a new packet, and returns the last packet of its frame if that is now complete.
func (b *packetBuffer) findFrameEnd(sequence int64) *bufferedPacket {
	for packet := b.find(sequence); packet != nil && !packet.isEmpty && !packet.isAssembled; packet = b.find(packet.sequence + 1) {
		if !packet.isFrameStart {
			previous := b.find(packet.sequence - 1)
			if previous == nil || !previous.isContinuous || previous.isAssembled || previous.timestamp != packet.timestamp {
				return nil
			}
		} else if packet.sequence != sequence {
			return nil
		}
		packet.isContinuous = true
		if packet.isFrameEnd {
			return packet
		}
	}
	return nil
}

// assembleFrame moves the complete frame that ends with last into frame. It
// reports false if the frame's start has been overwritten.
func (b *packetBuffer) assembleFrame(last *bufferedPacket, frame *frame) bool {
	first := last
	for !first.isFrameStart {
		if first = b.find(first.sequence - 1); first == nil {
			return false
		}
	}
	frame.payloadHeader, frame.firstSequence, frame.lastSequence = first.payloadHeader, first.sequence, last.sequence
	frame.marker = last.marker
	frame.size, frame.data, frame.references = 0, frame.data[:0], frame.references[:0]
	for sequence := first.sequence; sequence <= last.sequence; sequence++ {
		packet := b.getEntry(sequence)
		packet.isAssembled = true
		frame.size += int(packet.size)
		frame.data = append(frame.data, packet.data...)
	}
	return true
}
