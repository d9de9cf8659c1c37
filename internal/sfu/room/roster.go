package room

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/protocol"
)

// ReconcileMembers brings the members up to the roster of a committed claim, and then calls done unless the room has
// closed. A large roster takes several steps, during which the room works as without a writer.
func (r *Room) ReconcileMembers(writer *roster.Writer, done func()) {
	r.loadedVersion = writer.Committed.GetVersion()
	r.SetMutes(writer.Committed.GetMutes())
	eventloop.VisitInSteps(r.loop, writer.Committed.ListRecords(), func(record *roster.Record) {
		if !r.isClosed {
			hasReplica := r.members.Get(record.ID) != nil
			r.putMember(record)
			m := r.members.Get(record.ID)
			if m.loadAttempts(writer); !hasReplica {
				m.loadBackupMark(writer)
			}
		}
	}, func() {
		if !r.isClosed {
			done()
		}
	})
}

// SetWriter takes the writer after ReconcileMembers. The caller then calls LoadRoster.
func (r *Room) SetWriter(writer *roster.Writer) {
	config := &r.service.config
	writer.Clock, writer.HandleCommit = config.Clock, r.handleCommit
	r.writer, r.rosterVersion = writer, r.loadedVersion
	r.audience = roomAudience{publicVersion: r.rosterVersion, summary: r.countAudience()}
	postEvent := config.PostEvent
	if r.isFollower() {
		postEvent = nil
	}
	r.outbox.Open(outbox.Config{
		Loop: r.loop, Logger: r.logger, Room: r.name, GetRunningTime: config.GetRunningTime,
		GetGeneration: func() string { return config.GetGeneration().ID },
		GetCall:       func(record *roster.Record) *calls.Call { return config.History.GetCall(r.getCallKey(record)) },
		PostEvent:     postEvent, Counters: &r.service.eventCounters,
	}, writer)
	r.loadEnforcement()
}

// LoadRoster removes the members that the committed roster lacks, and runs what waited for that roster.
func (r *Room) LoadRoster() {
	r.openDataLog()
	for _, member := range r.members.ListValues() {
		if a, record := member.attachment, &member.state.Record; a != nil && r.writer.Committed.GetMember(record.ID) == nil && !r.isFollower() {
			a.endData(r.findLeave(record))
		}
		member.sendMissingChanges()
		if r.writer.Committed.GetMember(member.state.Record.ID) == nil {
			member.recorder.RevertTakeover()
			member.endCall(r.findLeave(&member.state.Record))
			member.remove()
		} else {
			member.sendChangedRights()
		}
	}
	r.host.HandleCountChange()
	r.storeBackupMarks()
	r.completeEnd()
	r.completeMutes()
	r.stopRestoredRecording()
	r.continueResumes()
	r.bindWaitingAttachments()
	r.RunDeferred()
	r.holders.CheckStandbys()
}

// runAfterLoad calls callback once the roster can be written, and after the callbacks of earlier calls.
func (r *Room) runAfterLoad(callback func()) {
	switch {
	case r.writer == nil:
		r.deferred = append(r.deferred, callback)
	case len(r.backlog) > 0:
		r.backlog = append(r.backlog, callback)
	default:
		callback()
	}
}

// RunDeferred repeats the requests that have waited for the claim, the archived joins or Host.IsDeferringJoins.
func (r *Room) RunDeferred() {
	// The end of a move may precede the claim.
	if r.writer == nil {
		return
	}
	isRunning := len(r.backlog) > 0
	r.backlog, r.deferred = append(r.backlog, r.deferred...), nil
	if !isRunning {
		r.runBacklog()
	}
}

func (r *Room) runBacklog() {
	for count := 0; len(r.backlog) > 0 && !r.isClosed; count++ {
		if count == eventloop.StepSize {
			r.loop.RunAfter(eventloop.StepDelay, r.runBacklog)
			return
		}
		r.backlog[0]()
		r.backlog = r.backlog[1:]
	}
	r.backlog = nil
}

func (r *Room) handleCommit(changes []roster.Change) {
	r.rosterVersion = changes[len(changes)-1].Version
	r.SetMutes(r.writer.Committed.GetMutes())
	r.outbox.AddChanges(changes)
	if !r.isFollower() {
		r.endDataOfRemovedMembers(changes)
		r.broadcastChanges(changes)
	}
	for index := range changes {
		if change := &changes[index]; change.Kind == protocol.ChangeLeave {
			m := r.members.Get(change.Record.ID)
			if m.state.IsLeaving {
				// Its client has requested a leave, which another one has overtaken.
				r.recordLeaveAck(&change.Record)
			}
			m.endCall(change)
			m.remove()
		} else {
			r.putMember(&change.Record)
		}
	}
	for index := range changes {
		if m := r.members.Get(changes[index].Record.ID); m != nil {
			m.sendChangedRights()
		}
	}
	r.handleRecorderChanges(changes)
	r.host.HandleCountChange()
	r.bindWaitingAttachments()
}

func (r *Room) broadcastChanges(changes []roster.Change) {
	r.sendOwnViews(changes)
	view := roster.ToView(changes, roster.Viewer{}, r.audience.publicVersion)
	isPublic := len(view.Changes) > 0 || view.Room != protocol.RoomState{}
	hasHostView := slices.ContainsFunc(changes, concernsWaitingGuest)
	if !isPublic && !hasHostView {
		return
	}
	members := r.members.ListValues()
	if changes[0].Version <= r.endVersion {
		// Telling each ended member of the others' leaves would take quadratic time. Each is told of its own.
		members = members[r.members.CountKeysUpTo(protocol.MemberID(r.endVersion)):]
	}
	if hasHostView {
		r.sendHostView(changes, members)
	}
	if isPublic {
		r.audience.publicVersion = r.rosterVersion
		r.broadcastView(slices.DeleteFunc(members, func(m *Member) bool { return m.privateVersion == r.rosterVersion }), view)
	}
}
