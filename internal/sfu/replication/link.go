package replication

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/calls"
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

// Link is the owner's side of the replication to one standby.
type Link struct {
	wire.Standby
	// Peer is nil until the grant has committed.
	Peer *liveness.Peer
	// InputTerm is the period in which the standby's messages have arrived. The caller maintains it.
	InputTerm beacon.Term

	group                     *Group
	isDeclined, needsSnapshot bool
	// rank and assignedCount are the room's part of the peer's load.
	rank, assignedCount int
	creationTime        eventloop.Time
	// retirementTime is when its replacement was first requested, or 0.
	retirementTime eventloop.Time
	// isFailedSuccessor means that it was to replace the first standby, and reached no client.
	isFailedSuccessor bool
	// paths holds the standby's latest report on each client.
	paths map[protocol.MemberID]*wire.StandbyPath
	// checkedCount counts those that are checked. It spares CanReachAnyClient a scan of a room whose clients have gone.
	checkedCount int

	ackedVersion                              uint64
	sequence, ackedSequence, snapshotSequence uint64
	changedIDs                                sorted.Map[protocol.MemberID, protocol.MemberID]
	// endedCalls go with the next changes.
	endedCalls []*calls.Call
	// changeDueTime is when changedIDs must be sent to a standby of the second rank.
	changeDueTime eventloop.Time
	rosterCursor  roster.DeltaCursor
	data          copyProgress
	waiters       []ackWaiter
	timer         *eventloop.Timer
}

type ackWaiter struct {
	sequence uint64
	callback func()
}

func (g *Group) newLink(standby wire.Standby) *Link {
	link := &Link{
		Standby: standby, group: g, creationTime: g.loop.Now(), needsSnapshot: true,
		paths: map[protocol.MemberID]*wire.StandbyPath{},
	}
	link.timer = g.loop.NewTimer(link.SendChanges)
	return link
}

// IsLive reports whether the standby holds the room and answers.
func (l *Link) IsLive() bool { return l.ackedSequence > 0 && !l.HasFailed() }

// HasFailed reports whether the standby has declined its grant, is silent, or has restarted.
func (l *Link) HasFailed() bool {
	return l.isDeclined || l.Peer.HasFailed(detector.StandbyTimeout) ||
		l.Peer.Incarnation != 0 && l.Peer.Incarnation != l.Incarnation
}

// hasExited reports whether the process that holds the grant has announced its exit.
func (l *Link) hasExited() bool {
	return l.Incarnation != 0 && l.group.peers.config.Monitor.GetExitedIncarnation(l.Address) == l.Incarnation
}

// IsDropped reports whether the committed header lacks the grant. Its exposure record covers no later roster version.
func (l *Link) IsDropped() bool {
	writer := l.group.source.GetWriter()
	return writer != nil && !writer.GetHeader().HasHolder(l.Grant)
}

// MarkDeclined ends the messages to the standby, which the next CheckStandbys drops.
func (l *Link) MarkDeclined() { l.isDeclined = true }

// IsRetiring reports whether the standby is being replaced.
func (l *Link) IsRetiring() bool { return l.retirementTime != 0 }

// GetAckedVersion returns the roster version of the standby's latest acknowledgement.
func (l *Link) GetAckedVersion() uint64 { return l.ackedVersion }

// HasPaths reports whether the standby has reported on any client.
func (l *Link) HasPaths() bool { return len(l.paths) > 0 }

// CanReach reports whether the standby has a checked path to the session of member, under any ICE generation.
func (l *Link) CanReach(member *wire.MemberState) bool {
	path := l.paths[member.Record.ID]
	return path != nil && path.IsChecked && path.Key.SessionID == member.Session.ID
}

// HasChecked reports whether that path is of the session's newest generation.
func (l *Link) HasChecked(member *wire.MemberState) bool {
	return l.CanReach(member) && l.paths[member.Record.ID].Generation == member.Session.ICE.Generation
}

// CanReachAnyClient reports whether CanReach holds for some member.
func (l *Link) CanReachAnyClient() bool { return l.checkedCount > 0 && l.group.hasMember(l.CanReach) }

// HandlePath takes the standby's report on a present session.
func (l *Link) HandlePath(path *wire.StandbyPath) {
	l.removePath(path.Key.MemberID)
	if l.paths[path.Key.MemberID] = path; path.IsChecked {
		l.checkedCount++
	}
}

func (l *Link) removePath(id protocol.MemberID) {
	if path := l.paths[id]; path != nil && path.IsChecked {
		l.checkedCount--
	}
	delete(l.paths, id)
}

func (l *Link) stop() {
	l.timer.Stop()
	l.data.isStopped = true
	l.setLoad(0, 0)
}

func (l *Link) release() {
	l.stop()
	l.sendMessage(&wire.Replication{Room: l.group.room, Standby: l.Grant, IsReleased: true})
	l.releaseWaiters()
}

func (l *Link) releaseWaiters() {
	waiters := l.waiters
	l.waiters = nil
	for _, waiter := range waiters {
		waiter.callback()
	}
}

