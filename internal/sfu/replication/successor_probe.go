package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// A room has two standbys, so a successor displaces one before it can check its own paths. It must therefore first
// show that clients reach it: by its other sessions, or by a probe, in which a few of this node's clients check it.

const (
	// maxProofAge is how recently a client must have acknowledged a packet of the successor, by its latest report.
	maxProofAge = time.Second
	// proofLifetime is how long that, or a successful probe, permits appointments.
	proofLifetime = 5 * time.Second
	// minProbeBackoff follows a peer's first failed probe, which its two clients may have caused. It doubles with
	// each further one, up to detector.UnreliablePeriod, since a probe costs them an ICE restart.
	minProbeBackoff = 15 * time.Second
)

// successorProof is the state of one peer's verification.
type successorProof struct {
	// expiryTime ends the proof, or the probe while isProbing.
	expiryTime eventloop.Time
	isProbing  bool
}

// verifySuccessor reports whether node may displace a standby of the room. Otherwise it may start a probe.
func (g *Group) verifySuccessor(node *registry.Node) bool {
	s, now := g.peers, g.loop.Now()
	proof := s.proofs[node.Address]
	switch {
	case !g.canReachAnyClient() || !proof.isProbing && now < proof.expiryTime:
		return true
	case s.config.Monitor.GetPeer(node.Address).Load.AcknowledgementAge < maxProofAge:
		s.HandleProbeSuccess(node.Address)
		return true
	default:
		g.startProbe(node)
	}
	return false
}

func (g *Group) startProbe(node *registry.Node) {
	if s := g.peers; !s.IsProbing(node.Address) && g.source.StartPathProbe(node) {
		s.proofs[node.Address] = successorProof{expiryTime: g.loop.Now().Add(ProtectionTimeout), isProbing: true}
	}
}

// ProbeFaultyPeer has a few clients of one room check node, which may be nil.
func (s *Peers) ProbeFaultyPeer(node *registry.Node) {
	for g := range s.groups.IterateValues() {
		// A probe is a standby's session, and a client can have only one at each node.
		if node != nil && !slices.ContainsFunc(g.standbys, func(link *Link) bool { return link.Address == node.Address }) {
			g.startProbe(node)
		}
	}
}

// IsProbing reports whether the peer at address awaits its verification.
func (s *Peers) IsProbing(address string) bool { return s.proofs[address].isProbing }

// HandleProbeSuccess takes the report of the peer at address that a client has answered it.
func (s *Peers) HandleProbeSuccess(address string) {
	s.proofs[address] = successorProof{expiryTime: s.config.Loop.Now().Add(proofLifetime)}
	delete(s.cutOffExpiryTimes, address)
	delete(s.probeBackoffs, address)
}

// expireProofs counts a peer whose probe has timed out as cut off, until its backoff ends.
func (s *Peers) expireProofs() {
	now := s.config.Loop.Now()
	maps.DeleteFunc(s.proofs, func(address string, proof successorProof) bool {
		if proof.isProbing && now >= proof.expiryTime {
			s.probeBackoffs[address] = min(max(2*s.probeBackoffs[address], minProbeBackoff), detector.UnreliablePeriod)
			s.cutOffExpiryTimes[address] = max(s.cutOffExpiryTimes[address], now.Add(s.probeBackoffs[address]))
		}
		return now >= proof.expiryTime
	})
	maps.DeleteFunc(s.probeBackoffs, func(address string, _ time.Duration) bool { return s.config.Monitor.GetPeer(address) == nil })
}
