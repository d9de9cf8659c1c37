// Package scheduler decides where and when a node's work runs: which media worker serves a session,
// how much capacity is left, how fast new sessions start, and when a move or a drain completes.
package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

const (
	// MaintenanceInterval is how often a node must call Pool.MeasureLoad and advance its moves.
	MaintenanceInterval = 200 * time.Millisecond
	// loadSmoothing is the weight of each new measurement: a time constant of two
	// seconds, so that a burst of handshakes or keyframes refuses nobody.
	loadSmoothing = 0.1
	// idleEgressShare is the part of the egress limit that is split evenly, so that a new room can start.
	idleEgressShare = 0.02
	// minClientEgressShare is the part of the egress limit that is left to the clients, whatever the relay takes.
	minClientEgressShare = 0.25
	// utilizationPerSheddingStep is about what one step saves. Without it, a worker that sheds would seem to have
	// capacity.
	utilizationPerSheddingStep = 0.15
	statsTimeout               = time.Second
	// idleProbeInterval separates the probes of a worker without rooms. A node with many cores has many such workers.
	idleProbeInterval = 500 * time.Millisecond
)

// Config configures a Pool.
type Config struct {
	Loop    *eventloop.Loop
	Workers mediaplane.Workers
	// Responder is told of every probe.
	Responder *liveness.Responder
	// MaxParticipants is the admission limit; 0 derives it from the worker count.
	MaxParticipants int
	// EgressLimit caps the node's total egress; 0 means no limit.
	EgressLimit bwe.Bitrate
	// HandleSurge, if it is set, is called when a takeover or a burst of joins is about to add many sessions.
	HandleSurge func()
}

