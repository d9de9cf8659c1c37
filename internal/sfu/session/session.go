package session

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/protocol"
)

const (
	// moveTimeout is how long a client has to acknowledge a takeover. It is a
	// backstop: the client's watchdog is faster, and can tell a slow link from a dead one.
	moveTimeout = 10 * time.Second
	// stalledHandshakeTime covers the retransmissions of a DTLS flight in its first second.
	stalledHandshakeTime = 2 * time.Second
	// A handshake takes as many round trips as the checks before it, so a slow client gets stalledHandshakeFactor times those.
	stalledHandshakeFactor = 3
	// strayAudioTimeout covers two packets of a silent microphone.
	strayAudioTimeout = time.Second
)

// Session signals one media session.
type Session struct {
	negotiator *Negotiator
	config     *Config
	member     Member
	// state is the replicated part.
	state *wire.SessionState
	// startTime is when this node started or inherited the session.
	startTime eventloop.Time
	// isReplacement means that this node has started the session in place of an earlier one of its client.
	isReplacement bool
	// clientAddress is that of the latest change of the path's state.
	clientAddress netip.Addr
	// pendingOffer is the offer that has been sent and not answered.
	pendingOffer *protocol.Offer
	// probeCandidates are those that OfferProbe has added to the newest generation.
	probeCandidates []mediaplane.Candidate
	// partialAnswer is set from an answer to the first m-line of the first offer until the whole answer.
	partialAnswer *sdp.Transport
	restartTime   eventloop.Time
	// unreachableTime is since when the worker has reported the client as unreachable, or 0.
	unreachableTime eventloop.Time
	// isQueued means that a call of RestartIfNeeded is outstanding.
	isQueued bool
	// isNominated means that the client has ever acknowledged this node's nomination.
	isNominated, isPathAlive bool
	// pathChangeTime is that of the latest HandlePathChange.
	pathChangeTime eventloop.Time
	// nominationDelay is how long after startTime the first nomination was acknowledged.
	nominationDelay time.Duration
	// hasInput means that its media has reached this node, which may be well after that.
	hasInput bool
	// isOffline means that it has stopped sending.
	isOffline bool
	// strayAudioEndTime is strayAudioTimeout after the latest packet that a standby has relayed.
	strayAudioEndTime eventloop.Time
	// checkedGeneration is the newest ICE generation in which the client has answered a check of this node.
	checkedGeneration uint32
	// isInherited means that the session was taken over and has not had an ICE restart since.
	isInherited bool
	// isMoveOverdue means that moveTimeout has passed without an answer.
	isMoveOverdue bool
	// wasOfflineAtTakeover means that the previous owner had reported the client as offline.
	wasOfflineAtTakeover bool
	// holdTimeout bounds the wait for the standbys' checks before the newest ICE generation is nominated.
	holdTimeout time.Duration
	rejoinCount int
	// firstRequestTime is that of the latest rejoin request that was not a repeat.
	firstRequestTime eventloop.Time
	// repeatEndTime is repeatPeriod after the latest rejoin request on the present signalling connection.
	repeatEndTime eventloop.Time
	// hasRecoveryRestart means that the test of the path has failed since firstRequestTime.
	hasRecoveryRestart bool
	// recoveryGeneration is the latest ICE generation that has replaced a path that did not work.
	recoveryGeneration                  uint32
	holdTimer, moveTimer, pathTestTimer *eventloop.Timer
	// withheldReplica is the worker's latest replica if the standbys must not get it yet, or nil.
	withheldReplica *mediaplane.Replica
	// slots and encodings are repeated to a client that attaches again.
	slots     *protocol.Slots
	encodings *protocol.Encodings
}

func (s *Session) repeatState() {
	s.repeatEndTime = 0
	// A client that attaches this late and has not moved is out of reach of the nomination.
	if s.isInherited && !s.isNominated && s.state.HasBeacon && s.state.GenerationJump > 0 &&
		s.config.Loop.Now().Sub(s.config.Takeover.Time) >= SettleDelay {
		s.markRecovery()
		s.restartICE(0)
	}
	if s.isInherited {
		takeover := &protocol.Takeover{Epoch: uint32(s.config.Room.Epoch), IsDrain: s.config.Takeover.IsDrain}
		if s.config.Takeover.FailureTime != 0 {
			takeover.FailureAgeMillis = s.config.Loop.Now().Sub(s.config.Takeover.FailureTime).Milliseconds()
		}
		s.member.SendMessage(protocol.ServerMessage{Takeover: takeover})
	}
	if s.pendingOffer != nil {
		s.member.SendMessage(protocol.ServerMessage{Offer: s.pendingOffer})
	}
	if s.slots != nil {
		s.member.SendMessage(protocol.ServerMessage{Slots: s.slots})
	}
	if s.encodings != nil {
		s.member.SendMessage(protocol.ServerMessage{Encodings: s.encodings})
	}
	s.AddStandbys()
}

