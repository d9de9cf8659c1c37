package control

import (
	"cmp"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// An owner without a standby copies each message to the store before it echoes. A successor reads them if that owner is gone.

// storePendingData writes the next chunk of the pending entries, and then the header, whose commit shows that no other node has claimed the room.
func (r *room) storePendingData() {
	n, data := r.node, &r.data
	var messages []roster.StoredMessage
	byteCount, members := 0, r.members.ListValues()
	for _, entry := range data.listAfter(max(data.deliveredIndex, data.verifiedIndex)) {
		if byteCount >= replicationChunkBytes {
			break
		}
		stored := roster.StoredMessage{Data: entry.message}
		for _, m := range members {
			if m.state.DataIndex < entry.message.Index {
				stored.LastMemberID = m.state.Record.ID
			}
		}
		messages, byteCount = append(messages, stored), byteCount+getDataSize(&entry.message)
	}
	lastIndex := messages[len(messages)-1].Data.Index
	data.isVerifying = true
	var putMessages func()
	putMessages = func() {
		roster.PutMessages(n.store, r.key.Name, r.key.Epoch, messages, min(data.baseIndex, lastIndex-1), func(err error) {
			switch {
			case err != nil && !r.isClosed:
				n.loop.RunAfter(roster.RetryInterval, putMessages)
			case !r.isClosed:
				r.runAfterOwnershipCheck(func() { data.isVerifying, data.verifiedIndex = false, lastIndex })
			}
		})
	}
	putMessages()
	data.storedIndex = lastIndex
	r.scheduleStoredDataDeletion()
}

// scheduleStoredDataDeletion deletes the messages that this owner and earlier ones have stored so far after dataRetention, also if the term has ended.
func (r *room) scheduleStoredDataDeletion() {
	if r.data.isDeletionScheduled {
		return
	}
	// The retention of a message after verifiedIndex has not started, since it awaits its delivery.
	n, data, index := r.node, &r.data, r.data.verifiedIndex
	if r.isClosed {
		index = data.storedIndex
	}
	data.isDeletionScheduled = true
	n.loop.RunAfter(dataRetention, func() {
		roster.DeleteMessages(n.store, r.key.Name, r.key.Epoch, index, func(err error) {
			if data.isDeletionScheduled = false; err != nil || data.storedIndex > index {
				r.scheduleStoredDataDeletion()
			}
		})
	})
}

// readStoredHistory takes the place of a source that does not answer. The store may hold only a part of its log, so the loss is still reported.
func (r *room) readStoredHistory() {
	n, state := r.node, r.data.inheritance
	state.isReadingStore = true
	roster.ReadMessages(n.store, r.key.Name, state.source.Epoch, func(messages []roster.StoredMessage, err error) {
		state.isReadingStore = false
		if err != nil && n.monitor.GetRunningTime().Sub(state.claimTime) < dataRetention || r.isClosed || r.hasEarlierHistory() {
			return
		}
		// A log that has arrived meanwhile is merged first. If it does not suffice, the read is repeated.
		if state.hasReadStore = state.summary == nil; state.hasReadStore && len(messages) > 0 {
			r.setStoredHistory(messages)
		}
		r.deliverReplicatedData()
	})
}

func (r *room) setStoredHistory(messages []roster.StoredMessage) {
	state := r.data.inheritance
	state.entries, state.summary = nil, &wire.HistorySummary{RosterVersion: r.rosterVersion, DeliveredIndex: messages[len(messages)-1].Data.Index}
	for _, stored := range messages {
		state.entries = append(state.entries, dataEntry{message: stored.Data, time: r.node.loop.Now()})
	}
	state.entries = r.data.addVisibleEntries(state.entries)
	var lostIndex uint64
	if r.data.baseIndex < recoveredSerial {
		// The source's term may have begun with a loss, and the stored messages may repeat ones from before it.
		lostIndex = min(uint64(state.source.Epoch)<<serialBits, state.entries[0].message.Index-1)
	}
	for _, m := range r.members.ListValues() {
		inherited := wire.HistoryMember{ID: m.state.Record.ID, LostDataIndex: lostIndex}
		for _, stored := range messages {
			if stored.LastMemberID < inherited.ID {
				inherited.DataIndex = stored.Data.Index
			}
		}
		state.summary.Members = append(state.summary.Members, inherited)
	}
}

// addVisibleEntries adds to stored the pending entries that it lacks and that a client may have received, so that they keep their indexes.
func (d *roomData) addVisibleEntries(stored []dataEntry) []dataEntry {
	type messageKey struct {
		sender   protocol.MemberID
		sequence uint32
	}
	isStored, maxIndex := map[messageKey]bool{}, min(d.getMaxVisibleIndex(), stored[len(stored)-1].message.Index)
	for _, entry := range stored {
		isStored[messageKey{entry.message.From, entry.message.Sequence}] = true
	}
	for _, entry := range d.listPending() {
		if entry.message.Index <= maxIndex && !isStored[messageKey{entry.message.From, entry.message.Sequence}] {
			stored = append(stored, entry)
		}
	}
	slices.SortFunc(stored, func(a, b dataEntry) int { return cmp.Compare(a.message.Index, b.message.Index) })
	return stored
}
