package channel

// windowSize is the span of numbers within which a Window tells a duplicate from a late arrival.
const windowSize = 1 << 14

// Window detects the repetition of positive sequence numbers. The zero value is ready to use.
type Window struct {
	highest int64
	bits    [windowSize / 64]uint64
}

// GetHighest returns the highest number so far, or 0.
func (w *Window) GetHighest() int64 { return w.highest }

// Contains reports whether sequence has been added, or is too old to tell.
func (w *Window) Contains(sequence int64) bool {
	return sequence <= max(w.highest-windowSize, 0) ||
		sequence <= w.highest && w.bits[sequence%windowSize/64]&(1<<(sequence%64)) != 0
}

// Add records sequence, and reports whether it is new.
func (w *Window) Add(sequence int64) bool {
	if w.Contains(sequence) {
		return false
	}
	for skipped := max(w.highest, sequence-windowSize) + 1; skipped < sequence; skipped++ {
		w.bits[skipped%windowSize/64] &^= 1 << (skipped % 64)
	}
	w.bits[sequence%windowSize/64] |= 1 << (sequence % 64)
	w.highest = max(w.highest, sequence)
	return true
}
