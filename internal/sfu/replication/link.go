package replication

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/protocol"
)

// secondStandbyInterval spaces the routine changes, which are estimates and packet indexes, for the
// standby of the second rank. A longer one saves CPU, and gives a double failure an older estimate.
const secondStandbyInterval = 5 * time.Second

// Link is the owner's side of the replication to one standby.
type Link struct {
	wire.Standby
	group *Group
	Peer  *liveness.Peer
	// ReplyTerm is the period in which the standby has answered every few heartbeats. The room's owner maintains it.
	ReplyTerm                 beacon.Term
	isDeclined, needsSnapshot bool
	// rank and assignedCount are the room's part of the peer's load.
	rank, assignedCount int
	// retirementTime is when its replacement was first requested, or 0.
	retirementTime eventloop.Time
	// paths holds the standby's latest report on each client.
	paths map[protocol.MemberID]*wire.StandbyPath

	sequence, ackedSequence, snapshotSequence uint64
	changedIDs                                sorted.Map[protocol.MemberID, protocol.MemberID]
	// changeDueTime is when changedIDs must be sent to a standby of the second rank.
	changeDueTime eventloop.Time
	// sentHeader is that of the latest roster.Delta.
	sentHeader   roster.Header
	sentSections *wire.SectionList
	unsentData   []protocol.Data
	waiters      []ackWaiter
	timer        *eventloop.Timer
}

type ackWaiter struct {
	sequence uint64
	callback func(isAcknowledged bool)
}

func (g *Group) newLink(standby wire.Standby) *Link {
	link := &Link{Standby: standby, group: g, needsSnapshot: true, paths: map[protocol.MemberID]*wire.StandbyPath{}}
	link.timer = g.config.Loop.NewTimer(link.sendChanges)
	return link
}

// IsLive reports whether the standby holds the room and answers.
func (l *Link) IsLive() bool { return l.ackedSequence > 0 && !l.hasFailed() }

func (l *Link) hasFailed() bool {
	return l.isDeclined || l.Peer.IsDown(StandbyTimeout) || l.Peer.Incarnation != 0 && l.Peer.Incarnation != l.Incarnation
}

// CanReach reports whether the standby has a checked path to the member's session, under any ICE generation.
func (l *Link) CanReach(member *wire.MemberState) bool {
	path := l.paths[member.Record.ID]
	return path != nil && path.IsChecked && path.Key.SessionID == member.Session.ID
}

// HasChecked reports whether that path is of the session's newest generation.
func (l *Link) HasChecked(member *wire.MemberState) bool {
	return l.CanReach(member) && l.paths[member.Record.ID].Generation == member.Session.ICE.Generation
}

// CanReachAny reports whether CanReach holds for some member.
func (l *Link) CanReachAny() bool {
	return slices.ContainsFunc(l.group.config.Room.ListMembers(), func(m *room.Member) bool {
		return l.CanReach(&m.State)
	})
}

// HandlePath takes the standby's report on a member's present session.
func (l *Link) HandlePath(path *wire.StandbyPath) { l.paths[path.Key.MemberID] = path }

func (l *Link) stop() {
	l.timer.Stop()
	l.setLoad(0, 0)
}

func (l *Link) release() {
	l.stop()
	message := &wire.Replication{Room: l.group.config.RoomName, Standby: l.Grant, IsReleased: true}
	l.group.config.Network.Send(l.Address, &wire.Envelope{Replication: message})
	l.releaseWaiters()
}

func (l *Link) releaseWaiters() {
	waiters := l.waiters
	l.waiters = nil
	for _, waiter := range waiters {
		waiter.callback(false)
	}
}

func (l *Link) setLoad(rank, count int) {
	l.group.config.Peers.addAssigned(l.rank, l.Address, -l.assignedCount)
	l.group.config.Peers.addAssigned(rank, l.Address, count)
	l.rank, l.assignedCount = rank, count
}

