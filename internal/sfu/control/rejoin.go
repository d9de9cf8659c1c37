package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

const (
	// A rejoin request within repeatPeriod of the previous one needs no further ICE restart.
	repeatPeriod = 3500 * time.Millisecond
	// rejoinHoldTimeout replaces holdTimeout in a rejoin, when the old ICE generation may carry no media.
	rejoinHoldTimeout = 500 * time.Millisecond
	// returnTimeout is how long a client's media may trail its rejoin request after an outage of its own link. A shorter
	// one replaces such a client's session, and a longer one prolongs the gap of those that have left for a standby.
	returnTimeout = 600 * time.Millisecond
	// restartTimeout is how long a client may repeat its request without sending media. It is under the 2.8 s between requests for video.
	restartTimeout = 2500 * time.Millisecond
	// maxDepartureAge covers a silent standby's last chance to take over, and the video deadline of its clients.
	maxDepartureAge = grantLifetime + 4*time.Second
)

// handleRejoin answers a client's request with an offer: of an ICE restart if possible, and otherwise of a new session.
func (m *member) handleRejoin(request *protocol.Rejoin) {
	r, s, now := m.room, m.session, m.room.node.loop.Now()
	if s == nil || request.SessionID < s.state.ID {
		return
	}
	keepsSession := (request.KeepsSession || s.hasOnlyUplink()) && request.SessionID == s.state.ID && s.state.HasBeacon
	// A session without a replica is in its handshake.
	isRepeat := keepsSession && (s.state.Replica == nil || now < s.repeatEndTime)
	if !isRepeat {
		s.firstRequestTime = now
		r.logger.Info("client asked to rejoin", "member", m.state.Record.ID, "reason", fmt.Sprintf("%.64s", request.Reason), "keepsSession", keepsSession)
	}
	if !keepsSession {
		m.recordClientSession(request.SessionID)
		m.startSession()
		return
	}
	// Each request raises the client's watermarks, so a client that receives beacons never asks for a new session.
	if s.isOffline && s.isPathAlive && !s.hasOnlyUplink() && now.Sub(max(s.firstRequestTime, s.unreachableTime)) >= restartTimeout {
		m.replaceSession("the client sends no media after an ICE restart")
		return
	}
	m.checkRejoinCause()
	if s.state.Replica != nil {
		s.rejoinCount++
		s.holdTimeout, s.repeatEndTime = rejoinHoldTimeout, now.Add(repeatPeriod)
		s.sendToWorker()
	}
	switch isAnswered := s.state.ICE.RemoteUsername != ""; {
	case isAnswered && !isRepeat, s.state.GenerationJump > 0:
		// An inherited offer is never repeated: the client may have had a later one from the previous owner.
		s.restartICE(rejoinHoldTimeout)
	case isAnswered:
		// The client has the SDP, and only repeats its answer.
		m.send(protocol.ServerMessage{Offer: &protocol.Offer{SessionID: s.state.ID, Generation: s.state.ICE.Generation, Epoch: uint32(r.key.Epoch)}})
	case s.pendingOffer != nil:
		m.send(protocol.ServerMessage{Offer: s.pendingOffer})
	}
}

// hasOnlyUplink reports whether the client's media arrives, while it acknowledges no packet and has answered no node's check
// of its ICE restart. A new session could not connect either, and would end that media.
func (s *session) hasOnlyUplink() bool {
	r := s.member.room
	isSending := s.hasInput && !s.isOffline || r.node.loop.Now() < s.strayAudioEndTime
	isChecked := s.checkedGeneration == s.state.ICE.Generation ||
		slices.ContainsFunc(r.standbys, func(link *standbyLink) bool { return link.hasChecked(s.member) })
	return isSending && s.unreachableTime != 0 && s.state.ICE.RemoteUsername != "" && !isChecked
}

// handleIgnoredNomination replaces the session, since the client still receives beacons and requests no rejoin.
// A detached client could not get the offer, so it keeps its downlink until it has attached.
func (m *member) handleIgnoredNomination() {
	if m.attachment != nil {
		m.replaceSession("the client sends no media on the nominated path")
	}
}

// checkRejoinCause covers a client whose requests arrive while its media does not. It may have followed a standby
// that is cut off from the cluster. No ICE restart takes it back to a lower epoch, so it needs a new session.
func (m *member) checkRejoinCause() {
	r := m.room
	if r.node.loop.Now().Sub(r.beaconProof.standbySilenceTime) > maxDepartureAge {
		return
	}
	check := func() {
		if r.isClosed || r.writer == nil || !m.hasOnlySignalling() || r.node.monitor.IsStalling() {
			return
		}
		// The write fails if it is this node that is cut off, or if the standby has claimed the room.
		r.writer.StageHeader()
		r.writer.RunAfterCommit(r.replaceDepartedSessions)
	}
	r.node.loop.RunAfter(returnTimeout, check)
	if m.session.unreachableTime == 0 {
		// The request can precede the worker's report.
		r.node.loop.RunAfter(2*returnTimeout, check)
	}
}

// hasOnlySignalling reports whether the member is attached, and has stopped exchanging media with this node.
func (m *member) hasOnlySignalling() bool {
	s := m.session
	return m.attachment != nil && s != nil && s.isNominated && s.unreachableTime != 0 && m.room.node.loop.Now().Sub(s.unreachableTime) >= returnTimeout
}

// replaceDepartedSessions covers every member, since those that follow one standby miss no media from each other.
func (r *room) replaceDepartedSessions() {
	for _, m := range r.members.ListValues() {
		if !r.isClosed && m.hasOnlySignalling() {
			m.replaceSession("the client seems to have moved to a node that is cut off")
		}
	}
}
