package rtppacket

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
)

// PlayoutDelayUnit is the unit of Header.MinPlayoutDelay and Header.MaxPlayoutDelay.
const PlayoutDelayUnit = 10 * time.Millisecond

// Extension block formats of RFC 8285.
const (
	oneByteProfile      = 0xbede
	twoByteProfile      = 0x1000
	oneByteTerminatorID = 15
	maxOneByteValueSize = 16
)

// HasExtension reports whether the extension with the given profile ID is present.
func (h *Header) HasExtension(id int) bool { return h.Extensions&(1<<id) != 0 }

// AddExtension makes Append write the extension with the given profile ID from its fields.
func (h *Header) AddExtension(id int) { h.Extensions |= 1 << id }

// RemoveExtension makes Append omit the extension with the given profile ID.
func (h *Header) RemoveExtension(id int) { h.Extensions &^= 1 << id }

// headerLayout locates the variable parts of an RTP header.
type headerLayout struct {
	headerSize int
	// extensions holds the elements that readExtension has not returned yet.
	extensions []byte
	isTwoByte  bool
}

func parseLayout(data []byte) (headerLayout, error) {
	if len(data) < FixedHeaderSize {
		return headerLayout{}, ErrTruncated
	}
	if data[0]>>6 != version {
		return headerLayout{}, ErrVersion
	}
	start := FixedHeaderSize + 4*int(data[0]&0x0f)
	if data[0]&extensionBit == 0 && start <= len(data) {
		return headerLayout{headerSize: start}, nil
	}
	if start+4 > len(data) {
		return headerLayout{}, ErrTruncated
	}
	end := start + 4 + 4*int(binary.BigEndian.Uint16(data[start+2:]))
	if end > len(data) {
		return headerLayout{}, ErrTruncated
	}
	format := binary.BigEndian.Uint16(data[start:])
	layout := headerLayout{headerSize: end, isTwoByte: format&0xfff0 == twoByteProfile}
	if layout.isTwoByte || format == oneByteProfile {
		layout.extensions = data[start+4 : end]
	}
	return layout, nil
}

// readExtension returns the next element, or ID 0 at the end or at a truncated element.
func (l *headerLayout) readExtension() (id int, value []byte) {
	data := l.extensions
	for len(data) > 0 && data[0] == 0 {
		data = data[1:]
	}
	if len(data) < 2 {
		return 0, nil
	}
	id, start, end := int(data[0]>>4), 1, 2+int(data[0]&0x0f)
	if l.isTwoByte {
		id, start, end = int(data[0]), 2, 2+int(data[1])
	} else if id == oneByteTerminatorID {
		return 0, nil
	}
	if end > len(data) {
		return 0, nil
	}
	l.extensions = data[end:]
	return id, data[start:end]
}

func (h *Header) parseExtension(id int, value []byte) {
	isValid := true
	switch size := len(value); {
	case id == profile.ExtensionTransportSequence && size == 2:
		h.TransportSequence = binary.BigEndian.Uint16(value)
	case id == profile.ExtensionEstimate && size == 4:
		h.Estimate, h.SendTimeMillis = binary.BigEndian.Uint16(value), binary.BigEndian.Uint16(value[2:])
	case id == profile.ExtensionCapture && size == 4:
		h.IsScreen, h.AgeMillis = value[0]&0x80 != 0, int16(binary.BigEndian.Uint16(value)<<1)>>1
		h.SendTimeMillis = binary.BigEndian.Uint16(value[2:])
	case id == profile.ExtensionAudioLevel && size == 1:
		h.IsVoice, h.AudioLevel = value[0]&0x80 != 0, value[0]&0x7f
	case id == profile.ExtensionPlayoutDelay && size == 3:
		delays := ReadUint24(value)
		h.MinPlayoutDelay, h.MaxPlayoutDelay = uint16(delays>>12), uint16(delays&0xfff)
	case id == profile.ExtensionAbsoluteSendTime && size == 3:
		h.AbsoluteSendTime = ReadUint24(value)
	case id == profile.ExtensionDependencyDescriptor && size > 0:
		h.DependencyDescriptor = value
	case id == profile.ExtensionCached && size == 1:
	case id == profile.ExtensionMID:
		isValid = parseDecimal(value, &h.MID)
	case id == profile.ExtensionRID:
		isValid = parseDecimal(value, &h.RID)
	case id == profile.ExtensionRepairedRID:
		isValid = parseDecimal(value, &h.RepairedRID)
	default:
		isValid = false
	}
	if isValid {
		h.AddExtension(id)
	}
}

