package transmit

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// journal/stall-budget.md has the trade-off between stall and quality for each of these.
const (
	// Collapses may stall its tiles for stallAllowance of the time. A lower share costs more quality.
	stallAllowance = 0.0095
	// The credit starts at about two deep collapses, and stays between -maxStallDebt and maxStallCredit.
	initialStallCredit = 800 * time.Millisecond
	maxStallCredit     = 3000 * time.Millisecond
	maxStallDebt       = 1200 * time.Millisecond
	// At safeRateGain times a collapsed link's rate, the node notices the collapse before the queue makes frames late.
	safeRateGain = 2.0
	// minSafeRate holds the fallback streams of 16 tiles, and the speaker's sharp one.
	minSafeRate = 680 * bwe.Kbps
)

// StallBudget is a token bucket of stalled time. While it is overdrawn, the downlink is trusted
// only with the rate that it carries on time through its collapses.
type stallBudget struct {
	// credit is in time for which all tiles stall.
	credit     time.Duration
	refillTime eventloop.Time
	// collapsedEstimate is the lowest estimate at a charged gap since the bucket was last full, or 0.
	collapsedEstimate bwe.Bitrate
}

func newStallBudget(now eventloop.Time, replica connection.StallReplica) stallBudget {
	return stallBudget{initialStallCredit + replica.CreditChange, now, replica.CollapsedEstimate}
}

func (b *stallBudget) getReplica() connection.StallReplica {
	return connection.StallReplica{CreditChange: b.credit - initialStallCredit, CollapsedEstimate: b.collapsedEstimate}
}

func (b *stallBudget) refillCredit(now eventloop.Time) {
	b.credit += time.Duration(stallAllowance * float64(now.Sub(b.refillTime)))
	b.refillTime = now
	if b.credit >= maxStallCredit {
		b.credit, b.collapsedEstimate = maxStallCredit, 0
	}
}

func (b *stallBudget) ChargeStall(duration time.Duration, estimate bwe.Bitrate) {
	b.credit = max(b.credit-duration, -maxStallDebt)
	b.collapsedEstimate = min(cmp.Or(b.collapsedEstimate, estimate), estimate)
}

// GetRateLimit returns the highest estimate that the budget permits.
func (b *stallBudget) GetRateLimit() bwe.Bitrate {
	if b.credit >= 0 {
		return bwe.MaxEstimate
	}
	return max(b.collapsedEstimate.Scale(safeRateGain), minSafeRate) / bwe.Kbps * bwe.Kbps
}
