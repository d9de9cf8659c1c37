package control

import (
	"slices"
	"sort"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// dataRetention covers the longest absence from which a member without media can resume.
	dataRetention = 2 * memberTimeout
	// minReplayAge is how far a connected client must be behind to extend the retention. With a lower age, every burst would extend it.
	minReplayAge = 5 * time.Second
	// maxDataLogBytes bounds a room's delivered messages, each counted as its text plus dataEntryBytes.
	// A larger log serves slower readers, and takes longer to copy to a new standby.
	maxDataLogBytes = 4 << 20
	dataEntryBytes  = 256
)

// dataLog holds a room's recent data messages in index order. An index identifies
// one message, so two logs that share an entry agree on the entries before it.
type dataLog struct {
	entries []dataEntry
	// baseIndex precedes every entry. The messages up to it are no longer held.
	baseIndex uint64
	// baseTime is the time of the last entry that this node has removed, or 0.
	baseTime eventloop.Time
	// retentionEndTime is when entries may expire by age again. A client that reconnects during a replay has no position that would protect them.
	retentionEndTime eventloop.Time
	// deliveredIndex is the highest index that clients may see. Later entries are pending.
	deliveredIndex               uint64
	deliveredBytes, pendingBytes int
	// totalBytes is the size of all messages that have been pending and then delivered, including the removed ones.
	totalBytes int
	// requiredIndex is the last entry that an earlier owner may have echoed without this node's acknowledgement, or 0. It may be pending.
	requiredIndex uint64
	// ownerSerial is the last replicated serial of the latest earlier owner that had loaded the roster.
	ownerSerial uint64
}

type dataEntry struct {
	message protocol.Data
	time    eventloop.Time
	// acceptanceTime bounds when an owner accepted the message. Unlike time, it allows for the delay of each copy.
	acceptanceTime wire.TimeRange
}

// newEntries converts messages that were sent at sendTime. clock is that of their sender. ages and acceptanceTimes may be empty.
func newEntries(messages []protocol.Data, ages []time.Duration, acceptanceTimes []wire.TimeRange, sendTime eventloop.Time, clock clockOffset) (entries []dataEntry) {
	for position, message := range messages {
		entry := dataEntry{message: message, time: sendTime}
		if position < len(ages) {
			entry.time = sendTime.Add(-ages[position])
		}
		if position < len(acceptanceTimes) {
			entry.acceptanceTime = clock.convertRange(acceptanceTimes[position])
		}
		entries = append(entries, entry)
	}
	return entries
}

func newDataLog(baseIndex uint64) dataLog {
	return dataLog{baseIndex: baseIndex, deliveredIndex: baseIndex, ownerSerial: baseIndex}
}

// newGapEntry returns an entry that clients receive as a DataGap. It is
// addressed to member 0, so that a node that predates such entries skips it.
func newGapEntry(index uint64) protocol.Data {
	return protocol.Data{Index: index, To: []protocol.MemberID{0}}
}

func isGapEntry(message *protocol.Data) bool { return message.From == 0 }

func getDataSize(message *protocol.Data) int {
	return dataEntryBytes + len(message.Text) + 4*len(message.To)
}

func isRecipient(state *wire.MemberState, message *protocol.Data) bool {
	id := state.Record.ID
	isAddressed := id == message.From || len(message.To) == 0 || isGapEntry(message) || slices.Contains(message.To, id)
	return isAddressed && message.Index > state.DataIndex
}

// listAfter returns the entries whose index exceeds index. The slice is valid until the log changes.
func (l *dataLog) listAfter(index uint64) []dataEntry {
	return l.entries[sort.Search(len(l.entries), func(position int) bool { return l.entries[position].message.Index > index }):]
}

func (l *dataLog) listPending() []dataEntry { return l.listAfter(l.deliveredIndex) }

func (l *dataLog) hasEntry(index uint64) bool {
	entries := l.listAfter(index - 1)
	return len(entries) > 0 && entries[0].message.Index == index
}

// isKnownIndex reports whether a client that has received index can continue in this log.
func (l *dataLog) isKnownIndex(index uint64) bool { return index <= l.baseIndex || l.hasEntry(index) }

// isIncomplete reports whether the log lacks entries that may have been echoed.
func (l *dataLog) isIncomplete() bool {
	return l.getLastIndex() < l.deliveredIndex || l.requiredIndex >= l.deliveredIndex && !l.isKnownIndex(l.requiredIndex)
}

// isAwaitingRecovery reports whether the log began at a claim without a replica, and has neither an earlier
// owner's log nor the notice of its loss. No entry after requiredIndex has then been delivered.
func (l *dataLog) isAwaitingRecovery() bool {
	return max(l.ownerSerial, l.deliveredIndex) < recoveredSerial && !slices.ContainsFunc(l.entries, func(entry dataEntry) bool { return isGapEntry(&entry.message) })
}

