package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/protocol"
)

// secondStandbyInterval spaces the routine changes, which are estimates and packet indexes, for the
// standby of the second rank. A longer one saves CPU, and gives a double failure an older estimate.
const secondStandbyInterval = 5 * time.Second

// standbyLink is the owner's side of the replication to one standby.
type standbyLink struct {
	wire.Standby
	room                      *room
	peer                      *liveness.Peer
	isDeclined, needsSnapshot bool
	// rank and assignedCount are the room's part of the peer's load.
	rank, assignedCount int
	creationTime        eventloop.Time
	// retirementTime is when its replacement was first requested, or 0.
	retirementTime eventloop.Time
	// isFailedSuccessor means that it was to replace the first standby, and reached no client.
	isFailedSuccessor bool
	// inputTerm is the period in which the standby's messages have arrived.
	inputTerm beacon.Term
	// paths holds the standby's latest report on each client.
	paths map[protocol.MemberID]*wire.StandbyPath

	// ackedVersion is the roster version of the standby's latest acknowledgement.
	ackedVersion                              uint64
	sequence, ackedSequence, snapshotSequence uint64
	changedIDs                                sorted.Map[protocol.MemberID, protocol.MemberID]
	// changeDueTime is when changedIDs must be sent to a standby of the second rank.
	changeDueTime eventloop.Time
	rosterCursor  roster.DeltaCursor
	data          standbyData
	// isAdopted means that the standby's grant is from the previous owner.
	isAdopted bool
	waiters   []ackWaiter
	timer     *eventloop.Timer
}

type ackWaiter struct {
	sequence uint64
	callback func()
}

func (r *room) newStandbyLink(standby wire.Standby) *standbyLink {
	link := &standbyLink{Standby: standby, room: r, creationTime: r.node.loop.Now(), needsSnapshot: true, paths: map[protocol.MemberID]*wire.StandbyPath{}}
	link.timer = r.node.loop.NewTimer(link.sendChanges)
	return link
}

// isLive reports whether the standby holds the room and answers.
func (l *standbyLink) isLive() bool { return l.ackedSequence > 0 && !l.hasFailed() }

func (l *standbyLink) hasFailed() bool {
	return l.isDeclined || l.peer.IsDown(detector.StandbyTimeout) || l.peer.Incarnation != 0 && l.peer.Incarnation != l.Incarnation
}

// isDropped reports whether the committed header lacks the grant. Its exposure record covers no later roster version.
func (l *standbyLink) isDropped() bool {
	return l.room.writer != nil && !l.room.writer.GetHeader().HasHolder(l.Grant)
}

// canReach reports whether the standby has a checked path to the member's session, under any ICE generation.
func (l *standbyLink) canReach(m *member) bool {
	path := l.paths[m.state.Record.ID]
	return path != nil && path.IsChecked && path.Key.SessionID == m.state.Session.ID
}

// hasChecked reports whether that path is of the session's newest generation.
func (l *standbyLink) hasChecked(m *member) bool {
	return l.canReach(m) && l.paths[m.state.Record.ID].Generation == m.state.Session.ICE.Generation
}

func (l *standbyLink) handlePath(path *wire.StandbyPath) {
	if m := l.room.getSessionMember(path.Key); m != nil {
		l.paths[path.Key.MemberID] = path
		m.getSession().ReleaseNominationIfChecked()
	}
}

func (l *standbyLink) stop() {
	l.timer.Stop()
	l.data.isStopped = true
	l.setLoad(0, 0)
}

func (l *standbyLink) release() {
	l.stop()
	l.room.node.send(l.Address, &wire.Envelope{Replication: &wire.Replication{Room: l.room.key.Name, Standby: l.Grant, IsReleased: true}})
	l.releaseWaiters()
}

func (l *standbyLink) releaseWaiters() {
	waiters := l.waiters
	l.waiters = nil
	for _, waiter := range waiters {
		waiter.callback()
	}
}

func (l *standbyLink) setLoad(rank, count int) {
	l.room.node.peers.addAssigned(l.rank, l.Address, -l.assignedCount)
	l.room.node.peers.addAssigned(rank, l.Address, count)
	l.rank, l.assignedCount = rank, count
}

func (l *standbyLink) markChanged(id protocol.MemberID, isUrgent bool) {
	l.changedIDs.Put(id, id)
	if isUrgent {
		l.changeDueTime = 0
		l.timer.SetNoLaterThan(l.room.node.loop.Now())
	}
}

