package session

import (
	"fmt"
	"time"

	"github.com/curvato/steadycall/protocol"
)

const (
	// A rejoin request within repeatPeriod of the previous one needs no further ICE restart.
	repeatPeriod = 3500 * time.Millisecond
	// pathTestMargin is how much longer than a round trip the path may take to answer after a request. That covers the
	// client's feedback interval and the worker's report. It delays the ICE restart of a path that has failed.
	pathTestMargin = 250 * time.Millisecond
	// maxPathTestRTT bounds that round trip, so that an ICE restart precedes the client's request for a new session.
	maxPathTestRTT = 750 * time.Millisecond
	// rejoinHoldTimeout replaces holdTimeout in a rejoin, when the old ICE generation may carry no media.
	rejoinHoldTimeout = 500 * time.Millisecond
	// restartTimeout is how long a client may repeat its request without sending media. It is under the 2.8 s between
	// requests for video.
	restartTimeout = 2500 * time.Millisecond
	// minOutageAge is how long the path has certainly been out when the worker reports the client as unreachable:
	// 700 ms without feedback, less the interval of the feedback.
	minOutageAge = 400 * time.Millisecond
)

// HandleRejoin answers a client's request with the present offer and starts a test of its path, or asks for a new session.
func (n *Negotiator) HandleRejoin(request *protocol.Rejoin) Action {
	s, now := n.current, n.config.Loop.Now()
	if s == nil || request.SessionID < s.state.ID {
		return ActionNone
	}
	keepsSession := (request.KeepsSession || s.hasOnlyUplink()) && request.SessionID == s.state.ID && s.state.HasBeacon
	// A session without a replica is in its handshake.
	isRepeat := keepsSession && (s.state.Replica == nil || now < s.repeatEndTime && !s.hasLostPathSinceRestart())
	if !isRepeat {
		s.firstRequestTime, s.hasRecoveryRestart = now, false
		n.config.Logger.Info("client asked to rejoin", "member", n.state.Record.ID,
			"reason", fmt.Sprintf("%.64s", request.Reason), "keepsSession", keepsSession)
	}
	if !keepsSession {
		n.RecordClientSession(request.SessionID)
		return ActionStart
	}
	// Each request raises the client's watermarks, so a client that receives beacons never asks for a new session.
	// The media of a path that has just returned may follow the request.
	if s.isOffline && s.isPathAlive && !s.hasOnlyUplink() && now.Sub(s.pathChangeTime) >= s.getPathTestDuration() &&
		now.Sub(max(s.firstRequestTime, s.unreachableTime)) >= restartTimeout {
		return ActionReplace
	}
	if !isRepeat {
		n.state.Call.RestartCount++
	}
	if s.state.Replica != nil {
		s.rejoinCount++
		s.repeatEndTime = now.Add(repeatPeriod)
		n.UpdateWorker()
		if !s.pathTestTimer.IsSet() {
			s.pathTestTimer.SetAfter(s.getPathTestDuration())
		}
	}
	switch {
	case s.state.ICE.RemoteUsername != "":
		// The client has the SDP, and only repeats its answer.
		offer := &protocol.Offer{SessionID: s.state.ID, Generation: s.state.ICE.Generation, Epoch: uint32(s.config.Room.Epoch)}
		s.member.SendMessage(protocol.ServerMessage{Offer: offer})
	case s.pendingOffer != nil:
		s.member.SendMessage(protocol.ServerMessage{Offer: s.pendingOffer})
	}
	return ActionCheckCause
}

// getPathTestDuration returns how long a working path may take to show the client's media.
func (s *Session) getPathTestDuration() time.Duration {
	if s.state.Replica == nil {
		return pathTestMargin
	}
	return min(s.state.Replica.Media.RTT, maxPathTestRTT) + pathTestMargin
}

// finishPathTest restarts ICE unless the path works in both directions. The request has shown that the client's link is up.
func (s *Session) finishPathTest() {
	if s.hasInput && s.unreachableTime == 0 {
		return
	}
	s.holdTimeout = rejoinHoldTimeout
	// A client ignores an inherited offer if it has had a later one from the previous owner.
	if !s.hasRecoveryRestart && s.state.ICE.RemoteUsername != "" || s.state.GenerationJump > 0 {
		s.hasRecoveryRestart = true
		s.markRecovery()
		s.restartICE(rejoinHoldTimeout)
	}
}

// markRecovery sets protocol.Offer.IsRecovery for the next ICE generation.
func (s *Session) markRecovery() {
	s.recoveryGeneration = s.state.ICE.Generation + 1 + s.state.GenerationJump
}

// hasOnlyUplink reports whether the client's media arrives, while it acknowledges no packet and has answered no
// node's check in this outage. A new session could not connect either, and would end that media.
func (s *Session) hasOnlyUplink() bool {
	isSending := s.hasInput && !s.isOffline || s.config.Loop.Now() < s.strayAudioEndTime
	isChecked := s.checkedGeneration == s.state.ICE.Generation || s.isCheckedByStandby()
	return isSending && s.unreachableTime != 0 && s.state.ICE.RemoteUsername != "" && (!isChecked || s.hasLostPathSinceRestart())
}

// hasLostPathSinceRestart reports whether the client has answered the latest offer, and has become unreachable after that
// offer. The offer's checks then say nothing about the present outage, and only those of a further ICE restart would.
func (s *Session) hasLostPathSinceRestart() bool {
	return s.state.ICE.RemoteUsername != "" && s.unreachableTime != 0 && s.unreachableTime.Sub(s.restartTime) > minOutageAge
}
