package session

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/protocol"
)

const (
	// holdTimeout bounds the wait for the standbys' checks before a new ICE
	// generation is nominated. Media flows on the old generation meanwhile.
	holdTimeout = 2 * time.Second
	// restartInterval spaces the ICE restarts for a client that a standby cannot reach.
	restartInterval = 15 * time.Second
	// SettleDelay keeps the ICE restart of a protected client clear of the keyframes after a takeover.
	SettleDelay = 500 * time.Millisecond
	// inheritedOfferTimeout is how long a new owner awaits the answer to its predecessor's offer. A shorter one replaces
	// more offers of slow clients.
	inheritedOfferTimeout = 3 * time.Second
	// credentialTimeout bounds how long a silent standby delays an offer, and so the protection by the other.
	credentialTimeout = 100 * time.Millisecond
	// maxPreviousGenerations bounds the replicated credentials of a client that answers offers, and acknowledges no nomination.
	maxPreviousGenerations = 4
)

// startGeneration creates ICE credentials for an offer that lists standbyEpochs. They reach the
// worker before the offer is sent, unless they would displace a session that may still carry media.
func (s *Session) startGeneration(standbyEpochs []profile.Epoch, isNominationHeld bool) {
	state, previous := s.state, s.state.ICE
	if previous.RemoteUsername != "" {
		previous.IsNominationHeld = false
		state.PreviousICE = limitGenerations(append(slices.Clip(state.PreviousICE), previous), s.checkedGeneration)
	}
	state.ICE = mediaplane.ICEGeneration{
		Generation: previous.Generation + 1 + state.GenerationJump, IsNominationHeld: isNominationHeld,
	}
	state.ICE.LocalUsername, state.ICE.LocalPassword = ice.NewCredentials(s.config.Random)
	state.StandbyEpochs, s.probeCandidates = standbyEpochs, nil
	state.GenerationJump, s.restartTime = 0, s.config.Loop.Now()
	s.holdTimer.Stop()
	if s.negotiator.superseded == nil {
		s.negotiator.UpdateWorker()
	}
}

// limitGenerations removes the oldest of too many, except the two that may carry media: the first, which
// was nominated last, and checkedGeneration.
func limitGenerations(generations []mediaplane.ICEGeneration, checkedGeneration uint32) []mediaplane.ICEGeneration {
	if len(generations) <= maxPreviousGenerations {
		return generations
	}
	index := 1
	if generations[index].Generation == checkedGeneration {
		index++
	}
	return slices.Delete(generations, index, index+1)
}

func (s *Session) listStandbyEpochs() (epochs []profile.Epoch) {
	for _, standby := range s.member.ListStandbys() {
		epochs = append(epochs, standby.Epoch)
	}
	return epochs
}

// AddStandbys queues the ICE restart that adds the room's standbys, if it is due and possible.
func (s *Session) AddStandbys() {
	if !s.isQueued && s.needsRestart() {
		s.isQueued = true
		s.config.QueueRestart(s)
	}
}

// RestartIfNeeded starts the queued ICE restart, unless it has become needless or the session has ended.
func (s *Session) RestartIfNeeded() (hasStarted bool) {
	s.isQueued = false
	if s.negotiator.current != s || !s.needsRestart() {
		return false
	}
	s.restartICE(holdTimeout)
	return true
}

func (s *Session) needsRestart() bool {
	now := s.config.Loop.Now()
	takeoverAge := now.Sub(s.config.Takeover.Time)
	// A client ignores an inherited offer if it has had a later one from the previous owner.
	isAnswerAwaited := s.state.ICE.RemoteUsername == "" &&
		(s.state.GenerationJump == 0 || takeoverAge < inheritedOfferTimeout)
	if !s.isPathAlive || !s.isNominated || s.state.Replica == nil || isAnswerAwaited || s.member.GetAttach() == nil {
		return false
	}
	standbys := s.member.ListStandbys()
	isProtecting := func(standby Standby) bool { return standby.IsLive && standby.CanReach }
	if takeoverAge < SettleDelay && slices.ContainsFunc(standbys, isProtecting) {
		return false
	}
	return slices.ContainsFunc(standbys, func(standby Standby) bool {
		return standby.IsLive &&
			(!s.IsListed(standby.Epoch) || !standby.HasChecked && now.Sub(s.restartTime) >= restartInterval)
	})
}

// OfferProbe restarts ICE with candidates added to those of the standby with epoch, if the session is settled.
// The client then checks a further node, and keeps both of its standbys.
func (s *Session) OfferProbe(candidates []mediaplane.Candidate) (epoch profile.Epoch, isOffered bool) {
	epochs := s.listStandbyEpochs()
	if !s.isNominated || s.state.Replica == nil || s.state.ICE.RemoteUsername == "" || len(s.state.PreviousICE) > 0 ||
		s.member.GetAttach() == nil || len(epochs) == 0 {
		return 0, false
	}
	s.restartICE(holdTimeout, candidates...)
	return epochs[0], true
}

