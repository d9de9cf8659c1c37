package section

import "time"

// A standby that takes over beyond a partition cannot claim, so the owner's writes still succeed.
// A client never returns to a lower epoch within a session, so those that have followed it need new sessions.

// reclaimDelay is how long a client must answer this node's ICE checks, and send it no media, before it counts as that
// standby's. It exceeds the silence after which a path is lost, so a client with an outage never does.
const reclaimDelay = 6 * time.Second

// isReclaimable reports whether the member is attached, its media stopped when a lost standby
// could take over, and its own link works: it answers ICE checks, or has connected to a gateway since.
func (m *Member) isReclaimable() bool {
	if m.departureTime == 0 {
		return false
	}
	connection, current, now := m.entry.GetConnection(), m.getSession(), m.section.loop.Now()
	if connection == nil || current == nil || !current.IsOffline() || m.departureTime <= current.GetStartTime() ||
		now.Sub(m.departureTime) < reclaimDelay {
		return false
	}
	// After an outage of its own, a client's media trails its resume.
	return current.IsPathAlive() ||
		connection.ArrivalTime > m.departureTime && now.Sub(connection.ArrivalTime) >= 2*returnTimeout
}

// ReclaimClients replaces the sessions of such clients once they are attached, and a write has shown that this node
// is the owner.
func (s *Section) ReclaimClients() {
	if s.roster.GetWriter() == nil || s.isReclaiming || s.standbys.GetLossTime() == 0 ||
		!s.hasMember((*Member).isReclaimable) {
		return
	}
	s.isReclaiming = true
	s.roster.GetWriter().StageHeader()
	s.roster.GetWriter().RunAfterCommit(func() {
		s.isReclaiming = false
		for _, m := range s.members.ListValues() {
			if m.isReclaimable() {
				m.replaceSession("the client has followed a standby that cannot reach the store")
			}
		}
	})
}
