package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// moveExcessRoom starts to move one room of a node whose rooms have outgrown the guess that placed them.
// Rooms with a size hint, and those that have moved before, stay: a move costs its clients a short gap.
func (n *Node) moveExcessRoom() {
	var peerLoads []wire.Load
	for _, candidate := range n.peers.ListCandidates() {
		if peer := n.monitor.GetPeer(candidate.Address); peer.IsUp(detector.StandbyTimeout) && !peer.Load.IsDraining && !peer.Load.IsDegraded() &&
			candidate.Region == n.self.Region {
			peerLoads = append(peerLoads, peer.Load)
		}
	}
	if len(peerLoads) < replication.MinPeerCount || n.hasRecentTakeover() {
		return
	}
	load, rooms := n.getLoad(), n.rooms.ListValues()
	if !placement.HasExcessLoad(load, peerLoads) || slices.ContainsFunc(rooms, func(r *ownedRoom) bool { return r.move != nil }) {
		return
	}
	var largest *ownedRoom
	for _, r := range rooms {
		target := r.standbys.GetMoveTarget()
		if r.isHinted || r.takeover.Time != 0 || target == nil || n.peers.GetRegion(target.Address) != n.self.Region ||
			!placement.IsWorthMoving(load, target.Peer.Load, r.participantCount) {
			continue
		}
		if largest == nil || r.participantCount > largest.participantCount {
			largest = r
		}
	}
	if largest != nil {
		largest.move = &move{startTime: n.loop.Now()}
	}
}
