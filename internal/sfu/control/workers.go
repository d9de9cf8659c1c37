package control

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

const (
	// loadSmoothing is the weight of each new measurement: a time constant of two
	// seconds, so that a burst of handshakes or keyframes refuses nobody.
	loadSmoothing = 0.1
	// arrivalSmoothing is a time constant of four seconds, in which a newcomer connects and its estimate rises.
	arrivalSmoothing = 0.05
	// utilizationPerSheddingStep is about what one step saves. Without it, a worker that sheds would seem to have capacity.
	utilizationPerSheddingStep = 0.15
	statsTimeout               = time.Second
)

// workerPool assigns sessions to the media workers, probes them and measures their load.
type workerPool struct {
	node *Node
	// replies holds each worker's latest reply, and measured those of measureTime.
	replies, measured           []mediaplane.ProbeReply
	measureTime                 eventloop.Time
	probeSequence               uint64
	probeTime, probeRunningTime eventloop.Time
	outstandingCount            int
	// isMeasurementDue means that a measurement waits for a late probe. On a saturated node one is nearly always outstanding.
	isMeasurementDue bool
	// heldReplies holds, by sender, the latest heartbeat that waits for an overdue probe.
	heldReplies sorted.Map[string, func()]

	// egressDemands is scratch space for sendProbes.
	egressDemands []bwe.Bitrate

	// rooms lists two terms of a room while they overlap.
	rooms map[string][]*assignedRoom
	loads []workerLoad

	utilization, cpuDemand, egress, activeCount float64
	// reportedCount is the sent packets that feedback covers in one measurement, and lostCount the lost ones among them.
	reportedCount, lostCount float64
	// settledCount follows the node's reservedCount, with the delay after which egress shows a newcomer.
	settledCount float64

	statsCallbacks map[uint64]func(forwarder.ParticipantStats)
	lastStatsID    uint64
}

func newWorkerPool(node *Node) *workerPool {
	count := node.config.Workers.GetCount()
	pool := &workerPool{
		node: node, replies: make([]mediaplane.ProbeReply, count), measured: make([]mediaplane.ProbeReply, count),
		rooms: map[string][]*assignedRoom{}, loads: make([]workerLoad, count),
		measureTime: node.loop.Now(), statsCallbacks: map[uint64]func(forwarder.ParticipantStats){},
	}
	for index := range pool.replies {
		pool.replies[index].WorkerIndex = index
	}
	return pool
}

// runIfResponsive calls reply at once unless a probe is overdue, and otherwise
// when every worker has answered. So a hung worker silences the whole node.
func (p *workerPool) runIfResponsive(address string, reply func()) {
	isOverdue := p.node.loop.Now().Sub(p.probeTime) >= liveness.TickInterval/2
	if isOverdue && p.outstandingCount > 0 {
		p.heldReplies.Put(address, reply)
		return
	}
	if isOverdue {
		p.sendProbes()
	}
	reply()
}

// isHung reports whether a worker has ignored a probe for as long as a takeover would take.
func (p *workerPool) isHung() bool {
	return p.outstandingCount > 0 && p.node.monitor.GetRunningTime().Sub(p.probeRunningTime) >= suspicionTimeout
}

// sendProbes also divides the node's egress limit among the receivers of all workers.
func (p *workerPool) sendProbes() {
	p.probeSequence++
	p.probeTime, p.probeRunningTime, p.outstandingCount = p.node.loop.Now(), p.node.monitor.GetRunningTime(), len(p.replies)
	p.egressDemands = p.egressDemands[:0]
	for _, reply := range p.replies {
		p.egressDemands = append(p.egressDemands, reply.EgressDemands...)
	}
	probe := mediaplane.Probe{Sequence: p.probeSequence, EgressShare: forwarder.ComputeEgressShare(p.node.config.EgressLimit, p.egressDemands)}
	for index := range p.replies {
		probe.LosslessTime = max(probe.LosslessTime, p.replies[index].LosslessTime)
	}
	for index := range p.replies {
		p.node.config.Workers.Send(index, probe)
	}
}

func (p *workerPool) handleProbeReply(reply mediaplane.ProbeReply) {
	p.replies[reply.WorkerIndex] = reply
	if p.outstandingCount--; p.outstandingCount > 0 {
		return
	}
	p.node.monitor.RecordStall(p.node.monitor.GetRunningTime().Sub(p.probeRunningTime))
	var packetCount, acknowledgementCount, mediaCount uint64
	for _, reply := range p.replies {
		packetCount += reply.PacketsIn
		mediaCount += reply.RTPPacketsOut
		acknowledgementCount += reply.CheckResponses + reply.Forwarding.FeedbackPackets
	}
	p.node.inboundSilence.handleCounts(packetCount, 0)
	p.node.outboundSilence.handleCounts(acknowledgementCount, mediaCount)
	for _, heldReply := range p.heldReplies.ListValues() {
		heldReply()
	}
	p.heldReplies = sorted.Map[string, func()]{}
	if p.isMeasurementDue {
		p.measureLoad()
	}
}

