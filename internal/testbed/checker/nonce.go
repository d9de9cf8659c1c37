package checker

import (
	"fmt"
	"hash/crc32"
)

// nonceHistoryLength covers five seconds of audio, the only stream that is resent under its own index.
const nonceHistoryLength = 256

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// nonceHistory verifies that no packet index of one key and SSRC carries two ciphertexts.
type nonceHistory struct {
	highestIndex int64
	// digests is a ring that ends at highestIndex; 0 marks an unused index.
	digests *[nonceHistoryLength]uint32
}

// unwrapSequence returns the packet index that an SRTP receiver infers.
func (h *nonceHistory) unwrapSequence(sequence uint16) int64 {
	if h.digests == nil {
		// The offset keeps the index of a reordered predecessor positive.
		return 1<<16 + int64(sequence)
	}
	return h.highestIndex + int64(int16(sequence-uint16(h.highestIndex)))
}

// add reports whether index was used before. An index too old to compare is an error too.
func (h *nonceHistory) add(index int64, ciphertext []byte) (isRepeat bool, err error) {
	if h.digests == nil {
		h.digests, h.highestIndex = new([nonceHistoryLength]uint32), index
	}
	if index <= h.highestIndex-nonceHistoryLength {
		return true, fmt.Errorf("index %d is %d behind the highest, so it may repeat a nonce", index, h.highestIndex-index)
	}
	for cleared := max(h.highestIndex, index-nonceHistoryLength) + 1; cleared <= index; cleared++ {
		h.digests[cleared%nonceHistoryLength] = 0
	}
	h.highestIndex = max(h.highestIndex, index)

	digest, stored := crc32.Checksum(ciphertext, castagnoliTable)|1, &h.digests[index%nonceHistoryLength]
	switch *stored {
	case 0:
		*stored = digest
		return false, nil
	case digest:
		return true, nil
	default:
		return true, fmt.Errorf("index %d carries two different ciphertexts", index)
	}
}
