package gateway

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// handleRoomVersions records which rooms the node owns. If the store is lost while the node is unreachable, nothing else may tell of them.
func (l *nodeLink) handleRoomVersions(report wire.RoomVersions) {
	g := l.gateway
	if report.IsComplete {
		l.forgetRooms()
	}
	for _, room := range report.Rooms {
		owner := g.roomOwners[room.Name]
		switch {
		case room.Version == 0 && owner == l:
			delete(l.roomVersions, room.Name)
			delete(g.roomOwners, room.Name)
		case room.Version == 0:
		case owner == nil || room.Version >= owner.roomVersions[room.Name]:
			if owner != nil {
				delete(owner.roomVersions, room.Name)
			}
			g.roomOwners[room.Name], l.roomVersions[room.Name] = l, room.Version
		}
	}
}

func (l *nodeLink) forgetRooms() {
	// The order of this iteration has no effect on any output.
	for name := range l.roomVersions {
		delete(l.gateway.roomOwners, name)
	}
	clear(l.roomVersions)
}

// awaitHeldRooms awaits the rooms of a node that has not reported since a loss of the store, and that no other node has taken over.
func (l *nodeLink) awaitHeldRooms() {
	for _, name := range slices.Sorted(maps.Keys(l.roomVersions)) {
		l.gateway.awaitRoom(name, roster.Evidence{MemberID: protocol.MemberID(l.roomVersions[name])})
	}
}
