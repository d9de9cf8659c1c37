package section

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/protocol"
)

// sessionMember implements session.Member.
type sessionMember struct{ member *Member }

func (a sessionMember) GetAttach() *wire.Attach {
	if connection := a.member.entry.GetConnection(); connection != nil {
		return connection.Request
	}
	return nil
}

func (a sessionMember) SendMessage(message protocol.ServerMessage) { a.member.entry.Send(message) }

func (a sessionMember) MarkChanged(isUrgent bool) { a.member.entry.MarkChanged(isUrgent) }

func (a sessionMember) ListStandbys() []session.Standby {
	m := a.member
	standbys := make([]session.Standby, len(m.section.standbys.ListLinks()))
	for index, link := range m.section.standbys.ListLinks() {
		standbys[index] = session.Standby{
			Epoch: link.Epoch, Candidates: link.Candidates, IsRemote: link.IsRemote(),
			IsLive: link.IsLive(), CanReach: link.CanReach(m.state), HasChecked: link.HasChecked(m.state),
		}
	}
	return standbys
}

func (a sessionMember) HandleMoveTimeout() {
	a.member.replaceSession("the client did not move to the new owner")
}

// getSession returns nil if the member has none.
func (m *Member) getSession() *session.Session { return m.negotiator.GetSession() }

// startSession offers a new session in place of any earlier one.
func (m *Member) startSession() {
	s := m.section
	if previous := m.getSession(); previous != nil {
		s.service.rejoinCount++
		if previous.IsHandshakeStalled() {
			m.stalledSessionTime = previous.GetStartTime()
		}
		defer s.awaitNewSession(m.state.Record.ID)
	}
	var standbyEpochs []profile.Epoch
	for _, link := range m.listInitialStandbys() {
		standbyEpochs = append(standbyEpochs, link.Epoch)
	}
	s.service.RecordStart()
	m.state.Call.SessionCount++
	m.attempt, m.standbyOnlyTime = detector.ConnectionAttempt{}, 0
	s.lastSerial++
	m.negotiator.Start(s.lastSerial, standbyEpochs)
	m.updateSizeSuspects()
}

// replaceSession tells the client to rejoin. A detached one is told when it attaches.
func (m *Member) replaceSession(reason string) {
	m.section.logger.Info("session replaced", "member", m.state.Record.ID, "reason", reason)
	if !m.isAttached() {
		m.negotiator.End()
		return
	}
	m.entry.Send(protocol.ServerMessage{Rejoin: &protocol.Rejoin{SessionID: m.state.Session.ID, Reason: reason}})
	m.startSession()
}

// resumeSession continues, repeats or replaces the session of a client that has just attached.
func (m *Member) resumeSession(request *wire.Attach) {
	switch m.negotiator.HandleAttach(request) {
	case session.ActionStartFirst:
		m.section.service.starts.Enqueue(m)
	case session.ActionStart:
		m.startSession()
	}
}

// HandlePathChange takes the worker's report on the session's path.
func (m *Member) HandlePathChange(event mediaplane.PathChanged) {
	m.getSession().HandlePathChange(event)
	if event.State == mediaplane.PathNominated {
		m.entry.HandleNomination()
	}
	if event.State == mediaplane.PathFailed {
		m.replaceSession("the media transport failed: " + event.Cause)
	}
}

// HandleReplica takes the worker's latest state of the session.
func (m *Member) HandleReplica(replica *mediaplane.Replica) {
	current, wasSending := m.getSession(), m.isSendingMedia()
	current.HandleReplica(replica)
	if m.state.HasOwnOutage && current.HasInput() && !current.IsOffline() {
		m.state.HasOwnOutage = false
		m.entry.MarkChanged(true)
	}
	m.updateDeparture(wasSending)
	if m.state.Session.Replica == nil {
		m.section.service.MediaPath.RecordHandshake()
	} else if replica.Media.IsUnreachable && !m.state.HasClosedConnection && m.section.service.mayHaveLostClients() {
		// The next owner would not wait for a client that only this node has lost.
		return
	}
	current.PublishReplica()
	m.updateSizeSuspects()
}

// HandleSlots marks the tiles of members whose leave waits for the store, so that the client expects no picture for them.
// It unmarks those of a member who rejoins, whose silent session says nothing about its link.
func (m *Member) HandleSlots(slots protocol.Slots) {
	slots.Tiles = slices.Clone(slots.Tiles)
	for index := range slots.Tiles {
		tile := &slots.Tiles[index]
		if sender := m.section.members.Get(tile.MemberID); sender != nil {
			isRejoining := sender.getSession() != nil && sender.state.Session.Replica == nil
			tile.IsSenderUnreachable = sender.state.IsLeaving || tile.IsSenderUnreachable && !isRejoining
		}
	}
	m.getSession().SendSlots(slots)
}

// listInitialStandbys returns the standbys for the first offer of the member's next session. They are listed only
// after a failure to connect, or a loss of the path while no client answers this node, to tell a fault of this node
// from one of the client.
func (m *Member) listInitialStandbys() []*replication.Link {
	service := m.section.service
	hasPathFailed := m.getSession() != nil && (m.getSession().IsConnecting() || m.getSession().IsHandshakeStalled()) ||
		m.hasOnlySignalling() && service.MediaPath.IsOutboundSilent()
	if !service.MediaPath.HasFault() && !hasPathFailed {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.section.standbys.ListLinks()), func(link *replication.Link) bool {
		return !link.IsLive()
	})
}

// needsFirstSession is false for a detached member, which is queued again when it attaches.
func (m *Member) needsFirstSession() bool {
	return !m.section.isClosed && m.section.members.Get(m.state.Record.ID) == m && m.isAttached() && m.getSession() == nil
}

// HandleEncodings passes the worker's choice of layers to the client.
func (m *Member) HandleEncodings(encodings protocol.Encodings) {
	m.getSession().SendEncodings(encodings)
}
