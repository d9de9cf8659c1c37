package move

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

const (
	drainTimeout = 2 * replication.PlanTimeout
	// eventFlushTimeout is how long a drain waits for the rooms' webhook events. The next owner delivers the rest,
	// unless it has no webhooks or no outbox.
	eventFlushTimeout = 5 * time.Second
)

// drain is the state of a node that is giving up its rooms.
type drain struct {
	planner   *Planner
	startTime eventloop.Time
	// busyTime is when the node last had a room and somewhere to move it, or events to flush.
	busyTime                  eventloop.Time
	isEnding, isUnregistering bool
	isReading, hasReadStore   bool
	plan                      replication.DrainPlan
	callbacks                 []func()
	// mayRegisterAgain means that the node has unregistered and does not exit, so it can still take a room over.
	mayRegisterAgain bool
}

// Drain refuses new rooms, moves the live calls to other nodes, unregisters the
// node and calls done, after at most 20 s. The process may then exit.
func (p *Planner) Drain(done func()) {
	p.StartDrain()
	if previous := p.drain; previous.isEnding {
		// The store may have lost data since the previous drain ended.
		p.drain = &drain{planner: p, startTime: p.Loop.Now(), callbacks: previous.callbacks}
		previous.callbacks = nil
	}
	p.drain.callbacks = append(p.drain.callbacks, done)
}

// GetDrainTime returns when the drain started, or 0.
func (p *Planner) GetDrainTime() eventloop.Time {
	if p.drain == nil {
		return 0
	}
	return p.drain.startTime
}

// StartDrain is Drain for a process that keeps running.
func (p *Planner) StartDrain() {
	if p.drain == nil {
		p.Logger.Info("drain started", "rooms", p.rooms.GetCount(), "standbyRooms", p.CountStandbyRooms())
		p.drain = &drain{planner: p, startTime: p.Loop.Now()}
		for _, peer := range p.Monitor.ListPeers() {
			peer.SendHeartbeat()
		}
		// A session that connects before the next tick must know of the new term.
		for _, r := range p.rooms.ListValues() {
			r.Media.UpdateBeaconProof()
		}
	}
}

func (d *drain) moveRooms() {
	p, now := d.planner, d.planner.Loop.Now()
	hasTarget, hasUndeliveredEvents := p.Peers.HasPossibleTarget(), false
	isFlushing := now.Sub(d.startTime) < eventFlushTimeout
	for _, r := range p.rooms.ListValues() {
		r.Roster.GetOutbox().WriteProgress()
		hasUndeliveredEvents = hasUndeliveredEvents || !r.Roster.GetOutbox().IsEmpty()
		if r.Roster.IsEmpty() && r.Roster.GetOutbox().IsEmpty() {
			r.ReleaseIfSettled()
		} else if d.plan.IsComplete() && r.move == nil && r.chooseTarget(&move{}) != nil && (!isFlushing || !r.Roster.GetOutbox().IsAdvancing()) {
			r.startMove()
			r.Advance()
		}
	}
	// Owners replace a draining standby at their next heartbeat, if they have another peer.
	isStandbyNeeded := p.CountStandbyRooms() > 0 && now.Sub(d.startTime) < protectionTimeout
	if hasTarget && (p.rooms.GetCount() > 0 || isStandbyNeeded) || hasUndeliveredEvents && isFlushing {
		d.busyTime = now
	}
	isIdle := now.Sub(d.busyTime) > HandoverOverlap+p.Interval
	d.isEnding = d.isEnding || isIdle && d.checkCopiesStored() || d.isOverdue()
	// While a node that keeps running has a room, a gateway that starts must be able to find it.
	if d.mayRegisterAgain && p.rooms.GetCount() > 0 {
		d.mayRegisterAgain, d.isUnregistering = false, false
	}
	if d.isEnding && !d.isUnregistering && (p.rooms.GetCount() == 0 || len(d.callbacks) > 0) {
		d.isUnregistering = true
		d.unregisterNode()
	}
	p.RegisterSelf()
}

// isOverdue reports whether only the time to unregister is left of drainTimeout.
func (d *drain) isOverdue() bool {
	return d.planner.Loop.Now().Sub(d.startTime) >= drainTimeout-time.Second
}

// checkCopiesStored reports whether the node may exit with its copies of rooms, and reads the store until it may.
// Only a reply shows whether the store has lost them. The peers of an isolated node would have reported a loss.
func (d *drain) checkCopiesStored() bool {
	p := d.planner
	if p.Store.NeedsReport() {
		d.hasReadStore = false
		return false
	}
	if d.hasReadStore || p.Store.IsIsolated() || p.Archive.IsEmpty() && p.rooms.GetCount() == 0 {
		return true
	}
	if !d.isReading {
		d.isReading = true
		p.Store.ReadProbeKey(func(err error) { d.isReading, d.hasReadStore = false, err == nil })
	}
	return false
}

// unregisterNode ends the drain even if it fails, unless the store may need this node's copies. Gateways remove the
// record of a node that stays dead.
func (d *drain) unregisterNode() {
	p := d.planner
	finish := func(_ store.Result, err error) {
		if err != nil && !d.isOverdue() {
			// The store has failed since the last read, which therefore no longer excludes a loss.
			if d.hasReadStore = false; !d.checkCopiesStored() {
				d.isEnding, d.isUnregistering = false, false
				return
			}
		}
		p.Logger.Info("drain finished", "remainingRooms", p.rooms.GetCount())
		callbacks := d.callbacks
		d.callbacks, d.mayRegisterAgain = nil, len(callbacks) == 0
		for _, done := range callbacks {
			done()
		}
	}
	if p.IsRegistered() {
		p.Store.GetUnguarded().Execute(registry.NewDeactivationTransaction(p.Registry.GetNode(p.Self.Address)), finish)
	} else {
		finish(store.Result{}, nil)
	}
}

func (d *drain) advancePlan() {
	p := d.planner
	needsProbe := d.plan.Advance(p.Peers, replication.DrainState{
		Age: p.Loop.Now().Sub(d.startTime), Interval: p.Interval,
		IsUrgent:     p.Monitor.IsStarved() || p.MediaPath.HasFault() || p.IsUnserved(),
		RestartCount: p.Restarts.GetCount(), RestartSpacing: p.Restarts.GetSpacing(),
	})
	if needsProbe {
		p.Store.ReadProbeKey(d.plan.HandleProbe)
	}
}
