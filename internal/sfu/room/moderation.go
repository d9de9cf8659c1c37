package room

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/enforcement"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/moderation"
	"github.com/curvato/steadycall/internal/sfu/reaction"
	"github.com/curvato/steadycall/protocol"
)

// runStateCommand answers wire.AdminRunCommand. The data log must be loaded, since an admission has a position in it.
func (r *Room) runStateCommand(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	staged, command := r.writer.Staged, &request.Command.Command
	operation := moderation.Operation{Writer: r.writer, ID: request.Command, GetDataIndex: r.data.log.GetLastIndex}
	first := staged.FindCommand(request.Command)
	if first == nil {
		refusal := r.checkCommand(request)
		if refusal == nil && command.Action == protocol.ActionInvite {
			r.replyAfterCommit(wire.AdminReply{SenderRights: staged.GetMember(request.Command.SenderID).Rights, HasWaitingRoom: staged.GetMeeting().HasWaitingRoom}, reply)
			return
		}
		if refusal == nil && command.Action == protocol.ActionListAudience {
			r.listAudience(command.Query, reply)
			return
		}
		if refusal == nil && command.Action == protocol.ActionStartRecording {
			r.startRecording(operation, reply)
			return
		}
		if refusal == nil && operation.IsForAll() {
			refusal = r.sweepBudget.CheckAvailable(r.loop.Now())
		}
		if refusal == nil && command.Action == protocol.ActionStopRecording {
			refusal = r.stageRecordingStop(operation)
		} else if refusal == nil {
			refusal = operation.StageFirstChange()
		}
		if refusal != nil {
			r.replyAfterCommit(wire.AdminReply{Error: refusal}, reply)
			return
		}
		first = &staged.GetLog()[len(staged.GetLog())-1]
	}
	if command.Action == protocol.ActionStopRecording {
		r.enforceRestriction(enforcement.Restriction{Version: first.Version, Identities: []string{protocol.RecorderIdentity}}, reply)
		return
	}
	if !operation.IsForAll() {
		r.confirmCommand(operation, newRestriction(request, first.Version, first.Record.ID), reply)
		return
	}
	restriction, firstVersion := enforcement.Restriction{CoversEveryone: true, UsesMuteVersions: true}, first.Version
	eventloop.VisitInSteps(r.loop, staged.ListRecords(), func(target *roster.Record) {
		if r.isClosed {
			return
		}
		if operation.StageForMember(target.ID, firstVersion) {
			r.sweepBudget.ChargeChange(r.loop.Now(), staged.GetMemberCount())
		}
		if record := staged.GetMember(target.ID); record != nil && record.BlockedSources.Intersect(command.Sources) != (protocol.Publishing{}) {
			restriction.MemberIDs = append(restriction.MemberIDs, target.ID)
		}
	}, func() {
		if !r.isClosed {
			restriction.Version = staged.GetVersion()
			r.confirmCommand(operation, restriction, reply)
		}
	})
}

// confirmCommand awaits restriction if operation mutes a source. Anything else is in effect once it is stored.
func (r *Room) confirmCommand(operation moderation.Operation, restriction enforcement.Restriction, reply func(wire.AdminReply)) {
	if operation.GetMutedSources() != (protocol.Publishing{}) {
		// A member without any right acknowledges no change, and no replica forwards its media.
		restriction.MemberIDs = slices.DeleteFunc(restriction.MemberIDs, func(id protocol.MemberID) bool {
			record := r.writer.Staged.GetMember(id)
			return record != nil && !record.Rights.HasAny()
		})
		r.enforceRestriction(restriction, reply)
		return
	}
	r.confirmStoredCommand(reply)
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
	now := r.loop.Now()
	if len(r.writer.Staged.GetLog()) >= maxUnpacedLogLength && now < r.nextOwnChangeTime {
		return &protocol.Error{
			Code: protocol.ErrorRateLimited, RetryAfterMillis: time.Second.Milliseconds(),
			Message: "the room has had too many changes, and takes one each " + pacedUpdateInterval.String(),
		}
	}
	r.nextOwnChangeTime = now.Add(pacedUpdateInterval)
	return nil
}

// sendChangedRights sends a Joined if the member's rights differ from those of the latest one. The roster must be loaded.
func (m *Member) sendChangedRights() {
	a := m.attachment
	if a == nil || m.room.isFollower() || a.sentRights == m.state.Record.Rights {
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
