package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// attachmentData is one client's position in its room's data log. Each client reads the log at its own pace.
type attachmentData struct {
	// startIndex is the position at which the client attached, and sentIndex the present one.
	startIndex, sentIndex uint64
	// unconfirmedBytes have been sent to the gateway, which has not reported them as written to the client.
	unconfirmedBytes int
	// unknownIndex is the index with which the client attached if the log lacks it, until resolveUnknownIndex, and otherwise 0.
	unknownIndex uint64
	isWaiting    bool
}

// gatewayData paces the data messages to one gateway, over all rooms.
type gatewayData struct {
	// sendsReceipts is false for a gateway that predates DataReceipt. No window applies to it.
	sendsReceipts   bool
	unconfirmedCost int
	ramp            dataRamp
	isRampAwaited   bool
	// waiting holds the attachments that may have a message to receive, in the order of their turns.
	waiting []*attachment
	// exitChecks holds, by the address of a node, this gateway's verdicts on it.
	exitChecks map[string]exitCheck
}

// startData sets the positions from which the member's new attachment sends and receives.
func (m *member) startData() {
	r, a := m.room, m.attachment
	m.sender = senderState{isRestarted: m.sender.minAttempt != 0 && a.request.Attempt >= m.sender.minAttempt, initialSequence: m.sender.initialSequence}
	a.link.data.sendsReceipts = a.request.SendsDataReceipts
	index := a.request.Cursor.DataIndex
	if index > m.state.DataIndex && !r.data.isKnownIndex(index) {
		a.data.unknownIndex, r.data.hasUnknownIndexes = index, true
		index = r.data.deliveredIndex
	}
	a.setDataPosition(index)
}

func (a *attachment) setDataPosition(index uint64) {
	index = max(index, a.member.state.DataIndex)
	a.data.startIndex, a.data.sentIndex = index, index
}

// resolveUnknownIndexes continues the attachments whose index was not in the log, once no earlier owner's messages are awaited.
func (r *room) resolveUnknownIndexes() {
	if !r.data.hasUnknownIndexes {
		return
	}
	r.data.hasUnknownIndexes = false
	for _, m := range r.members.ListValues() {
		if a := m.attachment; a != nil && a.data.unknownIndex != 0 {
			a.resolveUnknownIndex()
		}
	}
	r.sendDeliveredData()
}

// resolveUnknownIndex reports a loss if the log still lacks the client's index. The index is the client's own claim,
// so the other members are told only if another owner can have issued it, and only once for each such owner.
func (a *attachment) resolveUnknownIndex() {
	data, index := &a.room.data, a.data.unknownIndex
	a.data.unknownIndex = 0
	if index <= a.member.state.DataIndex || data.isKnownIndex(index) {
		a.setDataPosition(index)
		return
	}
	a.room.logger.Info("a client has a data index that the room lacks", "member", a.member.state.Record.ID, "index", index)
	if index <= data.maxRivalIndex {
		data.maxRivalIndex = 0
		a.room.appendGapEntry()
	}
	// The client has received no entry of this owner since it attached, although index may exceed theirs.
	maxReceivedIndex := max(a.data.sentIndex, data.requiredIndex, data.inheritedIndex)
	if data.gapIndex <= data.deliveredIndex {
		index = min(index, data.deliveredIndex)
	} else if index = min(index, data.gapIndex-1); data.findLastIndexUpTo(index) <= maxReceivedIndex {
		a.setDataPosition(index)
		return
	}
	// The notice precedes those entries, because they may repeat messages that the other owner has delivered.
	a.setDataPosition(min(index, maxReceivedIndex))
	a.link.sendData(new(newGapEntry(a.data.sentIndex)), a)
}

func (l *gatewayLink) isDataWindowOpen() bool {
	return !l.data.sendsReceipts || l.data.unconfirmedCost < wire.LinkDataWindow
}

// isRampOpen assumes that the gateway is as distant as the most distant peer.
func (l *gatewayLink) isRampOpen() bool {
	return l.data.ramp.isOpen(l.node.loop.Now(), l.node.monitor.GetMaxRoundTrip())
}

func (a *attachment) isDataWindowOpen() bool {
	return !a.isClosed && (!a.link.data.sendsReceipts || a.data.unconfirmedBytes < wire.AttachmentDataWindow)
}

// findNextData returns the next delivered entry for the client, a gap entry in place of those that have expired, or nil.
func (a *attachment) findNextData() *protocol.Data {
	state, log := &a.member.state, &a.room.data
	// Only the previous owner knows which entries precede the join of a member that was loaded from the store.
	if a.data.unknownIndex != 0 || log.backfill != nil || a.member.joinTime != 0 && !a.room.hasEarlierHistory() && a.room.isLackingHistory() {
		return nil
	}
	if a.data.sentIndex < state.LostDataIndex {
		return new(newGapEntry(state.LostDataIndex))
	}
	entries := log.listAfter(a.data.sentIndex)
	for position := 0; position < len(entries) && entries[position].message.Index <= log.deliveredIndex; position++ {
		message := &entries[position].message
		if isRecipient(state, message) {
			return message
		}
		a.data.sentIndex = message.Index
	}
	return nil
}

