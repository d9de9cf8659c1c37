package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// sequenceGapTimeout is how long a client without Data.FirstPending may take to fill a gap in its sequence.
	// A shorter one closes the connections of more clients whose repeats are only delayed.
	sequenceGapTimeout = 5 * time.Second
	// maxPendingDataBytes bounds a room's messages that wait for replication. It is
	// below maxDataLogBytes, so that none of them expires when all are delivered at once.
	maxPendingDataBytes = maxDataLogBytes / 2
	// The delays after which a sender reconnects, when its sequence is unknown and when maxPendingDataBytes is reached.
	sequenceRetryDelay = 50 * time.Millisecond
	backlogRetryDelay  = time.Second
)

// roomData is the owner's state for data messages. It orders a message, replicates it and then delivers it.
type roomData struct {
	dataLog
	// gapIndex is that of the latest gap entry that this node has added, or 0.
	gapIndex uint64
	// inheritedGapIndex is the one that ended the inheritance, or 0. A standby lacks the earlier history until it has that entry.
	inheritedGapIndex uint64
	// inheritance is nil once the log continues that of every earlier owner.
	inheritance *inheritance
	// silentHolders had not answered when the inheritance ended, at inheritanceEndTime. One of them may still echo.
	silentHolders      []roster.Grant
	inheritanceEndTime eventloop.Time
	// silentRecord has the Grants that the claim has loaded, and the other fields of the next write of the silentHolders.
	silentRecord roster.SilentHolders
	// silentGapVersion is the roster version at this owner's latest DataGap for silentHolders, or 0.
	silentGapVersion uint64
	// takeoverSerial precedes this node's own serials.
	takeoverSerial uint64
	// inheritedIndex is the last entry from the takeover, or 0. An earlier owner may have echoed it, although it is pending here.
	inheritedIndex uint64
	// backfill is nil unless the inheritance waits for entries from other nodes.
	backfill *backfill
	// hasUnknownIndexes means that an attachment waits for the inheritance, because its index is not in the log.
	hasUnknownIndexes bool
	// maxRivalIndex bounds the indexes that another owner can have delivered unnoticed. It is 0 if there was none since the last notice.
	maxRivalIndex uint64
	// pendingFenceCount counts the writes of fenceOutsiders that have not committed.
	pendingFenceCount int
	// storedIndex is the last index that has been sent to the store, and verifiedIndex the last that it had when it confirmed this node's ownership.
	storedIndex, verifiedIndex       uint64
	isVerifying, isDeletionScheduled bool
	// replacedStandbys may still take the room over. They have no part in its replication.
	replacedStandbys []*standbyLink
	waiters          []deliveryWaiter
}

type deliveryWaiter struct {
	index    uint64
	callback func()
}

// senderState is what an owner knows of a sender, apart from its replicated sequence.
type senderState struct {
	// gapTime is when a message without FirstPending first followed a gap, on the monitor's running clock, or 0.
	gapTime eventloop.Time
	// minAttempt, if it is not 0, is the lowest Attempt of a connection that was opened after restartSender.
	minAttempt uint32
	// isRestarted means that the next message is the first that this attachment of such a connection carries.
	isRestarted bool
	// initialSequence is that of the first message of the previous such attachment, or 0.
	initialSequence uint32
}

// handleData accepts the sender's next message. The echo is its acknowledgement.
func (m *member) handleData(message protocol.Data) {
	r, state := m.room, &m.state
	if !state.Record.Rights.CanSendData {
		m.sendError(protocol.ErrorForbidden, "the token does not have the data right")
		return
	}
	if r.data.backfill != nil {
		r.data.backfill.deferMessage(m, message)
		return
	}
	m.skipEchoedSequences(&message)
	hasFirstPending := message.FirstPending != 0
	message.From, message.FromIdentity, message.FromName = state.Record.ID, state.Record.Identity, state.Record.Name
	message.Index, message.FirstPending = 0, 0
	switch {
	case !state.IsDataSequenceKnown:
		m.restartSender()
	case message.Sequence <= state.DataSequence:
		m.acknowledgeRepeat(message)
	case message.Sequence != state.DataSequence+1:
		// A message after a gap is repeated, in order, after Joined.
		if m.sender.gapTime == 0 && !hasFirstPending {
			m.sender.gapTime = r.node.monitor.GetRunningTime()
		}
	case r.data.pendingBytes > maxPendingDataBytes:
		m.closeForRetry(backlogRetryDelay, fmt.Sprintf("over %d bytes of data messages wait for replication", maxPendingDataBytes))
	default:
		m.sender.gapTime, state.DataSequence, message.Index = 0, message.Sequence, r.allocateSerial()
		m.markChanged(true)
		r.appendData(message)
	}
}

// skipEchoedSequences passes the sequences that the sender will not repeat, because an earlier
// owner has echoed them. Only the sender knows those: a later message can overtake its repeats.
func (m *member) skipEchoedSequences(message *protocol.Data) {
	firstPending := min(message.FirstPending, message.Sequence)
	if firstPending == 0 && (m.isFirstOfConnection(message.Sequence) || message.Sequence == 1) {
		firstPending = message.Sequence
	}
	if m.sender.isRestarted {
		m.sender.isRestarted, m.sender.initialSequence = false, message.Sequence
	}
	if firstPending != 0 {
		m.state.DataSequence, m.state.IsDataSequenceKnown = max(m.state.DataSequence, firstPending-1), true
	}
}

