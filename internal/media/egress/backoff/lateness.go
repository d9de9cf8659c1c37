package backoff

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Late frames within stallDuration belong to one stall.
	stallDuration = 500 * time.Millisecond
	// A layer may stall once in stallInterval, which is about 8% of the time, and maxStallBurst times at once.
	// A longer interval gives up the top layer for less: see journal/weak-uplinks.md.
	stallInterval = 4 * time.Second
	maxStallBurst = 3
)

// Lateness keeps a tile from a layer whose frames are often late.
type Lateness struct {
	// ExcludedCount is the number of top layers that the tile must not use.
	ExcludedCount int
	stallTime     eventloop.Time
	// debtTime is when the stalls so far will be within stallInterval.
	debtTime eventloop.Time
	// endTime ends the latest exclusion, which lasts for duration.
	endTime  eventloop.Time
	duration time.Duration
}

// HandleLateFrame takes a late base frame. To leave its layer, the tile would exclude excludedCount layers.
func (l *Lateness) HandleLateFrame(now eventloop.Time, excludedCount int) {
	if now.Sub(l.stallTime) < stallDuration || excludedCount <= l.ExcludedCount {
		return
	}
	l.stallTime, l.debtTime = now, max(l.debtTime, now).Add(stallInterval)
	if l.debtTime.Sub(now) <= maxStallBurst*stallInterval {
		return
	}
	if now.Sub(l.endTime) > maxMarginalBackoff {
		l.duration = 0
	}
	l.duration = min(max(2*l.duration, minMarginalBackoff), maxMarginalBackoff)
	l.ExcludedCount, l.endTime, l.debtTime = excludedCount, now.Add(l.duration), 0
}

// PollExpiry readmits the excluded layers at endTime.
func (l *Lateness) PollExpiry(now eventloop.Time) {
	if l.ExcludedCount > 0 && now >= l.endTime {
		l.ExcludedCount, l.debtTime = 0, now.Add(stallInterval)
	}
}
