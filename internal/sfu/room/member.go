package room

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// MemberTimeout is how long a member may have neither signalling nor media. A
// longer one survives longer outages, and shows a vanished member for longer.
const MemberTimeout = 30 * time.Second

// Media is the media side of one member.
type Media interface {
	// ResumeSession brings the session of a client that has just attached up to date, or starts its first.
	ResumeSession(request *wire.Attach)
	// HandleSessionMessage takes a client's message that concerns its session.
	HandleSessionMessage(message *protocol.ClientMessage)
	// ApplyState follows a change of the member's record or subscription.
	ApplyState()
	// IsConnected reports whether the client's media path works.
	IsConnected() bool
	// EndSession stops the member's media, and CloseMedia also forgets the member.
	EndSession()
	CloseMedia()
}

// Member is a committed member.
type Member struct {
	// State is the part that is replicated.
	State   wire.MemberState
	Quality *quality.Recorder

	room        *Room
	attachment  *Attachment
	media       Media
	sequenceGap sequenceGap
	// inheritedDataIndex is the data index with which the member first attached to this node.
	inheritedDataIndex            uint64
	hasAttached, hasUnreportedGap bool
	// presenceTime is when the member last had signalling or media, on the running clock.
	presenceTime eventloop.Time
}

// IsAttached reports whether the member has a signalling connection.
func (m *Member) IsAttached() bool { return m.attachment != nil }

// HasJoinedThisOwner reports whether the member's join was committed after this node's claim.
func (m *Member) HasJoinedThisOwner() bool {
	return m.room.Writer != nil && uint64(m.State.Record.ID) > m.room.loadedVersion
}

// HandleDetach takes a gateway's report that the client's connection has ended, or has gone to another owner.
func (a *Attachment) HandleDetach(isRerouted bool) {
	if m := a.member; m != nil && !isRerouted {
		m.State.IsDisconnected = true
		m.replicateState()
	}
	a.Close()
}

// SendMessage drops message if the member is detached; its next attachment repeats what still matters.
func (m *Member) SendMessage(message protocol.ServerMessage) {
	if m.attachment != nil {
		m.attachment.sendMessage(message, wire.Cursor{})
	}
}

func (m *Member) sendError(err *protocol.Error) { m.SendMessage(protocol.ServerMessage{Error: err}) }

func (r *Room) addMember(state wire.MemberState) *Member {
	m := &Member{State: state, room: r, presenceTime: r.owner.GetRunningTime().Add(-state.Absence)}
	m.Quality = quality.NewRecorder(r.loop, &m.State.Quality, r.owner.GetHistograms())
	r.members.Put(state.Record.ID, m)
	m.media = r.owner.OpenMedia(m)
	return m
}

// putMember adds a committed member, or applies its new record.
func (r *Room) putMember(record *roster.Record) {
	m := r.members.Get(record.ID)
	if m == nil {
		m = r.addMember(wire.MemberState{Record: *record})
		// A member that joined under an earlier owner may have sent data that this one never saw.
		if m.HasJoinedThisOwner() {
			m.State.IsDataSequenceKnown, m.State.DataIndex = true, r.LastSerial
			m.State.Quality.IsComplete = true
		}
	} else if m.State.Record == *record {
		return
	}
	m.State.Record = *record
	if !record.Rights.CanSubscribe {
		m.State.Subscription = protocol.Subscription{}
	}
	m.replicateState()
	m.media.ApplyState()
}

func (m *Member) replicateState() { m.room.owner.ReplicateMember(m.State.Record.ID) }

// remove ends the membership after its leave has committed.
func (m *Member) remove() {
	r, id := m.room, m.State.Record.ID
	m.endCall(r.Writer.Committed.FindLeave(id))
	m.removeMedia()
	if m.attachment == nil {
		return
	}
	if err := r.newLeftError(id); err.LeaveReason == protocol.LeaveRequested {
		ack := &protocol.Ack{HasLeft: true, RosterVersion: err.RosterVersion}
		m.attachment.sendFinal(protocol.ServerMessage{Ack: ack})
	} else {
		m.attachment.sendRefusal(err)
	}
}

func (m *Member) removeMedia() {
	m.media.CloseMedia()
	m.room.members.Delete(m.State.Record.ID)
	m.replicateState()
}

func (m *Member) startLeaving() {
	m.State.IsLeaving = true
	m.replicateState()
	m.media.EndSession()
}

func (m *Member) handleRequest(message *protocol.ClientMessage) {
	r := m.room
	switch {
	case message.Subscribe != nil:
		m.handleSubscription(*message.Subscribe)
	case message.Update != nil:
		m.handleUpdate(*message.Update)
	case message.Command != nil:
		m.handleCommand(*message.Command)
	case message.Leave != nil:
		m.startLeaving()
		r.RunAfterLoad(func() { r.Writer.StageLeave(m.State.Record.ID, protocol.LeaveRequested) })
	case message.Sync != nil:
		m.attachment.rosterVersion = message.Sync.RosterVersion
		m.sendMissingChanges()
	case message.Data != nil:
		m.handleData(*message.Data)
	default:
		m.media.HandleSessionMessage(message)
	}
}

func (m *Member) handleSubscription(subscription protocol.Subscription) {
	switch {
	case slices.Equal(subscription.Tiles, m.State.Subscription.Tiles):
	case !m.State.Record.Rights.CanSubscribe:
		m.sendError(newForbiddenError("subscribe"))
	default:
		m.State.Subscription = subscription
		m.replicateState()
		m.media.ApplyState()
	}
}

func (m *Member) checkPresence(storeFailureTime eventloop.Time) {
	r, now := m.room, m.room.owner.GetRunningTime()
	if m.attachment != nil || m.media.IsConnected() {
		m.presenceTime = now
	}
	// A client cannot resume while the store is down, so that time is not held against it.
	absence := now.Sub(max(m.presenceTime, storeFailureTime))
	if absence != m.State.Absence {
		m.State.Absence = absence
		m.replicateState()
	}
	if r.Writer != nil && absence > MemberTimeout {
		r.Writer.StageLeave(m.State.Record.ID, protocol.LeaveTimeout)
	}
}