func (h *Header) appendExtensions(buffer []byte) []byte {
	isTwoByte := h.HasExtension(profile.ExtensionDependencyDescriptor) &&
		len(h.DependencyDescriptor) > maxOneByteValueSize
	format := uint32(oneByteProfile)
	if isTwoByte {
		format = twoByteProfile
	}
	buffer = binary.BigEndian.AppendUint32(buffer, format<<16)
	start := len(buffer)
	for remaining := h.Extensions; remaining != 0; remaining &= remaining - 1 {
		id := bits.TrailingZeros16(remaining)
		if isTwoByte {
			buffer = append(buffer, byte(id))
		}
		sizeIndex := len(buffer)
		buffer = h.appendExtensionValue(append(buffer, 0), id)
		size := len(buffer) - sizeIndex - 1
		if !isTwoByte {
			size = id<<4 | (size - 1)
		}
		buffer[sizeIndex] = byte(size)
	}
	for (len(buffer)-start)%4 != 0 {
		buffer = append(buffer, 0)
	}
	binary.BigEndian.PutUint16(buffer[start-2:], uint16((len(buffer)-start)/4))
	return buffer
}

func (h *Header) appendExtensionValue(buffer []byte, id int) []byte {
	switch id {
	case profile.ExtensionTransportSequence:
		return binary.BigEndian.AppendUint16(buffer, h.TransportSequence)
	case profile.ExtensionEstimate:
		return binary.BigEndian.AppendUint32(buffer, uint32(h.Estimate)<<16|uint32(h.SendTimeMillis))
	case profile.ExtensionCapture:
		value := uint32(h.AgeMillis&0x7fff)<<16 | uint32(h.SendTimeMillis)
		if h.IsScreen {
			value |= 1 << 31
		}
		return binary.BigEndian.AppendUint32(buffer, value)
	case profile.ExtensionAudioLevel:
		if h.IsVoice {
			return append(buffer, 0x80|h.AudioLevel)
		}
		return append(buffer, h.AudioLevel)
	case profile.ExtensionPlayoutDelay:
		return AppendUint24(buffer, uint32(h.MinPlayoutDelay)<<12|uint32(h.MaxPlayoutDelay))
	case profile.ExtensionAbsoluteSendTime:
		return AppendUint24(buffer, h.AbsoluteSendTime)
	case profile.ExtensionDependencyDescriptor:
		return append(buffer, h.DependencyDescriptor...)
	case profile.ExtensionCached:
		return append(buffer, 0)
	case profile.ExtensionMID:
		return appendDecimal(buffer, h.MID)
	case profile.ExtensionRID:
		return appendDecimal(buffer, h.RID)
	case profile.ExtensionRepairedRID:
		return appendDecimal(buffer, h.RepairedRID)
	}
	panic("rtppacket: Header.Extensions contains an ID that package profile does not define")
}

// ClearMutableExtensions zeroes the extension values that libwebrtc excludes
// from FEC protection. It leaves data unchanged unless it starts with a valid RTP header.
func ClearMutableExtensions(data []byte) {
	layout, _ := parseLayout(data)
	for id, value := layout.readExtension(); id != 0; id, value = layout.readExtension() {
		if id == profile.ExtensionTransportSequence || id == profile.ExtensionAbsoluteSendTime {
			clear(value)
		}
	}
}

// GetHeaderSize returns the size of the RTP header that data starts with.
func GetHeaderSize(data []byte) (int, error) {
	layout, err := parseLayout(data)
	return layout.headerSize, err
}

// parseDecimal stores the value of one or two digits, and leaves result unchanged for any other text.
func parseDecimal(text []byte, result *uint8) (isValid bool) {
	var value uint8
	for index, character := range text {
		if index == 2 || character < '0' || character > '9' {
			return false
		}
		value = 10*value + character - '0'
	}
	if len(text) > 0 {
		*result = value
	}
	return len(text) > 0
}

func appendDecimal(buffer []byte, value uint8) []byte {
	if value >= 10 {
		buffer = append(buffer, '0'+value/10)
	}
	return append(buffer, '0'+value%10)
}

// ReadUint24 reads a big-endian 24-bit value.
func ReadUint24(data []byte) uint32 {
	return uint32(data[0])<<16 | uint32(data[1])<<8 | uint32(data[2])
}

// AppendUint24 appends the low 24 bits of value in big-endian order.
func AppendUint24(buffer []byte, value uint32) []byte {
	return append(buffer, byte(value>>16), byte(value>>8), byte(value))
}
