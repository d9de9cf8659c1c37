package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// replicationWindowBytes bounds the unacknowledged data messages to one peer, over all rooms.
	// A larger window copies histories faster over a long round trip, and delays the heartbeats behind it.
	replicationWindowBytes = 512 << 10
	// replicationChunkBytes is what one room sends before the next has its turn.
	replicationChunkBytes = 64 << 10
	// historyRescueDelay is the owner's silence after which a standby takes over although no client has
	// answered it, rather than let the room's data messages expire with its grant. It is below grantLifetime.
	historyRescueDelay = 2 * time.Second
)

// replicationWindow paces the data messages to one peer. Its rooms take turns.
type replicationWindow struct {
	node         *Node
	address      string
	unackedBytes int
	ramp         dataRamp
	waiting      []*standbyLink
	timer        *eventloop.Timer
}

func (n *Node) getReplicationWindow(address string) *replicationWindow {
	w := n.replicationWindows[address]
	if w == nil {
		w = &replicationWindow{node: n, address: address}
		w.timer = n.loop.NewTimer(w.serveWaiting)
		n.replicationWindows[address] = w
	}
	return w
}

func (w *replicationWindow) isOpen() bool {
	return w.unackedBytes < replicationWindowBytes && w.isRampOpen()
}

func (w *replicationWindow) isRampOpen() bool {
	return w.ramp.isOpen(w.node.loop.Now(), w.node.monitor.GetRoundTrip(w.address))
}

func (w *replicationWindow) serveWaiting() {
	for w.isOpen() && len(w.waiting) > 0 {
		link := w.waiting[0]
		w.waiting, link.data.isWaiting = w.waiting[1:], false
		if link.hasUnsentData() {
			link.sendChanges()
		}
	}
	if len(w.waiting) > 0 && !w.isRampOpen() {
		w.timer.SetAt(w.ramp.periodEndTime)
	}
}

// standbyData is the owner's progress in copying its data log to one standby.
type standbyData struct {
	// isPositionKnown means that the standby has answered the latest snapshot with the end of its log.
	isPositionKnown       bool
	sentIndex, ackedIndex uint64
	unacked               []dataChunk
	isWaiting             bool
	// isAdopted means that the standby's grant is from the previous owner, whose echoes waited for its acknowledgements.
	isAdopted bool
	// expiryTime is when the grant of a silent standby expires, on the monitor's running clock, or 0 if it answers.
	expiryTime eventloop.Time
	// isFenced means that the store has confirmed this node's ownership after expiryTime.
	isFencing, isFenced bool
	// hasExited means that the gateways that this node hears have confirmed the standby's exit, and isExitCertain that it has lost no other.
	hasExited, isExitCertain bool
}

type dataChunk struct {
	sequence, lastIndex uint64
	byteCount           int
}

func (l *standbyLink) hasUnsentData() bool {
	return l.data.isPositionKnown && l.data.sentIndex < l.room.data.getLastIndex()
}

// hasHistory reports whether the standby holds every delivered message.
func (l *standbyLink) hasHistory() bool {
	return len(l.room.data.entries) == 0 || l.data.ackedIndex >= l.room.data.deliveredIndex
}

func (l *standbyLink) scheduleData() {
	n := l.room.node
	if l.hasUnsentData() && !l.data.isWaiting {
		window := n.getReplicationWindow(l.Address)
		window.waiting, l.data.isWaiting = append(window.waiting, l), true
		window.timer.SetNoLaterThan(n.loop.Now())
	}
}

// releaseChunks returns the first count unacknowledged chunks to the peer's window.
func (l *standbyLink) releaseChunks(count int) {
	n := l.room.node
	for _, chunk := range l.data.unacked[:count] {
		window := n.getReplicationWindow(l.Address)
		window.unackedBytes -= chunk.byteCount
		window.timer.SetNoLaterThan(n.loop.Now())
	}
	l.data.unacked = l.data.unacked[count:]
}

// stopData ends the copy, until the standby has acknowledged another snapshot.
func (l *standbyLink) stopData() {
	l.releaseChunks(len(l.data.unacked))
	l.data.isPositionKnown = false
}

