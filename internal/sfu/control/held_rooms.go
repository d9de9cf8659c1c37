package control

import (
	"maps"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// takeRoomVersions returns what the gateway has not been told of this node's rooms.
func (l *gatewayLink) takeRoomVersions() wire.RoomVersions {
	report := wire.RoomVersions{IsComplete: l.reportedVersions == nil}
	if report.IsComplete {
		l.reportedVersions = map[string]uint64{}
	}
	occupiedCount := 0
	for _, r := range l.node.rooms.ListValues() {
		if r.members.GetCount() == 0 {
			continue
		}
		if occupiedCount++; l.reportedVersions[r.key.Name] != r.rosterVersion {
			l.reportedVersions[r.key.Name] = r.rosterVersion
			report.Rooms = append(report.Rooms, wire.RoomVersion{Name: r.key.Name, Version: r.rosterVersion})
		}
	}
	if len(l.reportedVersions) == occupiedCount {
		return report
	}
	for _, name := range slices.Sorted(maps.Keys(l.reportedVersions)) {
		if r := l.node.rooms.Get(name); r == nil || r.members.GetCount() == 0 {
			delete(l.reportedVersions, name)
			report.Rooms = append(report.Rooms, wire.RoomVersion{Name: name})
		}
	}
	return report
}
