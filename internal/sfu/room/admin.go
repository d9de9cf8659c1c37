package room

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/enforcement"
	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxAnnouncedEndSize is the largest room whose members are told of each other's leaves at its end.
	maxAnnouncedEndSize = 50
	// An end stages maxLeavesPerStep leaves, which take about 2 ms, every endStepInterval.
	maxLeavesPerStep, endStepInterval = 1000, time.Millisecond
)

// HandleAdminRequest answers a request of the server API once the roster is loaded. It never does if the room closes first.
func (r *Room) HandleAdminRequest(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	r.runAfterLoad(func() {
		switch {
		// Only the loaded data log has the messages that precede a leave.
		case request.Action == wire.AdminRunCommand, request.Action == wire.AdminEndRoom, request.Action == wire.AdminRemove:
			r.runAfterDataLoad(func() { r.runCommand(*request, reply) })
		case request.Action == wire.AdminLeave:
			r.handleLeaveRequest(request, reply)
		case request.Action == wire.AdminSendData:
			r.runAfterDataLoad(func() { r.sendServerData(request, reply) })
		case request.Command != roster.CommandID{}:
			r.runCommand(*request, reply)
		default:
			r.runAdminRequest(request, reply)
		}
	})
}

func (r *Room) runAdminRequest(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	switch request.Action {
	case wire.AdminFindJoin:
		r.findJoin(request, reply)
	case wire.AdminCancelJoin:
		r.commitCancellation(request.Identity, request.RequestID, func(err *protocol.Error) {
			reply(wire.AdminReply{Error: err})
		})
	case wire.AdminEndRoom:
		r.endMeeting(request, reply)
	case wire.AdminRemove:
		r.removeIdentity(request, reply)
	case wire.AdminMute:
		r.muteIdentity(request, reply)
	case wire.AdminGetStats:
		r.queryIdentityStats(request, reply)
	default:
		reply(wire.AdminReply{
			Error: &protocol.Error{Code: protocol.ErrorNotFound, Message: fmt.Sprintf("action %d is unknown", request.Action)},
		})
	}
}

// findTarget returns the identity's latest member that had joined at request.RosterVersion, and its leave if it has left.
// Both are nil if the roster and its log have no such member.
func (r *Room) findTarget(request *wire.AdminRequest) (record *roster.Record, leave *roster.Change) {
	staged := r.writer.Staged
	if id := staged.FindIdentity(request.Identity); id != 0 && uint64(id) <= request.RosterVersion {
		return staged.GetMember(id), nil
	}
	leave = staged.FindLastChange(func(change *roster.Change) bool {
		return change.Kind == protocol.ChangeLeave && change.Record.Identity == request.Identity &&
			uint64(change.Record.ID) <= request.RosterVersion
	})
	if leave == nil {
		return nil, nil
	}
	return &leave.Record, leave
}

// wasTargetPresent reports whether the identity had a member at request.RosterVersion.
func (r *Room) wasTargetPresent(request *wire.AdminRequest) bool {
	record, leave := r.findTarget(request)
	return record != nil && (leave == nil || leave.Version > request.RosterVersion)
}

// endMeeting ends the meeting that the room had at request.RosterVersion, whether or not it has members.
// An earlier owner may have committed only some of its leaves.
func (r *Room) endMeeting(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	staged := r.writer.Staged
	// An earlier delivery of request, a concurrent request or roster.MeetingTimeout may have ended it.
	hasEnded := max(r.writer.GetEndVersion(), staged.GetMeeting().StartVersion) >= request.RosterVersion
	if request.WasEmpty && !r.admitResult(request, request.NewAbsenceError(), reply) {
		return
	}
	version := staged.GetVersion()
	if hasEnded {
		version = min(request.RosterVersion, version)
	}
	if request.RevokesTokens {
		r.writer.StageRoomRevocation(version, request.WallTime.ToStandard().UnixMilli())
		// A join with a revoked token precedes request, and so does the meeting that it has started.
		hasEnded = hasEnded && !slices.ContainsFunc(staged.ListRecords(), r.writer.IsTokenRevoked)
	}
	if !hasEnded && staged.GetMemberCount() > 0 {
		r.stageEnd(request.Command, staged.GetMemberCount() > maxAnnouncedEndSize, reply)
		return
	}
	if hasEnded {
		version = staged.GetMeeting().StartVersion
	}
	r.writer.StageMeetingEnd(version)
	r.concludeRequest(request, roster.CallResult{Version: r.writer.GetEndVersion(), WasAbsent: request.WasEmpty}, reply)
}

