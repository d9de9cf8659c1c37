package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/wireconv"
)

func (n *Node) updateWatches() {
	duties := replication.Duties{ReservedCount: n.reservedCount}
	for _, watch := range n.ownerWatches.ListValues() {
		duties.Owners = append(duties.Owners, watch.peer.Address)
	}
	for _, standby := range n.standbyRooms.ListValues() {
		duties.Successors = append(duties.Successors, n.listHolders(standby.Sections)...)
		if other := standby.Latest.OtherStandby; other != nil && !standby.Latest.IsSecond() {
			duties.Successors = append(duties.Successors, other.Address)
		}
	}
	for _, r := range n.rooms.ListValues() {
		if r.spread != nil {
			duties.Successors = append(duties.Successors, n.listHolders(r.spread.ListStates())...)
		}
	}
	n.peers.UpdateWatches(n.registry, duties)
}

// rebalanceStandbys makes the best peer the first standby of at most one room. The
// rooms themselves stay, because moving one costs its clients as much as a failure does.
func (n *Node) rebalanceStandbys() {
	best := n.peers.ChooseStandby(nil)
	isBusy := n.restarts.GetLength() > 0 || n.hasRecentTakeover() || n.monitor.IsStalling()
	if best == nil || isBusy || n.peers.GetObservedLoad(n.monitor.GetPeer(best.Address)).IsDegraded() {
		return
	}
	for _, r := range n.rooms.ListValues() {
		hasStarted := r.move == nil && !r.isRelocating() && r.standbys.PreferStandby(best, n.reservedCount)
		if hasStarted {
			return
		}
	}
}

func (r *ownedRoom) checkStandbys() {
	hasMembers := r.participantCount+r.remoteMembers.GetCount() > 0
	r.standbys.CheckStandbys(r.node.hasNoClusterInput(), hasMembers || r.HasUndeliveredEvents())
}

func (r *ownedRoom) addStandbysToSessions() {
	for _, member := range r.members.ListValues() {
		member.media.AddStandbys()
	}
}

func (n *Node) handleStandbyPath(path *wire.StandbyPath) {
	link := n.getStandbyLink(path.Key.Room.Name, path.Key.Room.Epoch)
	if link == nil {
		return
	}
	if m := n.rooms.Get(path.Key.Room.Name).findSessionMember(wireconv.DecodeSessionKey(path.Key)); m != nil {
		link.HandlePath(path)
		m.handleStandbyPath(path)
	}
}
