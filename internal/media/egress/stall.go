package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// StallThreshold is the shortest pause of this node after which a standby takes over.
	StallThreshold = 200 * time.Millisecond
	// After a pause of longStallThreshold a standby has taken over, if there is one, and the waiting media is stale.
	longStallThreshold = 500 * time.Millisecond
)

// stallDetector notices pauses of the event loop by its late ticks.
type stallDetector struct {
	// tickTime is that of the latest tick, and endTime that of the latest very late one.
	tickTime, endTime eventloop.Time
	duration          time.Duration
}

// HandleTick reports whether the tick at now ends a stall.
func (s *stallDetector) HandleTick(now eventloop.Time) (hasStalled bool) {
	hasStalled = now.Sub(s.tickTime) > StallThreshold
	if hasStalled {
		s.endTime, s.duration = now, now.Sub(s.tickTime)
	}
	s.tickTime = now
	return hasStalled
}

// HasJustStalled reports whether the loop has just woken from a pause of over threshold,
// during which a standby may have taken over. If so, the room is about to be closed.
func (s *stallDetector) HasJustStalled(now eventloop.Time, threshold time.Duration) bool {
	return now.Sub(s.tickTime) > threshold || now.Sub(s.endTime) < ingest.TickInterval && s.duration > threshold
}
