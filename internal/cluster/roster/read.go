// Package roster is the durable, ordered membership of a room.
package roster

import (
	"errors"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/protocol"
)

// Committed is a room's roster as the store holds it.
type Committed struct {
	Version uint64
	// Members is in ID order, which is join order.
	Members []protocol.Member
	// Changes is the log in version order. It covers at least the last 10 minutes.
	Changes []protocol.RosterChange
}

// NewReadTransaction returns the transaction whose result ParseCommitted takes.
func NewReadTransaction(room string) store.Transaction { return store.Transaction{} }

// ParseCommitted decodes the result of NewReadTransaction. An absent room is empty, at version 0.
func ParseCommitted(result store.Result) (Committed, error) {
	return Committed{}, errors.ErrUnsupported
}
