package wire

import "github.com/curvato/steadycall/internal/platform/eventloop"

// StoreStatus is what a process knows of the store's progress and losses.
type StoreStatus struct {
	// LossCount counts the times that the store has lost committed data.
	LossCount uint64
	// LossTime is when the latest was noticed, on that process's wall clock. Only the previous release reads it.
	LossTime eventloop.Time
	// LogicalTime is a Lamport clock that is never behind the sender's wall clock.
	LogicalTime eventloop.Time
	// StoreID is that of the results since the latest loss, or 0 if it is unknown.
	StoreID uint64
	// Revision is the highest that any process is known to have seen since then.
	Revision int64
	// IsRestoring means that some node may still have rooms to write back.
	IsRestoring bool
	// MarkRevision is that at which LossCount was written to the store, or 0 if that is unknown.
	MarkRevision int64
	// AwaitedAddresses names the nodes that may have rooms, which the recipient may not know.
	AwaitedAddresses []string
}
