package lookup_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/lookup"
	"github.com/curvato/steadycall/protocol"
)

// testNode is the Holder, the Store and the Network of a Service.
type testNode struct {
	memstore.Client
	service     *lookup.Service
	claims      []lookup.Claim
	locations   []wire.Location
	mayLackRoom bool
}

func (n *testNode) GetKnownOwner(string) roster.Grant             { return roster.Grant{} }
func (*testNode) MayServeBeyondPartition(roster.Grant, bool) bool { return false }

func (n *testNode) CanClaim(bool) bool                         { return true }
func (n *testNode) ReserveCapacity(int) (int, *protocol.Error) { return 1, nil }
func (n *testNode) ReleaseCapacity(int)                        {}
func (n *testNode) IsGrantVoid(string, roster.Grant) bool      { return false }
func (n *testNode) RaiseFloor(roster.Floor)                    {}
func (n *testNode) WasRecentlyLate() bool                      { return false }

func (n *testNode) CheckEvidence(roster.Header, protocol.MemberID, string) bool { return n.mayLackRoom }

func (n *testNode) NewGrant(epoch profile.Epoch) roster.Grant {
	return roster.Grant{Address: "node", Epoch: epoch}
}

func (n *testNode) OpenRoom(claim lookup.Claim) roster.Grant {
	n.claims = append(n.claims, claim)
	return claim.Grant
}

func (n *testNode) Send(_ string, envelope *wire.Envelope) {
	if envelope.Location != nil {
		n.locations = append(n.locations, *envelope.Location)
	}
}

func newNode() *testNode {
	loop := eventloop.New(eventloop.Time(time.Hour))
	n := &testNode{Client: memstore.Client{Database: memstore.New(), Loop: loop}}
	n.service = lookup.NewService(lookup.Config{
		Loop: loop, Logger: slog.New(slog.DiscardHandler), Store: n, Network: n, Holder: n, Address: "node",
		Monitor:         liveness.New(loop, n, func() {}),
		GetRetiredEpoch: func(roster.Header) profile.Epoch { return 0 },
		IsInLostRegion:  func(string) bool { return false },
	})
	return n
}

func TestConcurrentRequestsShareOneClaim(t *testing.T) {
	n := newNode()
	n.service.HandleLocate("first", &wire.Locate{Room: "room"})
	n.service.HandleLocate("second", &wire.Locate{Room: "room"})
	n.Loop.RunFor(time.Second)
	if len(n.claims) != 1 || len(n.locations) != 2 || n.locations[1].Owner != n.claims[0].Grant {
		t.Errorf("expected 1 claim and 2 locations with its grant, actual %d and %+v", len(n.claims), n.locations)
	}
}

// backloggedStore is a client whose window is full.
type backloggedStore struct{ memstore.Client }

func (s backloggedStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	delay := 5 * time.Second
	if transaction.IsUrgent {
		delay = 0
	}
	s.Loop.RunAfter(delay, func() { s.Client.Execute(transaction, done) })
}

func TestRoomOfASilentOwnerIsClaimedUnlessThatOwnerRenewsItsKey(t *testing.T) {
	owner := roster.Grant{Address: "owner", Incarnation: 7, Epoch: 1}
	for isRenewing, expected := range map[bool]string{true: "owner", false: "node"} {
		n := newNode()
		roster.ReadHeader(n, "room", func(header roster.Header, _ error) {
			roster.Claim(n.Loop, n, header, owner, func(*roster.Writer, error) {})
		})
		renewer := lookup.NewRenewer(backloggedStore{n.Client}, owner.Address)
		n.Loop.RunEvery(lookup.RenewalInterval/2, func() {
			renewer.Advance(eventloop.RunningTime(n.Loop.Now()), lookup.NodeState{
				Incarnation: 7, SeesPartition: isRenewing, IsServing: true,
			})
		})
		n.Loop.RunFor(time.Second)
		n.service.HandleLocate("gateway", &wire.Locate{Room: "room", LostEpoch: owner.Epoch})
		n.Loop.RunFor(5 * time.Second)
		if len(n.locations) != 1 || n.locations[0].Owner.Address != expected {
			t.Errorf("isRenewing %t: expected the owner %q, actual %+v", isRenewing, expected, n.locations)
		}
	}
}

func TestMissingRoomIsAbsentOnlyIfTheStoreCannotHaveLostIt(t *testing.T) {
	for _, mayLackRoom := range []bool{false, true} {
		n := newNode()
		n.mayLackRoom = mayLackRoom
		n.service.HandleLocate("gateway", &wire.Locate{Room: "room", HasNoJoin: true, Evidence: roster.Evidence{MemberID: 5}})
		n.Loop.RunFor(time.Second)
		if len(n.locations) != 1 || (n.locations[0].Absence == nil) != mayLackRoom {
			t.Errorf("mayLackRoom %t: expected one location with absence %t, actual %+v", mayLackRoom, !mayLackRoom, n.locations)
		}
	}
}

func (n *testNode) ContinueHistory(header roster.Header, done func(roster.History, error)) {
	done(header.History, nil)
}
