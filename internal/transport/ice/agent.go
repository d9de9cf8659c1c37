package ice

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// silenceTimeout is the silence on all pairs that means StateLost.
	silenceTimeout = 5 * time.Second
	// moveTimeout is the silence on the selected pair after which traffic on
	// another pair suggests that the client's address has changed.
	moveTimeout = 200 * time.Millisecond
	// maxPairs covers a client with several interfaces during an ICE restart.
	maxPairs = 16
)

// State is the state of an Agent's newest generation that has passed a check.
type State uint8

// The states.
const (
	StateNew State = iota
	// StateChecked means that checks have succeeded in both directions.
	StateChecked
	// StateNominated means that the client has acknowledged the nomination or sent media.
	StateNominated
	// StateLost means that the client has been silent for 5 s.
	StateLost
)

// Path is an Agent's externally visible state.
type Path struct {
	Generation uint32
	State      State
	// Selected is where media goes, if HasSelected. It has answered a check.
	Selected    Endpoint
	HasSelected bool
}

// Listener receives an Agent's output. It must not call back into the Agent.
type Listener interface {
	SendSTUN(destination Endpoint, packet []byte)
	HandlePathChange(path Path)
	// HandleEndpointRemoval reports that no pair uses endpoint any more.
	HandleEndpointRemoval(endpoint Endpoint)
}

// AgentConfig configures an Agent. Agents of one loop may share Random and Codec.
type AgentConfig struct {
	Loop     *eventloop.Loop
	Random   *rand.Rand
	Codec    *Codec
	Epoch    profile.Epoch
	Listener Listener
}

// Agent is the controlling ICE agent of one session on one node. It starts as
// a standby, which keeps its best pair alive and nominates nothing.
type Agent struct {
	config       AgentConfig
	timer        *eventloop.Timer
	isNominating bool
	generations  []*Generation
	pairs        []*pair
	// preferred is the pair that is kept alive and nominated; selected carries media.
	preferred, selected *pair
	// mediaPair is the pair of the client's latest media, or nil. It may have been removed.
	mediaPair       *pair
	lastReceiveTime eventloop.Time
	path            Path
	// probeID is the transaction of every probe of one measurement.
	probeID            TransactionID
	probeResponseCount int
}

// NewAgent returns an Agent with no credentials.
func NewAgent(config AgentConfig) *Agent {
	a := &Agent{config: config}
	a.timer = config.Loop.NewTimer(a.updatePairs)
	return a
}

// Close stops the Agent and reports the removal of its endpoints.
func (a *Agent) Close() {
	a.timer.Stop()
	for len(a.pairs) > 0 {
		a.removePair(0)
	}
}

// SetGenerations replaces the credentials that requests may use. The pairs of
// a removed generation last until they expire.
func (a *Agent) SetGenerations(generations []Generation) {
	previous := a.generations
	a.generations = make([]*Generation, len(generations))
	for i, generation := range generations {
		if index := slices.IndexFunc(previous, func(known *Generation) bool { return known.LocalUsername == generation.LocalUsername }); index >= 0 {
			a.generations[i] = previous[index]
		} else {
			a.generations[i] = new(Generation)
		}
		*a.generations[i] = generation
	}
	a.updatePairs()
}

// GetNominee returns the endpoint that the Agent nominates, if that has answered a check.
func (a *Agent) GetNominee() (endpoint Endpoint, isFound bool) {
	if a.preferred == nil || !a.preferred.isValid {
		return Endpoint{}, false
	}
	return a.preferred.endpoint, true
}

// IsNominationAcknowledged reports whether the client has answered a nomination on one of the present pairs.
func (a *Agent) IsNominationAcknowledged() bool {
	return slices.ContainsFunc(a.pairs, func(p *pair) bool { return p.isNominated })
}

// StartNominating makes the Agent an owner's.
func (a *Agent) StartNominating() {
	a.isNominating = true
	a.updatePairs()
}

// CheckNow checks the best pair, with fast retries. A pending transaction is
// kept, since its response may be on the way and would otherwise be discarded.
func (a *Agent) CheckNow() {
	p, now := a.preferred, a.config.Loop.Now()
	if p == nil || !a.isConfirmed(p.endpoint) {
		return
	}
	if !p.check.isPending {
		a.startCheck(p, true)
	}
	p.check.nextSendTime, p.check.urgentUntil = now, now.Add(urgentPeriod)
	a.updatePairs()
}

// VerifyRequest reports whether the request that the Codec has just decoded was signed with the password of localUsername.
func (a *Agent) VerifyRequest(localUsername []byte) bool {
	generation := a.findGeneration(localUsername)
	return generation != nil && a.config.Codec.Verify(generation.LocalPassword)
}

func (a *Agent) findGeneration(localUsername []byte) *Generation {
	for _, generation := range a.generations {
		if generation.LocalUsername == string(localUsername) {
			return generation
		}
	}
	return nil
}

