package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/protocol"
)

const (
	// holdTimeout bounds the wait for the standby's check before a new ICE
	// generation is nominated. Media flows on the old generation meanwhile.
	holdTimeout = 2 * time.Second
	// restartInterval spaces the ICE restarts for a client that its standby cannot reach.
	restartInterval = 15 * time.Second
	// moveTimeout is how long a client has to acknowledge a takeover. It is a
	// backstop: the client's watchdog is faster, and can tell a slow link from a dead one.
	// A shorter one replaces the sessions of clients whose own link is out for a few seconds.
	moveTimeout = 10 * time.Second
	// settleDelay keeps the next ICE restart clear of the keyframes after a takeover.
	settleDelay = 500 * time.Millisecond
	// takeoverGenerationJump passes the generations that a superseded owner may still have offered.
	takeoverGenerationJump = 100
	// maxClientSessionID leaves space below the protocol's limit of 2^53.
	maxClientSessionID = 1 << 52
)

// session signals one media session. Its replicated part is member.state.Session.
type session struct {
	member *member
	state  *wire.SessionState
	// previousICE holds the generations before state.ICE that may still carry media.
	previousICE []mediaplane.ICEGeneration
	// pendingOffer is the offer that has been sent and not answered.
	pendingOffer *protocol.Offer
	restartTime  eventloop.Time
	isQueued     bool
	// isNominated means that the client has ever acknowledged this node's nomination.
	isNominated, isPathAlive, isStandbyChecked bool
	// isInherited means that the session was taken over and has not had an ICE restart since.
	isInherited          bool
	holdTimer, moveTimer *eventloop.Timer
	// slots and encodings are repeated to a client that attaches again.
	slots     *protocol.Slots
	encodings *protocol.Encodings
}

func (m *member) newSession() *session {
	s := &session{member: m, state: &m.state.Session}
	s.holdTimer = m.room.node.loop.NewTimer(s.releaseNomination)
	s.moveTimer = m.room.node.loop.NewTimer(func() { m.replaceSession("the client did not move to the new owner") })
	m.session = s
	return s
}

// startSession offers a new session in place of any earlier one.
func (m *member) startSession() {
	r := m.room
	if m.session != nil {
		r.node.rejoinCount++
	}
	m.stopSession()
	m.lastSessionID = max(r.allocateSerial(), m.lastSessionID+1, m.state.Session.ID+1)
	m.state.Session = wire.SessionState{ID: m.lastSessionID, LocalFingerprint: r.node.config.Fingerprint}
	s := m.newSession()
	s.startGeneration(false)
	s.sendOffer(nil)
}

// replaceSession tells the client to rejoin. A detached one is told when it attaches.
func (m *member) replaceSession(reason string) {
	m.room.logger.Info("session replaced", "member", m.state.Record.ID, "reason", reason)
	if m.attachment == nil {
		m.endSession()
		return
	}
	m.send(protocol.ServerMessage{Rejoin: &protocol.Rejoin{SessionID: m.state.Session.ID, Reason: reason}})
	m.startSession()
}

// endSession removes the session from the worker and the standby.
func (m *member) endSession() {
	if m.session != nil {
		m.room.sendCommand(mediaplane.RemoveSession{Key: newSessionKey(m.room.key, &m.state)})
		m.stopSession()
		m.state.Session = wire.SessionState{}
		m.markChanged(true)
	}
}

func (m *member) stopSession() {
	if m.session != nil {
		m.session.holdTimer.Stop()
		m.session.moveTimer.Stop()
		m.session = nil
	}
}

// noteClientSession keeps new IDs above the client's, which may come from a
// later owner that died before its claim committed. A false one harms only that client.
func (m *member) noteClientSession(id uint64) {
	m.lastSessionID = max(m.lastSessionID, min(id, maxClientSessionID))
}

// resumeSession continues, repeats or replaces the session of a client that has just attached.
func (m *member) resumeSession(request *wire.Attach) {
	s, clientSessionID := m.session, request.SessionID
	m.noteClientSession(clientSessionID)
	switch {
	case m.state.Record.IsSignallingOnly:
	case s != nil && clientSessionID == s.state.ID && !request.IsSessionLost:
		s.repeatState()
	default:
		if clientSessionID != 0 {
			m.send(protocol.ServerMessage{Rejoin: &protocol.Rejoin{SessionID: clientSessionID, Reason: "the room's owner does not hold this session"}})
		}
		if s != nil && s.state.RemoteFingerprint == "" && s.state.ID > clientSessionID {
			s.repeatState()
		} else {
			m.startSession()
		}
	}
}

