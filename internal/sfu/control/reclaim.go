package control

import (
	"slices"
	"time"
)

// A standby that takes over beyond a partition cannot claim, so the owner's writes still succeed.
// A client never returns to a lower epoch within a session, so those that have followed it need new sessions.

// reclaimDelay is how long a client must answer this node's ICE checks, and send it no media, before it counts as that
// standby's. It exceeds the silence after which a path is lost, so a client with an outage never does.
const reclaimDelay = 6 * time.Second

// isReclaimable reports whether the member is attached, its media stopped when a lost standby
// could take over, and its own link works: it answers ICE checks, or has connected to a gateway since.
func (m *member) isReclaimable() bool {
	a, s, now := m.GetConnection(), m.getSession(), m.room.node.loop.Now()
	if a == nil || s == nil || !s.IsOffline() || m.departureTime <= s.GetStartTime() || now.Sub(m.departureTime) < reclaimDelay {
		return false
	}
	// After an outage of its own, a client's media trails its resume.
	return s.IsPathAlive() || a.ArrivalTime > m.departureTime && now.Sub(a.ArrivalTime) >= 2*returnTimeout
}

// reclaimClients replaces the sessions of such clients once they are attached, and a write has shown that this node is the owner.
func (r *ownedRoom) reclaimClients() {
	if r.roster.GetWriter() == nil || r.isReclaiming || r.standbys.GetLossTime() == 0 || !slices.ContainsFunc(r.members.ListValues(), (*member).isReclaimable) {
		return
	}
	r.isReclaiming = true
	r.roster.GetWriter().StageHeader()
	r.roster.GetWriter().RunAfterCommit(func() {
		r.isReclaiming = false
		for _, m := range r.members.ListValues() {
			if m.isReclaimable() {
				m.replaceSession("the client has followed a standby that cannot reach the store")
			}
		}
	})
}
