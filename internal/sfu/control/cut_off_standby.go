package control

import (
	"cmp"
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
)

// A peer with a blocked media port and no rooms reports no fault, so only its paths as a standby show one.
// Such a peer replaces no working standby, and is itself replaced.

// updateCutOffPeers records the standbys that fail to reach a room's clients, and reach none in another room.
// A record ends when the peer reaches a client, or unreliablePeriod after its last evidence.
func (s *peerSet) updateCutOffPeers() {
	n, now := s.node, s.node.loop.Now()
	for _, r := range n.rooms.ListValues() {
		for _, link := range r.standbys {
			if link.isLive() && link.isCutOffFromClients() {
				s.cutOffExpiryTimes[link.Address] = now.Add(unreliablePeriod)
				link.cutOffTime = cmp.Or(link.cutOffTime, n.monitor.GetRunningTime())
			} else {
				link.cutOffTime = 0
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

// replaceCutOffStandby replaces at most one standby that has reached no client for retirementTimeout, while the room's other standby has.
// If no further peer is available, a first standby exchanges ranks with the second.
func (s *peerSet) replaceCutOffStandby() {
	n := s.node
	if len(s.cutOffExpiryTimes) == 0 || s.areReplacementsDeferred() || n.store.hasRecentlyFailed() {
		return
	}
	for _, r := range n.rooms.ListValues() {
		if len(r.standbys) < wire.MaxStandbys || r.getReplaceableStandby() == nil {
			continue
		}
		for index, link := range r.standbys {
			other := r.standbys[1-index]
			if !link.isDispensableBeside(other) {
				continue
			}
			successor := s.chooseStandby(s.listSuccessors(), []wire.Standby{other.Standby})
			if successor == nil && index == 0 {
				successor = s.chooseStandby(s.candidates, []wire.Standby{other.Standby})
			}
			if successor != nil {
				r.logger.Warn("replacing a standby that reaches no client", "standby", link.Address, "successor", successor.Address)
				r.appointStandbys([]*standbyLink{other}, successor)
				return
			}
		}
	}
}

// isDispensableBeside reports whether this standby has been cut off for retirementTimeout, and other reaches a client, has the data messages and is not retiring.
// A peer that reports a media fault or silence is left to rebalance, because its standby duty is its only test of that fault and of the repair.
func (l *standbyLink) isDispensableBeside(other *standbyLink) bool {
	if l.peer.Load.HasMediaFault || l.peer.Load.IsMediaSilent {
		return false
	}
	return l.cutOffTime != 0 && l.room.node.monitor.GetRunningTime().Sub(l.cutOffTime) > retirementTimeout &&
		other.isLive() && other.hasHistory() && other.retirementTime == 0 && other.hasBetterPathThan(l.Address)
}
