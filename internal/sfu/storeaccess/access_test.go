package storeaccess_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/storeaccess"
)

// testNode has one peer, and a store whose failure affects that peer unless isPeerServed.
type testNode struct {
	memstore.Client
	access                  *storeaccess.Access
	monitor                 *liveness.Monitor
	isFailing, isPeerServed bool
}

func (n *testNode) Execute(transaction store.Transaction, done func(store.Result, error)) {
	if n.isFailing {
		n.Loop.RunAfter(100*time.Millisecond, func() { done(store.Result{}, store.ErrUnknownOutcome) })
	} else {
		n.Client.Execute(transaction, done)
	}
}

func (n *testNode) Send(address string, envelope *wire.Envelope) {
	if heartbeat := envelope.Heartbeat; heartbeat != nil {
		load := wire.Load{StoreReplyAge: time.Millisecond, IsStoreUnreachable: !n.isPeerServed}
		n.Loop.RunAfter(0, func() {
			n.monitor.HandleReply(address, &wire.HeartbeatReply{SendTime: heartbeat.SendTime, Incarnation: 1, Load: load})
		})
	}
}

func TestNodeIsIsolatedOnlyWhileAPeerReachesTheStoreAndItDoesNot(t *testing.T) {
	for _, isPeerServed := range []bool{false, true} {
		loop := eventloop.New(eventloop.Time(time.Hour))
		n := &testNode{
			Client: memstore.Client{Database: memstore.New(), Loop: loop}, isFailing: true, isPeerServed: isPeerServed,
		}
		n.monitor = liveness.New(loop, n, func() {})
		n.monitor.Watch("peer", 200*time.Millisecond, 0)
		n.access = storeaccess.New(storeaccess.Config{Monitor: n.monitor, Network: n, Config: generation.Config{
			Loop: loop, Store: n, Seed: 1, Logger: slog.New(slog.DiscardHandler),
			ListRecords: func() ([]*registry.Node, bool) { return nil, true },
		}})
		loop.RunEvery(200*time.Millisecond, n.access.CheckIsolation)
		n.access.ReadProbeKey(func(error) {})
		if loop.RunFor(5 * time.Second); !n.access.IsFailing() || n.access.IsIsolated() != isPeerServed {
			t.Errorf("isPeerServed %t: actual IsFailing %t and IsIsolated %t", isPeerServed, n.access.IsFailing(),
				n.access.IsIsolated())
		}
		n.isFailing = false
		if loop.RunFor(time.Second); n.access.IsFailing() || n.access.IsIsolated() {
			t.Errorf("isPeerServed %t: the fault has not ended with the store's return", isPeerServed)
		}
	}
}