func (s *session) repeatState() {
	m := s.member
	if s.isInherited {
		m.send(protocol.ServerMessage{Takeover: &protocol.Takeover{Epoch: uint32(m.room.key.Epoch)}})
	}
	if s.pendingOffer != nil {
		m.send(protocol.ServerMessage{Offer: s.pendingOffer})
	}
	if s.slots != nil {
		m.send(protocol.ServerMessage{Slots: s.slots})
	}
	if s.encodings != nil {
		m.send(protocol.ServerMessage{Encodings: s.encodings})
	}
	s.addStandby()
}

// startGeneration creates ICE credentials. They reach the worker before any offer names them.
func (s *session) startGeneration(isNominationHeld bool) {
	r, previous := s.member.room, s.state.ICE
	if previous.RemoteUsername != "" {
		previous.IsNominationHeld = false
		s.previousICE = append(s.previousICE, previous)
	}
	generation := previous.Generation + 1
	if s.isInherited {
		generation += takeoverGenerationJump
	}
	s.state.ICE = mediaplane.ICEGeneration{Generation: generation, IsNominationHeld: isNominationHeld}
	s.state.ICE.LocalUsername, s.state.ICE.LocalPassword = ice.NewCredentials(r.node.config.Random)
	s.isStandbyChecked, s.restartTime = false, r.node.loop.Now()
	s.holdTimer.Stop()
	s.sendToWorker()
}

// addStandby queues the ICE restart that adds the room's standby, if it is due and possible.
func (s *session) addStandby() {
	if s.needsRestart() {
		s.member.room.node.restarts.enqueue(s)
	}
}

func (s *session) needsRestart() bool {
	r := s.member.room
	now := r.node.loop.Now()
	if !r.hasLiveStandby() || !s.isPathAlive || !s.isNominated || s.state.Replica == nil || s.pendingOffer != nil ||
		s.member.attachment == nil || now.Sub(r.takeoverTime) < settleDelay {
		return false
	}
	return s.state.StandbyEpoch != r.standby.grant.Epoch || !s.isStandbyChecked && now.Sub(s.restartTime) >= restartInterval
}

func (s *session) restartICE() {
	standby := s.member.room.standby
	s.state.StandbyEpoch = standby.grant.Epoch
	s.startGeneration(true)
	s.member.markChanged(true)
	// The standby must know the credentials before the client's first check reaches it.
	generation := s.state.ICE.Generation
	standby.afterAck(func(isAcknowledged bool) {
		switch {
		case s.member.session != s || s.state.ICE.Generation != generation:
		case isAcknowledged:
			s.sendOffer(standby)
		default:
			s.restartTime = 0
		}
	})
}

// sendOffer offers the newest generation, with the candidates of standby unless that is nil.
func (s *session) sendOffer(standby *standbyLink) {
	r, state := s.member.room, s.state
	config := sdp.OfferConfig{
		Transport: sdp.Transport{Username: state.ICE.LocalUsername, Password: state.ICE.LocalPassword, Fingerprint: state.LocalFingerprint},
		SessionID: state.ID, Generation: state.ICE.Generation, Epoch: r.key.Epoch, VideoSlots: s.member.state.Record.VideoSlots,
		Nodes: []sdp.Node{{Epoch: r.key.Epoch, Candidates: r.node.self.Candidates}},
	}
	offer := &protocol.Offer{SessionID: state.ID, Generation: state.ICE.Generation, Epoch: uint32(r.key.Epoch)}
	if standby != nil {
		config.Nodes = append(config.Nodes, sdp.Node{Epoch: standby.grant.Epoch, Candidates: standby.candidates})
		standbyConfig := config
		standbyConfig.Epoch = standby.grant.Epoch
		offer.Standby = &protocol.StandbyOffer{Epoch: uint32(standby.grant.Epoch), SDP: sdp.BuildOffer(standbyConfig)}
		for _, candidate := range standby.candidates {
			offer.Standby.Addresses = append(offer.Standby.Addresses, candidate.Address.String())
		}
	}
	offer.SDP = sdp.BuildOffer(config)
	s.pendingOffer = offer
	s.member.send(protocol.ServerMessage{Offer: offer})
}

