// Package scheduler assigns a node's sessions to its media workers, measures their load,
// and paces the starts and ICE restarts of sessions.
package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

const (
	// MeasurementInterval is the time between calls of Pool.MeasureLoad.
	MeasurementInterval = 200 * time.Millisecond
	// loadSmoothing is the weight of each new measurement: a time constant of two
	// seconds, so that a burst of handshakes or keyframes refuses nobody.
	loadSmoothing = 0.1
	// lossSmoothing lets a loss of 25% show within 0.6 s, in time for the clients' video deadline.
	lossSmoothing = 0.35
	// arrivalSmoothing is a time constant of four seconds, in which a newcomer connects and its estimate rises.
	arrivalSmoothing = 0.05
	// establishmentTime covers a newcomer's connection and slow start, and loadSmoothing.
	establishmentTime = 12 * time.Second
	// utilizationPerSheddingStep is about what one step saves. Without it, a worker that sheds would seem to have capacity.
	utilizationPerSheddingStep = 0.15
	statsTimeout               = time.Second
)

// Config configures a Pool.
type Config struct {
	Loop    *eventloop.Loop
	Workers mediaplane.Workers
	// GetRunningTime reads a clock that stops while the process is stalled.
	GetRunningTime func() eventloop.RunningTime
	// Responder is told of each probe.
	Responder *liveness.Responder
	// MaxParticipants is the admission limit; 0 derives it from the worker count.
	MaxParticipants int
	// EgressLimit caps the node's total egress; 0 means no limit.
	EgressLimit bwe.Bitrate
}

// Occupancy is the number of a node's participants, and the number for which it keeps capacity.
type Occupancy struct{ ParticipantCount, ReservedCount int }

// ProbeResult combines the replies of all workers to one probe. The counts are cumulative.
type ProbeResult struct {
	// Delay is the running time until the last reply.
	Delay time.Duration
	// AcknowledgementCount is the part of ReceivedCount that answers the node's own packets.
	ReceivedCount, AcknowledgementCount, SentMediaCount uint64
}

// Usage is the smoothed result of the measurements.
type Usage struct {
	// Utilization is the workers' mean busy share, and CPUDemand the share that full quality would need.
	Utilization, CPUDemand float64
	// ReportedCount is the sent packets that feedback covers in one measurement, and LostCount the lost ones among them.
	ReportedCount, LostCount float64
}

// Pool assigns sessions to the media workers, probes them and measures their load.
type Pool struct {
	config Config
	// replies holds each worker's latest reply, and measured those of measureTime.
	replies, measured []mediaplane.ProbeReply
	measureTime       eventloop.Time
	probeSequence     uint64
	probeTime         eventloop.Time
	probeRunningTime  eventloop.RunningTime
	outstandingCount  int
	// isMeasurementDue means that a measurement waits for a late probe. On a saturated node one
	// is nearly always outstanding.
	isMeasurementDue bool
	// heldReplies holds, by sender, the latest heartbeat that waits for an overdue probe.
	heldReplies sorted.Map[string, func()]

	// egressDemands is scratch space for sendProbes.
	egressDemands []bwe.Bitrate

	// rooms lists two terms of a room while they overlap.
	rooms map[string][]*assignedRoom
	loads []workerLoad

	overload            overloadState
	usage               Usage
	egress, activeCount float64
	// settledCount follows Occupancy.ReservedCount, with the delay after which egress shows a newcomer.
	settledCount float64
	// reservedCounts is a ring of Occupancy.ReservedCount at the latest measurements, and establishedCount its minimum.
	reservedCounts                     [establishmentTime / MeasurementInterval]int
	measurementCount, establishedCount int

	statsCallbacks map[uint64]func(forwarder.ParticipantStats)
	lastStatsID    uint64
}

