package control

import "github.com/curvato/steadycall/internal/cluster/wire"

// handleApplied takes a client's acknowledgement of its Joined, mute or leave. The member may have
// left the roster, and the room may have no writer yet. The client's RosterVersion is unchecked.
func (r *room) handleApplied(applied *wire.Applied) {
	r.voidEarlierTokens(applied)
	r.logger.Debug("client applied the roster",
		"member", applied.MemberID, "rosterVersion", applied.RosterVersion, "left", applied.HasLeft)
	r.runAfterLoad(func() { r.recordMemberAck(applied) })
}
