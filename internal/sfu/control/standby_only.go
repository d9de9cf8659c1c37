package control

import (
	"cmp"
)

// replaceSessionIfRestartFailed acts once IsRestartCheckedOnlyByStandby has held for returnTimeout.
// It keeps the session while a standby may be about to continue it, or may have done so.
func (m *member) replaceSessionIfRestartFailed() {
	r, s, now := m.room, m.getSession(), m.room.node.loop.Now()
	switch {
	case s == nil:
	case m.GetConnection() == nil || !s.IsRestartCheckedOnlyByStandby() || r.node.mediaPath.IsSilent() || now.Sub(r.beaconProof.standbySilenceTime) <= maxDepartureAge:
		m.standbyOnlyTime = 0
	case now.Sub(cmp.Or(m.standbyOnlyTime, now)) >= returnTimeout:
		m.replaceSession("the ICE restart has reached only a standby")
	default:
		m.standbyOnlyTime = cmp.Or(m.standbyOnlyTime, now)
	}
}
