package datalog

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// A message of the server API has the sender 0.

// expiredRequest is a message of the server API that has expired by size. It answers its repetitions until Retention
// after Time, which is on the log's clock.
type expiredRequest struct {
	ID   string        `json:"id"`
	Time time.Duration `json:"time"`
}

// findLastPendingServerIndex returns the index of the last pending message of the server API that names member, or 0.
func (l *Log) findLastPendingServerIndex(member protocol.MemberID) (index uint64) {
	if !l.HasPendingMessage(0) {
		return 0
	}
	records := l.listAfter(l.committedIndex)
	for position := range records {
		if data := &records[position].Data; data.From == 0 && slices.Contains(data.To, member) {
			index = data.Index
		}
	}
	return index
}

// FindServerMessage reports whether the pending or committed messages after index have one of the server API with
// requestID. isKnown is false if the log may have lost it.
func (l *Log) FindServerMessage(requestID string, index uint64) (isFound, isKnown bool) {
	if slices.ContainsFunc(l.expired.Requests, func(request expiredRequest) bool { return request.ID == requestID }) {
		return true, true
	}
	isKnown = l.expired.Members[0].SentIndex <= index && l.IsKnownIndex(index)
	records := l.listAfter(index)
	for position := range records {
		switch record := &records[position]; {
		case record.summary != nil:
			isKnown = false
		case record.Data.RequestID == requestID:
			return true, true
		}
	}
	return false, isKnown
}
