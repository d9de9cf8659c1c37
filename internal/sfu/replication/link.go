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
	// isPromoted means that it is meant to rank first, even if it is far.
	isPromoted bool
	// isUnready means that it ranks before an older standby, and leaves a takeover to that one until it has checked its paths.
	isUnready bool
	// paths holds the standby's latest report on each client.
	paths map[protocol.MemberID]*wire.StandbyPath
	// checkedCount counts those that are checked. It spares CanReachAnyClient a scan of a room whose clients have gone.
	checkedCount int

	ackedVersion                              uint64
	sequence, ackedSequence, snapshotSequence uint64
	changedIDs                                sorted.Map[protocol.MemberID, protocol.MemberID]
	// sampledIDs are the members whose call records have changed since they were sent.
	sampledIDs sorted.Map[protocol.MemberID, protocol.MemberID]
	// endedCalls go with the next changes.
	endedCalls []*calls.Call
	// changeDueTime is when changedIDs must be sent to a standby of the second rank.
	changeDueTime eventloop.Time
	rosterCursor  roster.DeltaCursor
	// unsentRoster is the rest of a delta that takes several pages, or nil.
	unsentRoster *roster.Delta
	// isTransferring means that the latest message, sent at sendTime, was partial. The routine changes wait in
	// deferredIDs meanwhile, so that the transfer ends on a connection that is slower than they occur.
	isTransferring bool
	sendTime       eventloop.Time
	deferredIDs    sorted.Map[protocol.MemberID, protocol.MemberID]
	// isWaiting means that the link has a turn in its peer's sendWindow.
	isWaiting bool
	data      copyProgress
	waiters   []ackWaiter
	timer     *eventloop.Timer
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

// isBeingDropped reports whether a pending appointment lacks the grant. That can commit even after the owner has
// handed the room over, and a new owner without a grant forwards for nobody.
func (l *Link) isBeingDropped() bool { return !slices.Contains(l.group.listStagedLinks(), l) }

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

// IsKnownTo reports whether the client of member has reached the standby, or has answered an offer that lists it.
func (l *Link) IsKnownTo(member *wire.MemberState) bool {
	return l.CanReach(member) || slices.Contains(member.Session.StandbyEpochs, l.Epoch) && member.Session.ICE.RemoteUsername != ""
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
	l.isWaiting = false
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
// While the peer's window is full, the content waits for this link's turn.
func (l *Link) SendChanges() {
	l.timer.Stop()
	window := l.group.peers.getWindow(l.Address)
	switch {
	case window.isOpen():
		l.sendPage(window.getPageBytes())
		window.runWaiting()
	case l.needsSnapshot || l.group.loop.Now().Sub(l.sendTime) >= detector.ReplicationInterval/2:
		// The standby must learn of a new owner at once, and its grant must not expire.
		l.sendPage(0)
	default:
		window.addWaiting(l)
	}
}

// sendPage sends one message with about maxBytes of content. A standby acknowledges only the last page of a transfer.
func (l *Link) sendPage(maxBytes int) {
	g := l.group
	if l.isDeclined || l.IsDropped() || l.sequence > 0 && l.Peer.IsClosed {
		return
	}
	l.sequence, l.sendTime = l.sequence+1, g.loop.Now()
	message, move := g.source.NewMessage(), g.source.GetMove()
	message.Standby, message.Sequence, message.IsSnapshot = l.Grant, l.sequence, l.needsSnapshot
	message.IsFirstRetiring = len(g.standbys) > 1 && g.standbys[0].IsRetiring()
	message.IsFirstUnready = len(g.standbys) > 1 && (g.standbys[0].isUnready || g.standbys[0].isCutOffFromSections())
	for _, other := range g.standbys {
		if other != l && !other.HasFailed() && !other.IsDropped() && (move.Target != l || !other.isBeingDropped()) {
			message.OtherStandby = new(other.Standby)
		}
	}
	if l.needsSnapshot {
		l.startSnapshot()
	}
	freeBytes := maxBytes
	isCurrent := (maxBytes > 0 || message.IsSnapshot) && l.takeRosterPage(message, &freeBytes)
	if move.Target == l || !message.IsSecond() || g.loop.Now() >= l.changeDueTime {
		isCurrent = l.takeChanges(message, &freeBytes) && isCurrent
	}
	message.IsPartial, l.isTransferring = !isCurrent, !isCurrent
	if message.IsHandover = move.Target == l && isCurrent; message.IsHandover {
		message.IsHandoverOptional, message.MoveCount, message.Trial = move.IsOptional, move.Count, move.Trial
	}
	message.IsAckOptional = message.IsPartial ||
		l.ackedSequence >= l.snapshotSequence && len(l.waiters) == 0 && l.ackedVersion >= message.RosterVersion
	l.sendMessage(message)
	window := g.peers.getWindow(l.Address)
	window.recordSent(maxBytes - freeBytes)
	if !isCurrent {
		window.addWaiting(l)
		return
	}
	for _, id := range l.deferredIDs.TakeFirst(l.deferredIDs.GetCount()) {
		l.changedIDs.Put(id, id)
	}
}

func (l *Link) startSnapshot() {
	g := l.group
	l.needsSnapshot, l.snapshotSequence, l.changeDueTime = false, l.sequence, 0
	l.rosterCursor, l.unsentRoster = roster.DeltaCursor{}, nil
	if g.listUndeliveredCalls != nil {
		l.endedCalls = append(l.endedCalls, g.listUndeliveredCalls()...)
	}
	for member := range g.source.IterateMembers() {
		l.changedIDs.Put(member.Record.ID, member.Record.ID)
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
