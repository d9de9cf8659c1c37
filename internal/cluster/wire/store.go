package wire

import (
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// StoreStatus is what a process knows of the store's progress and losses.
type StoreStatus struct {
	Witness GenerationWitness
	// Floor bounds the numbers of every room that any process is known to have seen.
	Floor roster.Floor
}

// GenerationWitness is what processes have seen of one generation of the store.
type GenerationWitness struct {
	// ID is empty if the process knows of no generation.
	ID string
	// OpenID is the latest generation, up to ID, that is known to have opened, or empty.
	OpenID string
	// Revision is the highest that any process is known to have seen in the generation.
	Revision int64
	// UnverifiedRevision is the same for a store whose restart was not verified, and UnverifiedRecordRevision that of the
	// generation's record there. They vouch for no restart, but a lower revision proves a rollback.
	UnverifiedRevision, UnverifiedRecordRevision int64
	// IsLost means that the store has lost data of the generation.
	IsLost bool
}

// StoreRequest asks a node to run Transaction for a peer that cannot reach the store.
type StoreRequest struct {
	ID          uint64
	Transaction store.Transaction
}

// StoreReply answers the StoreRequest with ID. Without HasResult, the outcome is unknown.
type StoreReply struct {
	ID        uint64
	HasResult bool
	Result    store.Result
}