func (p *workerPool) measureLoad() {
	p.isMeasurementDue = p.outstandingCount > 0
	if elapsed := p.probeTime.Sub(p.measureTime).Seconds(); elapsed > 0 && p.outstandingCount == 0 {
		p.utilization, p.cpuDemand = 0, 0
		var byteCount, reportedCount, lostCount uint64
		for index, reply := range p.replies {
			load := &p.loads[index]
			load.utilization += loadSmoothing * (min(1, (reply.BusyTime-p.measured[index].BusyTime).Seconds()/elapsed) - load.utilization)
			load.cpuDemand = load.utilization + utilizationPerSheddingStep*reply.SheddingLevel
			p.utilization += load.utilization / float64(len(p.loads))
			p.cpuDemand += load.cpuDemand / float64(len(p.loads))
			byteCount += reply.BytesOut - p.measured[index].BytesOut
			reportedCount += reply.Forwarding.ReportedPackets - p.measured[index].Forwarding.ReportedPackets
			lostCount += reply.Forwarding.LostPackets - p.measured[index].Forwarding.LostPackets
		}
		p.reportedCount += loadSmoothing * (float64(reportedCount) - p.reportedCount)
		p.lostCount += loadSmoothing * (float64(lostCount) - p.lostCount)
		p.egress += loadSmoothing * (float64(byteCount)*8/elapsed - p.egress)
		p.activeCount += loadSmoothing * (float64(p.node.participantCount) - p.activeCount)
		p.settledCount = min(p.settledCount+arrivalSmoothing*(float64(p.node.reservedCount)-p.settledCount), float64(p.node.reservedCount))
		copy(p.measured, p.replies)
		p.measureTime = p.probeTime
	}
	if p.outstandingCount == 0 && p.node.loop.Now().Sub(p.probeTime) >= maintenanceInterval/2 {
		p.sendProbes()
	}
}

func (p *workerPool) getResources() placement.Resources {
	return placement.Resources{
		MaxParticipants: cmp.Or(p.node.config.MaxParticipants, placement.DefaultParticipantsPerWorker*len(p.replies)),
		ActiveCount:     int(p.activeCount), CPUUtilization: p.cpuDemand,
		UnmeasuredCount: max(0, p.node.reservedCount-int(p.settledCount)),
		Egress:          bwe.Bitrate(p.egress), EgressLimit: p.node.config.EgressLimit,
	}
}

// queryStats calls done once, with zero statistics if the worker does not know the session.
func (p *workerPool) queryStats(key mediaplane.SessionKey, done func(forwarder.ParticipantStats)) {
	p.lastStatsID++
	id := p.lastStatsID
	p.statsCallbacks[id] = done
	p.sendCommand(mediaplane.QueryStats{Key: key, RequestID: id})
	p.node.loop.RunAfter(statsTimeout, func() { p.handleStats(mediaplane.SessionStats{RequestID: id}) })
}

func (p *workerPool) handleStats(event mediaplane.SessionStats) {
	if done := p.statsCallbacks[event.RequestID]; done != nil {
		delete(p.statsCallbacks, event.RequestID)
		done(event.Stats)
	}
}

func (n *Node) getLoad() wire.Load {
	load := wire.Load{
		ParticipantCount: n.participantCount, ReservedCount: n.reservedCount, GrowthCount: n.hintedCount + n.growth.GetCount(n.loop.Now()),
		Capacity:   n.workers.getResources().GetRoomCapacity().Count,
		IsDraining: n.drain != nil, IsStalling: n.monitor.IsStalling(), IsMediaSilent: n.isMediaSilent(),
		HasMediaFault: n.hasMediaFault(), HasSizeSuspicion: n.hasSizeSuspicion(),
		IsUnreliable: n.hasMediaFault() || n.loop.Now() < n.unreliableUntil || n.monitor.HasRepeatedStalls(), LongestStallMillis: int(n.monitor.GetLongestStall().Milliseconds()),
		IsRecovering: n.isRecovering(), HasGateway: n.monitor.GetRunningTime().Sub(n.gatewayLossTime) > 2*maintenanceInterval,
		AcknowledgementAge: n.getAcknowledgementAge(),
	}
	n.storePath.reportLoad(&load)
	for _, watch := range n.ownerWatches.ListValues() {
		load.InheritedCount = max(load.InheritedCount, watch.reservedCount)
	}
	load.InheritedCount += n.peers.estimateUnreplicatedShare(0)
	return load
}
