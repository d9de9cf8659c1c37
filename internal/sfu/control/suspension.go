package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/eventloop"
)

// A later owner confirms a removal without an answer from a lost holder in two cases: that holder is in a minority without
// a gateway, or its record has expired. An owner that may be such a holder forwards no media until it has a proof to the contrary.
const (
	// maxUnservedPeriod is how long an owner in a minority forwards without a gateway and the store. With
	// one maintenanceInterval it is below grantLifetime, for which a later owner delays its confirmations.
	maxUnservedPeriod = 2500 * time.Millisecond
	// maxRivalPeriod is how long an owner that has lost a peer and a gateway forwards without the store. The margin covers errors of the clocks.
	maxRivalPeriod = rivalLifetime - time.Hour
)

// suspension is a room's state behind those limits.
type suspension struct {
	isActive bool
	// rivalTime and rivalWallTime are since when maxRivalPeriod counts, or 0. A record expires by the wall clock, which can also step back.
	rivalTime, rivalWallTime eventloop.Time
}

// updateSuspension stops or resumes the forwarding of every member's media. The sessions stay open.
func (r *room) updateSuspension() {
	n, state, now := r.node, &r.proof.suspension, r.node.loop.Now()
	switch {
	case n.storePath.failureStartTime == 0 || n.findGatewayLoss() == 0:
		state.rivalTime = 0
	case state.rivalTime == 0 && n.renewal.suspicionTime != 0:
		state.rivalTime, state.rivalWallTime = now, n.loop.GetWallTime()
	}
	isActive := state.rivalTime != 0 && max(now.Sub(state.rivalTime), n.loop.GetWallTime().Sub(state.rivalWallTime)) >= maxRivalPeriod
	if silence := now.Sub(n.gatewayInputTime); silence >= maxUnservedPeriod-proofTimeout && n.isSoleMajority(n.listRecentPeers(), false) {
		if n.monitor.GetRunningTime().Sub(r.proof.writeTime) >= proofInterval {
			r.writeProof()
		}
		isActive = isActive || silence >= maxUnservedPeriod && !r.hasRecentProof()
	}
	if isActive == state.isActive {
		return
	}
	if state.isActive = isActive; isActive {
		r.logger.Error("forwarding suspended: a node beyond a partition may own the room and confirm removals")
	} else {
		r.logger.Info("forwarding resumed")
	}
	for _, m := range r.members.ListValues() {
		if m.session != nil {
			m.session.sendToWorker()
		}
	}
}

func (n *Node) updateExitedPeers() {
	var exitedPeers []*liveness.Peer
	for _, peer := range n.monitor.ListPeers() {
		if !peer.HasExited() {
			continue
		}
		isConfirmed := slices.Contains(n.exitedPeers, peer)
		if !isConfirmed && n.hasGateway() {
			isConfirmed, _ = n.verifyExit(peer)
		}
		if isConfirmed {
			exitedPeers = append(exitedPeers, peer)
		}
	}
	n.exitedPeers = exitedPeers
}

// listRecentPeers omits the peers that have drained, and exitedPeers.
// A silent one may be beyond a partition, and counts until a gateway has removed it from the registry.
func (n *Node) listRecentPeers() []*liveness.Peer {
	return slices.DeleteFunc(slices.Clone(n.monitor.ListPeers()), func(peer *liveness.Peer) bool {
		return peer.HasExited() && (peer.Load.IsDraining || slices.Contains(n.exitedPeers, peer))
	})
}

// isSoleMajority reports whether one side covers a majority and the other does not: this node
// with the peers that answer if isOwnSide, and otherwise the lost peers. Both can cover most zones.
func (n *Node) isSoleMajority(peers []*liveness.Peer, isOwnSide bool) bool {
	isMajority := func(hasSelf bool) bool {
		return n.coversMajority(peers, hasSelf, func(peer *liveness.Peer) bool { return peer.IsDown(standbyTimeout) != hasSelf })
	}
	return isMajority(isOwnSide) && !isMajority(!isOwnSide)
}