// completeEnd follows the claim, and continues an end of which an earlier owner has committed only some leaves.
// Its gateway may have failed too, and a member that has left takes its leave for the end of the meeting.
func (r *Room) completeEnd() {
	committed := r.writer.Committed
	changes, _ := committed.GetChanges(committed.GetVersion() - 1)
	if r.isFollower() || committed.GetMemberCount() == 0 || len(changes) == 0 || changes[0].Reason != protocol.LeaveRoomEnded {
		return
	}
	last := changes[0]
	r.runAfterDataLoad(func() {
		if staged := r.writer.Staged; max(r.writer.GetEndVersion(), staged.GetMeeting().StartVersion) < last.Version {
			r.writer.StageCommand(last.Command, func() {
				r.stageEnd(last.Command, staged.GetMemberCount() > maxAnnouncedEndSize, func(wire.AdminReply) {})
			})
		}
	})
}

// concludeRequest stores result, and awaits it.
func (r *Room) concludeRequest(request *wire.AdminRequest, result roster.CallResult, reply func(wire.AdminReply)) {
	r.stageResult(request, result)
	r.enforceResult(request, result, reply)
}

// enforceResult answers request once the leaves up to result.Version are enforced. A mute cannot have found a member.
func (r *Room) enforceResult(request *wire.AdminRequest, result roster.CallResult, reply func(wire.AdminReply)) {
	enforcedReply := reply
	if result.WasAbsent {
		enforcedReply = replyAbsence(request, reply)
	}
	switch {
	case result.Refusal != nil:
		// A committed refusal is the answer of every later owner too, so it needs no further write.
		r.writer.RunAfterCommit(func() { reply(wire.AdminReply{Error: result.Refusal}) })
	case request.Action == wire.AdminEndRoom:
		r.enforceEnd(result.Version, enforcedReply)
	case request.Action == wire.AdminRemove, request.Action == wire.AdminRunCommand && request.Identity != "":
		r.enforceRestriction(newRestriction(request, result.Version), enforcedReply)
	default:
		r.enforceAbsence(request, reply)
	}
}

// enforceEnd awaits the leaves of all members that had joined at version.
func (r *Room) enforceEnd(version uint64, reply func(wire.AdminReply)) {
	r.enforceRestriction(enforcement.Restriction{Version: version, CoversEveryone: true}, reply)
}

// stageEnd stages the leaves of all members, in steps that each hold the loop briefly. It includes those who join
// meanwhile. The sender of command is the last, so that its client can take its own leave for the commit of all.
func (r *Room) stageEnd(command roster.CommandID, isUnannounced bool, reply func(wire.AdminReply)) {
	staged, lastID := r.writer.Staged, command.SenderID
	records := slices.DeleteFunc(staged.ListRecords(), func(record *roster.Record) bool { return record.ID == lastID })
	if last := staged.GetMember(lastID); last != nil {
		records = append(records, last)
	}
	for _, record := range records[:min(len(records), maxLeavesPerStep)] {
		r.writer.StageLeave(record.ID, protocol.LeaveRoomEnded)
	}
	if isUnannounced {
		r.endVersion = staged.GetVersion()
	}
	if staged.GetMemberCount() == 0 {
		r.writer.StageMeetingEnd(staged.GetVersion())
		r.enforceEnd(staged.GetVersion(), reply)
		return
	}
	r.loop.RunAfter(endStepInterval, func() {
		if !r.isClosed {
			r.writer.StageCommand(command, func() { r.stageEnd(command, isUnannounced, reply) })
		}
	})
}

