package session

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/protocol"
)

const (
	// A new ICE generation is nominated once the standbys have checked it, since Chromium then stops checking.
	// Media flows on the old generation meanwhile. In a rejoin that may be broken, so the wait is shorter.
	standbyHoldTimeout = 2 * time.Second
	rejoinHoldTimeout  = 500 * time.Millisecond
	// credentialTimeout bounds how long a silent standby delays an offer, and so the protection by the other.
	credentialTimeout = 100 * time.Millisecond
)

// startGeneration creates ICE credentials for an offer that lists standbys. They reach the
// worker before the offer is sent, unless they would displace a session that may still carry media.
func (n *Negotiator) startGeneration(standbys []Standby, isNominationHeld bool) {
	state := &n.member.Session
	previous := state.ICE
	if previous.RemoteUsername != "" {
		previous.IsNominationHeld = false
		state.PreviousICE = append(slices.Clip(state.PreviousICE), previous)
	}
	state.ICE = wire.ICEGeneration{
		Generation: previous.Generation + 1 + state.GenerationJump, IsNominationHeld: isNominationHeld,
	}
	state.ICE.LocalUsername, state.ICE.LocalPassword = ice.NewCredentials(n.config.Random)
	state.StandbyEpochs = nil
	for _, standby := range standbys {
		state.StandbyEpochs = append(state.StandbyEpochs, standby.Epoch)
	}
	state.GenerationJump, n.current.restartTime = 0, n.config.Loop.Now()
	n.current.holdTimer.Stop()
	if n.supersededID == 0 {
		n.UpdateWorker()
	}
}

func (n *Negotiator) isListed(standby Standby) bool {
	return slices.Contains(n.member.Session.StandbyEpochs, standby.Epoch)
}

func (n *Negotiator) restartICE(holdTimeout time.Duration) {
	n.current.holdTimeout, n.current.pendingOffer = holdTimeout, nil
	n.startGeneration(n.host.ListStandbys(), true)
	n.host.MarkChanged(true)
	current, generation, isSent := n.current, n.member.Session.ICE.Generation, false
	sendOnce := func() {
		if !isSent && n.current == current && n.member.Session.ICE.Generation == generation {
			isSent = true
			n.sendOffer()
		}
	}
	// A standby should know the credentials before the client's first check reaches it.
	n.host.RunAfterReplication(sendOnce)
	n.config.Loop.RunAfter(credentialTimeout, sendOnce)
}

// sendOffer offers the newest generation, with the candidates of the standbys that it lists.
func (n *Negotiator) sendOffer() {
	state, epoch := &n.member.Session, n.config.Room.Epoch
	config := sdp.OfferConfig{
		Transport: sdp.Transport{
			Username: state.ICE.LocalUsername, Password: state.ICE.LocalPassword, Fingerprint: state.LocalFingerprint,
		},
		SessionID: state.ID, Generation: state.ICE.Generation, Epoch: epoch, Layout: n.member.Record.GetLayout(),
		Nodes: []sdp.Node{{Epoch: epoch, Candidates: n.config.Candidates}},
	}
	for _, standby := range n.host.ListStandbys() {
		if n.isListed(standby) {
			config.Nodes = append(config.Nodes, sdp.Node{Epoch: standby.Epoch, Candidates: standby.Candidates})
		}
	}
	offer := &protocol.Offer{
		SessionID: state.ID, Generation: state.ICE.Generation, Epoch: uint32(epoch),
		AllowsPassive: state.RemoteFingerprint == "", AllowsPartial: state.RemoteFingerprint == "",
		IsFragment: state.RemoteFingerprint != "" && config.Layout.IsExtended,
	}
	if offer.IsFragment {
		offer.SDP = sdp.BuildFragment(config.Transport, config.Nodes)
	} else {
		offer.SDP = sdp.BuildOffer(config)
	}
	for rank, node := range config.Nodes[1:] {
		var addresses []string
		for _, candidate := range node.Candidates {
			addresses = append(addresses, candidate.Address.String())
		}
		config.Epoch = node.Epoch
		if rank == 0 {
			offer.Standby = &protocol.StandbyOffer{Epoch: uint32(node.Epoch), Addresses: addresses}
			if !offer.IsFragment {
				offer.Standby.SDP = sdp.BuildOffer(config)
			}
		} else {
			offset := node.Epoch.GetRTCPSSRC() - epoch.GetRTCPSSRC()
			offer.SecondStandby = &protocol.SecondStandby{Epoch: uint32(node.Epoch), SSRCOffset: offset, Addresses: addresses}
		}
	}
	n.current.pendingOffer = offer
	n.host.SendMessage(protocol.ServerMessage{Offer: offer})
}

// HandleAnswer takes a client's answer, and ignores one to an earlier offer.
func (n *Negotiator) HandleAnswer(answer *protocol.Answer) {
	state := &n.member.Session
	switch {
	case !n.HasSession():
	case answer.SessionID > state.ID:
		n.recordClientSession(answer.SessionID)
		n.ReplaceSession("the client answered an offer of another owner")
	case n.current.pendingOffer != nil && answer.SessionID == state.ID && answer.Generation == state.ICE.Generation:
		n.applyAnswer(answer.SDP)
	}
}

func (n *Negotiator) applyAnswer(description string) {
	state := &n.member.Session
	var parsed sdp.Answer
	var err error
	if state.RemoteFingerprint == "" {
		if transport, isPartial := sdp.ParsePartialAnswer(description); isPartial {
			n.current.partialAnswer = &transport
			n.UpdateWorker()
			return
		}
		parsed, err = sdp.ParseAnswer(description)
	} else {
		parsed.Transport, err = sdp.ParseCredentials(description)
	}
	if err != nil {
		refusal := &protocol.Error{Code: protocol.ErrorBadRequest, Message: "answer.sdp is invalid: " + err.Error()}
		n.host.SendMessage(protocol.ServerMessage{Error: refusal})
		return
	}
	n.current.pendingOffer, n.current.takeover, n.current.partialAnswer = nil, nil, nil
	state.ICE.RemoteUsername, state.ICE.RemotePassword = parsed.Username, parsed.Password
	if state.RemoteFingerprint == "" {
		state.RemoteFingerprint, state.Capabilities = parsed.Fingerprint, parsed.Capabilities
	}
	n.UpdateWorker()
	if state.Replica != nil || len(state.StandbyEpochs) > 0 {
		n.host.MarkChanged(true)
	}
	if state.ICE.IsNominationHeld {
		if !n.current.isNominated {
			n.current.holdTimeout = 0 // No earlier generation carries media.
		}
		n.current.holdTimer.SetAfter(n.current.holdTimeout)
		n.HandleStandbyCheck()
		n.AddStandbys()
	}
}

// HandleStandbyCheck nominates the newest generation if every live standby that it lists has checked it.
func (n *Negotiator) HandleStandbyCheck() {
	isUnchecked := func(standby Standby) bool { return standby.IsLive && n.isListed(standby) && !standby.HasChecked }
	if !slices.ContainsFunc(n.host.ListStandbys(), isUnchecked) {
		n.releaseNomination()
	}
}

func (n *Negotiator) releaseNomination() {
	n.current.holdTimer.Stop()
	if generation := &n.member.Session.ICE; generation.IsNominationHeld {
		generation.IsNominationHeld = false
		n.UpdateWorker()
	}
}