func (s *session) handleAnswer(answer *protocol.Answer) {
	state := s.state
	if s.pendingOffer == nil || answer.SessionID != state.ID || answer.Generation != state.ICE.Generation {
		return
	}
	parsed, err := sdp.ParseAnswer(answer.SDP)
	if err != nil {
		s.member.sendError(protocol.ErrorBadRequest, "answer.sdp is invalid: "+err.Error())
		return
	}
	s.pendingOffer, s.isInherited = nil, false
	state.ICE.RemoteUsername, state.ICE.RemotePassword = parsed.Username, parsed.Password
	if state.RemoteFingerprint == "" {
		state.RemoteFingerprint, state.Capabilities = parsed.Fingerprint, parsed.Capabilities
	}
	s.sendToWorker()
	if state.Replica != nil {
		s.member.markChanged(true)
	}
	if state.ICE.IsNominationHeld {
		s.holdTimer.SetAfter(holdTimeout)
		s.addStandby()
	}
}

func (s *session) releaseNomination() {
	s.holdTimer.Stop()
	if s.state.ICE.IsNominationHeld {
		s.state.ICE.IsNominationHeld = false
		s.sendToWorker()
	}
}

func (r *room) handleStandbyPath(path *wire.StandbyPath) {
	s := r.getSession(path.Key)
	if s == nil || path.Generation != s.state.ICE.Generation {
		return
	}
	if s.isStandbyChecked = path.IsChecked; path.IsChecked {
		s.releaseNomination()
	}
}

func (s *session) handlePathChange(event mediaplane.PathChanged) {
	s.isPathAlive = event.State == mediaplane.PathChecked || event.State == mediaplane.PathNominated
	switch event.State {
	case mediaplane.PathFailed:
		s.member.replaceSession("the media transport failed: " + event.Cause)
		return
	case mediaplane.PathNominated:
		s.isNominated = true
		s.member.noteSpeakerConnected()
		s.moveTimer.Stop()
		kept := slices.DeleteFunc(slices.Clone(s.previousICE), func(g mediaplane.ICEGeneration) bool { return g.Generation < event.Generation })
		if len(kept) < len(s.previousICE) {
			s.previousICE = kept
			s.sendToWorker()
		}
	}
	s.addStandby()
}

func (s *session) handleReplica(replica *mediaplane.Replica) {
	previous := s.state.Replica
	s.state.Replica = replica
	if previous == nil {
		s.member.noteSpeakerConnected()
		s.member.markChanged(true)
		s.addStandby()
		return
	}
	hasSameSlot := func(a, b protocol.TileState) bool { return a.Track == b.Track && a.Slot == b.Slot }
	s.member.markChanged(!slices.Equal(previous.Media.Uplinks, replica.Media.Uplinks) ||
		!slices.EqualFunc(previous.Media.Tiles, replica.Media.Tiles, hasSameSlot))
}

func (s *session) sendToWorker() {
	command := newPutSession(s.member.room.key, &s.member.state)
	command.ICE = slices.Concat(s.previousICE, command.ICE)
	s.member.room.sendCommand(command)
}

func newSessionKey(room mediaplane.RoomKey, state *wire.MemberState) mediaplane.SessionKey {
	return mediaplane.SessionKey{Room: room, MemberID: state.Record.ID, SessionID: state.Session.ID}
}

func newPutSession(room mediaplane.RoomKey, state *wire.MemberState) mediaplane.PutSession {
	return mediaplane.PutSession{
		Key: newSessionKey(room, state), Rights: state.Record.Rights, VideoSlots: state.Record.VideoSlots,
		ICE: []mediaplane.ICEGeneration{state.Session.ICE}, RemoteFingerprint: state.Session.RemoteFingerprint,
		Capabilities: state.Session.Capabilities, Publishing: state.Record.Publishing, Subscription: state.Subscription,
		Replica: state.Session.Replica,
	}
}
