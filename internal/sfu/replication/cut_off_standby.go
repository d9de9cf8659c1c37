package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// A peer with a blocked media port and no rooms reports no fault, so only its paths as a standby show one.
// Such a peer replaces no working standby.

// ProtectionTimeout is how long a standby may take to reach every client that it can.
const ProtectionTimeout = 3 * time.Second

// isCutOffFromClients reports whether the standby has had ProtectionTimeout to check its paths, and
// reaches no client although the other standby does. A standby that has been told to take over stays the target.
func (l *Link) isCutOffFromClients() bool {
	g := l.group
	if g.source.GetMove().Target == l || g.loop.Now().Sub(l.creationTime) < ProtectionTimeout {
		return false
	}
	return !l.CanReachAnyClient() && g.canReachAnyClient()
}

// isCutOffFromSections reports whether only the other standby could exchange media with the room's other sections.
// A standby that has been told to take over stays the target.
func (l *Link) isCutOffFromSections() bool {
	g := l.group
	if target := g.source.GetMove().Target; target != nil {
		return target != l
	}
	return g.source.LacksRelay(l.Address) && slices.ContainsFunc(g.standbys, func(other *Link) bool {
		return other.IsLive() && !g.source.LacksRelay(other.Address)
	})
}

func (g *Group) canReachAnyClient() bool {
	return slices.ContainsFunc(g.standbys, func(link *Link) bool { return link.IsLive() && link.CanReachAnyClient() })
}

// CanReachAnyClient reports whether the peer at address has a checked path in some room of this node.
func (s *Peers) CanReachAnyClient(address string) bool {
	for g := range s.groups.IterateValues() {
		for _, link := range g.standbys {
			if link.Address == address && link.CanReachAnyClient() {
				return true
			}
		}
	}
	return false
}

// UpdateCutOffPeers records the standbys that fail to reach a room's clients, and reach none in another room.
// A record ends when the peer reaches a client, or detector.UnreliablePeriod after its last evidence.
func (s *Peers) UpdateCutOffPeers() {
	now := s.config.Loop.Now()
	s.expireProofs()
	for g := range s.groups.IterateValues() {
		for _, link := range g.standbys {
			if link.IsLive() && link.isCutOffFromClients() {
				s.cutOffExpiryTimes[link.Address] = now.Add(detector.UnreliablePeriod)
			}
		}
	}
	maps.DeleteFunc(s.cutOffExpiryTimes, func(address string, expiryTime eventloop.Time) bool {
		return now >= expiryTime || s.CanReachAnyClient(address)
	})
}

func (s *Peers) isCutOff(address string) bool { return s.cutOffExpiryTimes[address] != 0 }

// listSuccessors returns the candidates that may replace a working standby.
func (s *Peers) listSuccessors() []*registry.Node {
	if len(s.cutOffExpiryTimes) == 0 {
		return s.candidates
	}
	return slices.DeleteFunc(slices.Clone(s.candidates), func(candidate *registry.Node) bool {
		return s.isCutOff(candidate.Address)
	})
}

// hasBetterPathThan reports whether this standby reaches a client, and the peer at address has failed to reach any.
// A peer whose rooms have no client with media has checked no path, and so has not failed.
func (l *Link) hasBetterPathThan(address string) bool {
	peers := l.group.peers
	return peers.isCutOff(address) && !peers.CanReachAnyClient(address) && peers.CanReachAnyClient(l.Address)
}

// cancelFailedReplacement keeps a retiring first standby whose successor has reached no client within RetirementTimeout.
func (g *Group) cancelFailedReplacement() {
	if len(g.standbys) < wire.MaxStandbys || g.appointed != nil {
		return
	}
	first, successor := g.standbys[0], g.standbys[1]
	if first.IsLive() && !first.Peer.Load.IsDraining && first.IsRetiring() && first.hasBetterPathThan(successor.Address) &&
		g.loop.Now().Sub(max(first.retirementTime, successor.creationTime)) > RetirementTimeout {
		g.logger.Warn("standby replacement cancelled, because the successor reaches no client",
			"standby", first.Address, "successor", successor.Address)
		first.retirementTime, successor.isPromoted = 0, false
		g.UpdateLoads()
		g.SendChanges()
	}
}

// findCutOffChange replaces a standby that reaches no client of this node, or at least lowers its rank.
func (g *Group) findCutOffChange(first *Link) Change {
	last := g.getLastLink()
	cutOff, working := last, first
	if g.peers.isCutOff(first.Address) {
		cutOff, working = first, last
	}
	if !g.peers.isCutOff(cutOff.Address) || !cutOff.isCutOffFromClients() {
		return Change{}
	}
	node := g.peers.chooseStandby(g.peers.listSuccessors(), []wire.Standby{working.Standby})
	switch {
	case node != nil:
		// That standby protects nobody, so its successor needs no proof.
		return Change{ReasonCutOff, func() bool {
			g.appointStandbys([]*Link{working}, node)
			return true
		}}
	case cutOff == first:
		return Change{ReasonCutOff, func() bool { return g.promoteLast(first) }}
	default:
		return Change{}
	}
}
