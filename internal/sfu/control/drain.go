package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

const (
	drainTimeout = 2 * replication.PlanTimeout
	// protectionTimeout is how long a move waits for every client to be protected. The rest rejoin.
	protectionTimeout = replication.ProtectionTimeout
	// abortTimeout ends a move that has not completed, and lets its waiting joins proceed.
	abortTimeout = protectionTimeout + time.Second
	// eventFlushTimeout is how long a drain waits for the rooms' webhook events. The next owner delivers the rest, unless it has no webhooks or no outbox.
	eventFlushTimeout = 5 * time.Second
	// abandonTimeout is how long a node that is isolated from the store keeps a call that no standby can take.
	// Its members then rejoin elsewhere.
	abandonTimeout = 10 * time.Second
	// handoverOverlap is how long the old owner keeps forwarding audio for clients that have not moved yet.
	handoverOverlap = 300 * time.Millisecond
)

// move is a planned takeover of a room that this node owns.
type move struct {
	startTime eventloop.Time
	// target is the standby that has been told to take over, or nil.
	target *replication.Link
	// isOptional means that the move only serves to gain capacity, so a full target refuses it.
	isOptional bool
}

// shedRoom starts to move one room of a starved node, whose pauses may be too short for a takeover.
func (n *Node) shedRoom() {
	for _, r := range n.rooms.ListValues() {
		link := r.standbys.GetMoveTarget()
		if r.move != nil || link == nil {
			continue
		}
		// A standby that was unreliable earlier is still better than this node is now.
		if load := link.Peer.Load; !load.IsStalling && !load.IsMediaSilent && !load.IsRecovering && load.GetFreeCount() >= 0 {
			r.move = &move{startTime: n.loop.Now()}
			r.advanceMove()
			return
		}
	}
}

func (r *ownedRoom) advanceMove() {
	if r.move == nil {
		return
	}
	// The wait in this node's own restart queue is not held against a client.
	if r.move.target == nil && r.media.HasQueuedRestart() {
		r.move.startTime = r.node.loop.Now()
	}
	age := r.node.loop.Now().Sub(r.move.startTime)
	if age > abortTimeout {
		r.abortMove()
		return
	}
	link := r.standbys.GetMoveTarget()
	// An isolated node cannot complete an appointment.
	if link == nil || r.standbys.IsAppointing() && !r.node.store.IsIsolated() {
		return
	}
	if link != r.move.target && !link.HasHistory() && r.canAwaitHistory() {
		return
	}
	if link != r.move.target && age < protectionTimeout && !r.media.IsReadyToMove(link) {
		return
	}
	if r.move.target == nil && (r.isMovePostponed(link) || r.move.isOptional && r.isOptionalMovePostponed(link)) {
		r.abortMove()
		return
	}
	r.move.target = link
	link.SendChanges()
}

func (r *ownedRoom) abortMove() {
	r.move = nil
	r.roster.RunDeferred()
}

// canAwaitHistory reports whether a move may wait for the data messages to be copied to its target. A drain waits longer, and restarts the move's clock.
func (r *ownedRoom) canAwaitHistory() bool {
	now := r.node.loop.Now()
	if drain := r.node.drain; drain != nil && now.Sub(drain.startTime) < drainTimeout/2 {
		r.move.startTime = now
	}
	return now.Sub(r.move.startTime) < protectionTimeout
}

