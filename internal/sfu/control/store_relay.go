package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// relayTimeout covers the peer's own deadline and a distant round trip.
const relayTimeout = 2 * time.Second

var errRelay = fmt.Errorf("%w: the peer that relays it has no result", store.ErrUnknownOutcome)

// storeRelay lets a node that alone cannot reach the store report to a generation through a peer. All joins wait for that report.
type storeRelay struct {
	*storePath
	lastID uint64
	// pending holds the callbacks by the ID of their requests.
	pending map[uint64]func(store.Result, error)
}

func newStoreRelay(path *storePath) *storeRelay {
	// A reply to an earlier process at this address must match no request.
	return &storeRelay{storePath: path, lastID: path.node.self.Incarnation, pending: map[uint64]func(store.Result, error){}}
}

func (r *storeRelay) Execute(transaction store.Transaction, done func(store.Result, error)) {
	n, index := r.node, -1
	if r.isIsolated && !n.store.IsOpen() {
		index = slices.IndexFunc(n.monitor.ListPeers(), r.hasReachedStore)
	}
	if index < 0 {
		r.storePath.Execute(transaction, done)
		return
	}
	r.lastID++
	id := r.lastID
	r.pending[id] = done
	n.send(n.monitor.ListPeers()[index].Address, &wire.Envelope{StoreRequest: &wire.StoreRequest{ID: id, Transaction: transaction}})
	n.loop.RunAfter(relayTimeout, func() { r.handleReply(&wire.StoreReply{ID: id}) })
}

func (r *storeRelay) handleRequest(address string, request *wire.StoreRequest) {
	r.storePath.Execute(request.Transaction, func(result store.Result, err error) {
		r.node.send(address, &wire.Envelope{StoreReply: &wire.StoreReply{ID: request.ID, HasResult: err == nil, Result: result}})
	})
}

func (r *storeRelay) handleReply(reply *wire.StoreReply) {
	done := r.pending[reply.ID]
	delete(r.pending, reply.ID)
	switch {
	case done == nil:
	case reply.HasResult:
		done(reply.Result, nil)
	default:
		done(store.Result{}, errRelay)
	}
}
