package section

import (
	"cmp"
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

func (m *Member) handleRejoin(request *protocol.Rejoin) {
	switch m.negotiator.HandleRejoin(request) {
	case session.ActionStart:
		m.startSession()
	case session.ActionReplace:
		m.replaceSession("the client sends no media after an ICE restart")
	case session.ActionCheckCause:
		m.checkRejoinCause()
	}
}

// HandleIgnoredNomination replaces the session, since the client still receives beacons and requests no rejoin.
// A detached client could not get the offer, so it keeps its downlink until it has attached.
func (m *Member) HandleIgnoredNomination() {
	if m.isAttached() {
		m.replaceSession("the client sends no media on the nominated path")
	}
}

// checkRejoinCause covers a client whose requests arrive while its media does not. It may have followed a standby
// that is cut off from the cluster. No ICE restart takes it back to a lower epoch, so it needs a new session.
func (m *Member) checkRejoinCause() {
	s := m.section
	if s.loop.Now().Sub(s.beaconProof.standbySilenceTime) > maxDepartureAge {
		return
	}
	check := func() {
		if s.isClosed || s.roster.GetWriter() == nil || !m.hasOnlySignalling() || s.service.Monitor.IsStalling() {
			return
		}
		// The write fails if it is this node that is cut off, or if the standby has claimed the room.
		s.roster.GetWriter().StageHeader()
		s.roster.GetWriter().RunAfterCommit(s.replaceDepartedSessions)
	}
	s.loop.RunAfter(returnTimeout, check)
	if m.getSession().GetUnreachableTime() == 0 {
		// The request can precede the worker's report.
		s.loop.RunAfter(2*returnTimeout, check)
	}
}

// hasOnlySignalling reports whether the member is attached, and has stopped exchanging media with this node.
func (m *Member) hasOnlySignalling() bool {
	current := m.getSession()
	return m.isAttached() && current != nil && current.IsNominated() && current.GetUnreachableTime() != 0 &&
		m.section.loop.Now().Sub(current.GetUnreachableTime()) >= returnTimeout
}

// replaceDepartedSessions covers every member, since those that follow one standby miss no media from each other.
func (s *Section) replaceDepartedSessions() {
	for _, m := range s.members.ListValues() {
		if !s.isClosed && m.hasOnlySignalling() {
			m.replaceSession("the client seems to have moved to a node that is cut off")
		}
	}
}

// replaceSessionIfRestartFailed acts once IsRestartCheckedOnlyByStandby has held for returnTimeout.
// It keeps the session while a standby may be about to continue it, or may have done so.
func (m *Member) replaceSessionIfRestartFailed() {
	s, current, now := m.section, m.getSession(), m.section.loop.Now()
	switch {
	case current == nil:
	case !m.isAttached() || !current.IsRestartCheckedOnlyByStandby() || s.service.MediaPath.IsSilent() ||
		s.service.Workers.IsOverloaded() ||
		now.Sub(s.beaconProof.standbySilenceTime) <= maxDepartureAge:
		m.standbyOnlyTime = 0
	case now.Sub(cmp.Or(m.standbyOnlyTime, now)) >= returnTimeout:
		m.replaceSession("the ICE restart has reached only a standby")
	default:
		m.standbyOnlyTime = cmp.Or(m.standbyOnlyTime, now)
	}
}