// takeData adds the next chunk of the log to message, if the peer's window allows. A snapshot has none.
func (l *standbyLink) takeData(message *wire.Replication) {
	log := &l.room.data
	if message.IsSnapshot {
		l.stopData()
		l.data.sentIndex, l.data.ackedIndex = log.baseIndex, 0
	}
	message.PreviousDataIndex, message.DeliveredDataIndex = l.data.sentIndex, log.deliveredIndex
	message.DataRetention = max(0, log.retentionEndTime.Sub(l.room.node.loop.Now()))
	if message.RequiredDataIndex = log.requiredIndex; !l.data.isAdopted {
		message.RequiredDataIndex = max(log.requiredIndex, log.inheritedIndex)
	}
	if !l.room.hasEarlierHistory() || log.inheritedGapIndex > log.deliveredIndex {
		message.InheritedSerial = log.ownerSerial
	} else {
		message.TakeoverSerial, message.TakeoverDataIndex = log.takeoverSerial, log.findLastIndexUpTo(log.takeoverSerial)
	}
	if !l.hasUnsentData() {
		return
	}
	if window := l.room.node.getReplicationWindow(l.Address); window.isOpen() {
		byteCount := 0
		for _, entry := range log.listAfter(l.data.sentIndex) {
			if byteCount >= replicationChunkBytes || !window.isRampOpen() {
				break
			}
			message.Data, l.data.sentIndex = append(message.Data, entry.message), entry.message.Index
			message.DataAges = append(message.DataAges, l.room.node.loop.Now().Sub(entry.time))
			message.DataAcceptanceTimes = append(message.DataAcceptanceTimes, entry.acceptanceTime)
			byteCount += getDataSize(&entry.message)
			window.ramp.sentBytes += getDataSize(&entry.message)
			l.markSender(&entry.message)
		}
		l.data.unacked = append(l.data.unacked, dataChunk{message.Sequence, l.data.sentIndex, byteCount})
		window.unackedBytes += byteCount
	}
	l.scheduleData()
}

// markSender makes the next replication carry the sequence of the sender of a pending message.
func (l *standbyLink) markSender(message *protocol.Data) {
	if message.Index > l.room.data.deliveredIndex && !isGapEntry(message) {
		l.changedIDs.Put(message.From, message.From)
		l.changeDueTime = 0
	}
}

// excludeUnsentData lowers each DataSequence in states, which is in ID order, below the member's pending messages
// that the standby lacks. After a takeover it would otherwise acknowledge their repeats, and never deliver them.
func (l *standbyLink) excludeUnsentData(states []wire.MemberState) {
	log := &l.room.data
	for _, entry := range log.listAfter(max(l.data.sentIndex, log.deliveredIndex)) {
		position, isFound := slices.BinarySearchFunc(states, entry.message.From, func(state wire.MemberState, id protocol.MemberID) int {
			return int(state.Record.ID) - int(id)
		})
		if isFound {
			states[position].DataSequence = min(states[position].DataSequence, entry.message.Sequence-1)
		}
	}
}

func (l *standbyLink) handleDataAck(ack *wire.ReplicationAck) {
	log := &l.room.data
	if !l.data.isPositionKnown && ack.Sequence >= l.snapshotSequence {
		if log.hasEntry(ack.DataIndex) {
			l.data.sentIndex = ack.DataIndex
		}
		l.data.isPositionKnown, l.data.ackedIndex = true, l.data.sentIndex
		for _, entry := range log.listPending() {
			l.markSender(&entry.message)
			l.timer.SetNoLaterThan(l.room.node.loop.Now())
		}
	}
	for len(l.data.unacked) > 0 && l.data.unacked[0].sequence <= ack.Sequence {
		l.data.ackedIndex = l.data.unacked[0].lastIndex
		l.releaseChunks(1)
	}
	l.room.deliverReplicatedData()
}

// mayTakeOver reports whether a standby that has failed could still become the owner. It can until its
// grant has expired, and a store write after that has shown that it did not claim the room in time.
func (l *standbyLink) mayTakeOver() bool {
	r, data := l.room, &l.data
	if data.isFenced || l.isDeclined || l.peer.Incarnation != 0 && l.peer.Incarnation != l.Incarnation {
		return false
	}
	now := r.node.monitor.GetRunningTime()
	if data.expiryTime == 0 {
		data.expiryTime = now.Add(grantLifetime - l.peer.GetDelay())
		r.recordRival(l.Epoch)
	}
	if !data.hasExited {
		data.hasExited, data.isExitCertain = r.node.verifyExit(l.peer)
	}
	// Resets can look like an exit, so that case is recorded in the store too.
	if expiryTime := data.expiryTime; (data.hasExited || now >= expiryTime) && !data.isFencing {
		data.isFencing = true
		r.runAfterOwnershipCheck(func() { data.isFencing, data.isFenced = false, data.expiryTime == expiryTime })
	}
	return !data.isExitCertain
}

// runAfterOwnershipCheck calls callback once a new store write has succeeded, and then delivers what that allows.
// A standby may have taken over without the store, and its later claim wins. The write therefore records a serial for checkFencedSerial.
func (r *room) runAfterOwnershipCheck(callback func()) {
	r.runAfterInheritance(func() {
		r.writer.StageFencedSerial(r.allocateSerial())
		for _, link := range r.standbys {
			if !link.hasFailed() {
				link.timer.SetNoLaterThan(r.node.loop.Now())
			}
		}
		r.writer.RunAfterCommit(func() {
			callback()
			r.deliverReplicatedData()
		})
	})
}

