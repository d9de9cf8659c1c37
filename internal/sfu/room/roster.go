package room

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/protocol"
)

// SetWriter takes the writer of a committed claim. The caller then calls LoadRoster.
func (r *Room) SetWriter(writer *roster.Writer) {
	config, version := &r.service.config, writer.Committed.GetVersion()
	writer.Clock, writer.HandleCommit = config.Clock, r.handleCommit
	r.writer, r.rosterVersion, r.loadedVersion = writer, version, version
	r.outbox.Open(outbox.Config{
		Loop: r.loop, Logger: r.logger, Room: r.name, GetRunningTime: config.GetRunningTime,
		GetGeneration: func() string { return config.GetGeneration().ID },
		PostEvent:     config.PostEvent, Counters: &r.service.eventCounters,
	}, writer)
	r.loadEnforcement()
}

// LoadRoster reconciles the room with its committed roster, and runs what waited for that.
// previous is the header before the claim.
func (r *Room) LoadRoster(previous roster.Header) {
	for _, record := range r.writer.Committed.ListRecords() {
		r.putMember(record)
		r.members.Get(record.ID).loadAttempts()
	}
	r.openDataLog(previous)
	for _, member := range r.members.ListValues() {
		member.sendMissingChanges()
		if r.writer.Committed.GetMember(member.state.Record.ID) == nil {
			member.remove()
		}
	}
	r.host.HandleCountChange()
	r.continueResumes()
	r.RunDeferred()
	r.holders.CheckStandbys()
}

// runAfterLoad calls callback once the roster can be written.
func (r *Room) runAfterLoad(callback func()) {
	if r.writer == nil {
		// The end of a move also runs the deferred callbacks, and may precede the claim.
		r.deferred = append(r.deferred, func() { r.runAfterLoad(callback) })
		return
	}
	callback()
}

// RunDeferred repeats the requests that have waited for the claim, or for Host.IsDeferringJoins.
func (r *Room) RunDeferred() {
	deferred := r.deferred
	r.deferred = nil
	for _, callback := range deferred {
		callback()
	}
}

func (r *Room) handleCommit(changes []roster.Change) {
	r.rosterVersion = changes[len(changes)-1].Version
	r.outbox.AddChanges(changes)
	members := r.members.ListValues()
	if changes[0].Version <= r.endVersion {
		// Telling each ended member of the others' leaves would take quadratic time. Each is told of its own.
		members = members[r.members.CountKeysUpTo(protocol.MemberID(r.endVersion)):]
	}
	message := protocol.ServerMessage{Roster: &protocol.RosterChanges{Changes: roster.ToProtocol(changes)}}
	members = slices.DeleteFunc(members, func(m *Member) bool { return m.attachment != nil && m.attachment.awaitsReplay })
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
	r.host.HandleCountChange()
}
