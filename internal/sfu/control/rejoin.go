package control

import (
	"time"

	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

const (
	// returnTimeout is how long a client's media may trail its rejoin request after an outage of its own link. A shorter
	// one replaces such a client's session, and a longer one prolongs the gap of those that have left for a standby.
	returnTimeout = 600 * time.Millisecond
	// maxDepartureAge covers a silent standby's last chance to take over, and the video deadline of its clients.
	maxDepartureAge = detector.GrantLifetime + 4*time.Second
)

func (m *member) handleRejoin(request *protocol.Rejoin) {
	switch m.negotiator.HandleRejoin(request) {
	case session.ActionStart:
		m.startSession()
	case session.ActionReplace:
		m.replaceSession("the client sends no media after an ICE restart")
	case session.ActionCheckCause:
		m.checkRejoinCause()
	}
}

// handleIgnoredNomination replaces the session, since the client still receives beacons and requests no rejoin.
// A detached client could not get the offer, so it keeps its downlink until it has attached.
func (m *member) handleIgnoredNomination() {
	if m.GetConnection() != nil {
		m.replaceSession("the client sends no media on the nominated path")
	}
}

// checkRejoinCause covers a client whose requests arrive while its media does not. It may have followed a standby
// that is cut off from the cluster. No ICE restart takes it back to a lower epoch, so it needs a new session.
func (m *member) checkRejoinCause() {
	r := m.room
	if r.node.loop.Now().Sub(r.beaconProof.standbySilenceTime) > maxDepartureAge {
		return
	}
	check := func() {
		if r.isClosed || r.roster.GetWriter() == nil || !m.hasOnlySignalling() || r.node.monitor.IsStalling() {
			return
		}
		// The write fails if it is this node that is cut off, or if the standby has claimed the room.
		r.roster.GetWriter().StageHeader()
		r.roster.GetWriter().RunAfterCommit(r.replaceDepartedSessions)
	}
	r.node.loop.RunAfter(returnTimeout, check)
	if m.getSession().GetUnreachableTime() == 0 {
		// The request can precede the worker's report.
		r.node.loop.RunAfter(2*returnTimeout, check)
	}
}

// hasOnlySignalling reports whether the member is attached, and has stopped exchanging media with this node.
func (m *member) hasOnlySignalling() bool {
	s := m.getSession()
	return m.GetConnection() != nil && s != nil && s.IsNominated() && s.GetUnreachableTime() != 0 && m.room.node.loop.Now().Sub(s.GetUnreachableTime()) >= returnTimeout
}

// replaceDepartedSessions covers every member, since those that follow one standby miss no media from each other.
func (r *ownedRoom) replaceDepartedSessions() {
	for _, m := range r.members.ListValues() {
		if !r.isClosed && m.hasOnlySignalling() {
			m.replaceSession("the client seems to have moved to a node that is cut off")
		}
	}
}
