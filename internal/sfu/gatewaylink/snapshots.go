package gatewaylink

import (
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// snapshotLifetime is how long an unused base is retained. A longer one sends fewer whole rosters, and retains more of them.
const snapshotLifetime = 2 * time.Minute

// retainedSnapshot is the snapshot of one room that the gateway holds.
type retainedSnapshot struct {
	snapshot *wire.Snapshot
	useTime  eventloop.RunningTime
}

// encodeSnapshot returns what the gateway needs to rebuild snapshot, so that a join costs the link only what has changed.
func (l *Link) encodeSnapshot(room string, snapshot *wire.Snapshot) *wire.Snapshot {
	if !snapshot.IsRetained() {
		return snapshot
	}
	base := l.snapshots[room].snapshot
	if l.snapshots == nil {
		l.snapshots = map[string]retainedSnapshot{}
	}
	l.snapshots[room] = retainedSnapshot{snapshot, l.links.config.Monitor.GetRunningTime()}
	if base == nil {
		return snapshot
	}
	return snapshot.SubtractBase(base)
}

// releaseSnapshots makes both ends of the link forget the bases that have expired at now.
func (l *Link) releaseSnapshots(now eventloop.RunningTime) {
	var rooms []string
	maps.DeleteFunc(l.snapshots, func(room string, retained retainedSnapshot) bool {
		isExpired := now.Sub(retained.useTime) > snapshotLifetime
		if isExpired {
			rooms = append(rooms, room)
		}
		return isExpired
	})
	if len(rooms) > 0 {
		slices.Sort(rooms)
		l.sendEnvelope(&wire.Envelope{ReleasedSnapshots: rooms})
	}
}
