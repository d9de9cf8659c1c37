package section

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

// Entry is a member in the roster.
type Entry interface {
	// GetState returns the replicated state, whose address is constant.
	GetState() *wire.MemberState
	// GetConnection returns nil if the member is detached. Send then drops message.
	GetConnection() *gatewaylink.Connection
	Send(message protocol.ServerMessage)
	MarkChanged(isUrgent bool)
	// HasJoinedThisOwner reports whether this node has committed the member's join.
	HasJoinedThisOwner() bool
	// AddSample and HandleNomination add to the record of the member's call.
	AddSample(sample *quality.Sample, isSilent bool)
	HandleNomination()
}

// Member is the media side of a member. It implements room.Media.
type Member struct {
	// lacksSpeakers means that the client has attached without the right to receive them.
	lacksSpeakers bool
	entry         Entry
	section       *Section
	state         *wire.MemberState
	negotiator    *session.Negotiator
	// attempt and standbyOnlyTime describe the present session.
	attempt detector.ConnectionAttempt
	// standbyOnlyTime is since when IsRestartCheckedOnlyByStandby has held, or 0.
	standbyOnlyTime eventloop.Time
	redirection     redirection
	// stalledSessionTime is the start of its latest session that was replaced in a stalled handshake, or 0.
	stalledSessionTime eventloop.Time
	// departureTime is when its media stopped, if a node beyond a partition could then have taken the room, and otherwise 0.
	departureTime eventloop.Time
	// mayHaveJoinedPredecessor means that it closed its latest connection while the previous owner could run beyond a partition.
	mayHaveJoinedPredecessor bool
}

func (m *Member) isAttached() bool { return m.entry.GetConnection() != nil }

func (m *Member) isProtected() bool {
	return m.section.standbys.IsProtected(m.state)
}

// Inherit continues the replicated session of the owner with previousEpoch, if that is possible.
func (m *Member) Inherit(previousEpoch profile.Epoch) {
	m.negotiator.Inherit(previousEpoch)
	m.awaitMedia()
	m.updateSizeSuspects()
}

// AddSample takes the worker's sample of the session.
func (m *Member) AddSample(sample *quality.Sample, isSilent bool) {
	m.entry.AddSample(sample, isSilent)
}

// Update implements room.Media.
func (m *Member) Update() {
	m.negotiator.UpdateWorker()
	if m.lacksSpeakers {
		m.sendSpeakers()
	}
}

// End implements room.Media.
func (m *Member) End() { m.negotiator.End() }

// HandleConfirmation implements room.Media.
func (m *Member) HandleConfirmation() { m.redirection = redirection{} }

// IsConnected implements room.Media.
func (m *Member) IsConnected() bool { return m.getSession() != nil && m.getSession().IsPathAlive() }

// HasRecorderMedia implements room.RecorderMedia. It does not read the replica, which can withhold an outage for seconds.
func (m *Member) HasRecorderMedia() bool {
	return m.IsConnected() && m.state.Session.Replica != nil && m.getSession().GetUnreachableTime() == 0
}

// IsOfLaterOwner implements room.Media.
func (m *Member) IsOfLaterOwner(sessionID uint64) bool { return sessionID > m.section.lastSerial }

// Remove implements room.Media.
func (m *Member) Remove() {
	m.negotiator.End()
	m.updateSizeSuspects()
	m.section.members.Delete(m.state.Record.ID)
}

// RunTick implements room.Media.
func (m *Member) RunTick() {
	if current := m.getSession(); current != nil {
		current.AddStandbys()
	}
}

// HandleAttach implements room.Media.
func (m *Member) HandleAttach(request *wire.Attach) {
	m.resumeSession(request)
	m.sendSpeakers()
}

func (m *Member) sendSpeakers() {
	m.lacksSpeakers = !m.state.Record.Rights.HasAny()
	if speakers := m.section.speakers.reported; speakers != nil {
		m.entry.Send(protocol.ServerMessage{Speakers: speakers})
	}
}

// HandleReturn implements room.Media.
func (m *Member) HandleReturn() {
	if current := m.getSession(); current != nil && !current.HasInput() {
		m.section.awaitNewSession(m.state.Record.ID)
	}
}

// HandleDetach implements room.Media.
func (m *Member) HandleDetach() {
	m.mayHaveJoinedPredecessor = m.section.takeover.PreviousOwner != "" && m.section.service.Cluster.MayBePartitioned()
	if current := m.getSession(); current != nil && current.GetWithheldReplica() != nil {
		m.HandleReplica(current.GetWithheldReplica())
	}
}

// HandleRequest implements room.Media.
func (m *Member) HandleRequest(message *protocol.ClientMessage) (isHandled bool) {
	switch {
	case message.Answer != nil && m.getSession() != nil && message.Answer.SessionID > m.state.Session.ID:
		m.negotiator.RecordClientSession(message.Answer.SessionID)
		m.replaceSession("the client answered an offer of another owner")
	case message.Answer != nil && m.getSession() != nil:
		m.getSession().HandleAnswer(message.Answer)
	case message.Rejoin != nil:
		m.handleRejoin(message.Rejoin)
	default:
		return false
	}
	return true
}

// IsSettled implements room.Media.
func (m *Member) IsSettled(sessionID uint64) bool {
	current := m.getSession()
	return current != nil && m.state.Session.ID == sessionID && !current.IsInherited() && !current.HasPendingOffer()
}

// QueryStats implements room.Media.
func (m *Member) QueryStats(done func(wire.MemberStats)) {
	stats := wire.MemberStats{IsAttached: m.isAttached(), IsProtected: m.isProtected()}
	if m.getSession() == nil {
		done(stats)
		return
	}
	stats.IsMediaConnected = m.getSession().IsPathAlive()
	m.section.service.Workers.QueryStats(session.NewKey(m.section.key, m.state), func(media forwarder.ParticipantStats) {
		stats.Media = media
		done(stats)
	})
}
