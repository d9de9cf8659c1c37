package room

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/internal/sfu/reaction"
	"github.com/curvato/steadycall/protocol"
)

// runStateCommand answers wire.AdminRunCommand, whose first change is first, or nil if the log has none.
// The data log must be loaded, since an admission has a position in it.
func (r *Room) runStateCommand(request *wire.AdminRequest, first *roster.Change, reply func(wire.AdminReply)) {
	staged, command := r.writer.Staged, &request.Command.Command
	operation := moderation.Operation{Writer: r.writer, ID: request.Command, GetDataIndex: r.data.log.GetLastIndex}
	if first == nil {
		var refusal *protocol.Error
		switch command.Action {
		case protocol.ActionInvite:
			r.replyAfterCommit(wire.AdminReply{Invitation: moderation.NewInvitation(staged, request.Command.SenderID)}, reply)
			return
		case protocol.ActionListAudience:
			r.listAudience(command.Query, reply)
			return
		case protocol.ActionStartRecording:
			r.startRecording(request, operation, reply)
			return
		case protocol.ActionStopRecording:
			refusal = r.stageRecordingStop(operation)
		default:
			if operation.IsForAll() {
				refusal = r.sweepBudget.CheckAvailable(r.loop.Now())
			}
			if refusal == nil {
				refusal = operation.StageFirstChange()
			}
		}
		if refusal != nil && refusal.Code == protocol.ErrorNotFound && command.Action.GetSpec().IsRestriction {
			r.restrictAbsentIdentity(request, operation, reply)
			return
		}
		if refusal != nil {
			r.refuseCommand(request, refusal, reply)
			return
		}
		first = &staged.GetLog()[len(staged.GetLog())-1]
	}
	switch {
	case operation.IsForAll():
		r.completeCommandForAll(operation, first.Version, reply)
	case command.Action == protocol.ActionStopRecording, command.Action.GetSpec().IsRestriction && first.Record.Identity != request.Identity:
		// first only carries the command.
		r.enforceRestriction(newRestriction(request, first.Version), reply)
	case command.Action.GetSpec().IsRestriction:
		r.enforceRestriction(newRestriction(request, first.Version, first.Record.ID), reply)
	default:
		r.confirmStoredCommand(reply)
	}
}

// restrictAbsentIdentity answers a restriction that has found no member. As in removeIdentity, it takes effect if
// the identity holds a promotion, and the server API gets ErrorNotFound in either case.
func (r *Room) restrictAbsentIdentity(request *wire.AdminRequest, operation moderation.Operation, reply func(wire.AdminReply)) {
	if !moderation.HoldsPromotion(r.writer, request.Identity, request.RosterVersion, r.loop.GetWallTime()) {
		r.enforceAbsence(request, reply)
		return
	}
	if !r.admitResult(request, request.NewAbsenceError(), reply) {
		return
	}
	refusal := operation.StageForAbsentIdentity()
	r.concludeRequest(request, roster.CallResult{Version: r.writer.Staged.GetVersion(), WasAbsent: request.Command.SenderID == 0, Refusal: refusal}, reply)
}

// completeCommandForAll brings each member up to operation, whose first change has firstVersion, and then answers it.
func (r *Room) completeCommandForAll(operation moderation.Operation, firstVersion uint64, reply func(wire.AdminReply)) {
	staged, command := r.writer.Staged, &operation.ID.Command
	eventloop.VisitInSteps(r.loop, staged.ListRecords(), func(target *roster.Record) {
		if !r.isClosed && operation.StageForMember(target.ID, firstVersion) {
			r.sweepBudget.ChargeChange(r.loop.Now(), staged.GetMemberCount())
		}
	}, func() {
		switch {
		case r.isClosed:
		case command.Action.GetSpec().IsRestriction:
			r.enforceForAll(func(record *roster.Record) bool {
				return record.BlockedSources.Intersect(command.Sources) != protocol.Publishing{}
			}, reply)
		default:
			r.confirmStoredCommand(reply)
		}
	})
}

func (r *Room) confirmStoredCommand(reply func(wire.AdminReply)) {
	r.holders.RunAfterReplicatedCommit(func() { reply(wire.AdminReply{Enforcement: &wire.Enforcement{IsEnforced: true}}) })
}

// replyAfterCommit sends result once a write has shown that it rests on the stored state.
func (r *Room) replyAfterCommit(result wire.AdminReply, reply func(wire.AdminReply)) {
	r.writer.StageHeader()
	r.writer.RunAfterCommit(func() { reply(result) })
}

// chargeOwnChange applies the pace of updates to a member's command for its own entry.
func (r *Room) chargeOwnChange() *protocol.Error {
	if !r.writer.HasRecentChanges(maxUnpacedLogLength) || r.ownChangeLimiter.ChargeUnits(r.loop.Now(), 1, ownChangeBurstCount) == nil {
		return nil
	}
	return &protocol.Error{
		Code: protocol.ErrorRateLimited, RetryAfterMillis: time.Second.Milliseconds(),
		Message: fmt.Sprintf("the room has had too many changes, and takes %d a second with bursts of %d", wire.UnitsPerSecond, ownChangeBurstCount),
	}
}

// sendChangedRights sends a Joined if the member's rights differ from those of the latest one, or have done so. The roster must be loaded.
func (m *Member) sendChangedRights() {
	a := m.attachment
	if a == nil || m.room.isFollower() || a.sentRights == m.state.Record.Rights && a.rosterVersion >= m.state.Record.SnapshotVersion {
		return
	}
	if !m.sendSnapshotIfBehind() {
		a.sendJoined(m.newJoined(), nil)
	}
	if _, isReading := a.GetDataIndex(); !isReading {
		m.startData()
		gatewaylink.SendCommittedData(a.Connection)
	}
}

func (m *Member) handleReaction(kind string) {
	r := m.room
	if !m.state.Record.Rights.CanSendData {
		m.sendForbidden("a reaction needs the data right")
		return
	}
	if r.reactions == nil {
		r.reactions = reaction.NewCounter(r.loop, r.sendReactions)
	}
	r.reactions.AddReaction(kind, m.state.Record.ID, r.members.GetCount())
}

func (r *Room) sendReactions(reactions *protocol.Reactions) {
	gatewaylink.Broadcast(listConnections(r.members.ListValues()), protocol.ServerMessage{Reactions: reactions}, wire.Cursor{})
}
