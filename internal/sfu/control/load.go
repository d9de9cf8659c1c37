package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/internal/sfu/session"
)

func (n *Node) startScheduler() {
	n.workers = scheduler.NewPool(scheduler.Config{
		Loop: n.loop, Workers: n.config.Workers, GetRunningTime: n.monitor.GetRunningTime, Responder: &n.monitor.Responder,
		MaxParticipants: n.config.MaxParticipants, EgressLimit: n.config.EgressLimit,
	})
	n.restarts = scheduler.NewRestartQueue(n.workers, (*session.Session).RestartIfNeeded)
}

func (n *Node) handleSurge() {
	if n.config.HandleSurge != nil {
		n.config.HandleSurge()
	}
}

func (n *Node) handleProbeReply(reply mediaplane.ProbeReply) {
	if result, isComplete := n.workers.HandleProbeReply(reply); isComplete {
		n.monitor.RecordLag(result.Delay)
		n.handlePacketCounts(detector.PacketCounts{
			ReceivedCount: result.ReceivedCount, AcknowledgementCount: result.AcknowledgementCount, SentMediaCount: result.SentMediaCount,
		})
		n.workers.FinishProbe(n.getOccupancy())
	}
}

func (n *Node) getOccupancy() scheduler.Occupancy {
	return scheduler.Occupancy{ParticipantCount: n.participantCount, ReservedCount: n.reservedCount}
}

func (n *Node) getResources() placement.Resources {
	resources := n.workers.GetResources(n.reservedCount)
	resources.AudioOnlyShare = float64(n.audioOnlyCount) / float64(max(1, n.participantCount))
	return resources
}

func (n *Node) hasRecentTakeover() bool { return n.bursts.HasRecentTakeover(n.loop.Now()) }

// isSaturated reports whether the node's sessions may be what keeps delaying its control loop or a worker.
func (n *Node) isSaturated() bool {
	return n.participantCount > scheduler.BacklogThreshold && n.monitor.HasRepeatedStalls()
}

// isRecovering reports whether a burst may delay the node's replies, so that its standbys must use the longer timeout.
// That includes a takeover that it is preparing: afterwards the report would wait behind the work that it announces.
func (n *Node) isRecovering() bool {
	return n.restarts.GetCount() > scheduler.BacklogThreshold || n.bursts.HasBurst(n.loop.Now()) ||
		slices.ContainsFunc(n.ownerWatches.ListValues(), func(w *ownerWatch) bool {
			return w.reservedCount > scheduler.BacklogThreshold && w.peer.IsDown(detector.SuspicionTimeout/2)
		})
}

// getAdmissionLoad keeps no capacity for a further failure while a zone is lost, since the reserve is then in use.
func (n *Node) getAdmissionLoad() wire.Load {
	load := n.getLoad()
	if n.cluster.HasLostZone(n.isPeerLost) {
		load.InheritedCount = 0
	}
	return load
}

func (n *Node) getLoad() wire.Load {
	resources := n.getResources()
	load := wire.Load{
		ParticipantCount: n.participantCount, ReservedCount: n.reservedCount, GrowthCount: n.hintedCount + n.growth.GetCount(n.loop.Now()),
		Capacity:   resources.GetRoomCapacity().Count,
		IsDraining: n.moves.IsDraining(), IsStalling: n.monitor.IsStalling(), IsMediaSilent: n.mediaPath.IsSilent(),
		HasMediaFault: n.mediaPath.HasFault(), HasSizeSuspicion: n.mediaPath.HasSizeSuspicion(n.workers.GetLargePacketTime),
		IsUnreliable:       n.mediaPath.IsUnreliable() || n.loop.Now() < n.unreliableUntil || n.monitor.HasRepeatedStalls(),
		LongestStallMillis: int(n.monitor.GetLongestStall().Milliseconds()),
		IsRecovering:       n.isRecovering(), HasGateway: n.monitor.GetRunningTime().Sub(n.gatewayLossTime) > 2*maintenanceInterval,
		AcknowledgementAge: n.mediaPath.GetAcknowledgementAge(),
	}
	load.UnmeasuredCapacity = max(0, load.Capacity-resources.GetSurgeCapacity().Count)
	load.CapacityShortfall = n.capacities.GetRecentShortfall(load.Capacity)
	n.store.ReportLoad(&load)
	// A node claims no room until it has read its own record, so the gateways must prefer any other.
	load.IsStoreUnreachable = load.IsStoreUnreachable || !n.hasRegistered
	for _, watch := range n.ownerWatches.ListValues() {
		load.InheritedCount = max(load.InheritedCount, watch.reservedCount)
	}
	load.InheritedCount += n.estimateUnreplicatedShare(0)
	return load
}

// countRegionStandbys returns the participants for which this node stands by, in any rank, for owners in region.
func (n *Node) countRegionStandbys(region string) (count int) {
	for watch := range n.ownerWatches.IterateValues() {
		if n.peers.GetRegion(watch.peer.Address) == region {
			count += watch.anyRankCount
		}
	}
	return count
}
