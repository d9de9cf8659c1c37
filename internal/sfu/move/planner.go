// Package move decides when a node hands its rooms to their standbys: in a drain, for capacity, towards their
// members' region, and when it suspects a fault of its own. It also decides when a working standby is replaced.
//
// Invariants:
//   - A room has at most one move, and its target is a standby that the committed header has named, and no pending
//     appointment drops.
//   - A room goes to the standby at which the fewest clients lose their media, and only if more would lose it here.
//   - A suspected fault of the node moves one room at first, and more only while the moved rooms recover.
//   - Every change that no fault or drain forces has a hold time, a cooldown for its room and a budget for the node.
//   - A move that has not completed within abortTimeout of its latest wait is aborted, and the room's joins proceed.
package move

import (
	"log/slog"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/internal/sfu/session"
	"github.com/curvato/steadycall/internal/sfu/storeaccess"
)

const (
	// abandonTimeout is how long a node that is isolated from the store keeps a call that no standby can take.
	// Its members then rejoin elsewhere.
	abandonTimeout = 10 * time.Second
)

// Config is the environment of a Planner.
type Config struct {
	Loop   *eventloop.Loop
	Logger *slog.Logger
	// Interval is the time between two calls of Planner.Advance.
	Interval time.Duration
	// Self is the node's record in Registry.
	Self      *registry.Node
	Registry  *registry.View
	Distances *placement.Distances
	Monitor   *liveness.Monitor
	Peers     *replication.Peers
	Store     *storeaccess.Access
	Archive   *generation.Archive
	MediaPath *detector.MediaPath
	Workers   *scheduler.Pool
	Restarts  *scheduler.RestartQueue[*session.Session]

	GetOccupancy      func() scheduler.Occupancy
	GetLoad           func() wire.Load
	GetResources      func() placement.Resources
	CountStandbyRooms func() int
	// IsUnserved reports that no gateway reaches the node, and IsRecovering that a burst of work may delay its replies.
	IsUnserved, IsRecovering, HasRecentTakeover, IsRegistered func() bool
	// RegisterSelf writes the node's record if Registry lacks it.
	RegisterSelf func()
}

// Planner has the moves of one node.
type Planner struct {
	Config
	rooms sorted.Map[string, *Room]
	drain *drain
	// budgetTime is when the optional changes so far will have been paid for.
	budgetTime eventloop.Time
	// reliefTime is when a room last started to move for reasonSaturatedWorker.
	reliefTime eventloop.Time
	// disturbanceTime is that of the latest takeover, stall or trouble with the store. isBusy is IsRecovering at the latest Advance.
	disturbanceTime eventloop.Time
	isBusy          bool
	trials          [wire.FaultCount]trialSeries
	// awaitedTrials is by room.
	awaitedTrials map[string]awaitedTrial
}

// NewPlanner returns a Planner without rooms.
func NewPlanner(config Config) *Planner {
	return &Planner{Config: config, awaitedTrials: map[string]awaitedTrial{}}
}

// IsDraining reports whether a drain has started. It stays true after the drain's end.
func (p *Planner) IsDraining() bool { return p.drain != nil }

// NeedsRegistration reports whether the registry must have the node's record. A drain ends that.
func (p *Planner) NeedsRegistration() bool {
	return p.drain == nil || !p.drain.isUnregistering && p.rooms.GetCount() > 0
}

// Advance starts the moves that the node's state calls for.
func (p *Planner) Advance() {
	p.observeNode()
	switch {
	case p.drain != nil:
		p.drain.advancePlan()
		p.drain.moveRooms()
	case p.Store.IsIsolated():
		p.giveUpRooms()
	case p.Monitor.IsStarved():
		p.shedRoom()
	default:
		p.relocateRooms()
		p.moveRoomsToMembers()
		p.moveExcessRoom()
		p.relieveWorker()
		p.replaceStandbys()
	}
}

// shedRoom starts to move one room of a starved node, whose pauses may be too short for a takeover.
func (p *Planner) shedRoom() {
	for _, r := range p.rooms.ListValues() {
		link := r.chooseTarget(&move{})
		if r.move != nil || link == nil || r.Media.HasJustMoved() {
			continue
		}
		// A standby that was unreliable earlier is still better than this node is now.
		if load := link.Peer.Load; !load.IsStalling && !load.IsMediaSilent && !load.IsRecovering && load.GetFreeCount() >= 0 {
			r.startMove()
			r.Advance()
			return
		}
	}
}

// giveUpRooms moves the rooms of an isolated node, which commits only through a peer.
func (p *Planner) giveUpRooms() {
	isOverdue := p.Store.GetIsolationAge() > abandonTimeout && !p.IsRefuted(wire.FaultStore)
	for _, r := range p.rooms.ListValues() {
		switch target := r.Standbys.GetMoveTarget(); {
		case r.move != nil:
		case target != nil && !target.Peer.Load.IsStoreUnreachable:
			r.StartTrial(wire.Trial{Fault: wire.FaultStore})
		case isOverdue && (target == nil || target.Peer.Load.IsStoreIsolated) || r.Media.GetMemberCount() == 0:
			r.Yield()
		}
	}
}
