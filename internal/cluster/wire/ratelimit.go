package wire

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A client may spend UnitsPerSecond, and BurstUnits at once. A message costs
// one unit for each started bytesPerUnit, and CostlyUnits if it writes to the
// store, reads the log or starts a session.
const (
	UnitsPerSecond = 50
	BurstUnits     = 200
	CostlyUnits    = 10
	bytesPerUnit   = 2048
	unitDuration   = time.Second / UnitsPerSecond
)

// RateLimiter is a token bucket, kept as the time at which it is full again.
type RateLimiter struct{ fullTime eventloop.Time }

// GetMessageUnits returns the cost of a client's message of byteCount bytes.
func GetMessageUnits(message *protocol.ClientMessage, byteCount int) int {
	if message.Update != nil || message.Rejoin != nil || message.Sync != nil {
		return CostlyUnits + byteCount/bytesPerUnit
	}
	return 1 + byteCount/bytesPerUnit
}

// ChargeUnits takes units from a bucket of burstUnits, or returns a fatal error. Dropping a message
// quietly would lose it; after a resume the client repeats what is unacknowledged.
func (l *RateLimiter) ChargeUnits(now eventloop.Time, units, burstUnits int) *protocol.Error {
	fullTime := max(l.fullTime, now).Add(time.Duration(units) * unitDuration)
	if fullTime.Sub(now) <= time.Duration(burstUnits)*unitDuration {
		l.fullTime = fullTime
		return nil
	}
	return &protocol.Error{
		Code: protocol.ErrorRateLimited, IsFatal: true, RetryAfterMillis: time.Second.Milliseconds(),
		Message: fmt.Sprintf("messages exceed %d units a second with bursts of %d", UnitsPerSecond, burstUnits),
	}
}

// ChargeCommand takes one command from a bucket of burstCount that regains one each protocol.CommandInterval, or returns an error.
func (l *RateLimiter) ChargeCommand(now eventloop.Time, burstCount int) *protocol.Error {
	const commandUnits = int(protocol.CommandInterval / unitDuration)
	if l.ChargeUnits(now, commandUnits, burstCount*commandUnits) == nil {
		return nil
	}
	return &protocol.Error{
		Code: protocol.ErrorRateLimited, RetryAfterMillis: protocol.CommandInterval.Milliseconds(),
		Message: fmt.Sprintf("commands exceed one each %s with bursts of %d", protocol.CommandInterval, burstCount),
	}
}

// IsFull reports whether the bucket equals a new one.
func (l *RateLimiter) IsFull(now eventloop.Time) bool { return l.fullTime <= now }
