// Package parity is an erasure code across the fallback streams of one receiver.
//
// A fallback stream has one small packet for each frame, so a code within the stream could only repeat it. A parity
// packet instead combines the recent base-layer frames of all streams, and any n parity packets that cover n lost
// frames restore them. Package erasure has the arithmetic.
// docs/protocol.md has the format, and journal/fallback-parity.md the measurements.
package parity

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/curvato/steadycall/internal/media/erasure"
)

const (
	// MaxFrameSize bounds a protected frame, because a parity packet is as long as the longest frame in it.
	MaxFrameSize = 512
	// MaxFrameCount bounds the frames of one parity packet.
	MaxFrameCount = 64

	// slotKeyCount covers profile.MaxFallbackSlots consecutive slots.
	slotKeyCount     = 16
	packetHeaderSize = 2
	symbolHeaderSize = 13
)

// FrameID names a base-layer frame among the recent ones of a receiver.
type FrameID uint8

// NewFrameID takes the number of a fallback slot, and a timestamp from LabelTimestamp.
func NewFrameID(slot int, timestamp uint32) FrameID {
	return FrameID(slot%slotKeyCount*baseIndexCount) | FrameID(timestamp>>baseIndexShift%baseIndexCount)
}

// GetSlot returns the number of the frame's slot.
func (id FrameID) GetSlot(firstFallbackSlot int) int {
	return firstFallbackSlot + (int(id/baseIndexCount)-firstFallbackSlot)&(slotKeyCount-1)
}

// Frame is a base-layer VP8 frame of one RTP packet, and no keyframe.
type Frame struct {
	ID        FrameID
	Timestamp uint32
	Sequence  uint16
	PictureID uint16
	TL0Index  uint8
	Data      []byte
}

// appendSymbol appends the bytes that represent f in the code.
func (f *Frame) appendSymbol(symbol []byte) []byte {
	symbol = binary.BigEndian.AppendUint32(symbol, f.Timestamp)
	for _, field := range [...]uint16{uint16(len(f.Data)), f.computeChecksum(), f.Sequence, f.PictureID} {
		symbol = binary.BigEndian.AppendUint16(symbol, field)
	}
	return append(append(symbol, f.TL0Index), f.Data...)
}

// parseSymbol reports false if the symbol was solved with another frame than the encoder meant by some FrameID.
func (f *Frame) parseSymbol(symbol []byte) bool {
	end := symbolHeaderSize + int(binary.BigEndian.Uint16(symbol[4:]))
	if end == symbolHeaderSize || end > len(symbol) {
		return false
	}
	f.Timestamp, f.Data = binary.BigEndian.Uint32(symbol), symbol[symbolHeaderSize:end]
	f.Sequence, f.PictureID = binary.BigEndian.Uint16(symbol[8:]), binary.BigEndian.Uint16(symbol[10:])
	f.TL0Index = symbol[12]
	return binary.BigEndian.Uint16(symbol[6:]) == f.computeChecksum()
}

func (f *Frame) computeChecksum() uint16 { return uint16(crc32.ChecksumIEEE(f.Data) + f.Timestamp) }

// Encoder makes the parity packets of one receiver. The zero value is ready to use.
type Encoder struct{ row uint8 }

// AppendPayload appends a parity packet that covers 1 to MaxFrameCount frames with distinct IDs. Its length is even,
// which distinguishes it from a beacon.
func (e *Encoder) AppendPayload(buffer []byte, frames []Frame) []byte {
	e.row++
	for slices.ContainsFunc(frames, func(f Frame) bool { return uint8(f.ID) == e.row }) {
		e.row++
	}
	buffer = append(buffer, e.row, uint8(len(frames)))
	symbolSize := 0
	for index := range frames {
		buffer = append(buffer, uint8(frames[index].ID))
		symbolSize = max(symbolSize, symbolHeaderSize+len(frames[index].Data))
	}
	start := len(buffer)
	buffer = append(buffer, make([]byte, symbolSize+(len(frames)+symbolSize)%2)...)
	var storage [symbolHeaderSize + MaxFrameSize]byte
	for index := range frames {
		erasure.AddMultiple(buffer[start:], frames[index].appendSymbol(storage[:0]), erasure.GetCoefficient(e.row, uint8(frames[index].ID)))
	}
	return buffer
}
