package cleanup_test

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/cleanup"
)

var owner = roster.Grant{Address: "owner", Incarnation: 7, Epoch: 1}

// testNode scans the whole ring of a store with one room, whose owner is registered.
type testNode struct {
	*cleanup.Scanner
	store      memstore.Client
	writer     *roster.Writer
	queryCount int
	adopted    []string
}

func (n *testNode) GetRingShare() (first, last uint64)           { return 0, math.MaxUint64 }
func (n *testNode) GetPeerRingShare(string) (first, last uint64) { return 0, 0 }
func (n *testNode) Send(string, *wire.Envelope)                  { n.queryCount++ }

func (n *testNode) GetNode(string) *registry.Node {
	return &registry.Node{Address: owner.Address, Incarnation: owner.Incarnation, State: registry.StateActive}
}

func newNode() *testNode {
	loop := eventloop.New(eventloop.Time(time.Hour))
	n := &testNode{store: memstore.Client{Database: memstore.New(), Loop: loop}}
	roster.Claim(loop, n.store, n.readHeader(), owner, func(writer *roster.Writer, _ error) { n.writer = writer })
	loop.RunFor(10 * time.Millisecond)
	n.Scanner = cleanup.Start(cleanup.Config{
		Loop: loop, Logger: slog.New(slog.DiscardHandler), Store: n.store, Network: n, Registry: n, Address: "scanner",
		ListPeers:    func() []*liveness.Peer { return nil },
		GetStoreTime: func() storeclock.Time { return 0 },
		Locate:       func(request *wire.Locate) { n.adopted = append(n.adopted, request.Room) },
	})
	return n
}

func (n *testNode) readHeader() (header roster.Header) {
	roster.ReadHeader(n.store, "room", func(read roster.Header, _ error) { header = read })
	n.store.Loop.RunFor(10 * time.Millisecond)
	return header
}

func TestReleasedRoomIsDeletedOnlyAfterItsRetention(t *testing.T) {
	n := newNode()
	n.writer.StageRelease()
	n.store.Loop.RunFor(roster.Retention)
	if !n.readHeader().IsStored() {
		t.Fatal("the room was deleted within roster.Retention")
	}
	n.store.Loop.RunFor(3 * time.Minute)
	if n.readHeader().IsStored() {
		t.Error("the room is still stored 3 minutes after roster.Retention")
	}
}

func TestRoomIsAdoptedAfterItsOwnersDenialAndNotAfterItsSilence(t *testing.T) {
	n := newNode()
	for step := 0; step < 500 && n.queryCount < 3; step++ {
		n.store.Loop.RunFor(time.Second)
	}
	n.HandleHolding("other", &wire.Holding{Room: "room"})
	if n.queryCount != 3 || len(n.adopted) != 0 {
		t.Fatalf("expected 3 queries and no adoption, actual %d and %v", n.queryCount, n.adopted)
	}
	n.HandleHolding(owner.Address, &wire.Holding{Room: "room"})
	if len(n.adopted) != 1 {
		t.Errorf("expected 1 adoption, actual %v", n.adopted)
	}
}
