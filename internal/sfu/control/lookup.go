package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/lookup"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/spread"
	"github.com/curvato/steadycall/protocol"
)

// This file connects the node to its lookups and its scan of the store.

// After a restart of all nodes, the first to start would recover every room, and need a minute to pass them on.
// So for startupPeriod a node recovers its participant limit at once, and as much again in each recoveryInterval.
// A longer interval delays the rejoins where no other node follows.
const startupPeriod, recoveryInterval = 10 * time.Second, 4 * time.Second

func (n *Node) mustDeferRecovery(lookupCount int) bool {
	age := n.loop.Now().Sub(n.startTime)
	maxCount := float64(n.getResources().MaxParticipants) * (1 + float64(age)/float64(recoveryInterval))
	return age < startupPeriod && float64(n.participantCount+lookupCount*placement.DefaultRoomSize) > maxCount
}

func (n *Node) startLookups() {
	n.renewer = lookup.NewRenewer(n.store, n.self.Address)
	n.lookups = lookup.NewService(lookup.Config{
		Loop: n.loop, Logger: n.logger, Store: n.store, Network: n.config.Network, Monitor: n.monitor,
		Holder: roomHolder{n}, Address: n.self.Address, GetRetiredEpoch: n.archive.GetRetiredEpoch, IsInLostRegion: n.cluster.IsInLostRegion,
		MustDeferRecovery: n.mustDeferRecovery,
	})
	if n.self.Region != "" {
		n.lookups.LocalReader = n.store.GetLocalReader()
		n.lookups.HasCapacity = func(sizeHint int) bool {
			_, refusal := n.checkRoomCapacity(sizeHint)
			return refusal == nil
		}
	}
	n.scanner = cleanup.Start(cleanup.Config{
		Loop: n.loop, Logger: n.logger, Store: n.store, Network: n.config.Network, Registry: n.registry,
		Address: n.self.Address, ListPeers: n.monitor.ListPeers, GetStoreTime: n.clock.GetLowerBound,
		IsHeld:          n.isRoomHeld,
		TrackRetirement: n.trackRetirement,
		Locate:          func(request *wire.Locate) { n.lookups.HandleLocate("", request) },
	})
}

// handleQuery stays silent while a worker hangs, as heartbeats do.
func (n *Node) handleQuery(address string, query *wire.Query) {
	name := query.Room
	owner := n.getKnownOwner(name)
	if owner.Address == "" {
		owner = n.lookups.GetPendingGrant(name)
	}
	if !n.workers.IsHung(detector.SuspicionTimeout) {
		n.send(address, &wire.Envelope{Holding: &wire.Holding{Room: name, Owner: owner, Relay: query.Relay}})
	}
}

func (n *Node) renewIfPartitioned() {
	n.renewer.Advance(n.monitor.GetRunningTime(), lookup.NodeState{
		Incarnation: n.self.Incarnation,
		SeesPartition: n.cluster.FindGatewayLoss() != 0 &&
			slices.ContainsFunc(n.monitor.ListPeers(), func(peer *liveness.Peer) bool { return peer.IsDown(detector.StandbyTimeout) }),
		IsServing: n.rooms.GetCount() > 0 && n.gateways.HasWorkingLink() && !n.cluster.HasNoInput() && !n.workers.IsHung(detector.SuspicionTimeout),
	})
}

// roomHolder implements lookup.Holder.
type roomHolder struct{ node *Node }

func (h roomHolder) GetKnownOwner(room string) roster.Grant { return h.node.getKnownOwner(room) }

func (h roomHolder) NewGrant(epoch profile.Epoch) roster.Grant { return h.node.newGrant(epoch) }

func (h roomHolder) CanClaim(isLastResort bool) bool {
	return h.node.hasRegistered && (!h.node.moves.IsDraining() || isLastResort)
}

func (h roomHolder) MayServeBeyondPartition(owner roster.Grant, hasWaitingClient bool) bool {
	n, record := h.node, h.node.registry.GetRecord(owner.Address)
	if record == nil || record.Region == n.self.Region || record.Incarnation != owner.Incarnation ||
		record.State == registry.StateRetired {
		return false
	}
	isSilent := n.isRegionCutOff(record.Region) || n.cluster.IsRegionSilent(record.Region)
	return isSilent && (!hasWaitingClient || !n.cluster.IsRegionLost(record.Region))
}

func (h roomHolder) ReserveCapacity(sizeHint int) (expectedCount int, refusal *protocol.Error) {
	if expectedCount, refusal = h.node.admitRoom(sizeHint); refusal == nil {
		h.node.reservedCount += expectedCount
	}
	return expectedCount, refusal
}

func (h roomHolder) ReleaseCapacity(expectedCount int) { h.node.reservedCount -= expectedCount }

func (h roomHolder) IsGrantVoid(room string, grant roster.Grant) bool {
	return grant.Incarnation != h.node.self.Incarnation ||
		h.node.dismissals.isDismissed(mediaplane.RoomKey{Name: room, Epoch: grant.Epoch})
}

func (h roomHolder) OpenRoom(claim lookup.Claim) roster.Grant {
	n, request := h.node, &claim.Request
	n.yieldRoom(request.Room, claim.Grant)
	if owner := n.getKnownOwner(request.Room); owner.Address != "" {
		return owner
	}
	r := n.openClaimedRoom(claim.Previous, claim.Grant, claim.Writer)
	if claim.Previous.MemberCount == 0 && request.IsAdmitted {
		r.reservation.needsAdmission = true
	} else {
		r.reserveGrowth(claim.ExpectedCount, request.SizeHint > 0)
	}
	if follower, isFollower := r.sections.(*spread.Follower); isFollower && request.WriterAddress != "" {
		follower.ReportTo(request.WriterAddress)
	}
	return claim.Grant
}