// NewPool returns a Pool without rooms.
func NewPool(config Config) *Pool {
	count := config.Workers.GetCount()
	pool := &Pool{
		config: config, replies: make([]mediaplane.ProbeReply, count), measured: make([]mediaplane.ProbeReply, count),
		rooms: map[string][]*assignedRoom{}, loads: make([]workerLoad, count),
		measureTime: config.Loop.Now(), statsCallbacks: map[uint64]func(forwarder.ParticipantStats){},
	}
	for index := range pool.replies {
		pool.replies[index].WorkerIndex = index
	}
	return pool
}

// RunIfResponsive calls reply at once unless a probe is overdue, and otherwise
// when every worker has answered. So a hung worker silences the whole node.
func (p *Pool) RunIfResponsive(address string, reply func()) {
	isOverdue := p.config.Loop.Now().Sub(p.probeTime) >= liveness.MinLag
	if isOverdue && p.outstandingCount > 0 {
		p.heldReplies.Put(address, reply)
		return
	}
	if isOverdue {
		p.sendProbes()
	}
	reply()
}

// IsHung reports whether a worker has ignored a probe for timeout.
func (p *Pool) IsHung(timeout time.Duration) bool {
	return p.outstandingCount > 0 && p.config.GetRunningTime().Sub(p.probeRunningTime) >= timeout
}

// sendProbes also divides the node's egress limit among the receivers of all workers.
func (p *Pool) sendProbes() {
	p.probeSequence++
	p.probeTime, p.probeRunningTime, p.outstandingCount = p.config.Loop.Now(), p.config.GetRunningTime(), len(p.replies)
	p.config.Responder.SetProbeTime(p.probeTime)
	p.egressDemands = p.egressDemands[:0]
	for _, reply := range p.replies {
		p.egressDemands = append(p.egressDemands, reply.EgressDemands...)
	}
	probe := mediaplane.Probe{Sequence: p.probeSequence, EgressShare: forwarder.ComputeEgressShare(p.config.EgressLimit, p.egressDemands)}
	for index := range p.replies {
		probe.LosslessTime = max(probe.LosslessTime, p.replies[index].LosslessTime)
	}
	for index := range p.replies {
		p.config.Workers.Send(index, probe)
	}
}

// HandleProbeReply takes one worker's reply. After the last one, the caller applies result and calls FinishProbe.
func (p *Pool) HandleProbeReply(reply mediaplane.ProbeReply) (result ProbeResult, isComplete bool) {
	p.replies[reply.WorkerIndex] = reply
	if p.outstandingCount--; p.outstandingCount > 0 {
		return result, false
	}
	p.config.Responder.SetProbeTime(0)
	p.updateOverload()
	result.Delay = p.config.GetRunningTime().Sub(p.probeRunningTime)
	for _, reply := range p.replies {
		result.ReceivedCount += reply.PacketsIn
		result.SentMediaCount += reply.RTPPacketsOut
		result.AcknowledgementCount += reply.CheckResponses + reply.Forwarding.FeedbackPackets
	}
	return result, true
}

// FinishProbe runs the replies and the measurement that have waited for the probe.
func (p *Pool) FinishProbe(occupancy Occupancy) {
	for _, heldReply := range p.heldReplies.ListValues() {
		heldReply()
	}
	p.heldReplies = sorted.Map[string, func()]{}
	if p.isMeasurementDue {
		p.MeasureLoad(occupancy)
	}
}

