package room

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// maxChangesPerMessage keeps a catch-up message near 50 KB.
const maxChangesPerMessage = 256

// oldGatewayDelay spaces the attempts of a client that finds only gateways of the previous release.
const oldGatewayDelay = 100 * time.Millisecond

// Start binds the connection to its member, and commits the join first if it is new.
func (a *Attachment) Start() {
	if a.isClosed {
		return
	}
	r, request := a.room, &a.request.Member
	if r.Section != 0 {
		a.startInSection()
		return
	}
	if member := r.members.Get(request.ID); member != nil && member.State.Record.RequestID == request.RequestID {
		member.bindAttachment(a)
		return
	}
	if r.Writer == nil && request.ID != 0 {
		r.owner.HandleUnreplicatedMember(request.ID)
	}
	// A join that waits out a move lands on the new owner, instead of rejoining there.
	if r.Writer == nil || r.owner.IsMoving() && request.ID == 0 {
		r.deferred = append(r.deferred, a.Start)
		return
	}
	if request.ID != 0 {
		// The member may have joined under a later owner, so "left" is true only if this one can still write.
		if r.Writer.Committed.FindLeave(request.ID) == nil {
			r.Writer.StageHeader()
		}
		r.Writer.RunAfterCommit(func() { a.sendRefusal(r.newLeftError(request.ID)) })
		return
	}
	id := r.Writer.Staged.FindRequest(request.Identity, request.RequestID)
	if member := r.members.Get(id); member != nil {
		member.bindAttachment(a)
		return
	}
	if id == 0 {
		record, refusal := r.authorizeJoin(*request)
		if refusal == nil {
			record.Section, refusal = r.admitMember(&record, a.request.SupportsSections && !record.IsSignallingOnly)
		}
		if refusal != nil {
			a.sendRefusal(refusal)
			return
		}
		id = r.Writer.StageJoin(record)
		r.owner.HandleStagedJoin()
	}
	r.Writer.RunAfterCommit(func() {
		if member := r.members.Get(id); member == nil {
			a.sendRefusal(r.newLeftError(id))
		} else if !a.isClosed {
			member.bindAttachment(a)
		}
	})
}

// admitMember returns the section that has capacity for the join. A join that replaces a member needs none.
func (r *Room) admitMember(record *roster.Record, canSpread bool) (section int, refusal *protocol.Error) {
	switch replaced := r.Writer.Staged.GetMember(r.Writer.Staged.FindIdentity(record.Identity)); {
	case replaced == nil:
		return r.owner.AdmitJoin(canSpread)
	case canSpread:
		return replaced.Section, nil
	default:
		return 0, nil
	}
}

func (r *Room) newLeftError(id protocol.MemberID) *protocol.Error {
	err := &protocol.Error{Code: protocol.ErrorLeft, LeaveReason: protocol.LeaveTimeout}
	if leave := r.Writer.Committed.FindLeave(id); leave != nil {
		err.LeaveReason, err.RosterVersion = leave.Reason, leave.Version
	}
	err.Message = fmt.Sprintf("member %d is no longer in the room: %s", id, err.LeaveReason)
	return err
}

func newStaleAttemptError(attempt, latestAttempt uint32) *protocol.Error {
	return &protocol.Error{
		Code:    protocol.ErrorStaleAttempt,
		Message: fmt.Sprintf("attempt %d is superseded by attempt %d", attempt, latestAttempt),
	}
}

// bindAttachment makes a the member's connection, and brings the client up to date.
func (m *Member) bindAttachment(a *Attachment) {
	r, request := m.room, a.request
	if m.State.Record.Section != 0 && !request.SupportsSections {
		a.sendRefusal(newUnavailableError("this gateway is too old for a room that spans nodes", oldGatewayDelay))
		return
	}
	if request.Attempt < m.State.Attempt {
		a.sendRefusal(newStaleAttemptError(request.Attempt, m.State.Attempt))
		return
	}
	if m.attachment != nil {
		m.attachment.sendRefusal(newStaleAttemptError(m.State.Attempt, request.Attempt))
	}
	m.attachment, m.sequenceGap, a.member, a.rosterVersion = a, sequenceGap{}, m, request.Cursor.RosterVersion
	if m.State.Attempt != request.Attempt || m.State.IsDisconnected {
		m.State.Attempt, m.State.IsDisconnected = request.Attempt, false
		m.replicateState()
	}
	hasLaterSession := m.State.Record.Section == r.Section && request.SessionID > r.LastSerial
	if r.Writer != nil && (a.rosterVersion > r.RosterVersion || hasLaterSession) {
		// The client has seen a later owner. The write will fail and name it.
		r.Writer.StageHeader()
	}
	if r.Section != 0 {
		m.sendJoined(false)
		m.media.ResumeSession(request)
		return
	}
	if request.Member.ID == 0 {
		m.sendJoined(true)
	} else if !m.sendSnapshotIfBehind() {
		m.sendJoined(false)
		m.sendMissingChanges()
	}
	m.media.ResumeSession(request)
	m.replayData(request.Cursor.DataIndex)
}

func (m *Member) sendJoined(hasSnapshot bool) {
	r, a, record := m.room, m.attachment, &m.State.Record
	joined := protocol.Joined{
		Room: r.name, MemberID: record.ID, Rights: record.Rights, RosterVersion: max(r.RosterVersion, a.rosterVersion),
		Provisional: r.provisional, QualityIntervalMillis: qualityIntervalMillis,
	}
	if hasSnapshot {
		joined.Members = r.Writer.Committed.ListMembers()
		joined.RosterVersion, a.rosterVersion = r.RosterVersion, r.RosterVersion
	}
	attached := &wire.Attached{AttachmentID: a.request.AttachmentID, Joined: joined, Section: record.Section}
	r.owner.SendEnvelope(a.gatewayAddress, &wire.Envelope{Attached: attached})
}

// sendSnapshotIfBehind sends the whole roster if the log no longer reaches the client's version.
func (m *Member) sendSnapshotIfBehind() bool {
	if m.room.Writer == nil {
		return false
	}
	_, isComplete := m.room.Writer.Committed.GetChanges(m.attachment.rosterVersion)
	if !isComplete {
		m.sendJoined(true)
	}
	return !isComplete
}

// sendMissingChanges sends the committed changes after the attachment's version.
func (m *Member) sendMissingChanges() {
	a := m.attachment
	if a == nil || m.room.Writer == nil || m.sendSnapshotIfBehind() {
		return
	}
	changes, _ := m.room.Writer.Committed.GetChanges(a.rosterVersion)
	for chunk := range slices.Chunk(changes, maxChangesPerMessage) {
		a.rosterVersion = chunk[len(chunk)-1].Version
		message := protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: roster.ToProtocol(chunk)}}
		a.sendMessage(message, wire.Cursor{RosterVersion: a.rosterVersion})
	}
}
