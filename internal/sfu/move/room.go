package move

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/sfu/section"
)

const (
	// protectionTimeout is how long a move waits for every client to be protected. Those that know of the target then rejoin.
	protectionTimeout = replication.ProtectionTimeout
	// abortTimeout ends a move that has not completed, and lets its waiting joins proceed.
	abortTimeout = protectionTimeout + time.Second
	// HandoverOverlap is how long the old owner keeps forwarding audio for clients that have not moved yet.
	HandoverOverlap = 300 * time.Millisecond
)

// RoomConfig connects a Room to the other parts of an owned room.
type RoomConfig struct {
	Name     string
	Roster   *room.Room
	Media    *section.Section
	Standbys *replication.Group
	GetState func() RoomState
	// TestDestination reports whether the node at address reaches the room's other sections. Repeated calls run that test.
	TestDestination func(address string) bool
	// ReleaseIfSettled gives up an empty room, and Yield ends the term without a successor.
	ReleaseIfSettled, Yield func()
}

// RoomState is a room's load, and how it has come to this node.
type RoomState struct {
	ParticipantCount, ReservedCount int
	// TakeoverTime is 0 unless the room has come from a replica. IsRecovered means that it has come from the store.
	TakeoverTime          eventloop.Time
	IsRecovered, IsHinted bool
}

// Room is the state of one owned room's moves.
type Room struct {
	RoomConfig
	planner *Planner
	move    *move
	// relocation is nil unless this node lacks the capacity for the room, or another region is nearer to its members.
	relocation *relocation
	changes    changeState
	// The room has asked for a trial from trialWaitTime to trialRequestTime, and gets none before trialRetryTime.
	trialWaitTime, trialRequestTime, trialRetryTime eventloop.Time
}

// move is a planned takeover of a room that this node owns.
type move struct {
	startTime eventloop.Time
	// target is the standby that has been told to take over, or nil.
	target *replication.Link
	// isOptional means that the move only serves to gain capacity, so a full target refuses it.
	isOptional bool
	// trial is nil unless the move is for a suspected fault of this node.
	trial *wire.Trial
}

// AddRoom includes a room in the node's decisions, until its Close.
func (p *Planner) AddRoom(config RoomConfig) *Room {
	r := &Room{RoomConfig: config, planner: p}
	p.rooms.Put(config.Name, r)
	return r
}

// Close follows the end of the room's term.
func (r *Room) Close() {
	r.planner.rooms.Delete(r.Name)
	if r.move != nil {
		r.endTrial(r.move.target != nil)
	}
}

// startMove begins a move to the room's best standby. The next Advance continues it.
func (r *Room) startMove() { r.move = &move{startTime: r.planner.Loop.Now()} }

// MoveForBrokenPath requests a move to the standby at address, which reaches sections of the room that this node does not.
// The caller repeats it while that holds.
func (r *Room) MoveForBrokenPath(address string) (hasStarted bool) {
	return r.move == nil && r.requestChange(reasonBrokenPath, func() bool {
		if link := r.chooseTarget(&move{}); link != nil && link.Address == address {
			r.startMove()
		}
		return r.move != nil
	})
}

// IsPending reports whether a move has started, and has not been aborted.
func (r *Room) IsPending() bool { return r.move != nil }

// GetMove returns zero unless IsPending.
func (r *Room) GetMove() replication.Move {
	if r.move == nil {
		return replication.Move{}
	}
	state := replication.Move{IsPending: true, Target: r.move.target, IsOptional: r.move.isOptional, Trial: r.move.trial}
	if state.Count = r.changes.moves.getCount(r.planner.Loop.Now()); !r.planner.IsDraining() {
		state.Count++
	}
	return state
}

// HandleAppointment forgets a target that is no longer a standby.
func (r *Room) HandleAppointment() {
	if r.move != nil && !slices.Contains(r.Standbys.ListLinks(), r.move.target) {
		r.move.target = nil
	}
}

// HandleRefusal aborts the move if link is its target.
func (r *Room) HandleRefusal(link *replication.Link) {
	if r.move != nil && r.move.target == link {
		r.abortMove()
	}
}

// Advance tells the target of a pending move to take over once it is ready, or aborts the move.
func (r *Room) Advance() {
	if r.move == nil {
		return
	}
	// The wait in this node's own restart queue is not held against a client.
	if r.move.target == nil && r.Media.HasQueuedRestart() {
		r.move.startTime = r.planner.Loop.Now()
	}
	age := r.planner.Loop.Now().Sub(r.move.startTime)
	if age > abortTimeout {
		r.abortMove()
		return
	}
	link := r.chooseCurrentTarget(age)
	// An isolated node may be unable to complete an appointment.
	if link == nil || (r.Standbys.IsAppointing() || r.Standbys.IsAwaitingFirst()) && !r.planner.Store.IsIsolated() {
		return
	}
	// A target whose reply is late may have taken over. A second takeover would make the clients rejoin.
	if r.move.isOptional && r.move.target != nil && link != r.move.target {
		return
	}
	if link != r.move.target && !link.HasHistory() && r.canAwaitHistory() {
		return
	}
	if link != r.move.target && age < protectionTimeout && !r.Media.IsReadyToMove(link) {
		return
	}
	if link != r.move.target && !r.isTargetAllowed(link) {
		if r.move.target == nil && r.chooseTarget(r.move) == nil {
			r.abortMove()
		}
		return
	}
	r.move.target = link
	link.SendChanges()
}

func (r *Room) abortMove() {
	r.endTrial(false)
	r.move = nil
	r.Roster.RunDeferred()
}

// canAwaitHistory reports whether a move may wait for the data messages to be copied to its target. A drain waits
// longer, and restarts the move's clock.
func (r *Room) canAwaitHistory() bool {
	now := r.planner.Loop.Now()
	if drain := r.planner.drain; drain != nil && now.Sub(drain.startTime) < drainTimeout/2 {
		r.move.startTime = now
	}
	return now.Sub(r.move.startTime) < protectionTimeout
}