// HandleRequest answers the request that the Codec has just decoded, and
// reports whether it was authentic.
func (a *Agent) HandleRequest(source Endpoint, request Message) bool {
	generation := a.findGeneration(request.LocalUsername)
	if generation == nil || generation.RemoteUsername != "" && generation.RemoteUsername != string(request.RemoteUsername) ||
		!a.config.Codec.Verify(generation.LocalPassword) {
		return false
	}
	a.config.Listener.SendSTUN(source, a.config.Codec.EncodeResponse(request.TransactionID, source.Address, generation.LocalPassword))
	p := a.getOrAddPair(source, generation)
	if p.remoteUsername != string(request.RemoteUsername) {
		p.remoteUsername = string(request.RemoteUsername)
	}
	isReturning := p.isFailing(a.config.Loop.Now())
	now := a.recordReceipt(p)
	p.networkID, p.lastRequestTime = request.NetworkID, now
	p.checkBudget, p.backoffInterval = min(p.checkBudget+1, maxUnconfirmedChecks), 0
	// A triggered check (RFC 8445, 7.3.1.4): the retries have slowed down during an outage that has now ended.
	if isReturning {
		p.check.nextSendTime, p.check.urgentUntil = now, now.Add(urgentPeriod)
	}
	if best := a.preferred; best != nil && best.endpoint != source && (best.generation == generation || best.networkID != p.networkID) {
		best.mayHaveMoved = true
	}
	a.updatePairs()
	return true
}

// IsRestartCheck reports whether an authentic request belongs to a later generation than the path.
func (a *Agent) IsRestartCheck(request Message) bool {
	generation := a.findGeneration(request.LocalUsername)
	return generation != nil && generation.Generation > a.path.Generation
}

// HandleResponse takes the response that the Codec has just decoded, and
// reports whether it was an authentic answer to a check or to one of its retransmissions.
func (a *Agent) HandleResponse(source Endpoint, response Message) bool {
	if response.TransactionID == a.probeID {
		return a.handleProbeResponse(source)
	}
	index := slices.IndexFunc(a.pairs, func(p *pair) bool {
		return p.endpoint == source && (p.check.isAnsweredBy(response.TransactionID, p.isValid) || p.isValid && p.answeredID == response.TransactionID)
	})
	if index < 0 || !a.config.Codec.Verify(a.pairs[index].generation.RemotePassword) {
		return false
	}
	p := a.pairs[index]
	if p.isValid && p.answeredID == response.TransactionID {
		return true
	}
	p.isValid, p.answeredID, p.lastResponseTime = true, response.TransactionID, a.recordReceipt(p)
	if p.check.id == response.TransactionID {
		if p.check.isNomination && p == a.preferred {
			p.isNominated, p.nominationTime, a.selected = true, p.lastResponseTime, p
		}
		if now := p.lastResponseTime; now < p.check.urgentUntil {
			p.urgentRoundTrip, p.renewalUntil = now.Sub(p.check.startTime), now.Add(urgentPeriod)
		}
		p.check = check{}
	}
	a.updatePairs()
	return true
}

// HandleMedia records an authenticated SRTP or SRTCP packet, or DTLS during the handshake. Media on a valid
// pair shows which pair the client uses, even if its acknowledgement was lost.
func (a *Agent) HandleMedia(source Endpoint) {
	if a.selected != nil && a.selected.endpoint == source && a.path.State != StateLost {
		a.mediaPair = a.selected
		a.recordReceipt(a.selected)
		return
	}
	var newest *pair
	for _, p := range a.pairs {
		if p.endpoint == source && p.isValid && (newest == nil || p.generation.Generation > newest.generation.Generation) {
			newest = p
		}
	}
	if newest == nil {
		return
	}
	a.mediaPair = newest
	now := a.recordReceipt(newest)
	hasMoved := a.selected == nil || newest == a.preferred || now.Sub(a.selected.lastReceiveTime) >= moveTimeout &&
		newest.generation.Generation >= a.selected.generation.Generation
	if a.isNominating && hasMoved {
		a.selected = newest
		a.setPreferred(newest)
	}
	if hasMoved || a.path.State == StateLost {
		a.updatePairs()
	}
}

// IsNominationIgnored reports whether the client still answers on the selected pair keepaliveInterval after it
// acknowledged the nomination, and has sent nothing since on the pair that carried its media, nor media on any other.
// Browsers do so when only their outgoing UDP is blocked: they receive over TCP, and keep sending over UDP.
func (a *Agent) IsNominationIgnored() bool {
	selected, previous := a.selected, a.mediaPair
	if selected == nil || previous == nil || !selected.isNominated || selected.generation != previous.generation {
		return false
	}
	return previous.lastReceiveTime < selected.nominationTime && previous.isFailing(a.config.Loop.Now()) &&
		selected.lastResponseTime.Sub(selected.nominationTime) >= keepaliveInterval
}

func (a *Agent) recordReceipt(p *pair) eventloop.Time {
	now := a.config.Loop.Now()
	p.lastReceiveTime, p.mayHaveMoved, a.lastReceiveTime = now, false, now
	return now
}

func (a *Agent) getOrAddPair(source Endpoint, generation *Generation) *pair {
	evictionIndex := -1
	for i, p := range a.pairs {
		if p.endpoint == source && p.generation == generation {
			return p
		}
		if p != a.selected && p != a.preferred && (evictionIndex < 0 || p.lastReceiveTime < a.pairs[evictionIndex].lastReceiveTime) {
			evictionIndex = i
		}
	}
	p := &pair{endpoint: source, generation: generation, checkBudget: maxUnconfirmedChecks}
	a.pairs = append(a.pairs, p)
	if len(a.pairs) > maxPairs {
		a.removePair(evictionIndex)
	}
	return p
}

func (a *Agent) removePair(index int) {
	removed := a.pairs[index]
	a.pairs = slices.Delete(a.pairs, index, index+1)
	if a.preferred == removed {
		a.preferred = nil
	}
	if a.selected == removed {
		a.selected = nil
	}
	if !slices.ContainsFunc(a.pairs, func(p *pair) bool { return p.endpoint == removed.endpoint }) {
		a.config.Listener.HandleEndpointRemoval(removed.endpoint)
	}
}
