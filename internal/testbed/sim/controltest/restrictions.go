package controltest

import (
	"fmt"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/protocol"
)

// CodePending stands for the answer 202 to a mute, removal or end: it is stored, and not proven to be enforced.
const CodePending protocol.ErrorCode = "pending"

// MapPending returns a callback that calls done with nil only for an enforced request, and with CodePending for a pending one.
func MapPending(done func(*protocol.Error)) gateway.RestrictionCallback {
	return func(enforcement wire.Enforcement, err *protocol.Error) {
		if err == nil && !enforcement.IsEnforced {
			err = &protocol.Error{Code: CodePending, Message: fmt.Sprintf("the identities %q are pending", enforcement.Pending)}
		}
		done(err)
	}
}

// ReadHeader returns the committed header of room.
func (c *Cluster) ReadHeader(room string) roster.Header {
	c.t.Helper()
	read := store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GetHeaderKey(room)}}}
	headers, err := schema.DecodeAll[roster.Header](c.Database.Apply(read).Entries[0])
	if err != nil || len(headers) != 1 {
		c.t.Fatalf("room %q has %d headers with error %v, expected 1", room, len(headers), err)
	}
	return headers[0]
}

// HasGrant reports whether the committed header of room names node as a holder.
func (c *Cluster) HasGrant(room string, node *Process) bool {
	return slices.ContainsFunc(c.ReadHeader(room).ListHolders(), func(grant roster.Grant) bool { return grant.Address == node.Address })
}

// ListStoppedNodes returns the nodes that are dead or paused.
func (c *Cluster) ListStoppedNodes() []*Process {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(p *Process) bool { return p.instance != nil && !p.isPaused })
}
