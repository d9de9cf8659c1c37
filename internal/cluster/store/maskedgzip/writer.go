// Package maskedgzip compresses the store's traffic without letting its size reveal what users have written.
//
// An ordinary compressor shortens a name that repeats an earlier one, so whoever chooses a name and watches the size can guess
// the others. This one searches for repetitions only in a copy in which every string is masked, and uses the fixed codes of
// RFC 1951. So a string costs 8 bits for each byte, and 9 for one above 143, whatever else the stream contains.
package maskedgzip

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/bits"
)

const (
	windowBytes                    = 32 << 10
	minMatchLength, maxMatchLength = 6, 257
	// maxCandidateCount earlier positions are compared. More find longer matches, and cost CPU.
	maxCandidateCount = 24
	hashBits          = 14
	// maxPendingBytes makes a Write flush.
	maxPendingBytes = 1 << 20
	endOfBlock      = 256
	gzipHeader      = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
)

// Writer writes an endless gzip stream, which has no trailer.
type Writer struct {
	output  io.Writer
	pending []byte
	// mask is the masked end of the stream, from the position maskStart.
	mask      []byte
	maskStart int
	// latestPositions is by hash, and previousPositions by position. Each value is a position in the stream, plus one.
	latestPositions   [1 << hashBits]int
	previousPositions [windowBytes]int
	encoded           []byte
	// bitBuffer holds bitCount bits that follow encoded.
	bitBuffer, bitCount uint
	err                 error
}

// NewWriter returns a Writer that writes to output at each Flush.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output, encoded: []byte(gzipHeader)} }

// Write implements io.Writer. It returns the error of any earlier Flush.
func (w *Writer) Write(data []byte) (int, error) {
	if len(w.pending) >= maxPendingBytes {
		_ = w.Flush()
	}
	if w.err != nil {
		return 0, w.err
	}
	w.pending = append(w.pending, data...)
	return len(data), nil
}

// Flush writes everything so far in a form that a reader can decode at once.
func (w *Writer) Flush() error {
	if w.err != nil {
		return w.err
	}
	if excess := len(w.mask) - windowBytes; excess > windowBytes {
		w.mask, w.maskStart = w.mask[:copy(w.mask, w.mask[excess:])], w.maskStart+excess
	}
	start := len(w.mask)
	w.mask = appendMask(w.mask, w.pending)
	w.writeBits(0b010, 3) // A block with the fixed codes.
	for index := start; index < len(w.mask); {
		length, distance := w.findMatch(index)
		if length < minMatchLength {
			length = 1
			w.writeSymbol(uint(w.pending[index-start]))
		} else {
			w.writeMatch(uint(length), uint(distance))
		}
		for end := index + length; index < end; index++ {
			w.recordPosition(index)
		}
	}
	w.writeSymbol(endOfBlock)
	w.writeBits(0, 3) // An empty stored block, which starts at a whole byte.
	w.writeBits(0, -w.bitCount%8)
	_, w.err = w.output.Write(append(w.encoded, 0, 0, 0xff, 0xff))
	w.pending, w.encoded = w.pending[:0], w.encoded[:0]
	return w.err
}

func (w *Writer) hashAt(index int) (hash uint32, isPublic bool) {
	if index+4 > len(w.mask) || bytes.IndexByte(w.mask[index:index+4], masked) >= 0 {
		return 0, false
	}
	return binary.LittleEndian.Uint32(w.mask[index:]) * 0x9e3779b1 >> (32 - hashBits), true
}

func (w *Writer) recordPosition(index int) {
	if hash, isPublic := w.hashAt(index); isPublic {
		position := w.maskStart + index
		w.previousPositions[position%windowBytes], w.latestPositions[hash] = w.latestPositions[hash], position+1
	}
}

// findMatch returns the longest earlier repetition of the public bytes from index of the mask.
func (w *Writer) findMatch(index int) (bestLength, bestDistance int) {
	hash, isPublic := w.hashAt(index)
	if !isPublic {
		return 0, 0
	}
	text := w.mask[index:min(index+maxMatchLength, len(w.mask))]
	text, _, _ = bytes.Cut(text, []byte{masked})
	position := w.latestPositions[hash] - 1
	for range maxCandidateCount {
		distance := w.maskStart + index - position
		if position < 0 || distance > windowBytes || bestLength == len(text) {
			break
		}
		earlier, length := w.mask[index-distance:], 0
		for length < len(text) && earlier[length] == text[length] {
			length++
		}
		if length > bestLength {
			bestLength, bestDistance = length, distance
		}
		position = w.previousPositions[position%windowBytes] - 1
	}
	return bestLength, bestDistance
}

// writeMatch follows section 3.2.5 of RFC 1951, in which each code but the first few stands for a range of values.
func (w *Writer) writeMatch(length, distance uint) {
	code, extraBitCount := encodeRange(length-3, 2)
	w.writeSymbol(endOfBlock + 1 + code)
	w.writeBits(length-3, extraBitCount)
	code, extraBitCount = encodeRange(distance-1, 1)
	w.writeCode(code, 5)
	w.writeBits(distance-1, extraBitCount)
}

// encodeRange divides each power of two into 1<<precision codes. The lowest extraBitCount bits of value follow the code.
func encodeRange(value, precision uint) (code, extraBitCount uint) {
	extraBitCount = max(uint(bits.Len(value)), precision+1) - precision - 1
	return extraBitCount<<precision + value>>extraBitCount, extraBitCount
}

// writeSymbol follows section 3.2.6 of RFC 1951.
func (w *Writer) writeSymbol(symbol uint) {
	switch {
	case symbol < 144:
		w.writeCode(0x30+symbol, 8)
	case symbol < 256:
		w.writeCode(0x190+symbol-144, 9)
	case symbol < 280:
		w.writeCode(symbol-256, 7)
	default:
		w.writeCode(0xc0+symbol-280, 8)
	}
}

// writeCode starts with the highest bit, and writeBits with the lowest.
func (w *Writer) writeCode(code, bitCount uint) {
	w.writeBits(uint(bits.Reverse16(uint16(code)))>>(16-bitCount), bitCount)
}

func (w *Writer) writeBits(value, bitCount uint) {
	w.bitBuffer |= value & (1<<bitCount - 1) << w.bitCount
	for w.bitCount += bitCount; w.bitCount >= 8; w.bitCount -= 8 {
		w.encoded, w.bitBuffer = append(w.encoded, byte(w.bitBuffer)), w.bitBuffer>>8
	}
}
