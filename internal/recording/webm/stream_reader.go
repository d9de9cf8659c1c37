package webm

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"
)

// The IDs of the elements that a StreamReader does not skip.
const segmentID, clusterID, clusterTimeID, simpleBlockID = 0x18538067, 0x1f43b675, 0xe7, 0xa3

// blockHeaderSize covers the track number, the relative time and the flags.
const blockHeaderSize = 4

// StreamReader reads the frames of a Matroska stream with one track and times in milliseconds. Unlike the readers of
// package ebml, it reuses a buffer, which matters for uncompressed pictures.
type StreamReader struct {
	input       *bufio.Reader
	clusterTime time.Duration
}

// NewStreamReader returns a StreamReader of input.
func NewStreamReader(input *bufio.Reader) *StreamReader { return &StreamReader{input: input} }

// readNumber returns a number of variable length, and the bit in it that marks its length.
func (r *StreamReader) readNumber() (value, marker uint64, err error) {
	first, err := r.input.ReadByte()
	if err != nil {
		return 0, 0, err
	}
	length := min(bits.LeadingZeros8(first), 7) + 1
	rest, err := r.readInteger(length - 1)
	return uint64(first)<<(8*(length-1)) | rest, 1 << (7 * length), err
}

func (r *StreamReader) readInteger(size int) (uint64, error) {
	var data [8]byte
	_, err := io.ReadFull(r.input, data[len(data)-size:])
	return binary.BigEndian.Uint64(data[:]), err
}

// ReadFrame returns the next frame's Time and Data, which may use the memory of buffer. After the last it returns io.EOF.
func (r *StreamReader) ReadFrame(buffer []byte) (Frame, error) {
	for {
		id, _, err := r.readNumber()
		if err != nil {
			return Frame{}, err
		}
		size, marker, err := r.readNumber()
		switch size &^= marker; {
		case err != nil, id == segmentID, id == clusterID:
		case size > 1<<30 || id == clusterTimeID && size > 8 || id == simpleBlockID && size < blockHeaderSize:
			err = fmt.Errorf("element %#x has the invalid size %d", id, size)
		case id == clusterTimeID:
			var millis uint64
			millis, err = r.readInteger(int(size))
			r.clusterTime = time.Duration(millis) * time.Millisecond
		case id == simpleBlockID:
			header, err := r.readInteger(blockHeaderSize)
			frame := Frame{Time: r.clusterTime + time.Duration(int16(header>>8))*time.Millisecond, Data: slices.Grow(buffer[:0], int(size))[:size-blockHeaderSize]}
			if err == nil {
				_, err = io.ReadFull(r.input, frame.Data)
			}
			return frame, err
		default:
			_, err = r.input.Discard(int(size))
		}
		if err != nil {
			return Frame{}, err
		}
	}
}
