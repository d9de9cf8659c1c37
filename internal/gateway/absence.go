package gateway

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// addEvidence tells the recipient of locate what the resuming members show of the room's history.
func (r *route) addEvidence(locate *wire.Locate) {
	evidence := &locate.Evidence
	for _, user := range r.users.ListValues() {
		if c, isConnection := user.(*Connection); isConnection && c.isAdmitted() {
			if c.state.Member.ID > evidence.MemberID {
				evidence.MemberID, locate.TokenGeneration = c.state.Member.ID, c.generationID
			}
			evidence.RosterVersion = max(evidence.RosterVersion, c.state.Cursor.RosterVersion)
		}
	}
}

// refuseAbsentMembers ends the requests that needed an existing room when the latest Locate was sent.
func (r *route) refuseAbsentMembers(absence *wire.Absence) {
	for _, user := range r.askedUsers {
		switch c, isConnection := user.(*Connection); {
		case !slices.Contains(r.users.ListValues(), user):
		case isConnection && (uint64(c.state.Member.ID) > absence.DeletedVersion || c.isFromUnknownGeneration()):
			c.refuse(protocol.NewLeftError(c.state.Member.ID, protocol.LeaveRosterLost))
		case isConnection:
			c.refuse(protocol.NewLeftError(c.state.Member.ID, protocol.LeaveTimeout))
		default:
			user.refuse(newNotFound("room %q has no members", r.room))
		}
	}
}

// isFromUnknownGeneration reports whether the store's floors say nothing about the member's room.
func (c *Connection) isFromUnknownGeneration() bool {
	current, id := c.gateway.store.GetOpenRecord(), cmp.Or(c.generationID, generation.FirstID)
	return current.ID != "" && id != current.ID && !current.Replaces(id)
}
