package gateway

import "github.com/curvato/steadycall/internal/cluster/wire"

// decodeSnapshot returns the members of attached, or nil if it has none or this link lacks their base or a part.
// It must see every Attached of the node, also one for a connection that has closed.
func (l *nodeLink) decodeSnapshot(attached *wire.Attached) (members []byte) {
	if l == nil || attached.Snapshot == nil {
		return nil
	}
	room := attached.Joined.Room
	snapshot := l.snapshotParts.JoinText(attached.Snapshot)
	if snapshot != nil {
		snapshot = snapshot.AddBase(l.snapshots[room])
	}
	if snapshot == nil {
		return nil
	}
	if snapshot.IsRetained() {
		l.snapshots[room] = snapshot
	}
	return snapshot.Members
}

func (l *nodeLink) handleSnapshotPart(part *wire.SnapshotPart) {
	if l != nil {
		l.snapshotParts.AddPart(part)
		l.peer.RecordProgress()
	}
}

func (l *nodeLink) releaseSnapshots(rooms []string) {
	if l != nil {
		for _, room := range rooms {
			delete(l.snapshots, room)
		}
	}
}
