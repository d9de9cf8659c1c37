package room

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// ApplySectionMembers replaces the members of a section with those that section 0 had at rosterVersion, unless it has
// applied a later version. isFirstOwner means that no other node can have served any of them.
func (r *Room) ApplySectionMembers(rosterVersion uint64, members []wire.SectionMember, isFirstOwner bool) {
	if rosterVersion < r.RosterVersion {
		return
	}
	if r.RosterVersion == 0 && !isFirstOwner {
		r.loadedVersion = rosterVersion
	}
	r.RosterVersion = rosterVersion
	isListed := make(map[protocol.MemberID]bool, len(members))
	for index := range members {
		listed := &members[index]
		isListed[listed.Record.ID] = true
		r.putMember(&listed.Record)
		r.members.Get(listed.Record.ID).applyRequests(listed)
	}
	for _, m := range r.members.ListValues() {
		if !isListed[m.State.Record.ID] {
			// Section 0 tells the client.
			m.removeMedia()
			if m.attachment != nil {
				m.attachment.Close()
			}
		}
	}
	r.RunDeferred()
}

// applyRequests takes the requests that section 0 has accepted and may not have committed.
func (m *Member) applyRequests(listed *wire.SectionMember) {
	if listed.Update.Sequence > m.State.Update.Sequence {
		m.State.Update = listed.Update
		m.replicateState()
		m.media.ApplyState()
	}
	if listed.IsLeaving && !m.State.IsLeaving {
		m.startLeaving()
	}
}

// startInSection is Start for a section other than 0, which admits nobody.
// It waits until section 0 has listed the member.
func (a *Attachment) startInSection() {
	r := a.room
	member := r.members.Get(a.request.Member.ID)
	if member == nil || member.State.Record.RequestID != a.request.Member.RequestID ||
		r.owner.IsMoving() && member.State.Session.ID == 0 && a.request.SessionID == 0 {
		r.deferred = append(r.deferred, a.Start)
		return
	}
	member.bindAttachment(a)
}

// SendToSessions sends message to every attached member whose media session is in this section.
func (r *Room) SendToSessions(message protocol.ServerMessage) {
	isElsewhere := func(m *Member) bool { return m.State.Record.Section != r.Section }
	r.sendToMembers(slices.DeleteFunc(r.members.ListValues(), isElsewhere), message, wire.Cursor{})
}

// IsMediaOnly reports whether the client's connection also has an attachment to section 0.
func (a *Attachment) IsMediaOnly() bool { return a.room.Section != 0 }
