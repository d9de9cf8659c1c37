package twcc

import (
	"encoding/binary"
	"slices"
)

// status is a packet status symbol. Its value is the size of the packet's receive delta.
type status uint8

const (
	statusLost status = iota
	statusSmallDelta
	statusLargeDelta
	statusReserved
)

// chunk is a packet status chunk: a run of one symbol, or a vector of one-bit or two-bit symbols.
type chunk uint16

const (
	vectorFlag         chunk = 0x8000
	twoBitFlag         chunk = 0x4000
	runLengthBits            = 13
	oneBitVectorLength       = 14
	twoBitVectorLength       = 7
)

func (c chunk) getLength() int {
	switch {
	case c&vectorFlag == 0:
		return int(c & (1<<runLengthBits - 1))
	case c&twoBitFlag == 0:
		return oneBitVectorLength
	default:
		return twoBitVectorLength
	}
}

func (c chunk) getStatus(index int) status {
	switch {
	case c&vectorFlag == 0:
		return status(c >> runLengthBits)
	case c&twoBitFlag == 0:
		return status(c >> (oneBitVectorLength - 1 - index) & 1)
	default:
		return status(c >> (2 * (twoBitVectorLength - 1 - index)) & 3)
	}
}

// appendChunks encodes statuses. Every chunk but the last holds at least twoBitVectorLength of them.
func appendChunks(buffer []byte, statuses []status) []byte {
	for len(statuses) > 0 {
		runLength := 1
		for runLength < len(statuses) && statuses[runLength] == statuses[0] {
			runLength++
		}
		vector := statuses[:min(len(statuses), oneBitVectorLength)]
		encoded := chunk(statuses[0])<<runLengthBits | chunk(runLength)
		if runLength < len(vector) {
			symbolBits := 1
			encoded = vectorFlag
			if slices.Contains(vector, statusLargeDelta) {
				symbolBits, encoded = 2, vectorFlag|twoBitFlag
				vector = vector[:min(len(vector), twoBitVectorLength)]
			}
			for index, symbol := range vector {
				encoded |= chunk(symbol) << (oneBitVectorLength - symbolBits*(index+1))
			}
		}
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(encoded))
		statuses = statuses[min(len(statuses), encoded.getLength()):]
	}
	return buffer
}
