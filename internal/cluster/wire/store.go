package wire

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// StoreStatus is what a process knows of the store's progress and losses.
type StoreStatus struct {
	// LossCount counts the times that the store has lost committed data; the latest was noticed at
	// LossTime, on the clock of the process that noticed it. Only an older program reads that time.
	LossCount uint64
	LossTime  eventloop.Time
	// StoreID is that of the results since then, or 0 if it is unknown.
	StoreID uint64
	// Revision is the highest that any process is known to have seen since then.
	Revision int64
	// IsRestoring means that some node may still have rooms to write back.
	IsRestoring bool
	// MarkRevision is that at which LossCount was written to the store, or 0 if that is unknown.
	MarkRevision int64
	// AwaitedAddresses names the nodes that may have rooms, which the recipient may not know.
	AwaitedAddresses []string
	// Floor bounds the numbers of every room that any process is known to have seen.
	Floor roster.Floor
}

// AwaitedRooms lists all the rooms that a gateway's resuming members know, and of which an unreachable node may have
// the only copy. No node claims or creates one while the store is behind its Evidence. A node that has a copy writes it back.
type AwaitedRooms struct{ Rooms []AwaitedRoom }

// AwaitedRoom is one element of AwaitedRooms.
type AwaitedRoom struct {
	Room     string
	Evidence roster.Evidence
}

// RoomVersions lists the rooms of a node that have changed since its previous reply on a gateway's link.
type RoomVersions struct {
	// IsComplete means that there was no previous reply.
	IsComplete bool
	Rooms      []RoomVersion
}

// RoomVersion is a room's committed roster version, or 0 if it has no member or the node no longer owns it.
type RoomVersion struct {
	Name    string
	Version uint64
}
