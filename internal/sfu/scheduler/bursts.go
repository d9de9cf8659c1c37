package scheduler

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// BacklogThreshold is the number of members above which work for all at once is a burst.
	// Fewer cannot delay the node's replies.
	BacklogThreshold = 16
	// recoveryPeriod is how long the work of a takeover, or of a burst of new sessions, may last.
	recoveryPeriod = 3 * time.Second
	// steadyStartSpacing is the spacing of new sessions, on one worker, that is not a burst. A longer
	// one gives the longer takeover timeout to the nodes of an ordinary surge.
	steadyStartSpacing = 16 * time.Millisecond
)

// BurstMeter notices a large takeover, or a burst of new sessions as when the clients of many rooms rejoin.
type BurstMeter struct {
	// budgetTime is when the sessions so far would have started at steadyStartSpacing.
	budgetTime, burstEndTime eventloop.Time
	takeoverTime             eventloop.Time
	// inheritedCount counts the members of the latest takeover and of those just before it.
	inheritedCount int
}

// RecordStart counts a new session on a node with workerCount workers.
func (m *BurstMeter) RecordStart(now eventloop.Time, workerCount int) {
	spacing := steadyStartSpacing / time.Duration(workerCount)
	if m.budgetTime = max(m.budgetTime, now).Add(spacing); m.budgetTime.Sub(now) > BacklogThreshold*spacing {
		m.burstEndTime = now.Add(recoveryPeriod)
	}
}

// RecordTakeover counts the unplanned takeover of a room with memberCount members.
func (m *BurstMeter) RecordTakeover(now eventloop.Time, memberCount int) {
	if !m.HasRecentTakeover(now) {
		m.inheritedCount = 0
	}
	m.takeoverTime, m.inheritedCount = now, m.inheritedCount+memberCount
}

// GetTakeoverTime returns the time of the latest unplanned takeover, or 0.
func (m *BurstMeter) GetTakeoverTime() eventloop.Time { return m.takeoverTime }

// HasRecentTakeover reports whether the work of an unplanned takeover may still last.
func (m *BurstMeter) HasRecentTakeover(now eventloop.Time) bool {
	return now.Sub(m.takeoverTime) < recoveryPeriod
}

// HasBurst reports whether the work of a burst may still last.
func (m *BurstMeter) HasBurst(now eventloop.Time) bool {
	return m.HasRecentTakeover(now) && m.inheritedCount > BacklogThreshold || now < m.burstEndTime
}
