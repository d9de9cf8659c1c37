package room

import "time"

// Once a room's log has maxUnpacedLogLength recent changes, it takes one update each pacedUpdateInterval. Members
// within their own rate limits could otherwise build a log whose copies delay the node's heartbeats.
const (
	maxUnpacedLogLength = 40_000
	pacedUpdateInterval = 20 * time.Millisecond
	// ownChangeBurstCount is how many commands for their own entries the members of such a room can send at once.
	ownChangeBurstCount = 200
)

// stageWhenDue calls stage at once, or in the member's turn. A later call replaces one that still waits.
func (m *Member) stageWhenDue(stage func()) {
	r := m.room
	if len(r.pacedMembers) == 0 && !r.writer.HasRecentChanges(maxUnpacedLogLength) {
		stage()
		return
	}
	if m.pacedUpdate == nil {
		if r.pacedMembers = append(r.pacedMembers, m); len(r.pacedMembers) == 1 {
			r.loop.RunAfter(pacedUpdateInterval, r.stageNextUpdate)
		}
	}
	m.pacedUpdate = stage
}

func (r *Room) stageNextUpdate() {
	if r.isClosed {
		return
	}
	m := r.pacedMembers[0]
	stage := m.pacedUpdate
	if m.pacedUpdate, r.pacedMembers = nil, r.pacedMembers[1:]; len(r.pacedMembers) > 0 {
		r.loop.RunAfter(pacedUpdateInterval, r.stageNextUpdate)
	}
	stage()
}