// HandleAnswer applies the answer to the pending offer, and ignores any other.
func (s *Session) HandleAnswer(answer *protocol.Answer) {
	state := s.state
	if s.pendingOffer == nil || answer.SessionID != state.ID || answer.Generation != state.ICE.Generation {
		return
	}
	if s.pendingOffer.AllowsPassive && state.HasFallback {
		if transport, isPartial := sdp.ParsePartialAnswer(answer.SDP); isPartial {
			s.partialAnswer, state.ICE.IsNominationHeld = &transport, false
			s.negotiator.UpdateWorker()
			return
		}
	}
	var parsed sdp.Answer
	var err error
	if s.pendingOffer.IsFragment {
		parsed.Transport, err = sdp.ParseCredentials(answer.SDP)
	} else {
		parsed, err = sdp.ParseAnswer(answer.SDP)
	}
	if err != nil {
		refusal := &protocol.Error{Code: protocol.ErrorBadRequest, Message: "answer.sdp is invalid: " + err.Error()}
		s.member.SendMessage(protocol.ServerMessage{Error: refusal})
		return
	}
	if s.isMoveOverdue {
		s.moveTimer.SetAfter(restartTimeout)
	}
	s.pendingOffer, s.partialAnswer, s.isInherited = nil, nil, false
	state.ICE.RemoteUsername, state.ICE.RemotePassword = parsed.Username, parsed.Password
	if state.RemoteFingerprint == "" {
		state.RemoteFingerprint, state.Capabilities = parsed.Fingerprint, parsed.Capabilities
	}
	s.negotiator.superseded = nil
	s.negotiator.UpdateWorker()
	if state.Replica != nil || len(state.StandbyEpochs) > 0 {
		s.member.MarkChanged(true)
	}
	if state.ICE.IsNominationHeld {
		if !s.isNominated {
			s.holdTimeout = 0 // No earlier generation carries media.
		}
		s.holdTimer.SetAfter(s.holdTimeout)
		s.ReleaseNominationIfChecked()
		s.AddStandbys()
	}
}

// awaitMove starts the time in which the client must acknowledge this node's nomination.
func (s *Session) awaitMove() { s.moveTimer.SetAfter(moveTimeout) }

// handleMoveTimeout gives up the session only if the client has answered an offer of this node. Its own link may be out otherwise.
// A node without its claim may be cut off, and only a new session ID would tell the true owner that the client has moved there.
func (s *Session) handleMoveTimeout() {
	if !s.isInherited || !s.config.IsClaimed() {
		s.member.HandleMoveTimeout()
		return
	}
	if s.isMoveOverdue = true; s.pendingOffer == nil || s.state.GenerationJump > 0 {
		s.markRecovery()
		s.restartICE(0)
	}
}

// HandlePathChange takes the worker's report. After mediaplane.PathFailed the caller must replace the session.
func (s *Session) HandlePathChange(event mediaplane.PathChanged) {
	s.isPathAlive = event.State == mediaplane.PathChecked || event.State == mediaplane.PathNominated
	s.clientAddress, s.checkedGeneration = event.ClientAddress, event.Generation
	s.pathChangeTime = s.config.Loop.Now()
	switch event.State {
	case mediaplane.PathFailed:
		return
	case mediaplane.PathLost:
		// The client may have answered a superseded owner's offer, which does not list this node.
		if s.isInherited && !s.moveTimer.IsSet() {
			s.awaitMove()
		}
	case mediaplane.PathNominated:
		if !s.isNominated {
			s.isNominated, s.nominationDelay = true, s.config.Loop.Now().Sub(s.startTime)
		}
		s.moveTimer.Stop()
		s.isMoveOverdue = false
		isObsolete := func(previous mediaplane.ICEGeneration) bool { return previous.Generation < event.Generation }
		if kept := slices.DeleteFunc(slices.Clone(s.state.PreviousICE), isObsolete); len(kept) < len(s.state.PreviousICE) {
			s.state.PreviousICE = kept
			s.member.MarkChanged(false)
			s.negotiator.UpdateWorker()
		}
	}
	s.AddStandbys()
}

// HandleReplica takes the worker's latest replica, and withholds it from the standbys until PublishReplica.
func (s *Session) HandleReplica(replica *mediaplane.Replica) {
	now := s.config.Loop.Now()
	s.hasInput, s.isOffline, s.withheldReplica = replica.Media.HasInput, replica.Media.IsOffline, replica
	s.negotiator.connectTime = cmp.Or(s.negotiator.connectTime, now)
	if s.unreachableTime = cmp.Or(s.unreachableTime, now); !replica.Media.IsUnreachable {
		s.unreachableTime = 0
	}
}

// PublishReplica replicates the withheld replica, which must exist.
func (s *Session) PublishReplica() {
	previous, replica := s.state.Replica, s.withheldReplica
	s.state.Replica, s.withheldReplica = replica, nil
	if previous == nil {
		s.member.MarkChanged(true)
		s.AddStandbys()
		return
	}
	hasSameSlot := func(a, b protocol.TileState) bool { return a.Track == b.Track && a.Slot == b.Slot }
	s.member.MarkChanged(!slices.Equal(previous.Media.Uplinks, replica.Media.Uplinks) ||
		previous.Media.IsUnreachable != replica.Media.IsUnreachable || previous.Media.SizeLosses != replica.Media.SizeLosses ||
		!slices.EqualFunc(previous.Media.Tiles, replica.Media.Tiles, hasSameSlot))
}

// HandleStrayAudio notes that a standby has relayed a packet of the client.
func (s *Session) HandleStrayAudio() {
	s.strayAudioEndTime = s.config.Loop.Now().Add(strayAudioTimeout)
}

// SendSlots sends slots now, and again whenever the client attaches.
func (s *Session) SendSlots(slots protocol.Slots) {
	s.slots = &slots
	s.member.SendMessage(protocol.ServerMessage{Slots: s.slots})
}

// SendEncodings sends encodings now, and again whenever the client attaches.
func (s *Session) SendEncodings(encodings protocol.Encodings) {
	s.encodings = &encodings
	s.member.SendMessage(protocol.ServerMessage{Encodings: s.encodings})
}
