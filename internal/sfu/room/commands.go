package room

import (
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// A command has one outcome, although its client and its gateways can each send several copies:
//   - An accepted command stages a change that names it. A repetition finds that, and only completes and awaits it.
//   - A command that is refused, finds no member or has no change to stage stores a roster.CallResult, which answers
//     its repetitions. A request of the server API does so only with an idempotency key, or as a gateway's second copy.
//   - ErrorUnavailable and ErrorRateLimited are no outcome and cause no write, so a copy from an earlier connection is not run.

// identityBurstCommands exceeds a connection's burst, like identityBurstUnits.
const identityBurstCommands = 2 * protocol.MaxPendingCommands

// runCommand runs a command of a member or of the server API.
func (r *Room) runCommand(request wire.AdminRequest, reply func(wire.AdminReply)) {
	first := r.writer.Staged.FindCommand(request.Command)
	result, hasResult := r.writer.FindCallResult(request.Command)
	var refusal *protocol.Error
	if sender := r.members.Get(request.Command.SenderID); sender != nil && sender.state.Record.RequestID == request.RequestID {
		refusal = sender.admitCommand(&request, first != nil || hasResult)
	}
	if refusal == nil && hasResult {
		r.enforceResult(&request, result, reply)
		return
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
	if refusal.Code == protocol.ErrorUnavailable || refusal.Code == protocol.ErrorRateLimited {
		reply(wire.AdminReply{Error: refusal})
	} else if r.admitResult(request, refusal, reply) {
		r.stageResult(request, roster.CallResult{Refusal: refusal})
		r.replyAfterCommit(wire.AdminReply{Error: refusal}, reply)
	}
}

// admitCommand returns the refusal of a copy of the member's command that must not run, or nil.
// isStored means that the command has an outcome, which no other error may replace.
func (m *Member) admitCommand(request *wire.AdminRequest, isStored bool) *protocol.Error {
	if request.Attempt < m.state.Attempt {
		// The client may have had a refusal on its later connection.
		return protocol.NewUnavailableError(newStaleAttemptError(request.Attempt, m.state.Attempt).Message)
	}
	refusal := m.room.chargeCommand(m.state.Record.Identity, request.Units)
	if isStored && refusal != nil {
		return protocol.NewUnavailableError(refusal.Message)
	}
	return refusal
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
