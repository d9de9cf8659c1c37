package control

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// awaitedListLifetime is how long a gateway's list counts after its last repetition. It lets the clients of a failed gateway resume at another.
const awaitedListLifetime = 15 * time.Second

// awaitedList is the latest wire.AwaitedRooms of one gateway.
type awaitedList struct {
	evidenceByRoom map[string]roster.Evidence
	// receiveTime is on the monitor's running clock.
	receiveTime eventloop.Time
}

// handleAwaitedRooms replaces a gateway's list, and writes back this node's copies of the rooms that are new in it.
func (n *Node) handleAwaitedRooms(address string, message *wire.AwaitedRooms) {
	previous, list := n.store.awaitedLists[address], awaitedList{map[string]roster.Evidence{}, n.monitor.GetRunningTime()}
	n.store.awaitedLists[address] = list
	for _, awaited := range message.Rooms {
		list.evidenceByRoom[awaited.Room] = awaited.Evidence
		if _, isKnown := previous.evidenceByRoom[awaited.Room]; !isKnown {
			n.restoreRoom(awaited.Room)
		}
	}
}

// getAwaitedEvidence returns what the gateways that wait for a copy of room know of it.
func (n *Node) getAwaitedEvidence(room string) (evidence roster.Evidence) {
	// The order of this iteration has no effect on any output.
	for address, list := range n.store.awaitedLists {
		if n.monitor.GetRunningTime().Sub(list.receiveTime) > awaitedListLifetime {
			delete(n.store.awaitedLists, address)
		} else {
			evidence = evidence.Merge(list.evidenceByRoom[room])
		}
	}
	return evidence
}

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
