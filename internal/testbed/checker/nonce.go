package checker

import (
	"fmt"
	"hash/crc32"
	"maps"
)

const (
	// nonceHistoryLength covers every earlier index that an SRTP sequence number can denote, so a delayed packet is compared too.
	nonceHistoryLength = 1<<15 + 1
	noncePageLength    = 256
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// nonceHistory verifies that no packet index of one key and SSRC carries two ciphertexts.
type nonceHistory struct {
	highestIndex int64
	// pages holds the digests by index/noncePageLength; 0 marks an unused index.
	pages map[int64]*[noncePageLength]uint32
}

// unwrapSequence returns the packet index that an SRTP receiver infers.
func (h *nonceHistory) unwrapSequence(sequence uint16) int64 {
	if h.pages == nil {
		// The offset keeps the index of a reordered predecessor positive.
		return 1<<16 + int64(sequence)
	}
	return h.highestIndex + int64(int16(sequence-uint16(h.highestIndex)))
}

// add reports whether index was used before. An index too old to compare is an error too.
func (h *nonceHistory) add(index int64, ciphertext []byte) (isRepeat bool, err error) {
	if h.pages == nil {
		h.pages, h.highestIndex = map[int64]*[noncePageLength]uint32{}, index
	}
	if index <= h.highestIndex-nonceHistoryLength {
		return true, fmt.Errorf("index %d is %d behind the highest, so it may repeat a nonce", index, h.highestIndex-index)
	}
	h.highestIndex = max(h.highestIndex, index)
	page := h.pages[index/noncePageLength]
	if page == nil {
		maps.DeleteFunc(h.pages, func(pageIndex int64, _ *[noncePageLength]uint32) bool {
			return (pageIndex+1)*noncePageLength <= h.highestIndex-nonceHistoryLength
		})
		page = new([noncePageLength]uint32)
		h.pages[index/noncePageLength] = page
	}

	digest, stored := crc32.Checksum(ciphertext, castagnoliTable)|1, &page[index%noncePageLength]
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
