package room

import (
	"cmp"
	"sync"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// A member's last requests take effect in this order: its accepted messages, its commands, its leave.

// startLeave ends the member's media, and calls stage once its messages have committed.
func (m *Member) startLeave(stage func()) {
	m.markLeaving()
	m.media.End()
	m.runAfterOwnData(func() { m.room.runAfterLoad(stage) })
}

// handleLeaveRequest answers wire.AdminLeave, whose token must be one that could resume. The roster must be loaded.
func (r *Room) handleLeaveRequest(request *wire.AdminRequest, reply func(wire.AdminReply)) {
	record := roster.Record{Member: protocol.Member{ID: request.MemberID}, RequestID: request.RequestID}
	replyLeft := func() {
		// The member may have joined under a later owner, so "left" is true only if this one can still write.
		if r.findLeave(&record) == nil {
			r.writer.StageHeader()
		}
		r.holders.RunAfterReplicatedCommit(func() { reply(wire.AdminReply{Error: r.newLeftError(&record)}) })
	}
	m := r.members.Get(record.ID)
	if m == nil || m.state.Record.RequestID != record.RequestID {
		replyLeft()
		return
	}
	resume := &wire.Attach{Member: record, Attempt: m.state.Attempt, TokenAttempt: request.TokenAttempt}
	refusal := cmp.Or(m.checkGeneration(resume), m.checkAttempt(resume))
	if refusal == nil {
		refusal = r.chargeCommand(m.state.Record.Identity, wire.CostlyUnits)
	}
	if refusal != nil {
		reply(wire.AdminReply{Error: refusal})
		return
	}
	stage := sync.OnceFunc(func() {
		for _, last := range request.LastCommands {
			command := wire.NewCommandRequest(request.Room, roster.CommandID{SenderID: request.MemberID, Command: last})
			command.RequestID, command.WallTime = request.RequestID, request.WallTime
			command.RosterVersion, command.Attempt = r.writer.Staged.GetVersion(), m.state.Attempt
			r.runCommand(command, func(result wire.AdminReply) {
				r.logger.Info("last command", "senderId", record.ID, "action", command.Command.Command.Action,
					"identity", command.Identity, "stored", result.Error == nil)
			})
		}
		m.stageRequestedLeave()
		replyLeft()
	})
	m.startLeave(stage)
	// Beyond the budget its messages follow the leave, since its client has gone.
	r.loop.RunAfter(protocol.MaxEndDelay, func() {
		if !r.isClosed {
			r.runAfterDataLoad(stage)
		}
	})
}