// runAfterReplication calls callback once each standby has the room's present state, or has
// failed. Callbacks run in the order of the calls.
func (r *room) runAfterReplication(callback func()) {
	pendingCount := 1
	finishOne := func() {
		if pendingCount--; pendingCount == 0 {
			callback()
		}
	}
	for _, link := range r.standbys {
		if !link.hasFailed() || len(link.waiters) > 0 {
			pendingCount++
			link.waiters = append(link.waiters, ackWaiter{link.sequence + 1, finishOne})
			link.timer.SetNoLaterThan(r.node.loop.Now())
		}
	}
	finishOne()
}

// runAfterReplicatedCommit is runAfterReplication for the staged state. A room that was claimed empty first appoints the standbys that this state needs.
func (r *room) runAfterReplicatedCommit(callback func()) {
	r.writer.RunAfterCommit(func() {
		if len(r.standbys) > 0 || r.isClosed {
			r.runAfterReplication(callback)
			return
		}
		r.checkStandbys()
		r.writer.RunAfterCommit(func() { r.runAfterReplication(callback) })
	})
}

func (r *room) sendReplication() {
	for _, link := range r.standbys {
		link.sendChanges()
	}
}

func (l *standbyLink) sendChanges() {
	r := l.room
	l.timer.Stop()
	if l.isDeclined || l.isDropped() || l.sequence > 0 && l.peer.IsClosed {
		return
	}
	l.sequence++
	message := &wire.Replication{
		Room: r.key.Name, Owner: r.node.newGrant(r.key.Epoch), Standby: l.Grant, Sequence: l.sequence,
		IsSnapshot: l.needsSnapshot, RosterVersion: r.rosterVersion, ReservedCount: r.reservedCount, HintLifetime: r.getHintLifetime(),
		IsDamped: r.node.loop.Now() < r.dampedUntil, IsHandover: r.move != nil && r.move.target == l,
		IsDraining: r.node.drain != nil, LastSerial: r.lastSerial, SendTime: int64(r.node.loop.Now()), Data: r.getDataStatus(),
	}
	message.IsFirstRetiring = len(r.standbys) > 1 && r.standbys[0].retirementTime != 0
	message.IsHandoverOptional = message.IsHandover && r.move.isOptional
	for _, other := range r.standbys {
		if other != l && !other.hasFailed() && !other.isDropped() {
			message.OtherStandby = new(other.Standby)
		}
	}
	if l.needsSnapshot {
		l.needsSnapshot, l.snapshotSequence = false, l.sequence
		for _, member := range r.members.ListValues() {
			l.changedIDs.Put(member.state.Record.ID, member.state.Record.ID)
		}
	}
	if message.IsSnapshot || message.IsHandover || !message.IsSecond() || r.node.loop.Now() >= l.changeDueTime {
		l.takeChanges(message)
	}
	l.takeRosterDelta(message)
	message.IsAckOptional = l.ackedSequence >= l.snapshotSequence && len(l.waiters) == 0 && l.ackedVersion >= r.rosterVersion
	r.node.send(l.Address, &wire.Envelope{Replication: message})
}

func (l *standbyLink) takeChanges(message *wire.Replication) {
	for _, id := range l.changedIDs.ListValues() {
		if member := l.room.members.Get(id); member != nil {
			message.Members = append(message.Members, member.state)
		} else {
			message.RemovedIDs = append(message.RemovedIDs, id)
			delete(l.paths, id)
		}
	}
	l.changedIDs = sorted.Map[protocol.MemberID, protocol.MemberID]{}
	l.changeDueTime = l.room.node.loop.Now().Add(secondStandbyInterval)
}

func (l *standbyLink) handleAck(ack *wire.ReplicationAck) {
	r := l.room
	switch {
	case ack.IsDeclined:
		l.isDeclined = true
	case ack.NeedsSnapshot:
		if ack.Sequence >= l.snapshotSequence {
			l.needsSnapshot = true
			l.sendChanges()
		}
	default:
		isFirst := l.ackedSequence == 0
		l.ackedSequence = ack.Sequence
		l.handleVersionAck(ack.RosterVersion)
		l.scheduleCopy()
		for len(l.waiters) > 0 && l.waiters[0].sequence <= ack.Sequence {
			callback := l.waiters[0].callback
			l.waiters = l.waiters[1:]
			callback()
		}
		if isFirst {
			r.addStandbysToSessions()
		}
		// The standby could still accept a repetition of the handover with a later sequence.
		if ack.IsHandoverRefused && ack.Sequence == l.sequence && r.move != nil && r.move.target == l {
			r.abortMove()
		}
	}
}

func (r *room) addStandbysToSessions() {
	for _, member := range r.members.ListValues() {
		if member.getSession() != nil {
			member.getSession().AddStandbys()
		}
	}
}
