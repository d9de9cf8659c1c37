package rtppacket

// UnwrapSequence returns the number nearest to reference whose low 16 bits are sequence.
func UnwrapSequence(reference int64, sequence uint16) int64 {
	return reference + int64(int16(sequence-uint16(reference)))
}

// unwrapBits returns the number nearest to reference whose low bitCount bits are value.
func unwrapBits(reference int64, value uint32, bitCount int) int64 {
	shift := 64 - bitCount
	return reference + (int64(value)-reference)<<shift>>shift
}

// Unwrapper extends a wrapping counter to 64 bits. The zero value is ready to
// use. Results are positive, and their low bits equal the input.
type Unwrapper struct{ highest int64 }

// UnwrapSequence unwraps a 16-bit counter.
func (u *Unwrapper) UnwrapSequence(sequence uint16) int64 { return u.Unwrap(uint32(sequence), 16) }

// UnwrapTimestamp unwraps a 32-bit counter.
func (u *Unwrapper) UnwrapTimestamp(timestamp uint32) int64 { return u.Unwrap(timestamp, 32) }

// Unwrap returns the number nearest to the highest result so far whose low bitCount bits are value.
func (u *Unwrapper) Unwrap(value uint32, bitCount int) int64 {
	if u.highest == 0 {
		u.highest = 1<<bitCount + int64(value)
	}
	unwrapped := unwrapBits(u.highest, value, bitCount)
	u.highest = max(u.highest, unwrapped)
	return unwrapped
}

// Advance moves the highest result forward by count, which the counter has covered without being seen.
func (u *Unwrapper) Advance(count int64) { u.highest += count }

// GetHighest returns the highest result so far, or 0 before the first.
func (u *Unwrapper) GetHighest() int64 { return u.highest }
