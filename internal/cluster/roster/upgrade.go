package roster

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// UpgradeGracePeriod is how long the members of a room in an earlier format cannot time out. That upgrade
// stops every node and gateway, and a client may not reach a new gateway until all have been replaced.
const UpgradeGracePeriod = 10 * time.Minute

// UpgradeGrace suspends the timeouts of the members that joined before an upgrade.
type UpgradeGrace struct {
	// Version is that of the roster in the earlier format.
	Version uint64 `json:"version"`
	// EndTime is on the clock of Header.LogTime, which does not advance before the first claim.
	EndTime eventloop.Time `json:"endTime"`
}

func newUpgradeGrace(header Header) UpgradeGrace {
	if header.MemberCount == 0 {
		return UpgradeGrace{}
	}
	return UpgradeGrace{Version: header.Version, EndTime: header.getLogTime().Add(UpgradeGracePeriod)}
}

// IsInUpgradeGrace reports whether the timeout of the member with id is suspended.
func (w *Writer) IsInUpgradeGrace(id protocol.MemberID) bool {
	grace := w.header.UpgradeGrace
	return uint64(id) <= grace.Version && w.loop.Now().Add(w.logClockOffset) < grace.EndTime
}
