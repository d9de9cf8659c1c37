package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
)

// maxNoticeDelay is how long a lossy network may take to bring the notice of a takeover.
const maxNoticeDelay = 10 * time.Second

// From maxUnloadedShare of its CPU or configured egress, a node's own bursts can cause loss.
const maxUnloadedShare = 0.7

// updateQuarantine collects the findings about this node, and starts or ends its quarantine.
func (n *Node) updateQuarantine() {
	now := n.loop.Now()
	n.comparePaths()
	isUnreachable := n.reachability.TakeVerdict(now)
	if isUnreachable {
		n.quarantine.ReportFault(now, wire.CauseUnreachable)
	}
	peers := n.listPeerHealth()
	isOverloaded := n.monitor.IsStalling() || n.workers.GetDemandShare() > maxUnloadedShare
	if n.peerLoss.AssessNetwork(now, &n.sharedLoss, peers, isOverloaded) {
		n.quarantine.ReportFault(now, wire.CausePacketLoss)
	}
	n.quarantine.CheckStalls(now, n.monitor.GetRecentStall())
	if !n.quarantine.HasFault(now) {
		return
	}
	previous := n.quarantine.GetCause()
	n.quarantine.UpdateState(now, peers)
	switch cause := n.quarantine.GetCause(); cause {
	case previous:
	case "":
		n.logger.Info("quarantine ended")
	default:
		n.logger.Warn("node is in quarantine, and gives up its rooms", "cause", cause, "rooms", n.rooms.GetCount())
	}
}

func (n *Node) listPeerHealth() (peers []detector.PeerHealth) {
	for _, peer := range n.monitor.ListPeers() {
		if peer.Incarnation != 0 && !peer.IsClosed {
			peers = append(peers, detector.PeerHealth{
				IsQuarantined: peer.Load.Quarantine != "", IsStalling: peer.Load.IsStalling,
				HasPrecedence: peer.Address < n.self.Address, LateTime: peer.LateTime,
			})
		}
	}
	return peers
}

// evacuateRooms starts to move each room that a standby would serve better.
func (n *Node) evacuateRooms() {
	for _, r := range n.rooms.ListValues() {
		r.moveToBetterOwner()
	}
}

func (r *ownedRoom) moveToBetterOwner() {
	if r.move == nil && r.standbys.FindLink(r.isBetterOwner) != nil {
		r.move = &scheduler.Move{StartTime: r.node.loop.Now(), IsEligible: r.isBetterOwner}
		r.advanceMove()
	}
}

// isBetterOwner reports whether the standby is healthy, reaches the room and has capacity.
// One that was unreliable earlier is still better than this node is now.
func (r *ownedRoom) isBetterOwner(link *replication.Link) bool {
	load, members := link.Peer.Load, r.members.ListValues()
	isHealthy := scheduler.IsMoveTarget(link) && load.Quarantine == "" && !load.IsStalling && !load.IsMediaSilent
	reachesRoom := link.CanReachAny() ||
		!slices.ContainsFunc(members, func(m *member) bool { return m.media.HasSession() })
	hasCapacity := load.GetFreeCount() >= 0 || r.node.quarantine.GetCause() == wire.CauseUnreachable
	return isHealthy && reachesRoom && hasCapacity
}

// isReadyToMove reports whether the member's media would continue at the standby.
func (m *member) isReadyToMove(link *replication.Link) bool {
	switch {
	case !m.media.HasSession():
		return true
	case m.room.node.quarantine.GetCause() != "" || m.room.node.sharedLoss.IsRecent(m.room.node.loop.Now()):
		// Waiting for an ICE restart, or for a client without media, would cost the others more than it saves.
		return link.CanReach(&m.State) || !m.media.IsPathAlive()
	default:
		return link.HasChecked(&m.State) && len(m.State.Session.PreviousICE) == 0
	}
}

// handlePathChange takes a worker's event about the member's session.
func (m *member) handlePathChange(event mediaplane.PathChanged) {
	m.media.HandlePathChange(event)
	if m.media.IsPathAlive() && m.State.Session.Replica == nil {
		m.room.node.reachability.HandleConnection()
	}
}

// handleStandbyPath takes a standby's report about that session.
func (m *member) handleStandbyPath(path *wire.StandbyPath) {
	m.media.HandleStandbyCheck()
	if n := m.room.node; path.IsChecked && !m.media.IsPathAlive() && m.State.Session.Replica == nil {
		client := fmt.Sprint(path.Key.MemberID, "/", path.Key.Room.Name)
		n.reachability.HandleFailure(n.loop.Now(), client, n.isMediaSilent())
	}
}

// recordLostRoom notes that another node has taken the room as if this one had failed.
func (r *ownedRoom) recordLostRoom() {
	n := r.node
	// Both standbys may have taken the room at once, which is no fault of the first.
	if n.loop.Now().Sub(r.takeoverTime) < recoveryPeriod && !n.isMediaSilent() && !n.monitor.IsStalling() {
		return
	}
	n.unreliableUntil = n.loop.Now().Add(unreliablePeriod)
	// After an isolation from its peers too, the node hears no client only because all have moved.
	hasStayedInContact := func(link *replication.Link) bool {
		return scheduler.IsMoveTarget(link) && n.loop.Now().Sub(link.Peer.StallTime) > maxNoticeDelay
	}
	switch {
	case n.monitor.IsStalling():
		// One pause predicts no other.
	case n.isMediaSilent() && slices.ContainsFunc(r.standbys.Links, hasStayedInContact):
		n.quarantine.ReportFault(n.loop.Now(), wire.CauseUnreachable)
	case n.sharedLoss.IsRecent(n.loop.Now().Add(-maxNoticeDelay)):
		// The network has lost media, and even the heartbeats. A clean partition leaves nothing to repair.
		n.quarantine.ReportFault(n.loop.Now(), wire.CausePacketLoss)
	}
}
