package control

import (
	"time"

	"github.com/curvato/steadycall/internal/sfu/replication"
)

// returnTimeout is how long a client's media may trail its rejoin request after an outage of its own link. A shorter
// one replaces such a client's session, and a longer one prolongs the gap of those that have left for a standby.
const returnTimeout = 600 * time.Millisecond

// maxDepartureAge covers a silent standby's last chance to take over, and the video deadline of its clients.
const maxDepartureAge = replication.GrantLifetime + 4*time.Second

// checkDeparture takes a rejoin request. A client whose requests arrive while its media does not may have followed a
// standby that is cut off from the cluster. No ICE restart takes it back to a lower epoch, so it needs a new session.
func (m *member) checkDeparture() {
	r := m.room
	if r.node.loop.Now().Sub(r.proof.standbySilenceTime) > maxDepartureAge {
		return
	}
	check := func() {
		if r.isClosed || r.Writer == nil || !m.hasDeparted() || r.node.monitor.IsStalling() {
			return
		}
		// The write fails if it is this node that is cut off, or if the standby has claimed the room.
		r.Writer.StageHeader()
		r.Writer.RunAfterCommit(r.replaceDepartedSessions)
	}
	r.node.loop.RunAfter(returnTimeout, check)
	if m.unreachableTime == 0 {
		// The request can precede the worker's report.
		r.node.loop.RunAfter(2*returnTimeout, check)
	}
}

// hasDeparted reports whether the member has signalling, and has stopped exchanging media with this node.
func (m *member) hasDeparted() bool {
	return m.IsAttached() && m.media.IsNominated() && m.unreachableTime != 0 &&
		m.room.node.loop.Now().Sub(m.unreachableTime) >= returnTimeout
}

// replaceDepartedSessions covers every member, since those that follow one standby miss no media from each other.
func (r *ownedRoom) replaceDepartedSessions() {
	for _, m := range r.members.ListValues() {
		if !r.isClosed && m.hasDeparted() {
			m.media.ReplaceSession("the client seems to have moved to a node that is cut off")
		}
	}
}
