package wire

import "github.com/curvato/steadycall/internal/eventloop"

// StoreStatus is what a process knows of the store's progress and losses.
type StoreStatus struct {
	// LossCount counts the times that the store has lost committed data; the latest was noticed at LossTime.
	LossCount uint64
	LossTime  eventloop.Time
	// Revision is the highest that any process is known to have seen since then.
	Revision int64
	// IsRestoring means that some node may still have rooms to write back.
	IsRestoring bool
	// AwaitedAddresses names such nodes, which the recipient may not know.
	AwaitedAddresses []string
}
