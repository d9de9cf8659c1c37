package mediaserver

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
)

const (
	// overloadInterval is long enough to ignore a keyframe burst. A longer one
	// lets the socket overflow, which loses audio, before video is reduced.
	overloadInterval = 400 * time.Millisecond
	// An overload starts above startUtilization. Shedding saves about a third of
	// the CPU, so it ends only after recoveryTime under endUtilization.
	startUtilization = 0.9
	endUtilization   = 0.6
	recoveryTime     = 2 * time.Second
)

// overloadDetector notices that a worker is out of CPU. Admission cannot
// prevent that: a room grows on one worker, and its links get faster.
type overloadDetector struct {
	isOverloaded bool
	startTime    eventloop.Time
	startBusy    time.Duration
	// loadedTime is the end of the latest interval above endUtilization.
	loadedTime eventloop.Time
}

// handleBusyTime takes the worker's cumulative busy time and reports whether it is overloaded.
func (d *overloadDetector) handleBusyTime(now eventloop.Time, busyTime time.Duration) bool {
	if elapsed := now.Sub(d.startTime); elapsed >= overloadInterval {
		utilization := (busyTime - d.startBusy).Seconds() / elapsed.Seconds()
		if d.startTime, d.startBusy = now, busyTime; utilization > endUtilization {
			d.loadedTime = now
		}
		d.isOverloaded = utilization > startUtilization || d.isOverloaded && now.Sub(d.loadedTime) < recoveryTime
	}
	return d.isOverloaded
}
