package datalog

import "github.com/curvato/steadycall/protocol"

// This file relates a log to the history that a loss of the store may have destroyed.

// AddLoss accepts a gap for the members up to lastAffectedID, which have joined before a loss of the store.
// lastMemberID is as for Append.
func (l *Log) AddLoss(lastAffectedID, lastMemberID protocol.MemberID) {
	if l.unverifiedVersion = uint64(lastAffectedID); !l.IsLoaded() || lastAffectedID == 0 {
		return
	}
	loss := newLossRecord(l.nextIndex, lastMemberID)
	loss.summary.LastAffectedID, l.lossIndex = lastAffectedID, l.nextIndex
	l.nextIndex++
	l.records, l.pendingBytes = append(l.records, loss), l.pendingBytes+loss.byteCount
}

// IsKnownIndex reports whether index ends a committed record, or has expired. Otherwise a client has invented it, or has
// it from a later owner or from messages that the log has lost.
func (l *Log) IsKnownIndex(index uint64) bool { return index <= l.FindKnownIndex(index) }

// IsLostIndex reports whether the record after index is a placeholder, and the log has none between commonIndex and
// index. A client that has received index then gets its gap by reading on.
func (l *Log) IsLostIndex(index, commonIndex uint64) bool {
	next := l.listBetween(index, l.committedIndex)
	return len(next) > 0 && next[0].summary != nil && l.FindKnownIndex(index) <= max(1, commonIndex)
}

// FindKnownIndex returns the highest index up to maxIndex that ends a record. It is at least 1.
func (l *Log) FindKnownIndex(maxIndex uint64) uint64 {
	if records := l.listBetween(0, min(maxIndex, l.committedIndex)); len(records) > 0 {
		return records[len(records)-1].Data.Index
	}
	return max(1, l.expired.LastIndex)
}
