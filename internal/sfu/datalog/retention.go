package datalog

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// Retention covers the longest absence from which a member without media can resume.
	Retention = time.Minute
	// maxRetainedBytes bounds a room's committed messages. A larger log serves slower readers, and takes longer to load.
	maxRetainedBytes = 4 << 20
	// minReplayAge is how far a connected client must be behind to extend the retention. With a lower age, every burst
	// would extend it.
	minReplayAge = 5 * time.Second
	// minResumeAge is the same for a resume. Younger messages outlast the member timeout that the resume restarts.
	minResumeAge = Retention / 3
	// maxCountedDelay exceeds an ordinary commit. The log's clock stops once a write has taken longer.
	maxCountedDelay = time.Second
	// An expired entry is deleted by the first write after sharedPruneDelay, and by a write of its own after
	// maxPruneDelay or when maxUnprunedBytes have expired. Lower values rewrite the summary more often.
	sharedPruneDelay = 15 * time.Second
	maxPruneDelay    = 30 * time.Second
	maxUnprunedBytes = 1 << 20
)

// retention has its times on the log's clock, which each owner continues from the previous one's.
type retention struct {
	clockOffset time.Duration
	// endTime is when records may expire by age again. A client that reconnects during a replay has no position that
	// would protect them.
	endTime time.Duration
	// entries lists the stored entries in order.
	entries []storedEntry
	// prunedIndex is the LastIndex of the stored summary.
	prunedIndex uint64
	// unprunedBytes have expired since pruneStartTime, and are still stored.
	unprunedBytes  int
	pruneStartTime time.Duration
}

type storedEntry struct{ offset, lastIndex uint64 }

func (l *Log) getClock(now eventloop.Time) time.Duration {
	clock := time.Duration(now) + l.retention.clockOffset
	if l.inFlight != nil {
		return min(clock, l.inFlight.startTime+maxCountedDelay)
	}
	return clock
}

func (l *Log) setClock(now eventloop.Time, clock time.Duration) {
	l.retention.clockOffset = clock - time.Duration(now)
}

// GetStatus returns what a standby needs to continue the retention.
func (l *Log) GetStatus(now eventloop.Time) wire.DataStatus {
	return wire.DataStatus{Clock: l.getClock(now), RetentionEndTime: l.retention.endTime}
}

// IsEmpty reports whether the log has no pending or retained message.
func (l *Log) IsEmpty() bool { return len(l.records) == 0 }

// HandleReaderPosition takes the position of a connected client. No message expires by age while one is far behind,
// nor for Retention after that.
func (l *Log) HandleReaderPosition(now eventloop.Time, member protocol.MemberID, index uint64) {
	l.extendRetention(now, member, index, minReplayAge)
}

// HandleResumePosition is HandleReaderPosition for a resume, whose connection may end before its replay arrives.
func (l *Log) HandleResumePosition(now eventloop.Time, member protocol.MemberID, index uint64) {
	l.extendRetention(now, member, index, minResumeAge)
}

func (l *Log) extendRetention(now eventloop.Time, member protocol.MemberID, index uint64, minAge time.Duration) {
	if !l.committed.concerns(member, index) {
		return
	}
	clock, records := l.getClock(now), l.listBetween(index, l.committedIndex)
	// A client's index does not pass the messages for others.
	for position := 0; position < len(records) && clock-records[position].commitTime >= minAge; position++ {
		if record := &records[position]; record.summary == nil && record.isFor(member) {
			l.retention.endTime = clock + Retention
			return
		}
	}
}

// ExpireByAge removes the messages that are older than Retention, and reports whether there were any.
func (l *Log) ExpireByAge(now eventloop.Time) bool {
	clock := l.getClock(now)
	for len(l.expired.Requests) > 0 && clock-l.expired.Requests[0].Time > Retention {
		l.expired.Requests = l.expired.Requests[1:]
	}
	return l.expireWhile(now, func(oldest *record) bool {
		return clock-oldest.commitTime > Retention && clock >= l.retention.endTime
	})
}

func (l *Log) expireBySize(now eventloop.Time) {
	l.expireWhile(now, func(*record) bool { return l.retainedBytes > maxRetainedBytes })
}

func (l *Log) expireWhile(now eventloop.Time, isExpired func(oldest *record) bool) (hasExpired bool) {
	for recipientCount := 0; l.IsLoaded() && len(l.records) > 0 && recipientCount < maxRecipientsPerCall; {
		oldest := &l.records[0]
		if oldest.Data.Index > l.storedIndex || !isExpired(oldest) {
			break
		}
		recipientCount += len(oldest.Data.To)
		if l.retention.unprunedBytes == 0 {
			l.retention.pruneStartTime = l.getClock(now)
		}
		l.retention.unprunedBytes += oldest.byteCount
		l.retainedBytes -= oldest.byteCount
		l.expired.addRecord(oldest)
		if oldest.Data.RequestID != "" && l.getClock(now)-oldest.commitTime <= Retention {
			l.expired.Requests = append(l.expired.Requests, expiredRequest{oldest.Data.RequestID, oldest.commitTime})
		}
		*oldest = record{}
		l.records, hasExpired = l.records[1:], true
	}
	return hasExpired
}

// isPruneDue reports whether the expired entries have waited for their deletion for delay.
func (l *Log) isPruneDue(now eventloop.Time, delay time.Duration) bool {
	r := &l.retention
	return r.unprunedBytes >= maxUnprunedBytes || r.unprunedBytes > 0 && l.getClock(now)-r.pruneStartTime >= delay
}
