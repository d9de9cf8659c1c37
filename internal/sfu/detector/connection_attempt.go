package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A session that has not connected for unconnectedTimeout, on a node that hears no client,
	// is replaced by one that lists the standbys.
	// That precedes the SDKs' own timeouts. A shorter one restarts the first connection of a slow client.
	unconnectedTimeout = 3 * time.Second
	// lostPathTimeout is the same on any node, for a member that has had media there. It exceeds the SDKs' own timeouts.
	lostPathTimeout = 10 * time.Second
	// A client may reach the owner later than a standby by standbyLeadTimeout, or by standbyLeadFactor times
	// what the standby has taken. That time includes the client's round trips, so a slow link is no evidence.
	standbyLeadTimeout = 1500 * time.Millisecond
	standbyLeadFactor  = 2
)

// ConnectionAttempt is the state of a session whose client has answered, and has not reached the owner.
type ConnectionAttempt struct {
	// startTime is when that was first seen, and standbyTime when a standby was first seen to reach the client, or 0.
	startTime, standbyTime eventloop.RunningTime
	isReported             bool
}

// AttemptObservation is what the owner knows of such a session.
type AttemptObservation struct {
	// ListsStandbys describes the session's offer.
	ListsStandbys, IsReachedByStandby bool
	// HasHadMedia means that an earlier session of the member has connected to this node.
	HasHadMedia bool
	// IsNodeSilent is MediaPath.IsOutboundSilent.
	IsNodeSilent bool
}

// AttemptVerdict is the result of ConnectionAttempt.Advance.
type AttemptVerdict int

const (
	// AttemptPending means that the client may still connect.
	AttemptPending AttemptVerdict = iota
	// AttemptOverdue asks for a new session that lists the standbys.
	AttemptOverdue
	// AttemptJustFailed means that the client reaches only a standby. It is returned once.
	AttemptJustFailed
	// AttemptFailed is returned in its place afterwards.
	AttemptFailed
)

// HasFailed reports whether the client reaches only a standby.
func (a *ConnectionAttempt) HasFailed() bool { return a.isReported && a.standbyTime != 0 }

// Advance takes an observation at now, on the running clock.
func (a *ConnectionAttempt) Advance(now eventloop.RunningTime, observation AttemptObservation) AttemptVerdict {
	switch {
	case a.startTime == 0:
		a.startTime = now
	case !observation.ListsStandbys:
		if age := now.Sub(a.startTime); age >= unconnectedTimeout && observation.IsNodeSilent || age >= lostPathTimeout && observation.HasHadMedia {
			return AttemptOverdue
		}
	case !observation.IsReachedByStandby:
		a.standbyTime = 0
	case a.standbyTime == 0:
		a.standbyTime = now
	case now.Sub(a.standbyTime) < max(standbyLeadTimeout, standbyLeadFactor*a.standbyTime.Sub(a.startTime)):
	case a.isReported:
		return AttemptFailed
	default:
		a.isReported = true
		return AttemptJustFailed
	}
	return AttemptPending
}