// MeasureLoad updates the Usage and the Resources, at once or after the outstanding probe.
func (p *Pool) MeasureLoad(occupancy Occupancy) {
	p.isMeasurementDue = p.outstandingCount > 0
	if elapsed := p.probeTime.Sub(p.measureTime).Seconds(); elapsed > 0 && p.outstandingCount == 0 {
		p.usage.Utilization, p.usage.CPUDemand = 0, 0
		var byteCount, reportedCount, lostCount uint64
		for index, reply := range p.replies {
			load := &p.loads[index]
			load.utilization += loadSmoothing * (min(1, (reply.BusyTime-p.measured[index].BusyTime).Seconds()/elapsed) - load.utilization)
			load.cpuDemand = load.utilization + utilizationPerSheddingStep*reply.SheddingLevel
			p.usage.Utilization += load.utilization / float64(len(p.loads))
			p.usage.CPUDemand += load.cpuDemand / float64(len(p.loads))
			byteCount += reply.BytesOut - p.measured[index].BytesOut
			reportedCount += reply.Forwarding.ReportedPackets - p.measured[index].Forwarding.ReportedPackets
			lostCount += reply.Forwarding.LostPackets - p.measured[index].Forwarding.LostPackets
		}
		p.usage.ReportedCount += lossSmoothing * (float64(reportedCount) - p.usage.ReportedCount)
		p.usage.LostCount += lossSmoothing * (float64(lostCount) - p.usage.LostCount)
		p.egress += loadSmoothing * (float64(byteCount)*8/elapsed - p.egress)
		p.activeCount += loadSmoothing * (float64(occupancy.ParticipantCount) - p.activeCount)
		p.settledCount = min(p.settledCount+arrivalSmoothing*(float64(occupancy.ReservedCount)-p.settledCount), float64(occupancy.ReservedCount))
		p.reservedCounts[p.measurementCount%len(p.reservedCounts)] = occupancy.ReservedCount
		p.measurementCount, p.establishedCount = p.measurementCount+1, slices.Min(p.reservedCounts[:])
		copy(p.measured, p.replies)
		p.measureTime = p.probeTime
	}
	if p.outstandingCount == 0 && p.config.Loop.Now().Sub(p.probeTime) >= MeasurementInterval/2 {
		p.sendProbes()
	}
}

// GetUsage returns the result of the latest measurement.
func (p *Pool) GetUsage() Usage { return p.usage }

// ListReplies returns a copy of each worker's latest reply.
func (p *Pool) ListReplies() []mediaplane.ProbeReply { return slices.Clone(p.replies) }

// GetLargePacketTime returns when a large packet last passed in direction, on any client's path.
func (p *Pool) GetLargePacketTime(direction forwarder.Direction) (latest eventloop.Time) {
	for index := range p.replies {
		latest = max(latest, p.replies[index].LargePacketTimes[direction])
	}
	return latest
}

// GetResources returns the limits and the measured load of a node that keeps capacity for reservedCount.
func (p *Pool) GetResources(reservedCount int) placement.Resources {
	return placement.Resources{
		MaxParticipants: cmp.Or(p.config.MaxParticipants, placement.DefaultParticipantsPerWorker*len(p.replies)),
		ActiveCount:     int(p.activeCount), CPUUtilization: p.usage.CPUDemand,
		MaxUnmeasuredParticipants: cmp.Or(p.config.MaxParticipants, placement.UnmeasuredParticipantsPerWorker*len(p.replies)),
		EstablishedCount:          p.establishedCount,
		UnmeasuredCount:           max(0, reservedCount-int(p.settledCount)),
		Egress:                    bwe.Bitrate(p.egress), EgressLimit: p.config.EgressLimit,
	}
}

// QueryStats calls done once, with zero statistics if the worker does not know the session.
func (p *Pool) QueryStats(key mediaplane.SessionKey, done func(forwarder.ParticipantStats)) {
	p.lastStatsID++
	id := p.lastStatsID
	p.statsCallbacks[id] = done
	p.SendCommand(mediaplane.QueryStats{Key: key, RequestID: id})
	p.config.Loop.RunAfter(statsTimeout, func() { p.HandleStats(mediaplane.SessionStats{RequestID: id}) })
}

// HandleStats takes a worker's answer to QueryStats.
func (p *Pool) HandleStats(event mediaplane.SessionStats) {
	if done := p.statsCallbacks[event.RequestID]; done != nil {
		delete(p.statsCallbacks, event.RequestID)
		done(event.Stats)
	}
}
