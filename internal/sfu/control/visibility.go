package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// mayReceive reports whether the member's rights allow message. One without any right is told only about itself.
func (m *member) mayReceive(message *protocol.ServerMessage) bool {
	return m.state.Record.Rights.HasAny() || message.Roster == nil && message.Speakers == nil
}

// encodeVisibleMembers returns the member's snapshot of the loaded roster.
func (m *member) encodeVisibleMembers() *wire.Snapshot {
	if record := &m.state.Record; !record.Rights.HasAny() {
		return m.room.node.newSnapshot([]protocol.Member{record.Member})
	}
	return m.room.encodeSnapshot()
}
