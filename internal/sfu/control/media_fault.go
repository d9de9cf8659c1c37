package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/section"
)

func (n *Node) handlePacketCounts(counts detector.PacketCounts) {
	checkCount := n.mediaPath.HandleCounts(counts, n.hasAnsweredSession)
	// A client answers every check with one of its own, so those of a node that receives nothing would displace all others.
	if n.cluster.HasNoInput() {
		return
	}
	for range checkCount {
		for _, r := range n.rooms.ListValues() {
			n.checkClients(r.key)
		}
	}
}

func (n *Node) hasAnsweredSession() bool {
	return slices.ContainsFunc(n.rooms.ListValues(), func(r *ownedRoom) bool { return r.media.HasAnsweredSession() })
}

// checkMediaPath collects the evidence, and moves the rooms of a node with a fault.
func (n *Node) checkMediaPath() {
	for _, r := range n.rooms.ListValues() {
		r.media.SurveyClients(r.handleClientSurvey)
	}
	n.mediaPath.SetConnectedCount(n.sumClientLosses().ClientCount)
	n.comparePaths()
	n.mediaPath.AdvanceFault(n.monitor.ListPeers())
	n.moveFromMediaFault()
	n.requestProbeIfDue()
	for fault := range wire.FaultCount {
		n.mediaPath.SetTrialState(fault, detector.TrialState{IsOnTrial: n.moves.IsOnTrial(fault), IsRefuted: n.moves.IsRefuted(fault)})
	}
}

// moveFromMediaFault tries the rooms that show the fault first, since only they can refute it.
func (n *Node) moveFromMediaFault() {
	if !n.mediaPath.HasFault() {
		return
	}
	fault, hasAffectedRoom := n.mediaPath.GetFault(), false
	var otherRooms []*ownedRoom
	for _, r := range n.rooms.ListValues() {
		if link := r.findHealthyTarget(); link == nil || !n.mediaPath.ShouldMoveTo(link.Peer.Load) {
			continue
		}
		trial := wire.Trial{Fault: fault, MemberIDs: r.media.ListAffected(fault), IsWidespread: n.mediaPath.IsWidespread()}
		if trial.IsWidespread {
			// The sessions' loss rates lag, so the lossy ones would be those with weak links.
			trial.MemberIDs = r.media.ListConnected()
		}
		if len(trial.MemberIDs) > 0 {
			hasAffectedRoom = true
			r.mover.StartTrial(trial)
		} else {
			otherRooms = append(otherRooms, r)
		}
	}
	// A comparison of paths can find a loss that no session reports.
	if n.moves.IsConfirmed(fault) || fault == wire.FaultLoss && !hasAffectedRoom {
		for _, r := range otherRooms {
			r.mover.StartTrial(wire.Trial{Fault: fault, MemberIDs: r.media.ListConnected()})
		}
	}
}

// findHealthyTarget returns the standby to which a new move would go, if it has no fault and reaches a client of the room, or none is connected.
func (r *ownedRoom) findHealthyTarget() *replication.Link {
	link := r.standbys.GetMoveTarget()
	if r.mover.IsPending() || link == nil || link.Peer.Load.HasMediaFault || link.Peer.Load.IsMediaSilent {
		return nil
	}
	if r.media.HasConnectedClient() && !link.CanReachAnyClient() {
		return nil
	}
	return link
}

// handleClientSurvey moves a room that has several clients which reach a standby and not this node, or no other, or one that canMoveFor.
func (r *ownedRoom) handleClientSurvey(survey section.ClientSurvey) {
	r.clientLosses = survey.Losses
	failed, connectedCount := survey.Failed, survey.ConnectedCount
	if len(failed) == 0 || r.media.HasJustMoved() {
		return
	}
	if r.findHealthyTarget() != nil && (len(failed) >= detector.MinAffectedCount || connectedCount == 0 ||
		slices.ContainsFunc(r.standbys.ListMoveTargets(), func(link *replication.Link) bool { return r.canMoveFor(failed[0], link) })) {
		r.mover.StartTrial(wire.Trial{Fault: wire.FaultConnection, MemberIDs: r.media.ListAffected(wire.FaultConnection)})
	}
}

// canMoveFor reports whether a move to target would give the failed member media, and leave every other member with its own.
// An identity that is in several of the node's rooms moves none, so that one client cannot empty a node.
// Without the store this node could not become a standby, so the move would use up one of the room's failovers.
func (r *ownedRoom) canMoveFor(failed *wire.MemberState, target *replication.Link) bool {
	if load := target.Peer.Load; load.IsDegraded() || load.GetFreeCount() < 0 || !target.CanReach(failed) || r.node.store.HasRecentlyFailed() {
		return false
	}
	return r.media.IsCoveredBy(target) && !slices.ContainsFunc(r.node.rooms.ListValues(), func(other *ownedRoom) bool {
		return other != r && other.media.HasIdentity(failed.Record.Identity)
	})
}
