package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
)

const (
	// minFreeShare is the part of its capacity that a node must have free to receive a refused room. It exceeds
	// the noise of a measured capacity, on which rooms would otherwise circle among nodes that are all nearly full.
	minFreeShare = 0.3
)

func (r *ownedRoom) getMoveTarget() *replication.Link {
	return scheduler.ChooseMoveTarget(r.standbys)
}

// moveIfOutgrown moves a room that was refused a member, if its standby can hold it with space to grow.
func (r *ownedRoom) moveIfOutgrown() {
	link := r.getMoveTarget()
	if r.move != nil || link == nil {
		return
	}
	// The standby's free count has already set the room aside, as part of InheritedCount.
	if load := link.Peer.Load; !load.IsDegraded() && load.GetFreeCount() > max(2*r.participantCount, int(minFreeShare*float64(load.Capacity))) {
		r.move = &scheduler.Move{StartTime: r.node.loop.Now()}
	}
}

func (r *ownedRoom) advanceMove() {
	if r.move == nil {
		return
	}
	members := r.members.ListValues()
	isReady := func(link *replication.Link) bool {
		return !slices.ContainsFunc(members, func(m *member) bool { return !m.isReadyToMove(link) })
	}
	hasQueuedRestarts := slices.ContainsFunc(members, func(m *member) bool { return m.media.IsRestartQueued() })
	r.move.IsDrain = r.node.drain != nil
	isAborted := r.move.AdvanceHandover(r.node.loop.Now(), r.standbys, hasQueuedRestarts, isReady)
	if isAborted {
		r.move = nil
		r.RunDeferred()
	}
}

// drain is the state of a node that is giving up its rooms.
type drain struct {
	node *Node
	scheduler.Drain
	isEnding, isDrained bool
	callbacks           []func()
}

// Drain refuses new rooms, moves the live calls to other nodes, unregisters the
// node and calls done, after at most 20 s. The process may then exit.
func (n *Node) Drain(done func()) {
	if n.drain == nil {
		n.logger.Info("drain started", "rooms", n.rooms.GetCount(), "standbyRooms", n.standbyRooms.GetCount())
		n.drain = &drain{node: n, Drain: scheduler.Drain{StartTime: n.loop.Now()}}
		for _, peer := range n.monitor.ListPeers() {
			peer.SendHeartbeat()
		}
	}
	if n.drain.isDrained {
		done()
		return
	}
	n.drain.callbacks = append(n.drain.callbacks, done)
}

// endedRoomTimeout is how long a draining node tries to deliver an ended room's webhooks, or to move the room. It then
// releases the room, which passes the webhooks on without their quality records.
const endedRoomTimeout = 2 * time.Second

func (d *drain) moveRooms() {
	n, now := d.node, d.node.loop.Now()
	hasTarget := n.peers.HasPossibleTarget(n.store.hasRecentlyFailed())
	// The drain outlasts the release of an ended room, whose commit passes its webhooks on.
	hasEndedRoom := false
	for _, r := range n.rooms.ListValues() {
		hasEndedRoom = hasEndedRoom || r.IsEmpty()
		_, backlogAge := r.GetEventBacklog()
		isOverdue := min(backlogAge, now.Sub(d.StartTime)) >= endedRoomTimeout
		if r.IsEmpty() && (!r.HasUndeliveredEvents() || isOverdue) {
			r.release()
		} else if r.move == nil && r.getMoveTarget() != nil {
			r.move = &scheduler.Move{StartTime: now}
			r.advanceMove()
		}
	}
	isFinished := d.UpdateProgress(now, n.rooms.GetCount(), n.standbyRooms.GetCount(), hasTarget)
	if isFinished && !hasEndedRoom && !d.isEnding {
		d.isEnding = true
		n.passOnEndedRooms()
		d.unregisterNode()
	}
}

// unregisterNode tries once; gateways remove the record of a node that stays dead.
func (d *drain) unregisterNode() {
	n := d.node
	finish := func(store.Result, error) {
		n.logger.Info("drain finished", "remainingRooms", n.rooms.GetCount())
		d.isDrained = true
		for _, done := range d.callbacks {
			done()
		}
	}
	if n.isRegistered() {
		record := n.registry.GetNode(n.self.Address)
		n.store.Execute(registry.NewDepartureTransaction(record, true, n.loop.GetWallTime()), finish)
	} else {
		finish(store.Result{}, nil)
	}
}