func (s *Session) restartICE(holdTimeout time.Duration, probeCandidates ...mediaplane.Candidate) {
	s.holdTimeout, s.pendingOffer = holdTimeout, nil
	s.startGeneration(s.listStandbyEpochs(), true)
	s.probeCandidates = probeCandidates
	s.member.MarkChanged(true)
	generation, isSent := s.state.ICE.Generation, false
	sendOnce := func() {
		if !isSent && s.negotiator.current == s && s.state.ICE.Generation == generation {
			isSent = true
			s.sendOffer()
		}
	}
	// A standby should know the credentials before the client's first check reaches it, unless media waits for this offer.
	if !s.isNominated {
		s.config.Loop.RunAfter(0, sendOnce)
	}
	s.config.RunAfterReplication(sendOnce)
	s.config.Loop.RunAfter(credentialTimeout, sendOnce)
}

// sendOffer offers the newest generation, with the candidates of the standbys that it lists.
func (s *Session) sendOffer() {
	state := s.state
	config := sdp.OfferConfig{
		Transport: sdp.Transport{
			Username: state.ICE.LocalUsername, Password: state.ICE.LocalPassword, Fingerprint: state.LocalFingerprint,
		},
		SessionID: state.ID, Generation: state.ICE.Generation, Epoch: s.config.Room.Epoch,
		VideoSlots: s.negotiator.state.Record.VideoSlots, HasBeacon: state.HasBeacon, HasFallback: state.HasFallback,
		Nodes: []sdp.Node{{Epoch: s.config.Room.Epoch, Candidates: s.config.Candidates}},
	}
	offer := &protocol.Offer{SessionID: state.ID, Generation: state.ICE.Generation, Epoch: uint32(s.config.Room.Epoch)}
	for _, standby := range s.member.ListStandbys() {
		if !s.IsListed(standby.Epoch) {
			continue
		}
		node := sdp.Node{Epoch: standby.Epoch, Candidates: standby.Candidates}
		if len(config.Nodes) == 1 && len(s.probeCandidates) > 0 {
			node.Candidates = slices.Concat(node.Candidates, s.probeCandidates)
			node.Candidates = node.Candidates[:min(len(node.Candidates), ice.MaxCandidates)]
		}
		config.Nodes = append(config.Nodes, node)
		for _, candidate := range standby.Candidates {
			if standby.IsRemote && candidate.Protocol == ice.ProtocolUDP {
				offer.SilenceAddresses = append(offer.SilenceAddresses, candidate.Address.String())
			}
		}
	}
	if offer.IsFragment = state.HasBeacon && state.RemoteFingerprint != ""; offer.IsFragment {
		offer.SDP = sdp.BuildFragment(config.Transport, config.Nodes)
	} else {
		offer.SDP = sdp.BuildOffer(config)
	}
	for rank, node := range config.Nodes[1:] {
		var addresses []string
		for _, candidate := range node.Candidates {
			addresses = append(addresses, candidate.Address.String())
		}
		if config.Epoch = node.Epoch; rank == 0 {
			offer.Standby = &protocol.StandbyOffer{Epoch: uint32(node.Epoch), Addresses: addresses}
			if !offer.IsFragment {
				offer.Standby.SDP = sdp.BuildOffer(config)
			}
		} else {
			offset := node.Epoch.GetRTCPSSRC() - s.config.Room.Epoch.GetRTCPSSRC()
			offer.SecondStandby = &protocol.SecondStandby{Epoch: uint32(node.Epoch), SSRCOffset: offset, Addresses: addresses}
		}
	}
	offer.AllowsPassive, offer.IsRecovery = state.RemoteFingerprint == "", offer.Generation == s.recoveryGeneration
	s.pendingOffer = offer
	s.member.SendMessage(protocol.ServerMessage{Offer: offer})
}

// ReleaseNominationIfChecked nominates the newest generation once every live standby that it lists has checked it.
func (s *Session) ReleaseNominationIfChecked() {
	isUnchecked := func(standby Standby) bool { return standby.IsLive && s.IsListed(standby.Epoch) && !standby.HasChecked }
	if !slices.ContainsFunc(s.member.ListStandbys(), isUnchecked) {
		s.releaseNomination()
	}
}

func (s *Session) releaseNomination() {
	s.holdTimer.Stop()
	if s.state.ICE.IsNominationHeld {
		s.state.ICE.IsNominationHeld = false
		s.negotiator.UpdateWorker()
	}
}
