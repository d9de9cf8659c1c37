package room

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// provisionalDelay is how long an update may wait for its commit before the other members are told of it directly.
// A shorter one shows a camera sooner during an outage of the store, and announces more ordinary updates twice.
const provisionalDelay = 100 * time.Millisecond

// handleUpdate changes what is forwarded at once, and acknowledges the update after its commit.
func (m *Member) handleUpdate(update protocol.Update) {
	r, state := m.room, &m.State
	if !state.Record.Rights.CanPublish && update.Publishing != (protocol.Publishing{}) {
		m.sendError(newForbiddenError("publish"))
		return
	}
	if update.Sequence > max(state.Update.Sequence, state.Record.UpdateSequence) {
		state.Update = update
		m.replicateState()
		m.media.ApplyState()
		m.stageUpdate()
		r.provisionalTimer.SetNoLaterThan(r.loop.Now().Add(provisionalDelay))
	}
	r.RunAfterLoad(func() {
		r.Writer.RunAfterCommit(func() {
			ack := &protocol.Ack{UpdateSequence: update.Sequence, RosterVersion: r.RosterVersion}
			m.SendMessage(protocol.ServerMessage{Ack: ack})
		})
	})
}

// stageUpdate writes the member's latest update to the roster, unless the roster has it or is not loaded.
func (m *Member) stageUpdate() {
	writer, update := m.room.Writer, m.State.Update
	if writer == nil {
		return
	}
	if staged := writer.Staged.GetMember(m.State.Record.ID); staged != nil && update.Sequence > staged.UpdateSequence {
		record := *staged
		record.Publishing, record.UpdateSequence = staged.GetPublishingAfter(update), update.Sequence
		writer.StageUpdate(record)
	}
}

// announceProvisional tells the members of the updates that are in effect and not committed, if that list has changed.
func (r *Room) announceProvisional() {
	var members []protocol.MemberPublishing
	for _, member := range r.members.ListValues() {
		if state := &member.State; state.Update.Sequence > state.Record.UpdateSequence {
			members = append(members, protocol.MemberPublishing{ID: state.Record.ID, Publishing: state.GetPublishing()})
		}
	}
	if r.Section == 0 && !slices.Equal(members, r.provisional) {
		r.provisional = members
		r.BroadcastMessage(protocol.ServerMessage{Provisional: &protocol.Provisional{Members: members}})
	}
}
