package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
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
	return slices.ContainsFunc(n.rooms.ListValues(), func(r *ownedRoom) bool {
		return slices.ContainsFunc(r.members.ListValues(), func(m *member) bool { return m.state.Session.RemoteFingerprint != "" })
	})
}

// mayHaveLostClients reports whether the absence of a client's packets could be this node's own fault.
func (n *Node) mayHaveLostClients() bool {
	return n.mediaPath.IsInboundSilent() || n.cluster.HasNoInput()
}

// checkMediaPath collects the evidence, and moves the rooms of a node with a fault.
func (n *Node) checkMediaPath() {
	for _, r := range n.rooms.ListValues() {
		r.checkConnectionAttempts()
	}
	n.comparePaths()
	n.mediaPath.AdvanceFault(n.monitor.ListPeers())
	if !n.mediaPath.IsOutOfService() {
		return
	}
	for _, r := range n.rooms.ListValues() {
		if link := r.findHealthyTarget(); link != nil && n.mediaPath.ShouldMoveTo(link.Peer.Load) {
			r.move = &move{startTime: n.loop.Now()}
		}
	}
}

// findHealthyTarget returns the standby to which a new move would go, if it has no fault and reaches a client of the room, or none is connected.
func (r *ownedRoom) findHealthyTarget() *replication.Link {
	link, members := r.standbys.GetMoveTarget(), r.members.ListValues()
	if r.move != nil || link == nil || link.Peer.Load.HasMediaFault || link.Peer.Load.IsMediaSilent {
		return nil
	}
	if slices.ContainsFunc(members, (*member).isConnected) && !link.CanReachAnyClient() {
		return nil
	}
	return link
}

func (r *ownedRoom) hasJustMoved() bool {
	return r.takeoverTime != 0 && r.previousOwner == "" && !r.isFromDrain && r.node.loop.Now().Sub(r.takeoverTime) < detector.MoveCooldown
}

func (m *member) isConnected() bool { return m.getSession() != nil && m.getSession().IsPathAlive() }

// listInitialStandbys returns the standbys for the first offer of the member's next session. They are listed only after a failure
// to connect, or a loss of the path while no client answers this node, to tell a fault of this node from one of the client.
func (m *member) listInitialStandbys() []*replication.Link {
	n := m.room.node
	hasPathFailed := m.getSession() != nil && (m.getSession().IsConnecting() || m.getSession().IsHandshakeStalled()) || m.hasOnlySignalling() && n.mediaPath.IsOutboundSilent()
	if !n.mediaPath.HasFault() && !hasPathFailed {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(m.room.standbys.ListLinks()), func(link *replication.Link) bool { return !link.IsLive() })
}

// checkConnectionAttempts finds the clients that reach a standby and not this node. It moves a room that has several, or no other, or one that canMoveFor.
func (r *ownedRoom) checkConnectionAttempts() {
	n, now := r.node, r.node.monitor.GetRunningTime()
	var failed []*member
	connectedCount := 0
	for _, m := range r.members.ListValues() {
		s := m.getSession()
		if m.isConnected() {
			connectedCount++
		}
		if s == nil || !s.IsConnecting() {
			continue
		}
		switch m.attempt.Advance(now, detector.AttemptObservation{
			ListsStandbys: len(m.state.Session.StandbyEpochs) > 0, IsReachedByStandby: m.isProtected(),
			HasHadMedia: m.negotiator.GetConnectTime() != 0, IsNodeSilent: n.mediaPath.IsOutboundSilent(),
		}) {
		case detector.AttemptOverdue:
			if m.GetConnection() != nil && r.standbys.GetLiveLink() != nil {
				m.replaceSession("the client has not reached the room's owner")
			}
		case detector.AttemptJustFailed:
			n.mediaPath.RecordFailedClient(r.key.Name, m.state.Record.Identity)
			fallthrough
		case detector.AttemptFailed:
			failed = append(failed, m)
		}
	}
	if len(failed) == 0 || r.hasJustMoved() {
		return
	}
	if link := r.findHealthyTarget(); link != nil && (len(failed) >= detector.MinAffectedCount || connectedCount == 0 || r.canMoveFor(failed[0], link)) {
		r.move = &move{startTime: n.loop.Now()}
	}
}

// canMoveFor reports whether a move to target would give the failed member media, and leave every other member with its own.
// An identity that is in several of the node's rooms moves none, so that one client cannot empty a node.
// Without the store this node could not become a standby, so the move would use up one of the room's failovers.
func (r *ownedRoom) canMoveFor(failed *member, target *replication.Link) bool {
	if load := target.Peer.Load; load.IsDegraded() || load.GetFreeCount() < 0 || !target.CanReach(failed.state) || r.node.store.hasRecentlyFailed() {
		return false
	}
	wouldLoseMedia := func(m *member) bool { return m.isConnected() && !target.CanReach(m.state) }
	hasSameIdentity := func(m *member) bool { return m.state.Record.Identity == failed.state.Record.Identity }
	return !slices.ContainsFunc(r.members.ListValues(), wouldLoseMedia) && !slices.ContainsFunc(r.node.rooms.ListValues(), func(other *ownedRoom) bool {
		return other != r && slices.ContainsFunc(other.members.ListValues(), hasSameIdentity)
	})
}
