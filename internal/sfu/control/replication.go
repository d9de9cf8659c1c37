package control

import (
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// standbyLink is the owner's side of the replication to one standby.
type standbyLink struct {
	room                      *room
	grant                     roster.Grant
	zone                      string
	candidates                []mediaplane.Candidate
	peer                      *liveness.Peer
	isDeclined, needsSnapshot bool
	assignedCount             int

	sequence, ackedSequence, snapshotSequence uint64
	changedIDs                                sorted.Map[protocol.MemberID, protocol.MemberID]
	unsentData                                []protocol.Data
	waiters                                   []ackWaiter
	timer                                     *eventloop.Timer
}

type ackWaiter struct {
	sequence uint64
	callback func(isAcknowledged bool)
}

// hasLiveStandby reports whether the standby holds the room and answers.
func (r *room) hasLiveStandby() bool {
	return r.standby != nil && r.standby.ackedSequence > 0 && !r.standby.hasFailed()
}

func (l *standbyLink) hasFailed() bool {
	return l.isDeclined || l.peer.IsDown(standbyTimeout) || l.peer.Incarnation != l.grant.Incarnation
}

// checkStandby appoints a standby if the room needs one and a peer is available.
// A silent standby is kept while there is no other.
func (r *room) checkStandby() {
	current := r.standby
	if current != nil && current.hasFailed() {
		current.releaseWaiters()
	}
	isAdequate := current != nil && !current.hasFailed() && !current.peer.Load.IsDraining
	// A node that hears nobody must not revoke the grant that is about to replace it.
	isDeaf := current != nil && r.node.monitor.GetRunningTime().Sub(r.node.heardTime) > standbyTimeout/2
	if isAdequate || isDeaf || r.writer == nil || r.appointed != nil || r.participantCount == 0 {
		return
	}
	if chosen := r.node.peers.chooseStandby(); chosen != nil {
		r.appointStandby(chosen)
	}
}

// appointStandby commits a new grant. The previous standby is released only
// after that commit, so that it can still take over during a store outage.
func (r *room) appointStandby(chosen *registry.Node) {
	link := &standbyLink{
		room: r, grant: r.writer.StageStandby(chosen.Address, chosen.Incarnation),
		zone: chosen.Zone, candidates: chosen.Candidates, needsSnapshot: true,
	}
	link.timer = r.node.loop.NewTimer(link.sendChanges)
	r.appointed = link
	link.setAssignedCount(max(1, r.reservedCount))
	r.writer.AfterCommit(func() {
		if r.isClosed {
			return
		}
		if previous := r.standby; previous != nil {
			r.logger.Info("standby replaced", "previous", previous.grant.Address, "standby", link.grant.Address)
			r.grantExpiryTime = r.node.loop.Now().Add(grantLifetime)
			r.broadcast(r.members.ListValues(), protocol.ServerMessage{Revoke: &protocol.Revoke{Epoch: uint32(previous.grant.Epoch)}}, wire.Cursor{})
			// Pass any serial that the previous standby issued, in case it took over and died unnoticed.
			r.lastSerial = max(r.lastSerial, uint64(previous.grant.Epoch)<<serialBits|1<<(serialBits-1))
			r.standby = nil
			previous.release()
		}
		for _, member := range r.members.ListValues() {
			if member.session != nil {
				member.session.isStandbyChecked = false
			}
		}
		if r.move != nil {
			r.move.isSent = false
		}
		link.peer = r.node.monitor.Watch(link.grant.Address, standbyHeartbeatInterval, 0)
		r.standby, r.appointed = link, nil
		link.sendChanges()
	})
}

// dropStandby ends the replication of a room that closes.
func (r *room) dropStandby() {
	if r.appointed != nil {
		r.appointed.setAssignedCount(0)
	}
	if link := r.standby; link != nil {
		r.standby, link.waiters = nil, nil
		link.release()
	}
}

func (l *standbyLink) release() {
	l.timer.Stop()
	l.setAssignedCount(0)
	l.room.node.send(l.grant.Address, &wire.Envelope{Replication: &wire.Replication{Room: l.room.key.Name, Standby: l.grant, IsReleased: true}})
	l.releaseWaiters()
}

func (l *standbyLink) releaseWaiters() {
	waiters := l.waiters
	l.waiters = nil
	for _, waiter := range waiters {
		waiter.callback(false)
	}
}

func (l *standbyLink) setAssignedCount(count int) {
	l.room.node.peers.addAssigned(l.grant.Address, count-l.assignedCount)
	l.assignedCount = count
}

func (l *standbyLink) markChanged(id protocol.MemberID, isUrgent bool) {
	l.changedIDs.Put(id, id)
	if isUrgent {
		l.timer.SetNoLaterThan(l.room.node.loop.Now())
	}
}

// afterAck calls callback once the standby has the room's present state, or has failed.
func (l *standbyLink) afterAck(callback func(isAcknowledged bool)) {
	l.waiters = append(l.waiters, ackWaiter{l.sequence + 1, callback})
	l.timer.SetNoLaterThan(l.room.node.loop.Now())
}

func (l *standbyLink) sendChanges() {
	r := l.room
	l.timer.Stop()
	if l.isDeclined || l.sequence > 0 && l.peer.IsClosed {
		return
	}
	l.sequence++
	message := &wire.Replication{
		Room: r.key.Name, Owner: r.node.newGrant(r.key.Epoch), Standby: l.grant, Sequence: l.sequence,
		IsSnapshot: l.needsSnapshot, RosterVersion: r.rosterVersion, ReservedCount: r.reservedCount, Data: l.unsentData, Speakers: r.speakers.reported,
		IsDamped: r.node.loop.Now() < r.dampedUntil, IsHandover: r.move != nil && r.move.isSent,
	}
	if l.needsSnapshot {
		l.needsSnapshot, l.snapshotSequence, message.Data = false, l.sequence, r.data.listMessages()
		for _, member := range r.members.ListValues() {
			l.changedIDs.Put(member.state.Record.ID, member.state.Record.ID)
		}
	}
	for _, id := range l.changedIDs.ListValues() {
		if member := r.members.Get(id); member != nil {
			message.Members = append(message.Members, member.state)
		} else {
			message.RemovedIDs = append(message.RemovedIDs, id)
		}
	}
	l.changedIDs, l.unsentData = sorted.Map[protocol.MemberID, protocol.MemberID]{}, nil
	r.node.send(l.grant.Address, &wire.Envelope{Replication: message})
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
		for len(l.waiters) > 0 && l.waiters[0].sequence <= ack.Sequence {
			callback := l.waiters[0].callback
			l.waiters = l.waiters[1:]
			callback(true)
		}
		if isFirst {
			r.addStandbyToSessions()
		}
	}
}

func (r *room) addStandbyToSessions() {
	for _, member := range r.members.ListValues() {
		if member.session != nil {
			member.session.addStandby()
		}
	}
}

// appendData queues a data message. While the connection is closed, a later snapshot carries it instead.
func (l *standbyLink) appendData(message protocol.Data) {
	if l.peer.IsClosed {
		l.needsSnapshot = true
		return
	}
	l.unsentData = append(l.unsentData, message)
}