// Pool assigns sessions to the media workers, probes them and measures their load.
type Pool struct {
	config Config
	// replies holds each worker's latest reply, and measured those of measureTime.
	replies, measured        []mediaplane.ProbeReply
	repliedTime, measureTime eventloop.Time
	probeSequence            uint64
	probeTime, idleProbeTime eventloop.Time
	outstandingCount         int

	// rooms lists two terms of a room while they overlap.
	rooms map[string][]*assignedRoom
	loads []workerLoad

	utilization, cpuDemand, egress, activeCount float64
	// relayEgress goes to other nodes, and egressDemand is what the receivers would take with no limit.
	relayEgress, egressDemand float64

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

// SendProbes probes the workers unless a reply is outstanding, and divides the node's egress limit among the workers,
// by their demand.
func (p *Pool) SendProbes() {
	if p.outstandingCount > 0 {
		return
	}
	workerIndexes := p.selectProbedWorkers()
	p.config.Responder.RecordProbes(p.config.Loop.Now(), workerIndexes)
	p.probeSequence++
	p.probeTime, p.outstandingCount = p.config.Loop.Now(), len(workerIndexes)
	limit := max(p.config.EgressLimit-bwe.Bitrate(p.relayEgress), p.config.EgressLimit.Scale(minClientEgressShare))
	var totalDemand bwe.Bitrate
	for _, reply := range p.replies {
		totalDemand += reply.EgressDemand
	}
	probe := mediaplane.Probe{Sequence: p.probeSequence, Delivery: p.GetDeliveryTimes()}
	for _, index := range workerIndexes {
		share := 1 / float64(len(p.replies))
		if totalDemand > 0 {
			share = idleEgressShare*share + (1-idleEgressShare)*float64(p.replies[index].EgressDemand)/float64(totalDemand)
		}
		probe.EgressLimit = limit.Scale(share)
		p.config.Workers.Send(index, probe)
	}
}

// GetDeliveryTimes merges those of the workers' latest replies.
func (p *Pool) GetDeliveryTimes() (times forwarder.DeliveryTimes) {
	for index := range p.replies {
		times = times.Merge(p.replies[index].Delivery)
	}
	return times
}

// selectProbedWorkers returns the indexes of the workers whose probe is due. There is at least one.
func (p *Pool) selectProbedWorkers() []int {
	now := p.config.Loop.Now()
	includesIdle := now.Sub(p.idleProbeTime) >= idleProbeInterval
	if includesIdle {
		p.idleProbeTime = now
	}
	workerIndexes := make([]int, 0, len(p.loads))
	for index, load := range p.loads {
		isUsed := index < minUsedWorkers || load.ownedRoomCount+load.standbyRoomCount > 0
		if includesIdle || isUsed || p.replies[index].EgressDemand > 0 {
			workerIndexes = append(workerIndexes, index)
		}
	}
	return workerIndexes
}

// HandleProbeReply reports whether reply is the last that was outstanding.
func (p *Pool) HandleProbeReply(reply mediaplane.ProbeReply) (isLast bool) {
	p.replies[reply.WorkerIndex] = reply
	p.outstandingCount--
	if p.outstandingCount == 0 {
		p.repliedTime = p.probeTime
	}
	return p.outstandingCount == 0
}

// ListReplies returns each worker's latest reply. The next HandleProbeReply changes the result.
func (p *Pool) ListReplies() []mediaplane.ProbeReply { return p.replies }

// IsOverloaded reports whether a worker sheds load, or the probe that has just been answered waited for a backlog.
func (p *Pool) IsOverloaded() bool {
	isShedding := slices.ContainsFunc(p.loads, func(load workerLoad) bool { return load.cpuDemand > load.utilization })
	return isShedding || p.config.Loop.Now().Sub(p.repliedTime) >= liveness.TickInterval
}

// GetUtilization returns the workers' mean busy share.
func (p *Pool) GetUtilization() float64 { return p.utilization }

// GetDemandShare returns the share of its CPU or egress, whichever is higher, that the node needs for full quality.
func (p *Pool) GetDemandShare() float64 {
	if p.config.EgressLimit == 0 {
		return p.cpuDemand
	}
	return max(p.cpuDemand, (p.egressDemand+p.relayEgress)/float64(p.config.EgressLimit))
}

// MeasureLoad updates the load from the latest probes.
func (p *Pool) MeasureLoad(participantCount int) {
	if elapsed := p.repliedTime.Sub(p.measureTime).Seconds(); elapsed > 0 {
		p.utilization, p.cpuDemand = 0, 0
		var byteCount, relayByteCount uint64
		var demand bwe.Bitrate
		for index, reply := range p.replies {
			load := &p.loads[index]
			load.utilization += loadSmoothing * (min(1,
				(reply.BusyTime-p.measured[index].BusyTime).Seconds()/elapsed) - load.utilization)
			load.cpuDemand = load.utilization + utilizationPerSheddingStep*reply.SheddingLevel
			p.utilization += load.utilization / float64(len(p.loads))
			p.cpuDemand += load.cpuDemand / float64(len(p.loads))
			byteCount += reply.BytesOut - p.measured[index].BytesOut
			relayByteCount += reply.RelayBytesOut - p.measured[index].RelayBytesOut
			demand += reply.EgressDemand
		}
		p.relayEgress += loadSmoothing * (float64(relayByteCount)*8/elapsed - p.relayEgress)
		p.egressDemand += loadSmoothing * (float64(demand) - p.egressDemand)
		p.egress += loadSmoothing * (float64(byteCount)*8/elapsed - p.egress)
		p.activeCount += loadSmoothing * (float64(participantCount) - p.activeCount)
		copy(p.measured, p.replies)
		p.measureTime = p.repliedTime
	}
	if p.config.Loop.Now().Sub(p.probeTime) >= MaintenanceInterval/2 {
		p.SendProbes()
	}
}

// GetResources returns what admission depends on.
func (p *Pool) GetResources() placement.Resources {
	return placement.Resources{
		MaxParticipants: cmp.Or(p.config.MaxParticipants, placement.DefaultParticipantsPerWorker*len(p.replies)),
		ActiveCount:     int(p.activeCount), CPUUtilization: p.cpuDemand,
		Egress: bwe.Bitrate(p.egress + p.relayEgress), EgressLimit: p.config.EgressLimit,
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

func (p *Pool) handleSurge() {
	if p.config.HandleSurge != nil {
		p.config.HandleSurge()
	}
}
