package scheduler

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

const (
	// protectionTimeout is how long a move waits for every client to be protected. The rest rejoin.
	protectionTimeout = 3 * time.Second
	// abortTimeout ends a move that has not completed, and lets its waiting joins proceed.
	abortTimeout = protectionTimeout + time.Second
	// HandoverOverlap is how long the old owner keeps forwarding for clients that have not moved yet.
	HandoverOverlap = 300 * time.Millisecond
	// drainTimeout leaves one of a drain's 20 s for unregistering the node.
	drainTimeout = 19 * time.Second
)

// Move is a planned takeover of a room that this node owns.
type Move struct {
	StartTime eventloop.Time
	IsDrain   bool
	// IsEligible, if it is set, selects the target instead of ChooseMoveTarget.
	IsEligible func(*replication.Link) bool
}

// IsMoveTarget reports whether the standby could take its room and keep it.
func IsMoveTarget(link *replication.Link) bool {
	return link.IsLive() && !link.Peer.Load.IsDraining && !link.Peer.IsDown(detector.MinTimeout)
}

// ChooseMoveTarget returns the first such standby, or nil. It prefers one outside quarantine,
// which need not move the room again, and then one that reaches a client.
func ChooseMoveTarget(standbys *replication.Group) *replication.Link {
	isReaching := func(link *replication.Link) bool { return IsMoveTarget(link) && link.CanReachAny() }
	isHealthy := func(link *replication.Link) bool { return IsMoveTarget(link) && link.Peer.Load.Quarantine == "" }
	return cmp.Or(
		standbys.FindLink(func(link *replication.Link) bool { return isHealthy(link) && isReaching(link) }),
		standbys.FindLink(isHealthy), standbys.FindLink(isReaching), standbys.FindLink(IsMoveTarget),
	)
}

// AdvanceHandover tells the first possible standby to take over, once isReady holds for it or the wait has timed out.
// hasQueuedRestarts means that the node's own pacing delays that, which is not held against the clients.
func (m *Move) AdvanceHandover(
	now eventloop.Time, standbys *replication.Group, hasQueuedRestarts bool, isReady func(*replication.Link) bool,
) (isAborted bool) {
	if hasQueuedRestarts && standbys.GetHandoverTarget() == nil {
		m.StartTime = now
	}
	age := now.Sub(m.StartTime)
	if age > abortTimeout {
		standbys.CancelHandover()
		return true
	}
	target := ChooseMoveTarget(standbys)
	if m.IsEligible != nil {
		target = standbys.FindLink(m.IsEligible)
	}
	if target != nil && (target == standbys.GetHandoverTarget() || age >= protectionTimeout || isReady(target)) {
		standbys.RequestHandover(target, m.IsDrain)
	}
	return false
}

// Drain decides when a node that is giving up its rooms may exit.
type Drain struct {
	StartTime eventloop.Time
	// busyTime is when the node last had a room and somewhere to move it.
	busyTime eventloop.Time
}

// UpdateProgress takes the node's remaining rooms, and whether any peer could take one.
func (d *Drain) UpdateProgress(now eventloop.Time, ownedCount, standbyCount int, hasTarget bool) (isFinished bool) {
	// Owners replace a draining standby at their next heartbeat, if they have another peer.
	isStandbyNeeded := standbyCount > 0 && now.Sub(d.StartTime) < protectionTimeout
	if hasTarget && (ownedCount > 0 || isStandbyNeeded) {
		d.busyTime = now
	}
	return now.Sub(d.busyTime) > HandoverOverlap+MaintenanceInterval || now.Sub(d.StartTime) >= drainTimeout
}
