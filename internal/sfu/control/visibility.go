package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// encodeVisibleMembers returns the member's snapshot of the loaded roster.
func (m *member) encodeVisibleMembers() *wire.Snapshot {
	if record := &m.state.Record; !record.Rights.HasAny() {
		return m.room.node.newSnapshot([]protocol.Member{record.Member})
	}
	return m.room.encodeSnapshot()
}
