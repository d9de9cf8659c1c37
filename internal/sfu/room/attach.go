package room

import (
	"cmp"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

// handleAttach binds a connection to its member, and commits the join first if it is new.
func (r *Room) handleAttach(a *attachment) {
	if a.IsClosed() || a.isCancelled || a.member != nil {
		return
	}
	if r.isFollower() {
		r.attachToFollower(a)
		return
	}
	request := &a.Request.Member
	if member := r.members.Get(request.ID); member != nil && member.state.Record.RequestID == request.RequestID {
		member.handleResume(a)
		return
	}
	if r.writer == nil && request.ID != 0 && request.Section == 0 {
		// The member joined after the last replication that reached this node.
		r.host.HandleUnreplicatedMember(request.ID, true)
	}
	isNewJoin := request.ID == 0 && r.writer != nil && r.writer.Staged.FindRequest(request.Identity, request.RequestID) == 0
	if isNewJoin && !r.host.AdmitRoom(a.Request, a.refuseIfWaiting) {
		return
	}
	// A join that waits out a move lands on the new owner, instead of rejoining there.
	if r.writer == nil || request.ID == 0 && r.host.IsDeferringJoins() {
		r.deferred = append(r.deferred, func() { r.handleAttach(a) })
		return
	}
	if request.ID != 0 {
		// The member may have joined under a later owner, so "left" is true only if this one can still write.
		if r.findLeave(request) == nil {
			r.writer.StageHeader()
		}
		r.writer.RunAfterCommit(a.refuseFormerMember)
		return
	}
	id := r.writer.Staged.FindRequest(request.Identity, request.RequestID)
	if id != 0 && a.Request.IsEarly && !a.hasStagedJoin {
		a.Refuse(&protocol.Error{Code: protocol.ErrorStaleAttempt, Message: "another connection has sent this join before its early copy arrived"})
		return
	}
	if member := r.members.Get(id); member != nil {
		member.handleResume(a)
		return
	}
	if id == 0 {
		join, refusal := r.decideJoin(a.Request)
		section, isAdmitted := r.admitJoin(a, cmp.Or(refusal, r.checkRecorderJoin(request)))
		if !isAdmitted {
			return
		}
		r.prepareRecordingForJoin(request)
		id, a.hasStagedJoin = join.Stage(r.writer, section), true
		r.host.HandleCountChange()
		r.holders.CheckStandbys()
	}
	r.bindAfterCommit(a, id)
}

func (r *Room) bindAfterCommit(a *attachment, id protocol.MemberID) {
	r.writer.RunAfterCommit(func() {
		member := r.members.Get(id)
		if member != nil && a.hasStagedJoin && a.hasProbedStore && !member.state.IsFromBackup {
			// The probe has committed in a generation that accepts the token, so the join precedes any later loss.
			// It may have replaced a member, which a refusal could not undo.
			member.needsNewToken = false
		}
		switch {
		case member == nil:
			a.Refuse(r.newLeftError(&roster.Record{Member: protocol.Member{ID: id}, RequestID: a.Request.Member.RequestID}))
		case a.hasStagedJoin && !a.IsClosed() && a.member == nil && !member.needsNewToken:
			member.confirmAttachment(a)
		default:
			r.handleAttach(a)
		}
	})
}

// findLeave returns the leave of the member with the ID and RequestID of record, or nil.
func (r *Room) findLeave(record *roster.Record) *roster.Change {
	if leave := r.writer.Committed.FindLeave(record.ID); leave != nil && leave.Record.RequestID == record.RequestID {
		return leave
	}
	return nil
}

func (r *Room) newLeftError(record *roster.Record) *protocol.Error {
	if leave := r.findLeave(record); leave != nil {
		err := protocol.NewLeftError(record.ID, leave.Reason)
		err.RosterVersion, err.CommandSequence, err.RevokesTokens = leave.Version, leave.GetEndSequence(), leave.RevokesTokens()
		return err
	}
	committed := r.writer.Committed
	isIssuedAgain := committed.GetMember(record.ID) != nil || committed.FindLeave(record.ID) != nil
	if isIssuedAgain || uint64(record.ID) > r.rosterVersion || r.writer.GetHeader().LostVersions.Contains(uint64(record.ID)) {
		return protocol.NewLeftError(record.ID, protocol.LeaveRosterLost)
	}
	if r.writer.HasRemovalOf(record.ID) {
		return protocol.NewLeftError(record.ID, protocol.LeaveRemoved)
	}
	return protocol.NewLeftError(record.ID, protocol.LeaveTimeout)
}

// bindAttachment makes a the member's connection, and brings the client up to date.
func (m *Member) bindAttachment(a *attachment) {
	r, request := m.room, a.Request
	if request.Attempt < m.state.Attempt {
		a.Refuse(newStaleAttemptError(request.Attempt, m.state.Attempt))
		return
	}
	m.recordPresence()
	if m.state.IsFromBackup {
		m.state.IsFromBackup = false
		m.MarkChanged(true)
		// The operator has accepted the earlier tokens, which holds for every member.
		r.runAfterLoad(func() { r.writer.StageLastBackupID(0) })
	}
	hadQuit := m.state.HasQuit()
	m.setConnectionClosed(false)
	if hadQuit {
		m.media.HandleReturn()
	}
	if m.attachment != nil {
		m.attachment.Refuse(newStaleAttemptError(m.state.Attempt, request.Attempt))
	}
	m.recordSendTime = r.loop.Now()
	m.attachment, a.member, a.rosterVersion = a, m, request.Cursor.RosterVersion
	a.Bind(&m.state.Record)
	if m.state.Attempt != request.Attempt || m.state.GatewayAddress != a.GetGatewayAddress() {
		m.state.Attempt, m.state.GatewayAddress = request.Attempt, a.GetGatewayAddress()
		m.MarkChanged(true)
	}
	if r.isFollower() {
		a.SendAttached(wire.Attached{Joined: m.newJoined()})
		m.media.HandleAttach(request)
		return
	}
	m.startData()
	if request.Member.ID == 0 {
		a.historyID = r.writer.GetStagedHistory().GetID()
		m.sendSnapshot()
	} else if !m.sendSnapshotIfBehind() {
		a.sendJoined(m.newJoined(), nil)
		m.sendMissingChanges()
	}
	m.media.HandleAttach(request)
	gatewaylink.SendCommittedData(a.Connection)
	if m.state.Record.IsRecorder() {
		r.sendRecorderStatus()
	}
}

func (m *Member) newJoined() protocol.Joined {
	r, a, record := m.room, m.attachment, &m.state.Record
	return protocol.Joined{
		Room: r.name, MemberID: record.ID, Rights: record.Rights, Generation: r.service.config.GetGeneration().ID,
		RosterVersion: max(r.rosterVersion, a.rosterVersion), IsProvisional: !a.isConfirmed,
	}
}

// sendJoined sends joined, with snapshot as its members unless that is nil.
func (a *attachment) sendJoined(joined protocol.Joined, snapshot *wire.Snapshot) {
	state, attached := &a.member.state, wire.Attached{Joined: joined, Snapshot: snapshot, HistoryID: a.historyID}
	attached.Section = state.Record.Section
	if snapshot != nil && state.Record.IsAudience {
		attached.OwnEntry = new(state.Record.Member)
	}
	if state.Record.Rights.HasAny() {
		attached.Joined.Audience = a.room.audience.summary
	}
	if !joined.IsConfirmation {
		a.sentRights = joined.Rights
	}
	// That saves a message for each join, and for each member of a room that has been taken over.
	attached.IsAppliedOptional = !joined.IsProvisional && state.Record.MuteVersions == protocol.SourceVersions{} &&
		!state.Record.DemotedRights.HasAny() && !a.member.mayHaveEarlierToken(a.Request.Attempt) && !a.room.hasRecorder()
	a.SendAttached(attached)
}