func (a *attachment) queueForData() {
	if !a.data.isWaiting {
		a.link.data.waiting, a.data.isWaiting = append(a.link.data.waiting, a), true
	}
}

// replayData sends the delivered messages that the client has missed, as the windows allow.
func (m *member) replayData() {
	if m.attachment.data.unknownIndex != 0 {
		m.room.deliverReplicatedData()
	}
	m.attachment.queueForData()
	m.attachment.link.sendWaitingData()
}

func (r *room) sendDeliveredData() {
	var links []*gatewayLink
	for _, m := range r.members.ListValues() {
		if a := m.attachment; a != nil {
			a.queueForData()
			if !slices.Contains(links, a.link) {
				links = append(links, a.link)
			}
		}
	}
	for _, link := range links {
		link.sendWaitingData()
	}
}

// sendWaitingData serves the waiting attachments in rounds of one message each. Those that need the same message share a Delivery.
func (l *gatewayLink) sendWaitingData() {
	type groupKey struct {
		room  *room
		index uint64
	}
	type group struct {
		message    *protocol.Data
		recipients []*attachment
	}
	for len(l.data.waiting) > 0 && l.isDataWindowOpen() && l.isRampOpen() {
		var groups []group
		positions := map[groupKey]int{}
		for _, a := range l.data.waiting {
			if a.data.isWaiting = false; !a.isDataWindowOpen() {
				continue
			}
			if message := a.findNextData(); message != nil {
				key := groupKey{a.room, message.Index}
				if _, isFound := positions[key]; !isFound {
					positions[key], groups = len(groups), append(groups, group{message: message})
				}
				groups[positions[key]].recipients = append(groups[positions[key]].recipients, a)
			}
		}
		l.data.waiting = nil
		sentCount := 0
		for ; sentCount < len(groups) && l.isDataWindowOpen() && l.isRampOpen(); sentCount++ {
			l.sendData(groups[sentCount].message, groups[sentCount].recipients...)
		}
		for _, next := range slices.Concat(groups[sentCount:], groups[:sentCount]) {
			for _, a := range next.recipients {
				a.queueForData()
			}
		}
	}
	if len(l.data.waiting) > 0 && !l.isRampOpen() && !l.data.isRampAwaited {
		l.data.isRampAwaited = true
		l.node.loop.RunAfter(l.data.ramp.periodEndTime.Sub(l.node.loop.Now()), func() {
			l.data.isRampAwaited = false
			l.sendWaitingData()
		})
	}
}

func (l *gatewayLink) sendData(data *protocol.Data, recipients ...*attachment) {
	message := protocol.ServerMessage{Data: data}
	if isGapEntry(data) {
		message = protocol.ServerMessage{DataGap: &protocol.DataGap{Index: data.Index}}
	}
	delivery := &wire.Delivery{Payload: message.Encode(), Cursor: wire.Cursor{DataIndex: data.Index}, RoomDataBytes: recipients[0].room.data.totalBytes}
	for _, a := range recipients {
		delivery.AttachmentIDs = append(delivery.AttachmentIDs, a.request.AttachmentID)
		a.data.sentIndex = data.Index
		a.data.unconfirmedBytes += len(delivery.Payload)
	}
	l.data.unconfirmedCost += delivery.GetCost()
	l.data.ramp.sentBytes += len(delivery.Payload)
	l.node.send(l.address, &wire.Envelope{Delivery: delivery})
}

// handleDataReceipt may get counts that include an earlier link or attachment, so no window exceeds its size.
func (l *gatewayLink) handleDataReceipt(receipt *wire.DataReceipt) {
	l.data.unconfirmedCost = max(0, l.data.unconfirmedCost-receipt.Cost)
	for _, written := range receipt.Written {
		if a := l.attachments.Get(written.AttachmentID); a != nil && a.member != nil {
			a.data.unconfirmedBytes = max(0, a.data.unconfirmedBytes-written.ByteCount)
			a.queueForData()
		}
	}
	l.sendWaitingData()
}

// findLastMessages returns the index of each sender's last message among those that fit the attachment's window.
func (a *attachment) findLastMessages() map[protocol.MemberID]uint64 {
	indexes, byteCount := map[protocol.MemberID]uint64{}, 0
	for _, entry := range a.room.data.listAfter(a.data.sentIndex) {
		if byteCount += getDataSize(&entry.message); byteCount > wire.AttachmentDataWindow {
			break
		}
		indexes[entry.message.From] = entry.message.Index
	}
	return indexes
}

// sendChangesAfterData sends changes, and puts each member's messages before its leave.
// The roster never waits for a window, so a client that is far behind gets the leave first.
func (a *attachment) sendChangesAfterData(changes []roster.Change) {
	if len(changes) == 0 {
		return
	}
	lastIndexes, start := a.findLastMessages(), 0
	for position := range changes {
		lastIndex := lastIndexes[changes[position].Record.ID]
		if changes[position].Kind != protocol.ChangeLeave || lastIndex <= a.data.sentIndex {
			continue
		}
		a.sendChanges(changes[start:position])
		start = position
		for a.isDataWindowOpen() && a.link.isDataWindowOpen() {
			message := a.findNextData()
			if message == nil || message.Index > lastIndex {
				break
			}
			a.link.sendData(message, a)
		}
	}
	a.sendChanges(changes[start:])
}
