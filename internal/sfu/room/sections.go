package room

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/enforcement"
	"github.com/curvato/steadycall/protocol"
)

// A Room whose name is that of a further section is a follower. Its caller stages its roster, which is a part of
// another Room's. That one answers the clients about joins, leaves, updates and data, and times them out. A follower's
// connections carry only the signalling of media. Its claims, resumes and restrictions are those of any Room.

func (r *Room) isFollower() bool { return r.sectionIndex != 0 }

// isLocal reports whether this node forwards the member's media.
func (m *Member) isLocal() bool { return m.state.Record.Section == m.room.sectionIndex }

// GetState returns the replicated state of the member with id, or nil.
func (r *Room) GetState(id protocol.MemberID) *wire.MemberState {
	if m := r.members.Get(id); m != nil {
		return &m.state
	}
	return nil
}

// attachToFollower binds a to its member, or lets it wait for the roster that has the member.
func (r *Room) attachToFollower(a *attachment) {
	request := a.Request
	m := r.members.Get(request.Member.ID)
	switch {
	case m == nil || m.state.Record.RequestID != request.Member.RequestID:
		if r.writer == nil && request.SessionID != 0 {
			r.host.HandleUnreplicatedMember(request.Member.ID, true)
		}
		r.unboundAttachments = append(r.unboundAttachments, a)
	case request.SessionID == 0 && r.host.IsDeferringJoins():
		// A first session that waits out a move starts on the new owner, instead of rejoining there.
		r.deferred = append(r.deferred, func() { r.handleAttach(a) })
	case m.media.IsOfLaterOwner(request.SessionID):
		m.handleResume(a)
	default:
		// The gateway takes no confirmation from a follower, so this needs no commit.
		if refusal := cmp.Or(m.checkGeneration(request), m.checkAttempt(request)); refusal != nil {
			a.Refuse(refusal)
		} else if a.chargeUnits(m.state.Record.Identity, wire.CostlyUnits) {
			m.bindAttachment(a)
		}
	}
}

// bindWaitingAttachments follows a change of a follower's members.
func (r *Room) bindWaitingAttachments() {
	waiting := r.unboundAttachments
	r.unboundAttachments = nil
	for _, a := range waiting {
		r.handleAttach(a)
	}
}

// unbindAttachment keeps the connection of a follower's former member open, since the client must get its leave from
// the room's writer.
func (m *Member) unbindAttachment() {
	a := m.attachment
	m.attachment, a.member = nil, nil
	m.room.unboundAttachments = append(m.room.unboundAttachments, a)
}

// handleFollowerRequest takes a message that the gateway has also sent to the room's writer.
func (m *Member) handleFollowerRequest(message *protocol.ClientMessage) {
	switch update := message.Update; {
	case message.Leave != nil:
		m.markLeaving()
		m.media.End()
	// Only the writer can date the requests of an update without RequestVersions.
	case update != nil && update.RequestVersions != nil && m.state.Record.Rights.CanPublish:
		// The writer may never get the update. So it overrides only the mutes that are known here, whatever it claims.
		known, claimed := m.state.Record.MuteVersions, *update.RequestVersions
		m.applyUpdate(protocol.Update{Sequence: update.Sequence, Publishing: update.Publishing, RequestVersions: &protocol.SourceVersions{
			Microphone: min(claimed.Microphone, known.Microphone), Camera: min(claimed.Camera, known.Camera), Screen: min(claimed.Screen, known.Screen),
		}})
	}
}

// VoidTokens takes the attempts that the room's writer knows of a follower's member.
func (r *Room) VoidTokens(attempts roster.Attempts) {
	m := r.members.Get(attempts.MemberID)
	if m == nil || attempts.MinToken <= m.state.MinTokenAttempt {
		return
	}
	// The latest attempt here may be that of a void token, and would lock the client out.
	m.state.Attempt, m.state.MinTokenAttempt = attempts.Latest, attempts.MinToken
	m.MarkChanged(true)
	if a := m.attachment; a != nil && m.isTokenVoid(a.Request) && a.Request.Attempt != attempts.MinToken {
		a.Refuse(m.checkAttempt(a.Request))
	} else if a != nil {
		m.state.Attempt = max(attempts.Latest, a.Request.Attempt)
	}
}

// HandleLeaveAck takes a client's acknowledgement that the room's writer has passed on. The roster must be loaded.
func (r *Room) HandleLeaveAck(id protocol.MemberID) {
	r.enforcement.ledger.HandleLeaveAck(id)
	r.scheduleEnforcement()
}

// EnforceStaged tells reply when a follower's staged roster is stored, and when restriction is enforced with it.
// The roster must be loaded. setMemberIDs replaces those of restriction, as their clients acknowledge it.
func (r *Room) EnforceStaged(restriction wire.SectionRestriction, reply func(wire.Enforcement)) (setMemberIDs func([]protocol.MemberID)) {
	request := r.enforceRestriction(enforcement.Restriction{
		Version: r.writer.Staged.GetVersion(), MemberIDs: restriction.MemberIDs,
		Identities: restriction.Identities, CoversEveryone: restriction.CoversEveryone,
	}, func(result wire.AdminReply) { reply(*result.Enforcement) })
	return func(ids []protocol.MemberID) {
		if !slices.Equal(ids, request.MemberIDs) {
			request.MemberIDs = ids
			r.scheduleEnforcement()
		}
	}
}

// HandleStagedMembers follows a change of a follower's staged roster.
func (r *Room) HandleStagedMembers() {
	r.host.HandleCountChange()
	r.holders.CheckStandbys()
}
