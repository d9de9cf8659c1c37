package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// lossWindowTicks ticks cover one loss report of every session.
	lossWindowTicks = 4
	// A loss is shared if over minSharedLossShare of the sessions have it, and one more. With a
	// lower limit, the weak links of a small node coincide more often, which costs rejoins.
	minSharedLossShare = 0.4
	// sharedLossMemory is the promised time for video to resume.
	sharedLossMemory = 3 * time.Second
	// Under minLastingReports may be a coincidence of a few weak links, and count only for coincidenceMemory.
	minLastingReports = 12
	coincidenceMemory = time.Second
)

// LossReports counts the sessions' reports, and those of them with unusual loss.
type LossReports struct {
	TotalCount, UnusualCount uint64
	// ShareSum adds up their shares of lost packets.
	ShareSum float64
}

// SharedLoss notices within half a second that many of an owner's sessions lose media at once. The cause
// may be the node's own network, or one that its clients share. Only a Comparison can tell, which takes seconds.
type SharedLoss struct {
	// totals holds those of the latest ticks, oldest first.
	totals                            [lossWindowTicks]LossReports
	startTime, latestTime, expiryTime eventloop.Time
	// earlierCount is the UnusualCount before the loss of startTime.
	earlierCount uint64
}

// HandleTotals takes the totals of one tick.
func (s *SharedLoss) HandleTotals(now eventloop.Time, totals LossReports) {
	sessionCount, lossyCount := totals.TotalCount-s.totals[0].TotalCount, totals.UnusualCount-s.totals[0].UnusualCount
	copy(s.totals[:], s.totals[1:])
	s.totals[lossWindowTicks-1] = totals
	if float64(lossyCount) <= 1+minSharedLossShare*float64(sessionCount) {
		return
	}
	if !s.IsRecent(now) {
		s.startTime, s.earlierCount = now, totals.UnusualCount-lossyCount
	}
	s.latestTime, s.expiryTime = now, now.Add(sharedLossMemory)
	if totals.UnusualCount-s.earlierCount < minLastingReports {
		s.expiryTime = now.Add(coincidenceMemory)
	}
}

// IsRecent reports whether a shared loss may explain why video is missing now.
func (s *SharedLoss) IsRecent(now eventloop.Time) bool { return now < s.expiryTime }

// GetStartTime returns when that loss was first noticed.
func (s *SharedLoss) GetStartTime() eventloop.Time { return s.startTime }

// GetDuration returns the time from then until it was last noticed.
func (s *SharedLoss) GetDuration() time.Duration { return s.latestTime.Sub(s.startTime) }