func (l *dataLog) getLastIndex() uint64 {
	if len(l.entries) == 0 {
		return l.baseIndex
	}
	return l.entries[len(l.entries)-1].message.Index
}

// findLastIndexUpTo returns the index of the last entry up to maxIndex, or baseIndex.
func (l *dataLog) findLastIndexUpTo(maxIndex uint64) uint64 {
	if count := len(l.entries) - len(l.listAfter(maxIndex)); count > 0 {
		return l.entries[count-1].message.Index
	}
	return l.baseIndex
}

// countBytes adds the size of message to the log's totals if sign is 1, and subtracts it if sign is -1.
func (l *dataLog) countBytes(message *protocol.Data, sign int) {
	if message.Index <= l.deliveredIndex {
		l.deliveredBytes += sign * getDataSize(message)
	} else {
		l.pendingBytes += sign * getDataSize(message)
	}
}

func (l *dataLog) appendMessage(now eventloop.Time, message protocol.Data) {
	l.appendEntry(dataEntry{message: message, time: now})
}

func (l *dataLog) appendEntry(entry dataEntry) {
	l.entries = append(l.entries, entry)
	l.countBytes(&entry.message, 1)
}

// mergeMessages stores the messages that follow previousIndex in the owner's log.
// An entry that the owner does not have is removed, with all the entries after it.
func (l *dataLog) mergeMessages(previousIndex uint64, entries []dataEntry) {
	for _, entry := range entries {
		message, later, commonIndex := &entry.message, l.listAfter(previousIndex), previousIndex
		previousIndex = message.Index
		if message.Index <= l.baseIndex || len(later) > 0 && later[0].message.Index == message.Index {
			continue
		}
		for position := range later {
			l.countBytes(&later[position].message, -1)
		}
		if len(later) > 0 {
			// An earlier owner may have delivered the removed entries. The present one has yet to fetch them.
			l.entries, l.deliveredIndex = l.entries[:len(l.entries)-len(later)], min(l.deliveredIndex, max(commonIndex, l.baseIndex))
		}
		l.appendEntry(entry)
	}
}

// takePending removes and returns the entries after index, which is at least deliveredIndex.
func (l *dataLog) takePending(index uint64) []dataEntry {
	pending := slices.Clone(l.listAfter(index))
	l.entries = l.entries[:len(l.entries)-len(pending)]
	for position := range pending {
		l.countBytes(&pending[position].message, -1)
	}
	return pending
}

// startRetention makes dataRetention count from now for the pending entries up to index. It must precede markDelivered.
func (l *dataLog) startRetention(now eventloop.Time, index uint64) {
	pending := l.listPending()
	for position := 0; position < len(pending) && pending[position].message.Index <= index; position++ {
		pending[position].time = now
	}
}

// markDelivered raises deliveredIndex to index.
func (l *dataLog) markDelivered(index uint64) {
	for _, entry := range l.listPending() {
		if entry.message.Index > index {
			break
		}
		l.pendingBytes -= getDataSize(&entry.message)
		l.deliveredBytes += getDataSize(&entry.message)
		l.totalBytes += getDataSize(&entry.message)
	}
	l.deliveredIndex = max(l.deliveredIndex, index)
}

// findExpiredIndex returns the index up to which the delivered entries exceed the limit on size or age.
func (l *dataLog) findExpiredIndex(now eventloop.Time) uint64 {
	index, byteCount := l.baseIndex, l.deliveredBytes
	for _, entry := range l.entries {
		isOutdated := now >= l.retentionEndTime && now.Sub(entry.time) > dataRetention
		if entry.message.Index > l.deliveredIndex || byteCount <= maxDataLogBytes && !isOutdated {
			break
		}
		index, byteCount = entry.message.Index, byteCount-getDataSize(&entry.message)
	}
	return index
}

// removeThrough raises baseIndex to index, and records each removed entry in the state of its recipients.
func (l *dataLog) removeThrough(index uint64, states []*wire.MemberState) {
	for len(l.entries) > 0 && l.entries[0].message.Index <= index {
		message := &l.entries[0].message
		for _, state := range states {
			if isRecipient(state, message) {
				state.LostDataIndex = max(state.LostDataIndex, message.Index)
			}
		}
		l.countBytes(message, -1)
		l.baseTime, l.entries[0] = l.entries[0].time, dataEntry{}
		l.entries = l.entries[1:]
	}
	l.baseIndex = max(l.baseIndex, index)
}
