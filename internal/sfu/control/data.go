package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// dataRetention covers the longest absence from which a member can resume.
	dataRetention = 2 * memberTimeout
	// maxDataLogBytes bounds a room's retained messages, each counted as its text
	// plus dataEntryBytes. Past it, a client that resumes late misses the oldest.
	maxDataLogBytes = 4 << 20
	dataEntryBytes  = 256
	// dataGapTimeout exceeds any round trip on which a client keeps its connection.
	dataGapTimeout = 5 * time.Second
)

// dataLog retains a room's recent data messages, in index order, for clients that resume.
type dataLog struct {
	entries   []dataEntry
	byteCount int
	// deliveredIndex is the highest index that clients may see: the standby has it, or there is none.
	deliveredIndex uint64
}

type dataEntry struct {
	message protocol.Data
	time    eventloop.Time
}

func getDataSize(message *protocol.Data) int {
	return dataEntryBytes + len(message.Text) + 4*len(message.To)
}

func (l *dataLog) appendMessage(now eventloop.Time, message protocol.Data) {
	l.entries = append(l.entries, dataEntry{message, now})
	l.byteCount += getDataSize(&message)
	l.removeExpired(now)
}

func (l *dataLog) removeExpired(now eventloop.Time) {
	for len(l.entries) > 0 && (l.byteCount > maxDataLogBytes || now.Sub(l.entries[0].time) > dataRetention) {
		l.byteCount -= getDataSize(&l.entries[0].message)
		l.entries[0] = dataEntry{}
		l.entries = l.entries[1:]
	}
}

func (l *dataLog) listMessages() (messages []protocol.Data) {
	for _, entry := range l.entries {
		messages = append(messages, entry.message)
	}
	return messages
}

// handleData orders a message, replicates it and then delivers it. The sender's
// echo is the acknowledgement, so an acknowledged message survives a takeover.
func (m *member) handleData(message protocol.Data) {
	r := m.room
	if !m.state.Record.Rights.CanSendData {
		m.sendError(protocol.ErrorForbidden, "the token does not have the data right")
		return
	}
	if m.state.IsDataSequenceKnown && message.Sequence <= m.state.DataSequence {
		m.acknowledgeRepeat(message)
		return
	}
	// A message after a gap is repeated, in order, after Joined.
	if m.state.IsDataSequenceKnown && message.Sequence != m.state.DataSequence+1 {
		if m.dataGap.sequence == 0 || message.Sequence < m.dataGap.sequence {
			m.dataGap = dataGap{message.Sequence, r.node.monitor.GetRunningTime()}
		}
		return
	}
	m.dataGap = dataGap{}
	m.state.DataSequence, m.state.IsDataSequenceKnown = message.Sequence, true
	m.markChanged(true)
	message.From, message.Index = m.state.Record.ID, r.allocateSerial()
	r.data.appendMessage(r.node.loop.Now(), message)
	for _, link := range r.standbys {
		link.appendData(message)
	}
	r.runAfterReplication(func(bool) { r.deliverData(&message) })
}

// acknowledgeRepeat echoes an accepted message, unless the replay or its pending delivery does.
func (m *member) acknowledgeRepeat(message protocol.Data) {
	message.From, message.Index = m.state.Record.ID, 0
	cursor := m.attachment.request.Cursor.DataIndex
	if !slices.ContainsFunc(m.room.data.entries, func(entry dataEntry) bool {
		return entry.message.From == message.From && entry.message.Sequence == message.Sequence && entry.message.Index > cursor
	}) {
		m.send(protocol.ServerMessage{Data: &message})
	}
}

// dataGap is the lowest sequence refused for following a gap, and when; zero if there is none.
type dataGap struct {
	sequence uint32
	time     eventloop.Time
}

// checkDataGap accepts a gap that the client does not fill. An owner that has
// since died acknowledged those messages, so the client will never repeat them.
func (m *member) checkDataGap() {
	if m.attachment == nil || m.dataGap.sequence == 0 || m.room.node.monitor.GetRunningTime().Sub(m.dataGap.time) < dataGapTimeout {
		return
	}
	m.state.DataSequence, m.dataGap = m.dataGap.sequence-1, dataGap{}
	m.sendJoined(false)
}

func (r *room) deliverData(message *protocol.Data) {
	r.data.deliveredIndex = message.Index
	recipients := slices.DeleteFunc(r.members.ListValues(), func(m *member) bool { return !m.isRecipient(message) })
	r.broadcast(recipients, protocol.ServerMessage{Data: message}, wire.Cursor{DataIndex: message.Index})
}

func (m *member) isRecipient(message *protocol.Data) bool {
	id := m.state.Record.ID
	return message.Index > m.state.DataIndex && (id == message.From || len(message.To) == 0 || slices.Contains(message.To, id))
}

// replayData sends the delivered messages after index.
func (m *member) replayData(index uint64) {
	log := &m.room.data
	for position := range log.entries {
		if message := &log.entries[position].message; message.Index > index && message.Index <= log.deliveredIndex && m.isRecipient(message) {
			m.attachment.send(protocol.ServerMessage{Data: message}, wire.Cursor{DataIndex: message.Index})
		}
	}
}
