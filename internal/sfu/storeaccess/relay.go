package storeaccess

import (
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// relayTimeout covers the peer's own deadline and a distant round trip.
const relayTimeout = 2 * time.Second

var errRelay = fmt.Errorf("%w: the peer that relays it has no result", store.ErrUnknownOutcome)

// storeRelay lets an isolated node use the store through a peer. It needs that to appoint the standbys that take its rooms,
// and to report to a generation.
type storeRelay struct {
	*storePath
	lastID uint64
	// pending holds the callbacks by the ID of their requests.
	pending map[uint64]func(store.Result, error)
	watches []*relayedWatch
	// pollTime is when the watches are next read, if the node is isolated.
	pollTime eventloop.Time
}

func newStoreRelay(path *storePath) *storeRelay {
	// A reply to an earlier process at this address must match no request.
	return &storeRelay{storePath: path, lastID: path.config.Seed, pending: map[uint64]func(store.Result, error){}}
}

func (r *storeRelay) Execute(transaction store.Transaction, done func(store.Result, error)) {
	config, index := r.config, -1
	if r.isIsolated {
		index = slices.IndexFunc(config.Monitor.ListPeers(), r.hasReachedStore)
	}
	if index < 0 {
		r.storePath.Execute(transaction, done)
		return
	}
	r.lastID++
	id := r.lastID
	r.pending[id] = done
	address := config.Monitor.ListPeers()[index].Address
	config.Network.Send(address, &wire.Envelope{StoreRequest: &wire.StoreRequest{ID: id, Transaction: transaction}})
	config.Loop.RunAfter(relayTimeout, func() { r.handleReply(&wire.StoreReply{ID: id}) })
}

func (r *storeRelay) handleRequest(address string, request *wire.StoreRequest) {
	r.storePath.Execute(request.Transaction, func(result store.Result, err error) {
		reply := &wire.StoreReply{ID: request.ID, HasResult: err == nil, Result: result}
		r.config.Network.Send(address, &wire.Envelope{StoreReply: reply})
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
