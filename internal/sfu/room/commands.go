package room

import (
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// A command has one outcome, although its client and its gateways can each send several copies:
//   - An accepted command stages a change that names it. A repetition finds that, and only completes and awaits it.
//     A request with an idempotency key stores a roster.CallResult if it has no change to stage, or finds no member.
//   - A refused command stages nothing. A copy from an earlier connection is not run, and the owner and the gateway
//     answer any other from their wire.CommandRefusals.

// identityBurstCommands exceeds a connection's burst, like identityBurstUnits.
const identityBurstCommands = 2 * protocol.MaxPendingCommands

// runCommand runs a command of a member or of the server API.
func (r *Room) runCommand(request wire.AdminRequest, reply func(wire.AdminReply)) {
	if result, isFound := r.writer.FindCallResult(request.Command); isFound {
		r.enforceResult(&request, result, reply)
		return
	}
	command, first := request.Command.Command, r.writer.Staged.FindCommand(request.Command)
	var refusal *protocol.Error
	if sender := r.members.Get(request.Command.SenderID); sender != nil && sender.state.Record.RequestID == request.RequestID {
		refusal, reply = sender.admitCommand(&request, first != nil), sender.recordRefusals(command, reply)
	}
	if refusal == nil && first == nil {
		refusal = r.checkCommand(&request)
	}
	if refusal != nil {
		r.refuseCommand(&request, refusal, reply)
		return
	}
	if first != nil {
		// Dated to its first effect, it is a further delivery of that request, which the sender's leave does not stop.
		request.RosterVersion, request.WasEmpty = min(request.RosterVersion, first.Version-1), false
		// The revocation of an end has committed no later than its first leave.
		request.RevokesTokens = false
	}
	switch {
	case request.Action == wire.AdminRunCommand:
		r.runStateCommand(&request, first, reply)
	case request.Action == wire.AdminMute && first != nil:
		r.enforceRestriction(newRestriction(&request, first.Version, first.Record.ID), reply)
	case request.Action == wire.AdminRemove && first != nil:
		r.enforceRestriction(newRestriction(&request, first.Version), reply)
	case request.Action == wire.AdminMuteAll:
		r.writer.StageCommand(request.Command, func() { r.muteAll(&request, first != nil, reply) })
	default:
		r.writer.StageCommand(request.Command, func() { r.runAdminRequest(&request, reply) })
	}
}

// refuseCommand answers a command that has staged no change.
func (r *Room) refuseCommand(request *wire.AdminRequest, refusal *protocol.Error, reply func(wire.AdminReply)) {
	if refusal.Code == protocol.ErrorNotFound {
		r.stageAbsence(request)
	}
	r.replyAfterCommit(wire.AdminReply{Error: refusal}, reply)
}

// stageAbsence keeps the repetitions of a request with an idempotency key from applying to a later member or meeting.
func (r *Room) stageAbsence(request *wire.AdminRequest) {
	if _, isFound := r.writer.FindCallResult(request.Command); request.HasIdempotencyKey && !isFound {
		r.writer.StageCallResult(request.Command, roster.CallResult{Version: r.writer.Staged.GetVersion(), WasAbsent: true})
	}
}

// admitCommand returns the refusal of a copy of the member's command that must not run, or nil.
// isStored means that the log has the command, so no error may say that nothing has changed.
func (m *Member) admitCommand(request *wire.AdminRequest, isStored bool) *protocol.Error {
	if request.Attempt < m.state.Attempt {
		// The client may have had a refusal on its later connection.
		return protocol.NewUnavailableError(newStaleAttemptError(request.Attempt, m.state.Attempt).Message)
	}
	refusal := m.room.chargeCommand(m.state.Record.Identity, request.Units)
	switch {
	case !isStored && refusal == nil:
		return m.commandRefusals.FindRefusal(request.Command.Command)
	case isStored && refusal != nil:
		return protocol.NewUnavailableError(refusal.Message)
	default:
		return refusal
	}
}

// recordRefusals returns reply, wrapped so that the member remembers a final error of command.
func (m *Member) recordRefusals(command protocol.Command, reply func(wire.AdminReply)) func(wire.AdminReply) {
	return func(result wire.AdminReply) {
		m.commandRefusals.AddResult(command, result.Error)
		reply(result)
	}
}

// chargeCommand applies the limits on commands and on units to an identity, across its connections and joins.
func (r *Room) chargeCommand(identity string, units int) *protocol.Error {
	now, commandLimiter, unitLimiter := r.loop.Now(), r.commandLimiters[identity], r.rateLimiters[identity]
	if refusal := commandLimiter.ChargeCommand(now, identityBurstCommands); refusal != nil {
		return refusal
	}
	if refusal := unitLimiter.ChargeUnits(now, units, identityBurstUnits); refusal != nil {
		return refusal
	}
	r.commandLimiters[identity], r.rateLimiters[identity] = commandLimiter, unitLimiter
	return nil
}

func (r *Room) checkCommand(request *wire.AdminRequest) *protocol.Error {
	command := &request.Command.Command
	switch sender := r.writer.Staged.GetMember(request.Command.SenderID); {
	case request.WasEmpty && !command.Action.GetSpec().IsRestriction:
		return request.NewAbsenceError()
	case request.Command.SenderID == 0:
	case sender == nil || sender.RequestID != request.RequestID:
		return &protocol.Error{Code: protocol.ErrorForbidden, Message: "the command's sender is no longer in the room"}
	case !sender.Rights.IsHost && command.NeedsHostRight():
		return wire.NewHostRightError()
	case !sender.Rights.HasAny(), !sender.Rights.IsHost && !sender.Rights.CanSendData && command.Action == protocol.ActionSetAttributes:
		return &protocol.Error{Code: protocol.ErrorForbidden, Message: fmt.Sprintf("the member's rights do not permit command %s", command.Action)}
	case !sender.Rights.IsHost:
		return r.chargeOwnChange()
	case request.Action == wire.AdminRemove && request.Identity == sender.Identity:
		return &protocol.Error{Code: protocol.ErrorBadRequest, Message: "a member cannot remove itself; use leave"}
	}
	return nil
}