func (l *Link) markChanged(id protocol.MemberID, isUrgent bool) {
	l.changedIDs.Put(id, id)
	if isUrgent {
		l.changeDueTime = 0
		l.timer.SetNoLaterThan(l.group.config.Loop.Now())
	}
}

func (l *Link) sendChanges() {
	g, r := l.group, l.group.config.Room
	l.timer.Stop()
	if l.isDeclined || l.sequence > 0 && l.Peer.IsClosed {
		return
	}
	l.sequence++
	message := &wire.Replication{
		Room: g.config.RoomName, Owner: g.config.Owner, Standby: l.Grant, Sequence: l.sequence,
		IsSnapshot: l.needsSnapshot, RosterVersion: r.RosterVersion, ReservedCount: g.reservedCount, Data: l.unsentData,
		IsHandover: g.handoverTarget == l, IsDraining: g.isDraining, LastSerial: r.LastSerial,
	}
	for _, other := range g.Links {
		if other != l && !other.hasFailed() {
			message.OtherStandby = new(other.Standby)
		}
	}
	if l.needsSnapshot {
		l.needsSnapshot, l.snapshotSequence, message.Data = false, l.sequence, r.ListDataMessages()
		message.EndedCalls = r.EndedCalls.ListValues()
		for _, member := range r.ListMembers() {
			l.changedIDs.Put(member.State.Record.ID, member.State.Record.ID)
		}
	}
	if message.IsSnapshot || message.IsHandover || !message.IsSecond() || g.config.Loop.Now() >= l.changeDueTime {
		l.takeChanges(message)
	}
	l.takeRosterDelta(message)
	if message.IsSnapshot || l.sentSections != g.sections {
		message.Sections, l.sentSections = g.sections, g.sections
	}
	l.unsentData = nil
	message.IsAckOptional = l.ackedSequence > 0 && len(l.waiters) == 0
	g.config.Network.Send(l.Address, &wire.Envelope{Replication: message})
}

func (l *Link) takeChanges(message *wire.Replication) {
	for _, id := range l.changedIDs.ListValues() {
		if member := l.group.config.Room.GetMember(id); member != nil {
			member.Quality.UpdateDuration()
			message.Members = append(message.Members, member.State)
		} else {
			message.RemovedIDs = append(message.RemovedIDs, id)
			delete(l.paths, id)
			if call := l.group.config.Room.EndedCalls.Get(id); call.MemberID != 0 && !message.IsSnapshot {
				message.EndedCalls = append(message.EndedCalls, call)
			}
		}
	}
	l.changedIDs = sorted.Map[protocol.MemberID, protocol.MemberID]{}
	l.changeDueTime = l.group.config.Loop.Now().Add(secondStandbyInterval)
}

// HandleAck takes the standby's answer to a replication.
func (l *Link) HandleAck(ack *wire.ReplicationAck) {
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
		for len(l.waiters) > 0 && l.waiters[0].sequence <= ack.Sequence {
			callback := l.waiters[0].callback
			l.waiters = l.waiters[1:]
			callback(true)
		}
		if isFirst {
			l.group.config.HandleNewStandby()
		}
	}
}

// appendData queues a data message. While the connection is closed, a later snapshot carries it instead.
func (l *Link) appendData(message protocol.Data) {
	if l.isDeclined || l.Peer.IsClosed {
		l.needsSnapshot = true
		return
	}
	l.unsentData = append(l.unsentData, message)
}

// takeRosterDelta sets message.Roster to the committed state that the standby has not been sent.
func (l *Link) takeRosterDelta(message *wire.Replication) {
	config := &l.group.config
	if message.IsSnapshot {
		l.sentHeader = roster.Header{}
	}
	if writer := config.Room.Writer; writer != nil {
		message.Roster = writer.GetDelta(l.sentHeader)
		if message.Roster != nil {
			l.sentHeader = message.Roster.Header
		}
	} else if inherited := config.Archive.GetCopy(message.Room); inherited != nil && message.IsSnapshot {
		message.Roster = inherited.NewSnapshot(config.Loop.Now())
	}
}
