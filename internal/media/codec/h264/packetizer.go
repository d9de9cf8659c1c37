package h264

import (
	"bytes"
	"encoding/binary"
)

// cutUnit returns the first NAL unit of Annex B data, or nil, and the data after it.
func cutUnit(data []byte) (unit, rest []byte) {
	shortStartCode := []byte(startCode[1:])
	for {
		start := bytes.Index(data, shortStartCode)
		if start < 0 {
			return nil, nil
		}
		data = data[start+len(shortStartCode):]
		unit, rest = data, nil
		if end := bytes.Index(data, shortStartCode); end >= 0 {
			unit, rest = data[:end], data[end:]
		}
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			return unit, rest
		}
	}
}

// Packetizer cuts an access unit into RTP payloads. It aggregates small NAL
// units, and fragments a large one into payloads of one size but for the last.
type Packetizer struct {
	maxSize int
	// unit is the next NAL unit, of which the bytes before offset have been sent.
	unit, rest []byte
	offset     int
}

// NewPacketizer returns a Packetizer for an access unit in Annex B form, with payloads of at most maxSize bytes.
func NewPacketizer(accessUnit []byte, maxSize int) Packetizer {
	unit, rest := cutUnit(accessUnit)
	return Packetizer{maxSize: maxSize, unit: unit, rest: rest}
}

// HasPayload reports whether AppendPayload has another payload.
func (p *Packetizer) HasPayload() bool { return p.unit != nil }

// AppendPayload appends the next payload to buffer.
func (p *Packetizer) AppendPayload(buffer []byte) []byte {
	if len(p.unit) > p.maxSize {
		return p.appendFragment(buffer)
	}
	first := p.takeUnit()
	size := 1 + aggregateSizeBytes + len(first)
	if !p.canAggregate(size) {
		return append(buffer, first...)
	}
	start := len(buffer)
	buffer = append(buffer, unitSTAPA)
	for unit := first; ; unit = p.takeUnit() {
		buffer[start] = max(buffer[start], unit[0]&referenceMask|unitSTAPA)
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(unit))), unit...)
		if !p.canAggregate(len(buffer) - start) {
			return buffer
		}
	}
}

func (p *Packetizer) canAggregate(usedSize int) bool {
	return p.unit != nil && usedSize+aggregateSizeBytes+len(p.unit) <= p.maxSize
}

func (p *Packetizer) takeUnit() []byte {
	unit := p.unit
	p.unit, p.rest = cutUnit(p.rest)
	p.offset = 0
	return unit
}

func (p *Packetizer) appendFragment(buffer []byte) []byte {
	header, body := p.unit[0], p.unit[1:]
	capacity := p.maxSize - fragmentHeaderSize
	fragmentCount := (len(body) + capacity - 1) / capacity
	start, flags := p.offset, header&unitTypeMask
	end := min(start+(len(body)+fragmentCount-1)/fragmentCount, len(body))
	p.offset = end
	if start == 0 {
		flags |= fragmentStartFlag
	}
	if end == len(body) {
		flags |= fragmentEndFlag
		p.takeUnit()
	}
	return append(append(buffer, header&^unitTypeMask|unitFUA, flags), body[start:end]...)
}
