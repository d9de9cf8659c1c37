// Package bitstream reads and writes the big-endian bit fields of codec headers.
package bitstream

import "math/bits"

// Reader reads bit fields. Past the end of its data it yields zeros and sets HasOverrun.
type Reader struct {
	data     []byte
	position int
}

// NewReader returns a Reader at the first bit of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// HasOverrun reports whether a read or skip has passed the end of the data.
func (r *Reader) HasOverrun() bool { return r.position > 8*len(r.data) }

// GetRemainingBytes returns the whole bytes that have not been read.
func (r *Reader) GetRemainingBytes() []byte { return r.data[min((r.position+7)/8, len(r.data)):] }

// SkipBits advances by count bits.
func (r *Reader) SkipBits(count int) { r.position += count }

// ReadBits returns the next count bits; count is at most 31.
func (r *Reader) ReadBits(count int) int {
	value := 0
	for count > 0 {
		available := 8 - r.position&7
		taken := min(available, count)
		value <<= taken
		if index := r.position >> 3; index < len(r.data) {
			value |= int(r.data[index]) >> (available - taken) & (1<<taken - 1)
		}
		r.position, count = r.position+taken, count-taken
	}
	return value
}

// ReadFlag returns the next bit.
func (r *Reader) ReadFlag() bool { return r.ReadBits(1) == 1 }

// ReadExpGolomb returns an unsigned exponential-Golomb code. A code beyond 30 bits counts as an overrun.
func (r *Reader) ReadExpGolomb() int {
	const maxZeroCount = 30
	for zeroCount := range maxZeroCount {
		if r.ReadFlag() {
			return 1<<zeroCount - 1 + r.ReadBits(zeroCount)
		}
	}
	r.position = 8*len(r.data) + 1
	return 0
}

// ReadNonSymmetric returns a value below valueCount in AV1's ns(n) coding.
func (r *Reader) ReadNonSymmetric(valueCount int) int {
	width := bits.Len(uint(valueCount))
	shortCount := 1<<width - valueCount
	value := r.ReadBits(width - 1)
	if value < shortCount {
		return value
	}
	return 2*value - shortCount + r.ReadBits(1)
}

// Writer appends bit fields to Buffer, and pads the last byte with zeros.
type Writer struct {
	Buffer       []byte
	freeBitCount int
}

// WriteBits appends the low count bits of value.
func (w *Writer) WriteBits(value, count int) {
	for index := count - 1; index >= 0; index-- {
		if w.freeBitCount == 0 {
			w.Buffer, w.freeBitCount = append(w.Buffer, 0), 8
		}
		w.freeBitCount--
		w.Buffer[len(w.Buffer)-1] |= byte(value>>index&1) << w.freeBitCount
	}
}

// WriteFlag appends one bit.
func (w *Writer) WriteFlag(isSet bool) { w.WriteBits(int(SelectFlag(isSet, 1)), 1) }

// SelectFlag returns flag if isSet, and otherwise 0.
func SelectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}
