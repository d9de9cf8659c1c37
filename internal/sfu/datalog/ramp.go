package datalog

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// TCP starts a burst with about 14 KB, and doubles that each round trip. A heartbeat or reply behind
// 512 KiB therefore waits five round trips, unless the data messages start as slowly as TCP does.
const (
	// Below minRampRoundTrip that wait is shorter than any timeout.
	minRampRoundTrip = 20 * time.Millisecond
	// initialRampBytes may be sent in the first round trip, and in each further one rampGrowth times
	// the bytes of the previous. Higher values deliver a burst sooner, and delay the heartbeats behind it.
	initialRampBytes = 12 << 10
	rampGrowth       = 1.5
)

// Ramp limits the growth of the rate of data messages to one distant process. The zero value is an idle connection.
type Ramp struct {
	// limitBytes and sentBytes are those of the round trip that lasts until periodEndTime.
	limitBytes, sentBytes int
	periodEndTime         eventloop.Time
}

// Advance starts the next round trip if the present one has ended.
func (r *Ramp) Advance(now eventloop.Time, roundTrip time.Duration) {
	switch {
	case roundTrip < minRampRoundTrip:
		*r = Ramp{}
	case now >= r.periodEndTime:
		if now.Sub(r.periodEndTime) > roundTrip {
			r.sentBytes = 0
		}
		grownBytes := int(rampGrowth * float64(min(r.sentBytes, r.limitBytes)))
		*r = Ramp{limitBytes: max(initialRampBytes, grownBytes), periodEndTime: now.Add(roundTrip)}
	}
}

// IsOpen reports whether a further message may be sent in the round trip of the latest Advance.
func (r *Ramp) IsOpen() bool { return r.limitBytes == 0 || r.sentBytes < r.limitBytes }

// GetEndTime returns when that round trip ends.
func (r *Ramp) GetEndTime() eventloop.Time { return r.periodEndTime }

// CountBytes adds byteCount to the bytes that were sent in it.
func (r *Ramp) CountBytes(byteCount int) { r.sentBytes += byteCount }

// LimitChunk returns the part of byteCount that fits the present round trip. IsOpen has just been true.
func (r *Ramp) LimitChunk(byteCount int) int {
	if r.limitBytes == 0 {
		return byteCount
	}
	return min(byteCount, r.limitBytes-r.sentBytes)
}
