package gateway

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// handleRoomVersions records which rooms the node owns. If it fails while the store is down, nothing else tells of them.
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
