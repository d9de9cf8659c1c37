package room

import (
	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

// Media is the media side of one member: its sessions, and the standbys that can reach its client.
type Media interface {
	// Update applies the member's present rights, publishing, subscription and void tokens.
	Update()
	// End ends the member's session, and Remove also forgets the member.
	End()
	Remove()
	RunTick()

	// HandleAttach follows the Joined of a connection. HandleReturn precedes that if the client had seemed to quit.
	HandleAttach(request *wire.Attach)
	HandleReturn()
	// HandleConfirmation means that a commit has confirmed a connection.
	HandleConfirmation()
	// HandleDetach means that the gateway has seen the client close its connection.
	HandleDetach()
	// HandleRequest takes the messages that negotiate a session.
	HandleRequest(message *protocol.ClientMessage) (isHandled bool)

	// IsConnected reports whether the client answers on its media path.
	IsConnected() bool
	// IsSettled reports whether the session with sessionID is the present one, and needs no signalling.
	IsSettled(sessionID uint64) bool
	// IsOfLaterOwner reports whether only a later owner can have issued sessionID.
	IsOfLaterOwner(sessionID uint64) bool
	QueryStats(done func(wire.MemberStats))
}

// Member is a committed member of a Room.
type Member struct {
	room  *Room
	media Media
	// state is the part that is replicated.
	state      wire.MemberState
	attachment *attachment
	sender     senderState
	recorder   calls.Recorder
	// leaveReason is what a follower knows of the member's leave in the room's roster.
	leaveReason protocol.LeaveReason
	// pacedUpdate stages the update that waits in the room's pacedMembers, or is nil.
	pacedUpdate func()
	// presenceTime is when the member last had signalling or media, or when this node
	// loaded it from the store, on the monitor's running clock.
	presenceTime eventloop.RunningTime
	// connectedTime is since when, on that clock, the session with connectedSessionID has had a path to this owner.
	connectedTime      eventloop.RunningTime
	connectedSessionID uint64
	// recordSendTime is when the record last changed, or the client last attached.
	recordSendTime eventloop.Time
	// privateVersion ends the latest commit of which the client has had a view of its own, or is 0.
	privateVersion uint64
	// joinTime is when this node learned of the member from the store, or 0 after a takeover.
	joinTime eventloop.Time
	// isTimeoutPending means that its timeout waits for a write to show that the store is reachable.
	isTimeoutPending   bool
	hasJoinedThisOwner bool
	// needsNewToken means that its join was staged before a loss of the store, which voids its token, and has committed after it.
	needsNewToken bool
	// firstRefusalTime is when this owner first refused its resume because of a restore, or 0.
	firstRefusalTime eventloop.Time
	// hasRecordingNotice means that its client has acknowledged a recorder's entry, and that the room has had one since.
	hasRecordingNotice bool
}

// addMember adds the member with record, whose state the caller sets.
func (r *Room) addMember(record *roster.Record) *Member {
	m := &Member{room: r, presenceTime: r.service.config.GetRunningTime()}
	m.recorder = calls.NewRecorder(&m.state.Call)
	m.media = r.host.AddMember(record, m)
	r.members.Put(record.ID, m)
	r.recordVideoUse(record)
	if record.Section == r.sectionIndex {
		r.localCount++
	}
	return m
}

func (r *Room) recordVideoUse(record *roster.Record) {
	r.hasHadVideo = r.hasHadVideo || record.Publishing.Camera || record.Publishing.Screen
}

// visitMembers calls visit for each present member that still exists at its step.
func (r *Room) visitMembers(visit func(*Member)) {
	eventloop.VisitInSteps(r.loop, r.members.ListValues(), func(m *Member) {
		if !r.isClosed && r.members.Get(m.state.Record.ID) == m {
			visit(m)
		}
	}, nil)
}

// InheritMember adds a member from the replica of a room that has been taken over. failureTime is 0 in a planned move.
func (r *Room) InheritMember(state *wire.MemberState, failureTime eventloop.Time) {
	m := r.addMember(&state.Record)
	m.state, m.presenceTime = *state, m.presenceTime.Add(-state.AbsenceDuration)
	m.state.Record = r.mutes.ApplyTo(state.Record)
	if !m.isLocal() {
		return
	}
	if state.Call.StartTime == 0 {
		// The previous owner runs a program without records.
		m.recorder.Start(r.service.config.Node, r.loop.GetWallTime(), true)
	} else {
		m.recorder.Inherit(r.service.config.Node, r.loop.Now(), failureTime)
	}
}

// GetState returns the replicated state, whose address is constant. The Media writes its Session and HasOwnOutage.
func (m *Member) GetState() *wire.MemberState { return &m.state }

// GetConnection returns nil if the member is detached.
func (m *Member) GetConnection() *gatewaylink.Connection {
	if m.attachment == nil {
		return nil
	}
	return m.attachment.Connection
}

// HasJoinedThisOwner reports whether this node has committed the member's join.
func (m *Member) HasJoinedThisOwner() bool { return m.hasJoinedThisOwner }

// putMember adds a committed member, or applies its new record.
func (r *Room) putMember(record *roster.Record) {
	record = new(r.mutes.ApplyTo(*record))
	r.recordVideoUse(record)
	m := r.members.Get(record.ID)
	if m != nil && m.state.Record.Section != record.Section {
		// The store has lost the replica's member, and has issued its ID again.
		m.forget()
		if m.attachment != nil {
			m.attachment.Refuse(wire.NewSupersededError())
		}
		m = nil
	}
	if m == nil {
		m = r.addMember(record)
		m.joinTime, m.hasJoinedThisOwner = r.loop.Now(), r.writer != nil
		m.needsNewToken = m.hasJoinedThisOwner && r.service.config.GetGeneration().CheckToken(record.Token) != nil
		if !m.hasJoinedThisOwner && record.Section == r.sectionIndex {
			r.host.HandleUnreplicatedMember(record.ID, false)
		}
		if record.Section == r.sectionIndex {
			m.recorder.Start(r.service.config.Node, r.loop.GetWallTime(), !m.hasJoinedThisOwner)
		}
		m.state.Attempt = record.JoinAttempt
		m.state.IsFromBackup = r.service.config.GetGeneration().CheckResume(record.Token) != nil
	} else if m.state.Record == *record {
		return
	}
	m.state.Record, m.recordSendTime = *record, r.loop.Now()
	m.MarkChanged(true)
	m.media.Update()
}

func (m *Member) forget() {
	m.media.Remove()
	m.room.members.Delete(m.state.Record.ID)
	if m.isLocal() {
		m.room.localCount--
	}
	m.MarkChanged(true)
}

// remove ends the membership after its leave has committed.
func (m *Member) remove() {
	r := m.room
	if m.forget(); m.attachment == nil {
		return
	}
	if r.isFollower() {
		m.unbindAttachment()
		return
	}
	if err := r.newLeftError(&m.state.Record); err.LeaveReason == protocol.LeaveRequested && m.state.IsLeaving {
		m.attachment.SendFinal(protocol.ServerMessage{Ack: &protocol.Ack{HasLeft: true, RosterVersion: err.RosterVersion}})
	} else {
		m.attachment.Refuse(err)
	}
}

// MarkChanged schedules the member's replication: at once if isUrgent, and otherwise within a second.
func (m *Member) MarkChanged(isUrgent bool) {
	m.room.holders.MarkChanged(m.state.Record.ID, isUrgent)
}

// markLeaving replicates the member's request to leave, so that a later owner completes it if the client has gone.
func (m *Member) markLeaving() {
	m.state.IsLeaving = true
	m.MarkChanged(true)
}

func (m *Member) stageRequestedLeave() {
	m.room.writer.StageLeave(m.state.Record.ID, protocol.LeaveRequested)
}

// Send drops message if the member is detached; bindAttachment repeats what still matters.
func (m *Member) Send(message protocol.ServerMessage) {
	if m.attachment != nil {
		m.attachment.Send(message)
	}
}

func (m *Member) sendForbidden(message string) {
	m.Send(protocol.ServerMessage{Error: &protocol.Error{Code: protocol.ErrorForbidden, Message: message}})
}

func (m *Member) handleRequest(message *protocol.ClientMessage) {
	r := m.room
	switch {
	case m.media.HandleRequest(message):
	case message.Ping != nil && message.Ping.Playback != nil:
		m.recorder.HandlePlayback(r.loop.GetWallTime(), *message.Ping.Playback)
	case message.Subscribe != nil:
		m.handleSubscription(*message.Subscribe)
	case r.isFollower():
		m.handleFollowerRequest(message)
	case message.Update != nil:
		m.handleUpdate(*message.Update)
	case message.Leave != nil:
		m.startLeave(m.stageRequestedLeave)
	case message.Sync != nil:
		m.handleSync(message.Sync)
	case message.Data != nil:
		m.handleData(*message.Data)
	case message.Reaction != nil:
		m.handleReaction(message.Reaction.Kind)
	}
}

func (m *Member) handleSubscription(subscription protocol.Subscription) {
	switch {
	case subscription.IsEqual(&m.state.Subscription):
	// A follower may learn of a promotion after the client. Media ignores the subscription until then.
	case !m.state.Record.Rights.CanSubscribe && !m.room.isFollower():
		m.sendForbidden("the member does not have the subscribe right")
	default:
		m.state.Subscription = subscription
		m.MarkChanged(true)
		m.media.Update()
	}
}

func (m *Member) runTick() {
	m.checkPresence()
	m.checkDataGap()
	m.media.RunTick()
}
