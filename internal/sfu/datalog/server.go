package datalog

// A message of the server API has the sender 0.

// FindServerMessage reports whether the pending or committed messages after index have one of the server API with
// requestID. isKnown is false if the log may have lost it.
func (l *Log) FindServerMessage(requestID string, index uint64) (isFound, isKnown bool) {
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
