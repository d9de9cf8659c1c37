package wire

import "github.com/curvato/steadycall/internal/media/profile"

// QuarantineCause says why a node gives up its rooms. It is empty for a node that does not.
type QuarantineCause string

// The causes.
const (
	// CausePacketLoss means that packets to or from clients are lost or queued, as on a link that lacks bandwidth.
	CausePacketLoss QuarantineCause = "packet-loss"
	// CauseUnreachable means that clients who reach other nodes do not reach this one.
	CauseUnreachable QuarantineCause = "unreachable"
	// CauseStalls means that the process is kept from running again and again.
	CauseStalls QuarantineCause = "stalls"
)

// CheckCounts counts ICE checks of clients.
type CheckCounts struct {
	TotalCount int
	// LateCount counts those that were lost or delayed, in either direction.
	LateCount int
}

// Add adds other to c.
func (c *CheckCounts) Add(other CheckCounts) {
	c.TotalCount += other.TotalCount
	c.LateCount += other.LateCount
}

// PathRequest asks a standby to measure its paths to the clients of Room for the next second.
type PathRequest struct {
	Room         string
	StandbyEpoch profile.Epoch
}

// PathReport has the checks that a standby has made for a PathRequest since its previous report.
type PathReport struct {
	Room   string
	Checks CheckCounts
}