// removeIdentity revokes the identity's tokens, and removes its member, who may have joined again meanwhile.
func (r *Room) removeIdentity(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	staged, wasPresent := r.writer.Staged, r.wasTargetPresent(request)
	// A former member's tokens are revoked too. A further delivery of request has the same WallTime, and so adds none.
	record, leave := r.findTarget(request)
	switch now := r.loop.GetWallTime(); {
	case moderation.HoldsPromotion(r.writer, request.Identity, request.RosterVersion, now):
		record = cmp.Or(record, &roster.Record{Member: protocol.Member{Identity: request.Identity}})
	case request.Command.SenderID != 0 && !wasPresent && leave != nil && !moderation.HoldsAdmission(r.writer, leave, now):
		record = nil
	}
	if !wasPresent && !r.admitResult(request, request.NewAbsenceError(), reply) {
		return
	}
	if record != nil {
		r.writer.StageRevocation(record.Identity, record.Token, request.WallTime.ToStandard().UnixMilli())
		moderation.RevokePromotion(r.writer, record.Identity)
		present := staged.GetMember(staged.FindIdentity(record.Identity))
		if present != nil && r.writer.IsTokenRevoked(present) {
			r.writer.StageLeave(present.ID, protocol.LeaveRemoved)
		}
		r.writer.StageLeave(record.ID, protocol.LeaveRemoved)
		if sender := staged.GetMember(request.Command.SenderID); sender != nil && staged.FindCommand(request.Command) == nil {
			// Without a change that names the command, its repetition would revoke later tokens.
			r.writer.StageUpdate(*sender)
		}
	}
	// The error of a host's command says that nothing has changed.
	wasAbsent := record == nil || !wasPresent && request.Command.SenderID == 0
	r.concludeRequest(request, roster.CallResult{Version: staged.GetVersion(), WasAbsent: wasAbsent}, reply)
}

// muteIdentity mutes the identity's member, who may have joined again meanwhile.
func (r *Room) muteIdentity(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	staged := r.writer.Staged
	present := staged.GetMember(staged.FindIdentity(request.Identity))
	if present == nil || !r.wasTargetPresent(request) {
		r.enforceAbsence(request, reply)
		return
	}
	// A source that is off gets a version too, since a request to turn it on may be in flight.
	r.writer.StageUpdate(present.ApplyMute(request.Sources, staged.GetVersion()+1))
	r.enforceRestriction(newRestriction(request, staged.GetVersion(), present.ID), reply)
}

// newRestriction returns the restriction at version of the identity of request, whose present members have memberIDs.
func newRestriction(request *wire.AdminRequest, version uint64, memberIDs ...protocol.MemberID) enforcement.Restriction {
	return enforcement.Restriction{Version: version, MemberIDs: memberIDs, Identities: []string{request.GetRestrictedIdentity()}}
}

// replyAbsence wraps reply for a request without a member. ErrorNotFound tells the caller that
// an earlier attempt has taken effect, so it replaces only the answer that the leaves are enforced.
func replyAbsence(request *wire.AdminRequest, reply func(wire.AdminReply)) func(wire.AdminReply) {
	return func(result wire.AdminReply) {
		if result.Enforcement.IsEnforced {
			result = wire.AdminReply{Error: request.NewAbsenceError()}
		}
		reply(result)
	}
}

// queryIdentityStats answers for the identity's committed member.
func (r *Room) queryIdentityStats(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	sendReply := func() {
		if m := r.members.Get(r.writer.Committed.FindIdentity(request.Identity)); m == nil {
			reply(wire.AdminReply{Error: request.NewAbsenceError()})
		} else if m.isLocal() {
			m.media.QueryStats(func(stats wire.MemberStats) { reply(wire.AdminReply{Stats: stats}) })
		} else {
			reply(wire.AdminReply{Section: m.state.Record.Section})
		}
	}
	if r.writer.Committed.FindIdentity(request.Identity) != 0 {
		sendReply()
		return
	}
	// The store's reply to the join may be in flight, or a later owner may have the identity.
	r.writer.StageHeader()
	r.writer.RunAfterCommit(sendReply)
}
