package control

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

// A peer with a blocked media port and no rooms reports no fault, so only its paths as a standby show one.
// Such a peer replaces no working standby.

// updateCutOffPeers records the standbys that fail to reach a room's clients, and reach none in another room.
// A record ends when the peer reaches a client, or detector.UnreliablePeriod after its last evidence.
func (s *peerSet) updateCutOffPeers() {
	n, now := s.node, s.node.loop.Now()
	for _, r := range n.rooms.ListValues() {
		for _, link := range r.standbys {
			if link.isLive() && link.isCutOffFromClients() {
				s.cutOffExpiryTimes[link.Address] = now.Add(detector.UnreliablePeriod)
			}
		}
	}
	maps.DeleteFunc(s.cutOffExpiryTimes, func(address string, expiryTime eventloop.Time) bool {
		return now >= expiryTime || n.canStandbyReachAnyClient(address)
	})
}

func (s *peerSet) isCutOff(address string) bool { return s.cutOffExpiryTimes[address] != 0 }

// listSuccessors returns the candidates that may replace a working standby.
func (s *peerSet) listSuccessors() []*registry.Node {
	if len(s.cutOffExpiryTimes) == 0 {
		return s.candidates
	}
	return slices.DeleteFunc(slices.Clone(s.candidates), func(candidate *registry.Node) bool { return s.isCutOff(candidate.Address) })
}

// hasBetterPathThan reports whether this standby reaches a client, and the peer at address has failed to reach any.
// A peer whose rooms have no client with media has checked no path, and so has not failed.
func (l *standbyLink) hasBetterPathThan(address string) bool {
	n := l.room.node
	return n.peers.isCutOff(address) && !n.canStandbyReachAnyClient(address) && n.canStandbyReachAnyClient(l.Address)
}

// cancelFailedReplacement keeps a retiring first standby whose successor has reached no client within retirementTimeout.
// The successor may have displaced a working second standby, so another peer then takes its rank.
func (r *room) cancelFailedReplacement() {
	if len(r.standbys) < wire.MaxStandbys || r.appointed != nil {
		return
	}
	n, first, successor := r.node, r.standbys[0], r.standbys[1]
	if !first.isLive() || first.peer.Load.IsDraining {
		return
	}
	if first.retirementTime != 0 && n.loop.Now().Sub(max(first.retirementTime, successor.creationTime)) > retirementTimeout && first.hasBetterPathThan(successor.Address) {
		r.logger.Warn("standby replacement cancelled, because the successor reaches no client", "standby", first.Address, "successor", successor.Address)
		first.retirementTime, successor.isFailedSuccessor = 0, true
		r.updateStandbyLoads()
		r.sendReplication()
	}
	if !successor.isFailedSuccessor || !n.peers.isCutOff(successor.Address) || r.getReplaceableStandby() != first || n.drain != nil || n.store.hasRecentlyFailed() {
		return
	}
	if node := n.peers.chooseStandby(n.peers.listSuccessors(), []wire.Standby{first.Standby}); node != nil {
		r.appointStandbys([]*standbyLink{first}, node)
	}
}
