package control

import (
	"iter"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/protocol"
)

// This file connects the node and its rooms to package replication.

func (n *Node) startReplication() {
	n.peers = replication.NewPeers(replication.Config{
		Loop: n.loop, Monitor: n.monitor, Network: n.config.Network, Self: &n.self, Distances: n.distances,
		ListNodes:       func() []*registry.Node { return n.registry.ListNodes() },
		RequireNodes:    func(count int) { n.registry.RequireNodes(count) },
		GetArchivedCopy: n.archive.GetCopy, HasStoreFailed: n.store.HasRecentlyFailed, IsUnserved: n.isUnserved,
		WasStoreLate: n.store.WasRecentlyLate, ProbeStore: n.store.ReadProbeKey,
		HasNoInput: func() bool { return n.cluster.HasNoInput() },
	})
	n.payloads = replication.NewPayloads(n.peers, n.isRoomHeld)
}

func (n *Node) updateWatches() {
	duties := replication.Duties{ReservedCount: n.reservedCount, SectionCounts: map[string]int{}}
	duties.IsOverloaded = n.participantCount > n.getResources().GetRoomCapacity().Count
	for r := range n.rooms.IterateValues() {
		if r.hub != nil {
			r.hub.RaiseSectionCounts(duties.SectionCounts)
		}
	}
	for standby := range n.standbyRooms.IterateValues() {
		if status := standby.replica.GetStatus(); status.OtherStandby != nil && !status.IsSecond {
			duties.NextStandbys = append(duties.NextStandbys, status.OtherStandby.Address)
		}
	}
	for watch := range n.ownerWatches.IterateValues() {
		duties.Owners = append(duties.Owners, watch.peer.Address)
	}
	duties.UnlistedPeers = n.listUnlistedPeers()
	n.peers.UpdateWatches(duties)
}

// estimateUnreplicatedShare leaves out excludedCount of this node's unreplicated participants.
func (n *Node) estimateUnreplicatedShare(excludedCount int) int {
	return n.peers.EstimateUnreplicatedShare(n.reservedCount - n.replicatedCount - excludedCount)
}

func (n *Node) handleReplicationAck(ack *wire.ReplicationAck) {
	link := n.getStandbyLink(ack.Room, ack.StandbyEpoch)
	if link == nil {
		return
	}
	r := n.rooms.Get(ack.Room)
	if !ack.IsDeclined && !ack.NeedsSnapshot {
		r.roster.HandleHolderAck(link.Grant, ack.RosterVersion)
	}
	result := link.HandleAck(ack)
	if result.IsFirst {
		r.media.AddStandbysToSessions()
	}
	if result.IsHandoverRefused {
		r.mover.HandleRefusal(link)
	}
}

func (n *Node) handleStandbyPath(path *wire.StandbyPath) {
	if link := n.getStandbyLink(path.Key.Room.Name, path.Key.Room.Epoch); link != nil {
		n.rooms.Get(path.Key.Room.Name).media.HandleStandbyPath(link, path)
	}
}

func (r *ownedRoom) newStandbyGroup() *replication.Group {
	return replication.NewGroup(replication.GroupConfig{
		Room: r.key.Name, Logger: r.logger, Peers: r.node.peers, Payloads: r.node.payloads,
		Source: replicatedRoom{r}, Observer: replicatedRoom{r},
		ListUndeliveredCalls: func() []*calls.Call { return r.roster.GetOutbox().ListCalls() },
	})
}

// replicatedRoom implements replication.Source and replication.Observer.
type replicatedRoom struct{ *ownedRoom }

func (r replicatedRoom) GetWriter() *roster.Writer   { return r.roster.GetWriter() }
func (r replicatedRoom) GetReservedCount() int       { return r.reservedCount }
func (r replicatedRoom) HasWaitingRestriction() bool { return r.roster.HasWaitingRestriction() }
func (r replicatedRoom) HasStoredRestriction() bool  { return r.roster.HasStoredRestriction() }

func (r replicatedRoom) GetMember(id protocol.MemberID) *wire.MemberState {
	return r.roster.GetState(id)
}
func (r replicatedRoom) IterateMembers() iter.Seq[*wire.MemberState] { return r.roster.IterateStates() }

func (r replicatedRoom) LacksRelay(address string) bool {
	if target := r.sections.GetRepairTarget(); target != "" {
		return address != target
	}
	return r.node.spread.Prober.IsUnreachable(address) && (r.hub == nil || r.hub.IsNeeded())
}

func (r replicatedRoom) GetMove() replication.Move { return r.mover.GetMove() }

func (r replicatedRoom) NewMessage() *wire.Replication {
	n, now := r.node, r.node.loop.Now()
	return &wire.Replication{
		Room: r.key.Name, Owner: n.newGrant(r.key.Epoch), RosterVersion: r.roster.GetVersion(), ReservedCount: r.reservedCount,
		HintLifetime: r.getHintLifetime(), IsDamped: now < r.dampedUntil, IsDraining: n.moves.IsDraining(),
		LastSerial: r.media.GetLastSerial(), SendTime: int64(now), Data: r.roster.GetDataStatus(),
		Sections: r.sections.GetDirectory(), Mutes: r.roster.GetMutes(),
	}
}

func (r replicatedRoom) NeedsStandbys() bool {
	return r.participantCount > 0 || r.roster.GetMemberCount() > 0 || r.reservation.isPending || r.roster.HasStateToKeep()
}

func (r replicatedRoom) HandleDrop(link *replication.Link) {
	r.recordStandbyRegion(link.Address)
	r.media.HandleStandbyDrop(link.Epoch)
}

func (r replicatedRoom) HandleAppointment() {
	r.mover.HandleAppointment()
	r.updateCounts()
}
