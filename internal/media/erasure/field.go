package erasure

import "encoding/binary"

// fieldPolynomial defines GF(256): x^8 + x^4 + x^3 + x^2 + 1.
const fieldPolynomial = 0x11d

var inverses = buildInverses()

func buildInverses() (table [256]byte) {
	for value := 1; value < len(table); value++ {
		m := newMultiplier(byte(value))
		for m.multiplyBytes(uint64(table[value])) != 1 {
			table[value]++
		}
	}
	return table
}

// multiplier holds one factor times each power of x. Unlike a table of products, it causes no cache miss.
type multiplier [8]uint64

func newMultiplier(factor byte) (m multiplier) {
	product := uint64(factor)
	for exponent := range m {
		m[exponent], product = product, product<<1^product>>7*fieldPolynomial
	}
	return m
}

// multiplyBytes multiplies each of the eight bytes of word.
func (m *multiplier) multiplyBytes(word uint64) uint64 {
	const lowBits = 0x0101010101010101
	return (word&lowBits)*m[0] ^ (word>>1&lowBits)*m[1] ^ (word>>2&lowBits)*m[2] ^ (word>>3&lowBits)*m[3] ^
		(word>>4&lowBits)*m[4] ^ (word>>5&lowBits)*m[5] ^ (word>>6&lowBits)*m[6] ^ (word>>7&lowBits)*m[7]
}

// AddMultiple adds factor times source to target, which it extends with zeros to at least the length of source.
func AddMultiple(target, source []byte, factor byte) []byte {
	const wordSize = 8
	if missingCount := len(source) - len(target); missingCount > 0 {
		target = append(target, make([]byte, missingCount)...)
	}
	m, rest := newMultiplier(factor), target
	for ; len(source) >= wordSize; source, rest = source[wordSize:], rest[wordSize:] {
		binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)^m.multiplyBytes(binary.LittleEndian.Uint64(source)))
	}
	for index, value := range source {
		rest[index] ^= byte(m.multiplyBytes(uint64(value)))
	}
	return target
}

// scaleVector uses that vector + (factor + 1) * vector is factor * vector.
func scaleVector(vector []byte, factor byte) { AddMultiple(vector, vector, factor^1) }
