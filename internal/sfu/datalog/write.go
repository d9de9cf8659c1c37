package datalog

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// entry is the plaintext of one batch. It has either Messages or a Summary. Message is roster.StoredMessage, or its
// JSON.
type entry[Message any] struct {
	// PreviousIndex ends the entry before this one, so that a reader notices a missing entry.
	PreviousIndex uint64 `json:"previous"`
	// Time is on the log's clock.
	Time     time.Duration `json:"time"`
	Messages []Message     `json:"messages,omitempty"`
	// Summary stands for lost messages.
	Summary *summary `json:"summary,omitempty"`
}

// write is the effect of the MessageWrite in flight.
type write struct {
	position  roster.MessagePosition
	startTime time.Duration
	// lastIndex is storedIndex after the write.
	lastIndex   uint64
	prunedIndex uint64
	// entryValue and summaryValue are nil unless the write has them.
	entryValue, summaryValue []byte
}

// NeedsWrite reports whether the log has work for a transaction of its own.
func (l *Log) NeedsWrite(now eventloop.Time) bool {
	return l.IsLoaded() && l.inFlight == nil && (l.storedIndex < l.GetLastIndex() || l.isPruneDue(now, maxPruneDelay))
}

// CanWrite reports whether BuildWrite would make progress with maxBytes.
func (l *Log) CanWrite(now eventloop.Time, maxBytes int) bool {
	return l.NeedsWrite(now) && (maxBytes > 0 || l.isPruneDue(now, maxPruneDelay))
}

// GetUnstoredBytes returns the size of the messages that wait for a write.
func (l *Log) GetUnstoredBytes() int {
	byteCount := l.pendingBytes
	for _, unstored := range l.listBetween(l.storedIndex, l.committedIndex) {
		byteCount += unstored.byteCount
	}
	return byteCount
}

// BuildWrite returns the log's part of the next roster transaction, or nil. HandleCommit must follow a result before
// the next call. isMember tells which members the summaries must still cover. maxBytes bounds the messages, and if it is
// positive, the first one always fits.
func (l *Log) BuildWrite(now eventloop.Time, maxBytes int, isMember func(protocol.MemberID) bool) *roster.MessageWrite {
	if l.inFlight != nil {
		panic("BuildWrite precedes the HandleCommit of the previous write")
	}
	if l.isDiscarded {
		return l.buildDeletion()
	}
	if !l.IsLoaded() {
		return nil
	}
	next := &write{
		position: l.position, startTime: l.getClock(now), lastIndex: l.storedIndex, prunedIndex: l.retention.prunedIndex,
	}
	var operations []store.Operation
	if l.isPruneDue(now, sharedPruneDelay) {
		operations = l.addPrune(next, isMember)
	}
	if built := l.buildEntry(next, maxBytes); built != nil {
		put := schema.NewPut(roster.GetMessageEntryKey(l.room, next.position.EndOffset), built)
		put.Value = l.keys.Encrypt(l.room, put.Value)
		next.position.EndOffset += uint64(len(put.Value))
		operations, next.entryValue = append(operations, put), put.Value
	}
	if next.position.UnverifiedVersion = l.unverifiedVersion; next.lastIndex >= l.lossIndex {
		next.position.UnverifiedVersion = 0
	}
	if len(operations) == 0 && next.position == l.position {
		return nil
	}
	next.position.IsTracked, next.position.LastIndex = true, max(l.committedIndex, next.lastIndex)
	l.inFlight = next
	return &roster.MessageWrite{Position: next.position, Operations: operations}
}

// addPrune replaces the entries whose messages have all expired by their summary.
func (l *Log) addPrune(next *write, isMember func(protocol.MemberID) bool) []store.Operation {
	r := &l.retention
	for len(r.entries) > 0 && r.entries[0].lastIndex <= l.expired.LastIndex {
		r.entries = r.entries[1:]
	}
	if next.position.StartOffset = next.position.EndOffset; len(r.entries) > 0 {
		next.position.StartOffset = r.entries[0].offset
	}
	r.unprunedBytes, next.prunedIndex = 0, l.expired.LastIndex
	l.expired.removeFormerMembers(isMember)
	l.committed.removeFormerMembers(isMember)
	return l.addPruneOperations(next, l.expired)
}

func (l *Log) addPruneOperations(next *write, expired summary) []store.Operation {
	put := schema.NewPut(roster.GetMessageSummaryKey(l.room), expired)
	next.summaryValue = put.Value
	endKey := roster.GetMessageEntryKey(l.room, next.position.StartOffset)
	return []store.Operation{{Kind: store.Delete, Key: roster.GetMessagePrefix(l.room), End: endKey}, put}
}

// Discard makes the next write delete every message, and drops the pending ones. It is for a room without members,
// whose owner releases it. Only BuildWrite and HandleCommit may follow.
func (l *Log) Discard() { l.isDiscarded = true }

func (l *Log) buildDeletion() *roster.MessageWrite {
	position := l.position
	if position.IsTracked && position.StartOffset == position.EndOffset {
		return nil
	}
	position.IsTracked, position.StartOffset = true, position.EndOffset
	l.inFlight = &write{position: position, lastIndex: l.storedIndex, prunedIndex: position.LastIndex}
	operations := l.addPruneOperations(l.inFlight, summary{LastIndex: position.LastIndex})
	return &roster.MessageWrite{Position: position, Operations: operations}
}

// buildEntry returns nil if no record fits.
func (l *Log) buildEntry(next *write, maxBytes int) *entry[json.RawMessage] {
	records := l.listAfter(l.storedIndex)
	built := &entry[json.RawMessage]{PreviousIndex: l.storedIndex, Time: next.startTime}
	if len(records) > 0 && records[0].summary != nil {
		built.Summary, next.lastIndex = records[0].summary, records[0].Data.Index
		return built
	}
	if built.Messages = encodeMessages(records, maxBytes); len(built.Messages) == 0 {
		return nil
	}
	next.lastIndex = records[len(built.Messages)-1].Data.Index
	return built
}

// encodeMessages counts the encoded sizes, since escapes can make a text six times longer.
func encodeMessages(records []record, maxBytes int) (messages []json.RawMessage) {
	for position := 0; position < len(records) && records[position].summary == nil && maxBytes > 0; position++ {
		encoded, err := json.Marshal(&records[position].StoredMessage)
		if err != nil {
			panic(fmt.Errorf("encode message %d: %w", records[position].Data.Index, err))
		}
		messages, maxBytes = append(messages, encoded), maxBytes-len(encoded)
	}
	return messages
}

// HandleCommit takes the commit of the latest BuildWrite.
func (l *Log) HandleCommit(now eventloop.Time) {
	committed := l.inFlight
	l.setClock(now, l.getClock(now))
	if committed.summaryValue != nil {
		key := wire.MessageKey{Offset: committed.position.StartOffset, IsSummary: true, LastIndex: committed.prunedIndex}
		l.mirrorValue(key, committed.summaryValue)
	}
	if committed.entryValue != nil {
		l.retention.entries = append(l.retention.entries, storedEntry{l.position.EndOffset, committed.lastIndex})
		l.mirrorValue(wire.MessageKey{Offset: l.position.EndOffset, LastIndex: committed.lastIndex}, committed.entryValue)
	}
	l.inFlight, l.position, l.storedIndex = nil, committed.position, committed.lastIndex
	l.retention.prunedIndex = committed.prunedIndex
	l.commitRecords(now, committed.lastIndex)
	l.expireBySize(now)
}
