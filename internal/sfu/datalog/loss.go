package datalog

import (
	"cmp"
	"hash/crc32"

	"github.com/curvato/steadycall/protocol"
)

// This file relates a log to the history that a loss of the store may have destroyed.

// SetGeneration takes the ID of a generation that follows a loss, before the log's first commit in it.
func (l *Log) SetGeneration(id string) {
	if hash := 1 + crc32.ChecksumIEEE([]byte(id))%(1<<(epochShift-1)); hash != l.generationHash {
		l.generationHash, l.forkIndex = hash, max(1, l.position.LastIndex)
	}
}

// AppendLoss accepts a gap for the members up to lastAffectedID, which have joined before the loss of the store.
// lastMemberID is as for Append. It implies MarkVerified.
func (l *Log) AppendLoss(lastAffectedID, lastMemberID protocol.MemberID) {
	loss := newLossRecord(l.nextIndex, lastMemberID)
	loss.summary.LastAffectedID = lastAffectedID
	l.nextIndex++
	l.records, l.pendingBytes = append(l.records, loss), l.pendingBytes+loss.byteCount
	l.MarkVerified()
}

// GetUnverifiedVersion returns that of the room's roster.MessagePosition, or 0 after MarkVerified.
func (l *Log) GetUnverifiedVersion() uint64 {
	if l.isVerified {
		return 0
	}
	return l.position.UnverifiedVersion
}

// MarkVerified records that the log has each message that a member has seen, or a gap for it.
func (l *Log) MarkVerified() { l.isVerified, l.verifiedIndex = true, l.GetLastIndex() }

// IsKnownIndex reports whether a client that has received index can continue in this log. Otherwise it has invented
// index, or has it from a later owner or from a history that the store has lost.
func (l *Log) IsKnownIndex(index uint64) bool {
	if index <= max(1, l.expired.LastIndex) {
		return true
	}
	switch next := l.listBetween(index-1, l.committedIndex); {
	case len(next) == 0:
		return false
	case next[0].Data.Index == index:
		return true
	case next[0].isLoss():
		return l.IsLostIndex(index)
	default:
		return next[0].summary != nil
	}
}

// IsLostIndex reports whether a client that has received index misses nothing before the next record, which is a loss.
func (l *Log) IsLostIndex(index uint64) bool {
	next := l.listBetween(index, l.committedIndex)
	return len(next) > 0 && next[0].isLoss() && l.FindCommonIndex(index) == l.FindKnownIndex(index)
}

// FindCommonIndex returns the position from which a client reads that has received lostIndex in a lost history.
// That history can have had a later owner, and so higher indexes than the messages that follow here.
func (l *Log) FindCommonIndex(lostIndex uint64) uint64 {
	return l.FindKnownIndex(min(lostIndex, cmp.Or(l.forkIndex, lostIndex)))
}

// FindKnownIndex returns the highest index up to maxIndex that ends a record. It is at least 1.
func (l *Log) FindKnownIndex(maxIndex uint64) uint64 {
	if records := l.listBetween(0, min(maxIndex, l.committedIndex)); len(records) > 0 {
		return records[len(records)-1].Data.Index
	}
	return max(1, l.expired.LastIndex)
}

// isLoss reports whether r is a result of newLossRecord.
func (r *record) isLoss() bool {
	return r.summary != nil && r.summary.Broadcasts[0].Index != 0 && r.summary.Broadcasts[0].From == 0 && len(r.summary.Members) == 0
}
