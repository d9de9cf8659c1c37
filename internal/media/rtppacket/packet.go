// Package rtppacket parses and builds the RTP and RTCP packets of a media
// session without allocating. Parsed values alias the input buffer.
package rtppacket

import (
	"encoding/binary"
	"errors"
)

// FixedHeaderSize is the size of an RTP header without CSRCs and extensions.
const FixedHeaderSize = 12

// MaxAgeMillis bounds Header.AgeMillis.
const MaxAgeMillis = 1<<14 - 1

const (
	version      = 2
	paddingBit   = 0x20
	extensionBit = 0x10
	markerBit    = 0x80
)

// Errors of the parsers.
var (
	ErrTruncated = errors.New("packet is shorter than its length fields require")
	ErrVersion   = errors.New("packet version is not 2")
	ErrPadding   = errors.New("padding size is 0 or exceeds the payload size")
)

// Header is an RTP header. An extension's fields are valid if HasExtension
// reports its ID from package profile.
type Header struct {
	SSRC      uint32
	Timestamp uint32
	// CSRC is the first contributing source, valid if HasCSRC.
	CSRC uint32
	// SecondCSRC follows CSRC unless it is 0.
	SecondCSRC  uint32
	Sequence    uint16
	PayloadType uint8
	Marker      bool
	HasCSRC     bool
	// IsScreenAudio puts a 0 before CSRC, so that a client that reads only the first does not take a screen's sound for a voice.
	IsScreenAudio bool
	// PaddingSize counts the padding bytes after the payload; see AppendPadding.
	PaddingSize uint8

	// Extensions has bit 1<<ID set for each extension that is present.
	Extensions        uint16
	TransportSequence uint16
	// Estimate is in profile.EstimateUnit. SendTimeMillis is in the same extension.
	Estimate       uint16
	SendTimeMillis uint16
	// AgeMillis, within ±MaxAgeMillis, and IsScreen share profile.ExtensionCapture with SendTimeMillis.
	AgeMillis int16
	IsScreen  bool
	// MinPlayoutDelay and MaxPlayoutDelay are 12-bit values in PlayoutDelayUnit.
	MinPlayoutDelay uint16
	MaxPlayoutDelay uint16
	// AudioLevel is in -dBov, 0 (loudest) to 127. IsVoice is in the same extension.
	AudioLevel uint8
	IsVoice    bool
	// MID, RID and RepairedRID are the values of decimal strings below 100.
	// An extension with any other string is treated as absent.
	MID         uint8
	RID         uint8
	RepairedRID uint8
	// AbsoluteSendTime is a 24-bit count of 2^-18 seconds.
	AbsoluteSendTime     uint32
	DependencyDescriptor []byte
}

// Packet is a parsed RTP packet.
type Packet struct {
	Header
	// HeaderSize is the offset of Payload in the packet.
	HeaderSize int
	// Payload excludes padding. It is empty in a padding-only packet.
	Payload []byte
}

// Parse overwrites p with the packet in data. Unknown extensions are skipped.
func (p *Packet) Parse(data []byte) error {
	if err := p.ParseHeader(data); err != nil {
		return err
	}
	if data[0]&paddingBit != 0 {
		p.PaddingSize = data[len(data)-1]
		if p.PaddingSize == 0 || int(p.PaddingSize) > len(p.Payload) {
			return ErrPadding
		}
		p.Payload = p.Payload[:len(p.Payload)-int(p.PaddingSize)]
	}
	return nil
}

// ParseHeader is Parse without the padding, so data may be an SRTP packet.
func (p *Packet) ParseHeader(data []byte) error {
	layout, err := parseLayout(data)
	if err != nil {
		return err
	}
	*p = Packet{HeaderSize: layout.headerSize, Payload: data[layout.headerSize:]}
	p.Marker = data[1]&markerBit != 0
	p.PayloadType = data[1] &^ markerBit
	p.Sequence = binary.BigEndian.Uint16(data[2:])
	p.Timestamp = binary.BigEndian.Uint32(data[4:])
	p.SSRC = binary.BigEndian.Uint32(data[8:])
	if data[0]&0x0f != 0 {
		p.HasCSRC, p.CSRC = true, binary.BigEndian.Uint32(data[FixedHeaderSize:])
		if data[0]&0x0f > 1 {
			if p.SecondCSRC = binary.BigEndian.Uint32(data[FixedHeaderSize+4:]); p.CSRC == 0 {
				p.IsScreenAudio, p.CSRC, p.SecondCSRC = true, p.SecondCSRC, 0
			}
		}
	}
	for id, value := layout.readExtension(); id != 0; id, value = layout.readExtension() {
		p.parseExtension(id, value)
	}
	return nil
}

// Append appends the header to buffer. The caller appends the payload and, if
// PaddingSize is not 0, calls AppendPadding.
func (h *Header) Append(buffer []byte) []byte {
	first, second := byte(version<<6), h.PayloadType
	if h.PaddingSize != 0 {
		first |= paddingBit
	}
	if h.Extensions != 0 {
		first |= extensionBit
	}
	if h.IsScreenAudio || h.SecondCSRC != 0 {
		first |= 2
	} else if h.HasCSRC {
		first |= 1
	}
	if h.Marker {
		second |= markerBit
	}
	buffer = append(buffer, first, second, byte(h.Sequence>>8), byte(h.Sequence))
	buffer = binary.BigEndian.AppendUint32(buffer, h.Timestamp)
	buffer = binary.BigEndian.AppendUint32(buffer, h.SSRC)
	switch {
	case h.IsScreenAudio:
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.CSRC))
	case h.SecondCSRC != 0:
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(h.CSRC)<<32|uint64(h.SecondCSRC))
	case h.HasCSRC:
		buffer = binary.BigEndian.AppendUint32(buffer, h.CSRC)
	}
	if h.Extensions != 0 {
		buffer = h.appendExtensions(buffer)
	}
	return buffer
}

// AppendPadding appends size bytes of RTP padding; size is at least 1.
func AppendPadding(buffer []byte, size uint8) []byte {
	var zeros [254]byte
	return append(append(buffer, zeros[:size-1]...), size)
}

// RTXHeaderSize is the size of the original sequence number that starts an RTX payload.
const RTXHeaderSize = 2

// UnwrapRTX restores the sequence number and payload of the original packet
// (RFC 4588), and reports false for a padding-only packet. The caller restores
// SSRC and PayloadType.
func (p *Packet) UnwrapRTX() bool {
	if len(p.Payload) < RTXHeaderSize {
		return false
	}
	p.Sequence = binary.BigEndian.Uint16(p.Payload)
	p.Payload = p.Payload[RTXHeaderSize:]
	p.HeaderSize += RTXHeaderSize
	return true
}