func (l *Link) setLoad(rank, count int) {
	l.group.peers.addAssigned(l.rank, l.Address, -l.assignedCount)
	l.group.peers.addAssigned(rank, l.Address, count)
	l.rank, l.assignedCount = rank, count
}

func (l *Link) scheduleMessage() { l.timer.SetNoLaterThan(l.group.loop.Now()) }

func (l *Link) sendMessage(message *wire.Replication) {
	l.group.peers.config.Network.Send(l.Address, &wire.Envelope{Replication: message})
}

// SendChanges sends the next message. It tells the target of the Source's move to take over.
func (l *Link) SendChanges() {
	g := l.group
	l.timer.Stop()
	if l.isDeclined || l.IsDropped() || l.sequence > 0 && l.Peer.IsClosed {
		return
	}
	l.sequence++
	message, move := g.source.NewMessage(), g.source.GetMove()
	message.Standby, message.Sequence, message.IsSnapshot = l.Grant, l.sequence, l.needsSnapshot
	message.IsFirstRetiring = len(g.standbys) > 1 && g.standbys[0].IsRetiring()
	for _, other := range g.standbys {
		if other != l && !other.HasFailed() && !other.IsDropped() {
			message.OtherStandby = new(other.Standby)
		}
	}
	if l.needsSnapshot {
		l.needsSnapshot, l.snapshotSequence = false, l.sequence
		if g.listUndeliveredCalls != nil {
			l.endedCalls = append(l.endedCalls, g.listUndeliveredCalls()...)
		}
		for member := range g.source.IterateMembers() {
			l.changedIDs.Put(member.Record.ID, member.Record.ID)
		}
	}
	if message.IsSnapshot || move.Target == l || !message.IsSecond() || g.loop.Now() >= l.changeDueTime {
		l.takeChanges(message)
	}
	message.IsHandover = move.Target == l && !message.IsPartial
	message.IsHandoverOptional = message.IsHandover && move.IsOptional
	l.takeRosterDelta(message)
	message.IsAckOptional = message.IsPartial ||
		l.ackedSequence >= l.snapshotSequence && len(l.waiters) == 0 && l.ackedVersion >= message.RosterVersion
	l.sendMessage(message)
}

// takeChanges adds one step of changedIDs to message, and schedules the next. A standby acknowledges only the last.
func (l *Link) takeChanges(message *wire.Replication) {
	ids := l.changedIDs.TakeFirst(eventloop.StepSize)
	message.Members = slices.Grow(message.Members, len(ids))
	for _, id := range ids {
		if member := l.group.source.GetMember(id); member != nil {
			message.Members = append(message.Members, *member)
		} else {
			message.RemovedIDs = append(message.RemovedIDs, id)
			l.removePath(id)
		}
	}
	count := min(len(l.endedCalls), eventloop.StepSize)
	if message.EndedCalls, l.endedCalls = l.endedCalls[:count:count], l.endedCalls[count:]; len(l.endedCalls) == 0 {
		l.endedCalls = nil
	}
	l.changeDueTime = l.group.loop.Now().Add(secondStandbyInterval)
	if message.IsPartial = l.changedIDs.GetCount() > 0; message.IsPartial {
		l.changeDueTime = 0
		l.timer.SetAfter(eventloop.StepDelay)
	}
}

// takeRosterDelta sets message.Roster to the committed state that the standby has not been sent.
func (l *Link) takeRosterDelta(message *wire.Replication) {
	if message.IsSnapshot {
		l.rosterCursor = roster.DeltaCursor{}
	}
	if writer := l.group.source.GetWriter(); writer != nil {
		message.Roster = writer.TakeDelta(&l.rosterCursor)
	} else if inherited := l.group.peers.config.GetArchivedCopy(message.Room); inherited != nil && message.IsSnapshot {
		message.Roster = inherited.NewSnapshot()
	}
}

// AckResult is what an acknowledgement means to the caller.
type AckResult struct {
	// IsFirst means that the standby has just become live.
	IsFirst bool
	// IsHandoverRefused means that it has refused to take over, and has no later request.
	IsHandoverRefused bool
}

// HandleAck takes the standby's answer to a message.
func (l *Link) HandleAck(ack *wire.ReplicationAck) (result AckResult) {
	switch {
	case ack.IsDeclined:
		l.isDeclined = true
	case ack.NeedsSnapshot:
		if ack.Sequence >= l.snapshotSequence {
			l.needsSnapshot = true
			l.SendChanges()
		}
	default:
		result.IsFirst = l.ackedSequence == 0
		l.ackedSequence, l.ackedVersion = ack.Sequence, ack.RosterVersion
		l.scheduleCopy()
		for len(l.waiters) > 0 && l.waiters[0].sequence <= ack.Sequence {
			callback := l.waiters[0].callback
			l.waiters = l.waiters[1:]
			callback()
		}
		// The standby could still accept a repetition of the handover with a later sequence.
		result.IsHandoverRefused = ack.IsHandoverRefused && ack.Sequence == l.sequence
	}
	return result
}
