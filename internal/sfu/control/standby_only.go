package control

import (
	"cmp"
	"slices"
)

// isRestartCheckedOnlyByStandby reports whether a rejoining client has answered a standby's check of its ICE restart,
// and neither answers this node nor acknowledges its packets. Chromium does so when its UDP is blocked in one
// direction: it connects to the standbys over TCP, and only a new session makes it try the owner's TCP candidate.
func (s *session) isRestartCheckedOnlyByStandby() bool {
	m := s.member
	return m.room.node.loop.Now() < s.repeatEndTime && s.unreachableTime != 0 && s.checkedGeneration != s.state.ICE.Generation &&
		slices.ContainsFunc(m.room.standbys, func(link *standbyLink) bool { return link.hasChecked(m) })
}

// replaceSessionIfRestartFailed acts once isRestartCheckedOnlyByStandby has held for returnTimeout.
// It keeps the session while a standby may be about to continue it, or may have done so.
func (m *member) replaceSessionIfRestartFailed() {
	r, s, now := m.room, m.session, m.room.node.loop.Now()
	switch {
	case s == nil:
	case m.attachment == nil || !s.isRestartCheckedOnlyByStandby() || r.node.isMediaSilent() || now.Sub(r.beaconProof.standbySilenceTime) <= maxDepartureAge:
		s.standbyOnlyTime = 0
	case now.Sub(cmp.Or(s.standbyOnlyTime, now)) >= returnTimeout:
		m.replaceSession("the ICE restart has reached only a standby")
	default:
		s.standbyOnlyTime = cmp.Or(s.standbyOnlyTime, now)
	}
}
