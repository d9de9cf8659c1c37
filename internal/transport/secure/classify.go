package secure

// PacketKind is the protocol of a datagram on a media port.
type PacketKind uint8

// The protocols that share a media port.
const (
	PacketUnknown PacketKind = iota
	PacketSTUN
	PacketDTLS
	PacketRTP
	PacketRTCP
)

// minPacketSize is the size of an RTP header, the shortest of the protocols' headers.
const minPacketSize = 12

// ClassifyPacket demultiplexes a datagram by RFC 7983 and RFC 5761.
func ClassifyPacket(packet []byte) PacketKind {
	if len(packet) < minPacketSize {
		return PacketUnknown
	}
	switch first := packet[0]; {
	case first>>6 == 2 && packet[1] >= 192 && packet[1] <= 223:
		return PacketRTCP
	case first>>6 == 2:
		return PacketRTP
	case first <= 3:
		return PacketSTUN
	case first >= 20 && first <= 63:
		return PacketDTLS
	default:
		return PacketUnknown
	}
}
