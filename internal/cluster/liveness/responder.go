package liveness

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// workerTimeout is how long a media worker that has work may make no progress before the node falls silent.
	// It adds to the gap after a worker hangs. With a shorter one, a wait for the CPU looks like a hang.
	workerTimeout = 100 * time.Millisecond
	// loopTimeout is the same for the control loop, on which no media depends.
	loopTimeout = time.Second

	// More than maxUnscheduledGateways take turns, so that one heartbeat arrives every turnInterval.
	// A longer turnInterval saves heartbeats, and delays the gateways' detection of a hang by as much.
	maxUnscheduledGateways = 2
	turnInterval           = 100 * time.Millisecond
	// MaxTurnPeriod is the longest time between two heartbeats of one gateway.
	MaxTurnPeriod = 2 * time.Second
	// minTurnDelay lets a heartbeat that is a tick early count for its turn.
	minTurnDelay = 75 * time.Millisecond
)

// NodeState is what a node's control loop publishes for its Responder. It is immutable.
type NodeState struct {
	// Reply has the fields that are the same for every sender.
	Reply wire.HeartbeatReply
	// GatewayAddresses lists the gateways with a working link, in the order of their turns.
	GatewayAddresses []string
	BrokenLinkIDs    []uint64
}

// Responder answers a node's heartbeats without waiting for its control loop, so that a backlog of work does
// not look like a failure. It holds the replies while a media worker or the loop makes no progress.
// Its methods are safe for concurrent use. Publish must precede AnswerHeartbeat.
type Responder struct {
	loop    progress
	workers []progress

	mutex       sync.Mutex
	state       NodeState
	publishTime eventloop.Time
	// held has the latest unanswered heartbeat of each sender.
	held sorted.Map[string, heldHeartbeat]
}

// progress follows one thread. The Responder's mutex guards all but hasAdvanced.
type progress struct {
	hasAdvanced atomic.Bool
	// advanceTime is when hasAdvanced was last found set, or when the thread got work.
	advanceTime eventloop.Time
	hasWork     bool
}

func (p *progress) recordAdvance() {
	// A load costs far less than a store.
	if !p.hasAdvanced.Load() {
		p.hasAdvanced.Store(true)
	}
}

func (p *progress) isStuck(now eventloop.Time, timeout time.Duration) bool {
	if p.hasAdvanced.Swap(false) {
		p.advanceTime = now
	}
	return p.hasWork && now.Sub(p.advanceTime) > timeout
}

type heldHeartbeat struct {
	address   string
	heartbeat *wire.Heartbeat
	sendReply func(*wire.Envelope)
}

// NewResponder returns the Responder of a node with workerCount media workers.
func NewResponder(workerCount int) *Responder {
	return &Responder{loop: progress{hasWork: true}, workers: make([]progress, workerCount)}
}

// AnswerHeartbeat implements wire.Responder.
func (r *Responder) AnswerHeartbeat(
	now eventloop.Time, address string, heartbeat *wire.Heartbeat, sendReply func(*wire.Envelope),
) {
	r.applyChange(now, func() { r.held.Put(address, heldHeartbeat{address, heartbeat, sendReply}) })
}

// Publish replaces the state that replies report.
func (r *Responder) Publish(now eventloop.Time, state NodeState) {
	r.RecordLoopProgress()
	r.applyChange(now, func() { r.state, r.publishTime = state, now })
}

// RecordLoopProgress notes that the control loop runs, although a backlog may delay its next Publish.
func (r *Responder) RecordLoopProgress() { r.loop.recordAdvance() }

// RecordWorkerProgress notes that a worker runs, although a backlog may delay its probe.
func (r *Responder) RecordWorkerProgress(workerIndex int) { r.workers[workerIndex].recordAdvance() }

// RecordProbes notes that the workers with workerIndexes are about to be probed.
func (r *Responder) RecordProbes(now eventloop.Time, workerIndexes []int) {
	r.applyChange(now, func() {
		for _, index := range workerIndexes {
			r.workers[index].hasWork, r.workers[index].advanceTime = true, now
		}
	})
}

// RecordProbeReply is called by each worker as it answers its probe. It reports whether all have answered.
func (r *Responder) RecordProbeReply(now eventloop.Time, workerIndex int) (isLast bool) {
	r.applyChange(now, func() {
		r.workers[workerIndex].hasWork, isLast = false, true
		for index := range r.workers {
			isLast = isLast && !r.workers[index].hasWork
		}
	})
	return isLast
}

// IsHung reports whether heartbeats are being held.
func (r *Responder) IsHung(now eventloop.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isHung(now)
}

func (r *Responder) isHung(now eventloop.Time) bool {
	isHung := r.loop.isStuck(now, loopTimeout)
	for index := range r.workers {
		isHung = r.workers[index].isStuck(now, workerTimeout) || isHung
	}
	return isHung
}

// applyChange calls change under the mutex, and then answers the held heartbeats unless the node hangs.
func (r *Responder) applyChange(now eventloop.Time, change func()) {
	r.mutex.Lock()
	change()
	var due []heldHeartbeat
	if !r.isHung(now) {
		due, r.held = r.held.ListValues(), sorted.Map[string, heldHeartbeat]{}
	}
	state := r.state
	// A standby takes over on this report, so it must be recent.
	state.Reply.Load.IsMediaSilent = state.Reply.Load.IsMediaSilent && now.Sub(r.publishTime) < 2*TickInterval
	r.mutex.Unlock()
	for _, held := range due {
		reply := state.Reply
		reply.ReplyTime = now
		reply.SendTime, reply.SlotDelay = held.heartbeat.SendTime, state.getTurnDelay(now, held.address)
		if slices.Contains(state.BrokenLinkIDs, held.heartbeat.LinkID) {
			reply.BrokenLinkID = held.heartbeat.LinkID
		}
		held.sendReply(&wire.Envelope{HeartbeatReply: &reply})
	}
}

// GetTurnPeriod returns the time between two heartbeats of one gateway to a node that has gatewayCount of them.
func GetTurnPeriod(gatewayCount int) time.Duration {
	return min(time.Duration(max(gatewayCount, maxUnscheduledGateways))*turnInterval, MaxTurnPeriod)
}

// getTurnDelay returns the time until the turn of the gateway at address, or 0 if it has none.
func (s *NodeState) getTurnDelay(now eventloop.Time, address string) time.Duration {
	index, count := slices.Index(s.GatewayAddresses, address), len(s.GatewayAddresses)
	if index < 0 || count <= maxUnscheduledGateways {
		return 0
	}
	period := GetTurnPeriod(count)
	// The node's own phase spreads one gateway's heartbeats to all nodes over the period.
	offset := period*time.Duration(index)/time.Duration(count) + time.Duration(s.Reply.Incarnation%uint64(period))
	return now.Add(minTurnDelay - offset).RoundUp(period).Add(offset).Sub(now)
}