// deliverReplicatedData delivers the entries that every node with the right to take the room over holds.
func (r *room) deliverReplicatedData() {
	if r.isClosed {
		return
	}
	mayDeliver := r.advanceInheritance()
	if r.hasEarlierHistory() {
		r.resolveUnknownIndexes()
	}
	data, index, hasStandby := &r.data, r.data.getLastIndex(), false
	for _, link := range r.standbys {
		if !link.hasFailed() {
			link.data.expiryTime, link.data.isFenced, link.data.hasExited, link.data.isExitCertain, hasStandby = 0, false, false, false, true
			link.scheduleData()
		} else if !link.mayTakeOver() {
			continue
		}
		index = min(index, link.data.ackedIndex)
	}
	data.replacedStandbys = slices.DeleteFunc(data.replacedStandbys, func(link *standbyLink) bool { return !link.mayTakeOver() })
	for _, link := range data.replacedStandbys {
		index = min(index, link.data.ackedIndex)
	}
	if !mayDeliver || data.pendingFenceCount > 0 {
		return
	}
	// Without a standby's answer, only the store can keep a copy, and show that no other node has claimed the room.
	if !hasStandby && index > max(data.deliveredIndex, data.verifiedIndex) && len(r.node.registry.ListNodes()) > 1 {
		if !data.isVerifying && r.hasEarlierHistory() {
			r.storePendingData()
		}
		index = data.verifiedIndex
	}
	if index > data.deliveredIndex {
		r.deliverData(index)
	}
}

// fenceOutsiders stops the delivery until the header shows a node outside the replication, which may still take over, that it lacks messages.
func (r *room) fenceOutsiders() {
	r.data.pendingFenceCount++
	r.runAfterOwnershipCheck(func() { r.data.pendingFenceCount-- })
}

// applyData stores the data messages of a replication, after its members.
func (s *standbyRoom) applyData(message *wire.Replication) {
	now, previousIndex, deliveredIndex := s.node.loop.Now(), message.PreviousDataIndex, message.DeliveredDataIndex
	if deliveredIndex == 0 {
		// An owner that predates these fields puts its whole log into the snapshot, and delivers without reporting it.
		if message.IsSnapshot && len(message.Data) > 0 {
			s.data = newDataLog(message.Data[0].Index - 1)
		} else if message.IsSnapshot {
			s.data = newDataLog(message.LastSerial)
		}
		previousIndex = s.data.getLastIndex()
	}
	if message.IsSnapshot {
		s.data.removeThrough(previousIndex, s.members.ListValues())
	}
	if s.data.getLastIndex() <= message.TakeoverSerial {
		// A superseded owner has accepted these after the takeover. Their indexes are too low for the members who have joined since.
		s.data.takePending(max(message.TakeoverDataIndex, s.data.deliveredIndex))
	}
	// This precedes the merge, because DataAges dates the messages that arrive after their delivery.
	s.data.startRetention(now, deliveredIndex)
	s.data.mergeMessages(previousIndex, newEntries(message.Data, message.DataAges, message.DataAcceptanceTimes, now, s.ownerClock))
	if len(message.Data) > 0 && message.Data[len(message.Data)-1].Index > s.data.requiredIndex {
		// The owner's log has passed an earlier owner's requiredIndex, with or without that entry.
		s.data.requiredIndex = 0
	}
	s.data.requiredIndex = max(s.data.requiredIndex, message.RequiredDataIndex)
	if deliveredIndex == 0 {
		deliveredIndex = s.data.getLastIndex()
	}
	s.data.markDelivered(deliveredIndex)
	s.data.retentionEndTime = now.Add(message.DataRetention)
	s.data.ownerSerial = cmp.Or(message.InheritedSerial, message.LastSerial)
	if index := s.data.findExpiredIndex(now); index > s.data.baseIndex {
		s.data.removeThrough(index, s.members.ListValues())
	}
}

// isHistoryAtRisk reports whether the room's data messages would soon be discarded, after the given silence of the owner.
func (s *standbyRoom) isHistoryAtRisk(silence time.Duration) bool {
	if s.isSecond {
		silence -= 2 * successionDelay
	}
	return len(s.data.entries) > 0 && silence >= historyRescueDelay
}

// inheritData continues the log of the previous owner. The room's members and lastSerial are set.
func (r *room) inheritData(log dataLog) {
	r.data = roomData{dataLog: log, takeoverSerial: r.lastSerial}
	// The member states may be from the snapshot of an owner that lacked the log's last entries.
	r.raiseDataSequences(log.entries)
	if len(log.listPending()) > 0 && !log.isAwaitingRecovery() {
		r.data.inheritedIndex = log.getLastIndex()
	}
}

// raiseDataSequences records entries as accepted in the state of their senders.
func (r *room) raiseDataSequences(entries []dataEntry) {
	for _, entry := range entries {
		if sender := r.members.Get(entry.message.From); sender != nil {
			sender.state.DataSequence = max(sender.state.DataSequence, entry.message.Sequence)
		}
	}
}
