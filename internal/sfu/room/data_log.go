package room

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// dataRetention covers the longest absence from which a member without media can resume.
	dataRetention = 2 * MemberTimeout
	// maxDataLogBytes bounds a room's retained messages, each counted as its text plus dataEntryBytes.
	// A larger log serves slower readers, and delays other traffic while it is copied to a new standby.
	maxDataLogBytes = 4 << 20
	dataEntryBytes  = 256
)

// DataLog retains a room's recent data messages, in index order, for clients that resume.
type DataLog struct {
	entries   []dataEntry
	byteCount int
}

type dataEntry struct {
	message protocol.Data
	time    eventloop.Time
}

func getDataSize(message *protocol.Data) int {
	return dataEntryBytes + len(message.Text) + 4*len(message.To)
}

func isRecipient(state *wire.MemberState, message *protocol.Data) bool {
	id := state.Record.ID
	return message.Index > state.DataIndex &&
		(id == message.From || len(message.To) == 0 || slices.Contains(message.To, id))
}

// AppendMessage adds the latest message.
func (l *DataLog) AppendMessage(now eventloop.Time, message protocol.Data) {
	l.entries = append(l.entries, dataEntry{message, now})
	l.byteCount += getDataSize(&message)
}

// RemoveExpired applies the limits on age and size, and records each removed message in the state of its recipients.
func (l *DataLog) RemoveExpired(now eventloop.Time, listMembers func() []*wire.MemberState) {
	for len(l.entries) > 0 && (l.byteCount > maxDataLogBytes || now.Sub(l.entries[0].time) > dataRetention) {
		message := l.removeOldest()
		for _, state := range listMembers() {
			if isRecipient(state, &message) {
				state.LostDataIndex = max(state.LostDataIndex, message.Index)
			}
		}
	}
}

func (l *DataLog) removeOldest() protocol.Data {
	message := l.entries[0].message
	l.byteCount -= getDataSize(&message)
	l.entries[0] = dataEntry{}
	l.entries = l.entries[1:]
	return message
}

// findMessage returns the latest message that isMatch accepts, or nil.
func (l *DataLog) findMessage(isMatch func(*protocol.Data) bool) *protocol.Data {
	for position := len(l.entries) - 1; position >= 0; position-- {
		if message := &l.entries[position].message; isMatch(message) {
			return message
		}
	}
	return nil
}
