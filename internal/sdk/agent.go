package sdk

import (
	"net/netip"
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/sdp"
)

const (
	// maxGenerations is how many sets of ICE credentials stay valid. A node
	// keeps using an older set until the answer to a restart reaches it.
	maxGenerations = 4
	maxPairs       = 4 * ice.MaxCandidates
	// localPriority is that of a peer-reflexive candidate (RFC 8445, 5.1.2).
	localPriority = 110<<24 | 65535<<8 | 255
)

// agent is a controlled ICE agent with one local socket.
type agent struct {
	environment *Environment
	// handleChange is called after selected or a pair's writability may have changed.
	handleChange func()
	codec        ice.Codec
	generations  []ice.Generation
	pairs        []*pair
	selected     *pair
	checkTimer   *eventloop.Timer
}

func newAgent(environment *Environment, handleChange func()) *agent {
	a := &agent{environment: environment, handleChange: handleChange}
	a.checkTimer = environment.Loop.NewTimer(a.handleCheckTimer)
	return a
}

// restart applies the credentials and candidates of an offer, and returns new
// local credentials. The selected pair carries media meanwhile.
func (a *agent) restart(offer *sdp.Offer) (username, password string) {
	username, password = ice.NewCredentials(a.environment.Random)
	if len(a.generations) == maxGenerations {
		a.generations = slices.Delete(a.generations, 0, 1)
	}
	a.generations = append(a.generations, ice.Generation{
		LocalUsername: username, LocalPassword: password, RemoteUsername: offer.Username, RemotePassword: offer.Password,
	})
	// A pair with an unchanged priority leads to the same standby, and stays usable during the restart.
	a.pairs = slices.DeleteFunc(a.pairs, func(p *pair) bool {
		return p != a.selected && !slices.ContainsFunc(offer.Candidates, func(candidate sdp.OfferedCandidate) bool {
			return candidate.Address == p.address && candidate.Priority == p.priority
		})
	})
	for _, candidate := range offer.Candidates {
		if candidate.Protocol == ice.ProtocolUDP && a.findPair(candidate.Address) == nil {
			a.pairs = append(a.pairs, &pair{address: candidate.Address, priority: candidate.Priority})
		}
	}
	a.checkAllPairs()
	return username, password
}

// checkAllPairs treats every pair as new, so that each node learns the client's address.
func (a *agent) checkAllPairs() {
	for _, p := range a.pairs {
		p.checkCount, p.isUnconfirmed = 0, true
	}
	a.checkTimer.SetAfter(0)
}

func (a *agent) findPair(address netip.AddrPort) *pair {
	for _, p := range a.pairs {
		if p.address == address {
			return p
		}
	}
	return nil
}

// handleCheckTimer sends at most one check: a triggered one, or else that of
// the due pair which has waited longest.
func (a *agent) handleCheckTimer() {
	now := a.environment.Loop.Now()
	isWeak := a.selected == nil || !a.selected.isWritable(now) || !a.selected.isReceiving(now)
	interval := strongCheckInterval
	var next *pair
	for _, p := range a.pairs {
		if isWeak || p.checkCount < initialCheckCount || p.isUnconfirmed && p == a.selected {
			interval = weakCheckInterval
		}
		isDue := now.Sub(p.lastCheckTime) >= p.getCheckInterval(now, isWeak, p == a.selected)
		if isDue && (next == nil || p.isTriggered || !next.isTriggered && p.lastCheckTime < next.lastCheckTime) {
			next = p
		}
	}
	if next != nil {
		a.sendCheck(next)
	}
	a.checkTimer.SetAfter(interval)
	a.selectPair()
}

func (a *agent) sendCheck(p *pair) {
	generation := &a.generations[len(a.generations)-1]
	id := ice.NewTransactionID(a.environment.Random)
	p.addCheck(a.environment.Loop.Now(), pendingCheck{id, generation.RemotePassword})
	a.environment.Socket.SendDatagram(p.address, a.codec.EncodeRequest(ice.Request{
		TransactionID: id, LocalUsername: generation.LocalUsername, RemoteUsername: generation.RemoteUsername,
		RemotePassword: generation.RemotePassword, Priority: localPriority,
	}))
}

func (a *agent) handleSTUN(source netip.AddrPort, packet []byte) {
	message, err := a.codec.Decode(packet)
	var p *pair
	switch {
	case err != nil:
	case message.Kind == ice.MessageRequest:
		p = a.handleRequest(source, &message)
	case message.Kind == ice.MessageResponse:
		p = a.handleResponse(source, message.TransactionID)
	}
	if p != nil {
		p.markReceived(a.environment.Loop.Now())
		a.selectPair()
	}
}

func (a *agent) handleRequest(source netip.AddrPort, request *ice.Message) *pair {
	index := slices.IndexFunc(a.generations, func(generation ice.Generation) bool {
		return generation.LocalUsername == string(request.LocalUsername)
	})
	if index < 0 || !a.codec.Verify(a.generations[index].LocalPassword) {
		return nil
	}
	p := a.findPair(source)
	if p == nil {
		if len(a.pairs) >= maxPairs {
			return nil
		}
		p = &pair{address: source}
		a.pairs = append(a.pairs, p)
	}
	p.nomination = max(p.nomination, request.Nomination)
	p.isTriggered = !p.isWritable(a.environment.Loop.Now())
	a.environment.Socket.SendDatagram(source, a.codec.EncodeResponse(request.TransactionID, source, a.generations[index].LocalPassword))
	return p
}

func (a *agent) handleResponse(source netip.AddrPort, id ice.TransactionID) *pair {
	p := a.findPair(source)
	if p == nil {
		return nil
	}
	index := slices.IndexFunc(p.pendingChecks, func(check pendingCheck) bool { return check.id == id })
	if index < 0 || !a.codec.Verify(p.pendingChecks[index].remotePassword) {
		return nil
	}
	p.pendingChecks = slices.Delete(p.pendingChecks, 0, index+1)
	p.unansweredSince = a.environment.Loop.Now()
	p.responseCount++
	p.isUnconfirmed = false
	return p
}

// acceptData reports whether source belongs to a pair, and records the arrival.
func (a *agent) acceptData(source netip.AddrPort) bool {
	p := a.selected
	if p == nil || p.address != source {
		if p = a.findPair(source); p == nil {
			return false
		}
	}
	p.lastDataTime = a.environment.Loop.Now()
	p.markReceived(p.lastDataTime)
	return true
}

func (a *agent) selectPair() {
	now := a.environment.Loop.Now()
	for _, p := range a.pairs {
		if p != a.selected && p.shouldReplace(now, a.selected) {
			a.selected = p
		}
	}
	a.handleChange()
}

func (a *agent) send(packet []byte) {
	if a.selected != nil {
		a.environment.Socket.SendDatagram(a.selected.address, packet)
	}
}
