// Package eventloop provides the clock and timers of every state machine in
// Steadycall. A Loop performs no I/O and never reads the system clock, so a
// server and the simulator drive the same code.
package eventloop

import (
	"math"
	"time"
)

// Time is an instant on the loop's clock, in nanoseconds since the Unix epoch. It never decreases
// within one process. The zero value precedes every real instant.
type Time int64

// Never follows every real instant.
const Never Time = math.MaxInt64

// Add returns t shifted by duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// RoundUp returns the first multiple of interval that is not before t. Timers
// with rounded deadlines fire together, which saves wake-ups and system calls.
func (t Time) RoundUp(interval time.Duration) Time {
	return (t + Time(interval) - 1) / Time(interval) * Time(interval)
}

// ToStandard converts t to a time.Time.
func (t Time) ToStandard() time.Time { return time.Unix(0, int64(t)) }

// RunningTime is an instant on a clock that stops while the process is stalled. It
// has a meaning only within one process. The zero value precedes every real instant.
type RunningTime int64

// Add returns t shifted by duration.
func (t RunningTime) Add(duration time.Duration) RunningTime { return t + RunningTime(duration) }

// Sub returns the running time from earlier to t.
func (t RunningTime) Sub(earlier RunningTime) time.Duration { return time.Duration(t - earlier) }

// WallTime is an instant on some host's wall clock, in nanoseconds since the Unix epoch. It may step in either direction.
type WallTime int64

// Add returns t shifted by duration.
func (t WallTime) Add(duration time.Duration) WallTime { return t + WallTime(duration) }

// Sub returns the difference of two readings, which includes any step between them.
func (t WallTime) Sub(earlier WallTime) time.Duration { return time.Duration(t - earlier) }

// ToStandard converts t to a time.Time.
func (t WallTime) ToStandard() time.Time { return time.Unix(0, int64(t)) }

var processStart = time.Now()

// ReadClock returns the wall time at process start plus the monotonic time
// since. Only drivers call it; state machines call Loop.Now.
func ReadClock() Time {
	return Time(processStart.UnixNano()).Add(time.Since(processStart))
}

func readWallClock() Time { return Time(time.Now().UnixNano()) }
