package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/protocol"
)

// installWriter reconciles the room with its committed roster, and runs what waited for that.
func (r *room) installWriter(previous roster.Header, writer *roster.Writer) {
	writer.Clock = r.node.clock
	r.writer, r.rosterVersion, r.loadedVersion = writer, writer.Committed.GetVersion(), writer.Committed.GetVersion()
	writer.HandleCommit, writer.HandleFenced, writer.HandleLoss = r.handleCommit, r.yieldOwnership, r.reportLoss
	r.outbox.Open(outbox.Config{
		Loop: r.node.loop, Logger: r.logger, Room: r.key.Name, GetRunningTime: r.node.monitor.GetRunningTime,
		GetGeneration: func() string { return r.node.store.GetOpenRecord().ID },
		PostEvent:     r.node.config.PostRoomEvent, Counters: &r.node.eventCounters,
	}, writer)
	r.loadEnforcement()
	for _, superseded := range previous.ListHolders() {
		if superseded.Epoch == r.key.Epoch || r.node.getStandbyLink(r.key.Name, superseded.Epoch) != nil {
			continue
		}
		if superseded.Address != r.node.self.Address {
			r.sendLocation(superseded.Address)
		}
	}
	r.announceClaim(previous.Owner)
	for _, record := range writer.Committed.ListRecords() {
		r.putMember(record)
		r.members.Get(record.ID).loadAttempts()
	}
	r.openDataLog(previous)
	for _, member := range r.members.ListValues() {
		member.sendMissingChanges()
		if writer.Committed.GetMember(member.state.Record.ID) == nil {
			member.remove()
		}
	}
	r.updateCounts()
	r.continueResumes()
	r.runDeferred()
	r.standbys.CheckStandbys()
}

// runAfterLoad calls callback once the roster can be written.
func (r *room) runAfterLoad(callback func()) {
	if r.writer == nil {
		// The end of a move also runs the deferred callbacks, and may precede the claim.
		r.deferred = append(r.deferred, func() { r.runAfterLoad(callback) })
		return
	}
	callback()
}

func (r *room) runDeferred() {
	deferred := r.deferred
	r.deferred = nil
	for _, callback := range deferred {
		callback()
	}
}

func (r *room) handleCommit(changes []roster.Change) {
	r.rosterVersion = changes[len(changes)-1].Version
	r.outbox.AddChanges(changes)
	members := r.members.ListValues()
	if changes[0].Version <= r.endVersion {
		// Telling each ended member of the others' leaves would take quadratic time. Each is told of its own.
		members = members[r.members.CountKeysUpTo(protocol.MemberID(r.endVersion)):]
	}
	message := protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: roster.ToProtocol(changes)}}
	members = slices.DeleteFunc(members, func(m *member) bool { return m.attachment != nil && m.attachment.awaitsReplay })
	gatewaylink.Broadcast(listConnections(members), message, wire.Cursor{RosterVersion: r.rosterVersion})
	for index := range changes {
		if change := &changes[index]; change.Kind == protocol.ChangeLeave {
			m := r.members.Get(change.Record.ID)
			if m.state.IsLeaving {
				// Its client has requested a leave, which another one has overtaken.
				r.enforcement.ledger.HandleLeaveAck(change.Record.ID)
			}
			m.remove()
		} else {
			r.putMember(&change.Record)
		}
	}
	r.updateCounts()
}
