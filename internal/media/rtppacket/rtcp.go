package rtppacket

import "encoding/binary"

// RTCPKind is an RTCP packet type in the high byte and, for feedback, the format in the low byte.
type RTCPKind uint16

// The kinds of RTCP packet that Steadycall handles. Other values may occur.
const (
	KindSenderReport      RTCPKind = 200 << 8
	KindReceiverReport    RTCPKind = 201 << 8
	KindApplication       RTCPKind = 204 << 8
	KindNACK              RTCPKind = 205<<8 | 1
	KindTransportFeedback RTCPKind = 205<<8 | 15
	KindPLI               RTCPKind = 206<<8 | 1
	KindFIR               RTCPKind = 206<<8 | 4
	KindREMB              RTCPKind = 206<<8 | 15

	kindUnknown RTCPKind = 0
)

const rtcpHeaderSize = 4

// RTCP is one packet of a compound RTCP packet. Each accessor is valid for the
// kinds that it names; ParseRTCP has checked the sizes that they need.
type RTCP struct {
	Kind       RTCPKind
	SenderSSRC uint32
	// MediaSSRC is the subject of a NACK, PLI or transport feedback packet.
	MediaSSRC uint32
	// Body follows the SSRC fields and excludes padding.
	Body       []byte
	blockCount int
}

// ParseRTCP returns the first packet of compound and the remaining bytes:
//
//	for len(data) > 0 {
//		packet, rest, err := ParseRTCP(data)
//		...
//		data = rest
//	}
func ParseRTCP(compound []byte) (packet RTCP, rest []byte, err error) {
	if len(compound) < rtcpHeaderSize {
		return RTCP{}, nil, ErrTruncated
	}
	if compound[0]>>6 != version {
		return RTCP{}, nil, ErrVersion
	}
	size := rtcpHeaderSize + 4*int(binary.BigEndian.Uint16(compound[2:]))
	if size > len(compound) {
		return RTCP{}, nil, ErrTruncated
	}
	body := compound[rtcpHeaderSize:size]
	if compound[0]&paddingBit != 0 {
		paddingSize := int(compound[size-1])
		if paddingSize == 0 || paddingSize > len(body) {
			return RTCP{}, nil, ErrPadding
		}
		body = body[:len(body)-paddingSize]
	}
	packet.Kind = RTCPKind(compound[1]) << 8
	count := compound[0] & 0x1f
	switch packet.Kind {
	case KindSenderReport, KindReceiverReport:
		packet.blockCount = int(count)
		if len(body) < 4+packet.getBlockOffset(packet.blockCount) {
			return RTCP{}, nil, ErrTruncated
		}
		packet.SenderSSRC, packet.Body = binary.BigEndian.Uint32(body), body[4:]
	case KindApplication:
		if len(body) < 8 {
			return RTCP{}, nil, ErrTruncated
		}
		packet.SenderSSRC, packet.Body = binary.BigEndian.Uint32(body), body[4:]
	case KindNACK &^ 0xff, KindPLI &^ 0xff:
		if len(body) < 8 {
			return RTCP{}, nil, ErrTruncated
		}
		packet.Kind |= RTCPKind(count)
		packet.SenderSSRC, packet.MediaSSRC = binary.BigEndian.Uint32(body), binary.BigEndian.Uint32(body[4:])
		packet.Body = body[8:]
		if packet.Kind == KindREMB && (len(packet.Body) < 8 || string(packet.Body[:4]) != rembIdentifier) {
			packet.Kind = kindUnknown
		}
	default:
	}
	return packet, compound[size:], nil
}

// BeginFeedback appends the header of a feedback packet. The caller appends the
// body and calls FinishRTCP with the length that buffer had before.
func BeginFeedback(buffer []byte, kind RTCPKind, senderSSRC, mediaSSRC uint32) []byte {
	return binary.BigEndian.AppendUint32(beginRTCP(buffer, kind, senderSSRC), mediaSSRC)
}

// BeginApplication is BeginFeedback for a packet of KindApplication, whose body starts with a name of four bytes.
func BeginApplication(buffer []byte, senderSSRC uint32) []byte {
	return beginRTCP(buffer, KindApplication, senderSSRC)
}

func beginRTCP(buffer []byte, kind RTCPKind, senderSSRC uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, version<<6|byte(kind), byte(kind>>8), 0, 0), senderSSRC)
}

// FinishRTCP pads the packet that starts at buffer[start] with zeros to a
// multiple of four bytes and sets its length field.
func FinishRTCP(buffer []byte, start int) []byte {
	for (len(buffer)-start)%4 != 0 {
		buffer = append(buffer, 0)
	}
	binary.BigEndian.PutUint16(buffer[start+2:], uint16((len(buffer)-start)/4-1))
	return buffer
}
