package gateway

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A connection may spend unitsPerSecond, and burstUnits at once. A message costs
// one unit for each started bytesPerUnit, and costlyUnits if it writes to the
// store, reads the log or starts a session.
const (
	unitsPerSecond = 50
	burstUnits     = 200
	bytesPerUnit   = 2048
	costlyUnits    = 10
	unitDuration   = time.Second / unitsPerSecond
)

// rateLimiter is a token bucket, kept as the time at which it is full again.
type rateLimiter struct{ fullTime eventloop.Time }

// chargeMessage returns a fatal error if the message exceeds the rate. Dropping it
// quietly would lose it; after a resume the client repeats what is unacknowledged.
func (l *rateLimiter) chargeMessage(now eventloop.Time, message *protocol.ClientMessage, byteCount int) *protocol.Error {
	units := 1 + byteCount/bytesPerUnit
	if message.Update != nil || message.Rejoin != nil || message.Sync != nil {
		units += costlyUnits - 1
	}
	l.fullTime = max(l.fullTime, now).Add(time.Duration(units) * unitDuration)
	if l.fullTime.Sub(now) <= burstUnits*unitDuration {
		return nil
	}
	return &protocol.Error{
		Code: protocol.ErrorRateLimited, IsFatal: true, RetryAfterMillis: time.Second.Milliseconds(),
		Message: fmt.Sprintf("messages exceed %d units a second with bursts of %d", unitsPerSecond, burstUnits),
	}
}
