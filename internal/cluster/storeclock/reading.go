package storeclock

import "time"

// maxReadingError bounds the error of the difference of two Readings, while the store and a gateway work: one step, one
// that is missed when its gateway starts or ends, and a Reader's lag.
const maxReadingError = 2*stepInterval + readInterval

// Reading is a Time that was read from the store, plus 1. The zero value is unknown.
type Reading int64

// NewReading returns the Reading of storedTime.
func NewReading(storedTime Time) Reading { return Reading(storedTime) + 1 }

// BoundAge returns the value nearest to age that the clock permits as the time from earlier to r. So the result excludes
// an outage of the store, and the skew of the wall clocks that have measured age. Without both Readings, or after the
// clock was set back, it is age. excessLag is Reader.GetExcessLag at the earlier one.
func (r Reading) BoundAge(earlier Reading, excessLag, age time.Duration) time.Duration {
	if earlier == 0 || r < earlier {
		return age
	}
	elapsed := time.Duration(r-earlier) * time.Millisecond
	return min(max(age, elapsed-excessLag-maxReadingError), elapsed+maxReadingError)
}