// isFirstOfConnection reports whether sequence begins a connection that was opened after restartSender.
// An older gateway does not mark a reattachment, so two successive connections must then begin with the same sequence.
func (m *member) isFirstOfConnection(sequence uint32) bool {
	if !m.sender.isRestarted {
		return false
	}
	request := m.attachment.request
	return request.IsFirstAttachment || !request.IsReattachment && sequence == m.sender.initialSequence
}

// restartSender finds the first pending message of a client that does not name it: a new connection begins with that message.
func (m *member) restartSender() {
	m.sender.minAttempt = m.state.Attempt + 1
	m.closeForRetry(sequenceRetryDelay, "the owner cannot tell the next data.sequence; resume, and repeat the unacknowledged messages")
}

func (m *member) closeForRetry(delay time.Duration, cause string) {
	m.attachment.refuse(&protocol.Error{Code: protocol.ErrorUnavailable, Message: cause, RetryAfterMillis: delay.Milliseconds()})
}

func (m *member) checkDataGap() {
	if m.attachment != nil && m.sender.gapTime != 0 && m.room.node.monitor.GetRunningTime().Sub(m.sender.gapTime) >= sequenceGapTimeout {
		m.restartSender()
	}
}

// acknowledgeRepeat echoes an accepted message, unless the attachment receives it from the log.
func (m *member) acknowledgeRepeat(message protocol.Data) {
	log := &m.room.data
	if !slices.ContainsFunc(log.listAfter(m.attachment.data.startIndex), func(entry dataEntry) bool {
		return entry.message.From == message.From && entry.message.Sequence == message.Sequence
	}) {
		message.Index = 0
		m.send(protocol.ServerMessage{Data: &message})
	}
}

func (r *room) appendData(message protocol.Data) {
	now := r.node.loop.Now()
	r.data.appendEntry(dataEntry{message, now, wire.TimeRange{Earliest: now, Latest: now}})
	r.deliverReplicatedData()
}

// appendGapEntry tells every member that messages of another owner may be missing, unless such a notice is pending.
func (r *room) appendGapEntry() {
	if r.data.gapIndex <= r.data.deliveredIndex {
		r.data.gapIndex = r.allocateSerial()
		r.data.appendMessage(r.node.loop.Now(), newGapEntry(r.data.gapIndex))
	}
}

// recordRival notes that the holder of epoch may own the room, or have owned it, without this node's knowledge.
func (r *room) recordRival(epoch profile.Epoch) {
	r.data.maxRivalIndex = max(r.data.maxRivalIndex, uint64(epoch+1)<<serialBits+serialJump)
}

// markHistoryLost starts the log of a room that was claimed without one, before this node's own entries.
// The state of each member records the loss, and every snapshot carries that.
func (r *room) markHistoryLost() {
	index := uint64(r.key.Epoch) << serialBits
	r.data.baseIndex, r.data.deliveredIndex = index, index
	for _, m := range r.members.ListValues() {
		if m.state.DataIndex < index {
			m.state.LostDataIndex = index
		} else {
			m.startAtGap(index)
		}
	}
	r.restartDataCopies()
	r.sendDeliveredData()
}

// runAfterOwnData calls callback once the member's accepted messages are delivered.
func (m *member) runAfterOwnData(callback func()) {
	data := &m.room.data
	if b := data.backfill; b != nil && b.deferredSenders[m.state.Record.ID] {
		b.callbacks = append(b.callbacks, func() { m.runAfterOwnData(callback) })
	} else if slices.ContainsFunc(data.listPending(), func(entry dataEntry) bool { return entry.message.From == m.state.Record.ID }) {
		data.waiters = append(data.waiters, deliveryWaiter{data.getLastIndex(), callback})
	} else {
		callback()
	}
}

// deliverData releases the pending entries up to index to the clients.
func (r *room) deliverData(index uint64) {
	r.data.startRetention(r.node.loop.Now(), index)
	r.data.markDelivered(index)
	r.sendDeliveredData()
	for len(r.data.waiters) > 0 && r.data.waiters[0].index <= index {
		callback := r.data.waiters[0].callback
		r.data.waiters = r.data.waiters[1:]
		callback()
	}
	r.removeExpiredData()
}

// removeExpiredData keeps the entries that are still being copied to a standby. During a replay and for dataRetention after it, entries expire only by size.
func (r *room) removeExpiredData() {
	if len(r.data.entries) == 0 {
		return
	}
	now, readIndex := r.node.loop.Now(), r.data.deliveredIndex
	// The order of this iteration has no effect on the minimum.
	for a := range r.attachments {
		if a.member != nil {
			readIndex = min(readIndex, a.data.sentIndex)
		}
	}
	if unread := r.data.listAfter(readIndex); len(unread) > len(r.data.listPending()) && now.Sub(unread[0].time) >= minReplayAge {
		r.data.retentionEndTime = now.Add(dataRetention)
	}
	index := r.data.findExpiredIndex(now)
	for _, link := range r.standbys {
		if !link.hasFailed() {
			index = min(index, link.data.sentIndex)
		}
	}
	if index <= r.data.baseIndex {
		return
	}
	for _, entry := range r.data.entries {
		if entry.message.Index > index {
			break
		}
		// A sender that reads slowly loses the message's position, but not its acknowledgement.
		if sender := r.members.Get(entry.message.From); sender != nil && sender.attachment != nil && sender.attachment.data.sentIndex < entry.message.Index {
			entry.message.Index = 0
			sender.send(protocol.ServerMessage{Data: &entry.message})
		}
	}
	r.data.removeThrough(index, r.listMemberStates())
}

func (r *room) listMemberStates() (states []*wire.MemberState) {
	for _, m := range r.members.ListValues() {
		states = append(states, &m.state)
	}
	return states
}
