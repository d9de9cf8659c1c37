package control

import "github.com/curvato/steadycall/protocol"

// mayReceive reports whether the member's rights allow message. One without any right is told only about itself.
func (m *member) mayReceive(message *protocol.ServerMessage) bool {
	return m.state.Record.Rights.HasAny() || message.Roster == nil && message.Speakers == nil
}

// listVisibleMembers returns the member's snapshot of the loaded roster.
func (m *member) listVisibleMembers() []protocol.Member {
	if record := &m.state.Record; !record.Rights.HasAny() {
		return []protocol.Member{record.Member}
	}
	return m.room.writer.Committed.ListMembers()
}
