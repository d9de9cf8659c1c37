package moderation

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A room takes MaxSweepCount commands for all within roster.Retention, if each changes every member and at least
// minSweepSize. Smaller ones count in proportion. More would let one host fill the log, whose copies delay the node.
const (
	MaxSweepCount = 20
	minSweepSize  = 1000
)

// SweepBudget limits the changes that one owner stages for the commands for all. The zero value is unused.
type SweepBudget struct{ fullTime eventloop.Time }

// CheckAvailable returns the refusal of a further command, or nil.
func (b *SweepBudget) CheckAvailable(now eventloop.Time) *protocol.Error {
	delay := b.fullTime.Sub(now) - roster.Retention + roster.Retention/MaxSweepCount
	if delay <= 0 {
		return nil
	}
	return &protocol.Error{
		Code: protocol.ErrorRateLimited, RetryAfterMillis: delay.Milliseconds() + 1,
		Message: fmt.Sprintf("commands for all members exceed %d in %s", MaxSweepCount, roster.Retention),
	}
}

// ChargeChange counts one change in a room of memberCount.
func (b *SweepBudget) ChargeChange(now eventloop.Time, memberCount int) {
	b.fullTime = max(b.fullTime, now).Add(roster.Retention / time.Duration(MaxSweepCount*max(memberCount, minSweepSize)))
}
