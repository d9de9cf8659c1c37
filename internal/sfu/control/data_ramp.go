package control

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

// dataRamp limits the growth of the rate of data messages to one distant process. The zero value is an idle connection.
type dataRamp struct {
	// limitBytes and sentBytes are those of the round trip that lasts until periodEndTime.
	limitBytes, sentBytes int
	periodEndTime         eventloop.Time
}

// isOpen reports whether a further message may be sent before periodEndTime.
func (r *dataRamp) isOpen(now eventloop.Time, roundTrip time.Duration) bool {
	if roundTrip < minRampRoundTrip {
		*r = dataRamp{}
		return true
	}
	if now >= r.periodEndTime {
		if now.Sub(r.periodEndTime) > roundTrip {
			r.sentBytes = 0
		}
		*r = dataRamp{limitBytes: max(initialRampBytes, int(rampGrowth*float64(min(r.sentBytes, r.limitBytes)))), periodEndTime: now.Add(roundTrip)}
	}
	return r.sentBytes < r.limitBytes
}

// limitChunk returns the part of byteCount that fits the present round trip. isOpen has just been true.
func (r *dataRamp) limitChunk(byteCount int) int {
	if r.limitBytes == 0 {
		return byteCount
	}
	return min(byteCount, r.limitBytes-r.sentBytes)
}