// drain is the state of a node that is giving up its rooms.
type drain struct {
	node      *Node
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
func (n *Node) Drain(done func()) {
	n.startDrain()
	if previous := n.drain; previous.isEnding {
		// The store may have lost data since the previous drain ended.
		n.drain = &drain{node: n, startTime: n.loop.Now(), callbacks: previous.callbacks}
		previous.callbacks = nil
	}
	n.drain.callbacks = append(n.drain.callbacks, done)
}

// getDrainTime returns when the drain started, or 0.
func (n *Node) getDrainTime() eventloop.Time {
	if n.drain == nil {
		return 0
	}
	return n.drain.startTime
}

func (n *Node) startDrain() {
	if n.drain == nil {
		n.logger.Info("drain started", "rooms", n.rooms.GetCount(), "standbyRooms", n.standbyRooms.GetCount())
		n.drain = &drain{node: n, startTime: n.loop.Now()}
		for _, peer := range n.monitor.ListPeers() {
			peer.SendHeartbeat()
		}
		// A session that connects before the next tick must know of the new term.
		for _, r := range n.rooms.ListValues() {
			r.media.UpdateBeaconProof()
		}
	}
}

func (d *drain) moveRooms() {
	n, now := d.node, d.node.loop.Now()
	hasTarget, hasUndeliveredEvents := n.peers.HasPossibleTarget(), false
	isFlushing := now.Sub(d.startTime) < eventFlushTimeout
	for _, r := range n.rooms.ListValues() {
		r.roster.GetOutbox().WriteProgress()
		hasUndeliveredEvents = hasUndeliveredEvents || !r.roster.GetOutbox().IsEmpty()
		if r.roster.IsEmpty() && r.roster.GetOutbox().IsEmpty() {
			r.releaseIfSettled()
		} else if target := r.standbys.GetMoveTarget(); d.plan.IsComplete() && r.move == nil && target != nil && !r.isMovePostponed(target) && (!isFlushing || !r.roster.GetOutbox().IsAdvancing()) {
			r.move = &move{startTime: now}
			r.advanceMove()
		}
	}
	// Owners replace a draining standby at their next heartbeat, if they have another peer.
	isStandbyNeeded := n.standbyRooms.GetCount() > 0 && now.Sub(d.startTime) < protectionTimeout
	if hasTarget && (n.rooms.GetCount() > 0 || isStandbyNeeded) || hasUndeliveredEvents && isFlushing {
		d.busyTime = now
	}
	isIdle := now.Sub(d.busyTime) > handoverOverlap+maintenanceInterval
	d.isEnding = d.isEnding || isIdle && d.checkCopiesStored() || d.isOverdue()
	// While a node that keeps running has a room, a gateway that starts must be able to find it.
	if d.mayRegisterAgain && n.rooms.GetCount() > 0 {
		d.mayRegisterAgain, d.isUnregistering = false, false
	}
	if d.isEnding && !d.isUnregistering && (n.rooms.GetCount() == 0 || len(d.callbacks) > 0) {
		d.isUnregistering = true
		d.unregisterNode()
	}
	n.registerSelf()
}

// needsRegistration reports whether the draining node must write its record again if the registry lacks it.
func (d *drain) needsRegistration() bool { return !d.isUnregistering && d.node.rooms.GetCount() > 0 }

// isOverdue reports whether only the time to unregister is left of drainTimeout.
func (d *drain) isOverdue() bool {
	return d.node.loop.Now().Sub(d.startTime) >= drainTimeout-time.Second
}

// checkCopiesStored reports whether the node may exit with its copies of rooms, and reads the store until it may.
// Only a reply shows whether the store has lost them. The peers of an isolated node would have reported a loss.
func (d *drain) checkCopiesStored() bool {
	n := d.node
	if n.store.NeedsReport() {
		d.hasReadStore = false
		return false
	}
	if d.hasReadStore || n.store.IsIsolated() || n.archive.IsEmpty() && n.rooms.GetCount() == 0 {
		return true
	}
	if !d.isReading {
		d.isReading = true
		n.store.ReadProbeKey(func(err error) { d.isReading, d.hasReadStore = false, err == nil })
	}
	return false
}

// unregisterNode ends the drain even if it fails, unless the store may need this node's copies. Gateways remove the record of a node that stays dead.
func (d *drain) unregisterNode() {
	n := d.node
	finish := func(_ store.Result, err error) {
		if err != nil && !d.isOverdue() {
			// The store has failed since the last read, which therefore no longer excludes a loss.
			if d.hasReadStore = false; !d.checkCopiesStored() {
				d.isEnding, d.isUnregistering = false, false
				return
			}
		}
		n.logger.Info("drain finished", "remainingRooms", n.rooms.GetCount())
		callbacks := d.callbacks
		d.callbacks, d.mayRegisterAgain = nil, len(callbacks) == 0
		for _, done := range callbacks {
			done()
		}
	}
	if n.isRegistered() {
		n.store.GetUnguarded().Execute(registry.NewDeactivationTransaction(n.registry.GetNode(n.self.Address)), finish)
	} else {
		finish(store.Result{}, nil)
	}
}

func (d *drain) advancePlan() {
	n := d.node
	needsProbe := d.plan.Advance(n.peers, replication.DrainState{
		Age: n.loop.Now().Sub(d.startTime), Interval: maintenanceInterval,
		IsUrgent:     n.monitor.IsStarved() || n.mediaPath.HasFault() || n.isUnserved(),
		RestartCount: n.restarts.GetCount(), RestartSpacing: n.restarts.GetSpacing(),
	})
	if needsProbe {
		n.store.ReadProbeKey(d.plan.HandleProbe)
	}
}

// countOtherDrains returns the participants that this node is about to get from draining owners other than the one at address.
func (n *Node) countOtherDrains(address string) (count int) {
	for _, watch := range n.ownerWatches.ListValues() {
		if !watch.peer.Load.IsDraining || watch.peer.Address == address {
			continue
		}
		for _, s := range watch.rooms.ListValues() {
			if status := s.replica.GetStatus(); status.IsSecond == status.IsFirstRetiring {
				count += status.ReservedCount
			}
		}
	}
	return count
}

// giveUpRooms moves the rooms of an isolated node, which can commit no join or leave.
func (n *Node) giveUpRooms() {
	isOverdue := n.store.GetIsolationAge() > abandonTimeout
	for _, r := range n.rooms.ListValues() {
		switch target := r.standbys.GetMoveTarget(); {
		case r.move != nil:
		case target != nil && !target.Peer.Load.IsStoreUnreachable:
			r.move = &move{startTime: n.loop.Now()}
			r.advanceMove()
		case isOverdue || r.media.GetMemberCount() == 0:
			r.yieldOwnership(roster.Grant{})
		}
	}
}
