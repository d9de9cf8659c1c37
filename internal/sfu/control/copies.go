package control

import (
	"cmp"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// resolveRecreation handles a Replication of a room that was created twice, around a loss of the store that no reachable process knew of.
// Epochs do not order the two, so the earlier one gives way. It reports whether message is of that one.
func (n *Node) resolveRecreation(message *wire.Replication) (isSuperseded bool) {
	delta := cmp.Or(message.Roster, message.RosterPage)
	if delta == nil {
		return false
	}
	var known roster.Header
	r, standby := n.rooms.Get(message.Room), n.standbyRooms.Get(message.Room)
	if r != nil && r.roster.GetWriter() != nil {
		known = r.roster.GetWriter().GetHeader()
	} else if copied := n.archive.GetCopy(message.Room); copied != nil && (r != nil || standby != nil) {
		known = copied.Header
	}
	if !known.IsOtherRoom(delta.Header) {
		return false
	}
	if !known.Precedes(delta.Header) {
		return true
	}
	if r != nil {
		r.yieldOwnership(roster.Grant{})
	}
	if standby != nil {
		standby.close()
	}
	return false
}

// archiveDelta keeps an owner's committed state, whether or not this node is still its standby.
func (n *Node) archiveDelta(message *wire.Replication) {
	if delta := message.Roster; delta != nil {
		n.store.RaiseFloor(delta.Header.GetFloor())
		n.archive.ApplyDelta(delta)
	}
}

func (r *ownedRoom) archiveRoster() {
	if r.roster.GetWriter() != nil {
		r.node.store.RaiseFloor(r.roster.GetWriter().GetHeader().GetFloor())
		r.node.archive.PutCopy(r.roster.GetWriter().GetCopy())
	}
}

// reportLoss takes the finding that the store has an earlier state of the room than this node.
func (r *ownedRoom) reportLoss() {
	r.archiveRoster()
	r.node.store.ReportLoss()
}

// GetCopyVersion returns the roster version of the copy that the node keeps of room, also after its role has ended, or 0.
func (n *Node) GetCopyVersion(room string) uint64 {
	if copied := n.archive.GetCopy(room); copied != nil {
		return copied.Header.Version
	}
	return 0
}
