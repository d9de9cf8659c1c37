package room

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// sequenceGapTimeout exceeds any round trip on which a client keeps its connection.
const sequenceGapTimeout = 5 * time.Second

// ListDataMessages returns the messages that a new standby needs, in index order.
func (r *Room) ListDataMessages() (messages []protocol.Data) {
	for _, entry := range slices.Concat(r.deliveredData.entries, r.pendingData.entries) {
		messages = append(messages, entry.message)
	}
	return messages
}

// handleData orders a message, and delivers it once no takeover can lose it. The sender's echo is the acknowledgement.
func (m *Member) handleData(message protocol.Data) {
	r, state := m.room, &m.State
	switch {
	case state.IsDataSequenceKnown && message.Sequence <= state.DataSequence:
		m.answerRepeatedData(message)
		return
	case state.IsDataSequenceKnown && message.Sequence != state.DataSequence+1:
		// A message after a gap is repeated, in order, after Joined.
		if m.sequenceGap.sequence == 0 || message.Sequence < m.sequenceGap.sequence {
			m.sequenceGap = sequenceGap{message.Sequence, r.owner.GetRunningTime()}
		}
		return
	case r.pendingData.byteCount > maxDataLogBytes:
		m.attachment.sendRefusal(newUnavailableError("too many data messages wait for a standby", dataBacklogDelay))
		return
	}
	m.sequenceGap, state.DataSequence, state.IsDataSequenceKnown = sequenceGap{}, message.Sequence, true
	m.replicateState()
	if !state.Record.Rights.CanSendData {
		state.RefusedDataSequence = message.Sequence
		m.refuseData(message.Sequence)
		return
	}
	index := r.AllocateSerial()
	message.From, message.Index = state.Record.ID, index
	r.pendingData.AppendMessage(r.loop.Now(), message)
	r.owner.ReplicateData(message)
	r.owner.RunWhenDurable(func() { r.deliverData(index) })
}

func (m *Member) refuseData(sequence uint32) {
	refusal := newForbiddenError("data")
	refusal.DataSequence = sequence
	m.sendError(refusal)
}

// answerRepeatedData repeats the reply to a message, unless the replay or its pending delivery does.
func (m *Member) answerRepeatedData(message protocol.Data) {
	message.From, message.Index = m.State.Record.ID, 0
	isOriginal := func(other *protocol.Data) bool {
		return other.From == message.From && other.Sequence == message.Sequence
	}
	switch delivered := m.room.deliveredData.findMessage(isOriginal); {
	case m.room.pendingData.findMessage(isOriginal) != nil:
	case delivered != nil && delivered.Index > m.attachment.request.Cursor.DataIndex:
	case delivered == nil && message.Sequence <= m.State.RefusedDataSequence:
		m.refuseData(message.Sequence)
	default:
		m.SendMessage(protocol.ServerMessage{Data: &message})
	}
}

// sequenceGap is the lowest sequence refused for following a gap, and when; zero if there is none.
type sequenceGap struct {
	sequence uint32
	time     eventloop.Time
}

// checkSequenceGap accepts a gap that the client does not fill. An owner that has
// since died acknowledged those messages, so the client will never repeat them.
func (m *Member) checkSequenceGap() {
	gap := m.sequenceGap
	if m.attachment != nil && gap.sequence != 0 && m.room.owner.GetRunningTime().Sub(gap.time) >= sequenceGapTimeout {
		m.State.DataSequence, m.sequenceGap = gap.sequence-1, sequenceGap{}
		m.sendJoined(false)
	}
}

// deliverData delivers the pending messages up to and including index.
func (r *Room) deliverData(index uint64) {
	for len(r.pendingData.entries) > 0 && r.pendingData.entries[0].message.Index <= index {
		message := r.pendingData.removeOldest()
		r.deliveredData.AppendMessage(r.loop.Now(), message)
		recipients := slices.DeleteFunc(r.members.ListValues(), func(m *Member) bool {
			return !isRecipient(&m.State, &message)
		})
		r.sendToMembers(recipients, protocol.ServerMessage{Data: &message}, wire.Cursor{DataIndex: message.Index})
	}
	r.removeExpiredData()
}

func (r *Room) removeExpiredData() {
	r.deliveredData.RemoveExpired(r.loop.Now(), func() (states []*wire.MemberState) {
		for _, member := range r.members.ListValues() {
			states = append(states, &member.State)
		}
		return states
	})
}

// replayData sends the delivered messages after index, with a notice in place of those that the room has lost.
func (m *Member) replayData(index uint64) {
	m.detectLostHistory(index)
	m.hasUnreportedGap = m.hasUnreportedGap || index < m.State.LostDataIndex
	for _, entry := range m.room.deliveredData.entries {
		if m.hasUnreportedGap && entry.message.Index > m.State.LostDataIndex {
			m.sendDataGap()
		}
		if message := entry.message; message.Index > index && isRecipient(&m.State, &message) {
			m.attachment.sendMessage(protocol.ServerMessage{Data: &message}, wire.Cursor{DataIndex: message.Index})
		}
	}
	if m.hasUnreportedGap {
		m.sendDataGap()
	}
}

// detectLostHistory takes the index with which a member attaches. If it names an earlier owner's
// message that this node never received, every member that had not reached it may have missed messages.
func (m *Member) detectLostHistory(index uint64) {
	r := m.room
	if m.hasAttached {
		return
	}
	m.hasAttached, m.inheritedDataIndex = true, index
	isKnown := r.deliveredData.findMessage(func(message *protocol.Data) bool { return message.Index == index }) != nil
	if isKnown || index <= m.State.LostDataIndex {
		return
	}
	// A client's index must not move the others past this node's own messages.
	index = min(index, r.inheritedSerial)
	for _, other := range r.members.ListValues() {
		if index <= max(other.State.DataIndex, other.State.LostDataIndex) {
			continue
		}
		other.State.LostDataIndex = index
		other.replicateState()
		other.hasUnreportedGap = other.hasUnreportedGap || other.hasAttached && other.inheritedDataIndex < index
		if other.hasUnreportedGap && other.attachment != nil {
			other.sendDataGap()
		}
	}
}

func (m *Member) sendDataGap() {
	index := m.State.LostDataIndex
	m.hasUnreportedGap = false
	message := protocol.ServerMessage{DataGap: &protocol.DataGap{Index: index}}
	m.attachment.sendMessage(message, wire.Cursor{DataIndex: index})
}
