// Package red parses and builds redundant payloads (RFC 2198). Audio packets
// repeat earlier frames in them. Video packets have only a primary block, whose
// payload type distinguishes media from ULPFEC.
package red

import (
	"encoding/binary"
	"errors"
)

// Sizes of the block headers, and limits of a redundant block's fields.
const (
	PrimaryHeaderSize   = 1
	RedundantHeaderSize = 4
	MaxBlockSize        = 1<<10 - 1
	MaxTimestampOffset  = 1<<14 - 1
)

const followFlag = 0x80

// ErrTruncated is the error for a payload that is shorter than its block headers require.
var ErrTruncated = errors.New("RED payload is shorter than its block headers require")

// Block is one encoding in a payload.
type Block struct {
	PayloadType uint8
	// TimestampOffset is subtracted from the packet's timestamp; it is 0 for the primary block.
	TimestampOffset uint16
	Data            []byte
}

// ParseBlocks appends the blocks of payload to blocks. The last is the primary.
func ParseBlocks(blocks []Block, payload []byte) ([]Block, error) {
	primaryOffset := 0
	for primaryOffset < len(payload) && payload[primaryOffset]&followFlag != 0 {
		primaryOffset += RedundantHeaderSize
	}
	if primaryOffset >= len(payload) {
		return nil, ErrTruncated
	}
	data := payload[primaryOffset+PrimaryHeaderSize:]
	for offset := 0; offset < primaryOffset; offset += RedundantHeaderSize {
		header := binary.BigEndian.Uint32(payload[offset:])
		size := int(header & MaxBlockSize)
		if size > len(data) {
			return nil, ErrTruncated
		}
		blocks = append(blocks, Block{payload[offset] &^ followFlag, uint16(header >> 10 & MaxTimestampOffset), data[:size]})
		data = data[size:]
	}
	return append(blocks, Block{PayloadType: payload[primaryOffset], Data: data}), nil
}

// AppendPrefix appends everything that precedes the primary block's data: the
// headers, and the redundant blocks, oldest first. Each redundant block is
// within MaxBlockSize and MaxTimestampOffset. Video has none.
func AppendPrefix(buffer []byte, primaryPayloadType uint8, redundant ...Block) []byte {
	for _, block := range redundant {
		buffer = binary.BigEndian.AppendUint32(buffer,
			uint32(followFlag|block.PayloadType)<<24|uint32(block.TimestampOffset)<<10|uint32(len(block.Data)))
	}
	buffer = append(buffer, primaryPayloadType)
	for _, block := range redundant {
		buffer = append(buffer, block.Data...)
	}
	return buffer
}

// ParseVideo returns the only block of a video payload. Like libwebrtc, it
// reports false for a payload with redundant blocks.
func ParseVideo(payload []byte) (payloadType uint8, data []byte, isValid bool) {
	if len(payload) == 0 || payload[0]&followFlag != 0 {
		return 0, nil, false
	}
	return payload[0], payload[PrimaryHeaderSize:], true
}
