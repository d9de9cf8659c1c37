package lookup_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// freezeLocalReader gives the node a store member that receives no further write.
func (n *testNode) freezeLocalReader() {
	n.service.LocalReader = memstore.Client{Database: n.Clone(), Loop: n.Loop}
	n.service.HasCapacity = func(int) bool { return true }
}

func (n *testNode) claimFor(owner roster.Grant) {
	roster.ReadHeader(n, "room", func(header roster.Header, _ error) {
		roster.Claim(n.Loop, n, header, owner, func(*roster.Writer, error) {})
	})
	n.Loop.RunFor(time.Second)
}

func (n *testNode) locateOwner(t *testing.T, request wire.Locate) roster.Grant {
	t.Helper()
	request.Room, n.locations = "room", nil
	n.service.HandleLocate("gateway", &request)
	if n.Loop.RunFor(time.Second); len(n.locations) != 1 {
		t.Fatalf("expected 1 location, actual %+v", n.locations)
	}
	return n.locations[0].Owner
}

type fullNode struct{ *testNode }

func (fullNode) ReserveCapacity(int) (int, *protocol.Error) {
	return 0, &protocol.Error{Code: protocol.ErrorNoCapacity}
}

func TestOutdatedAbsenceNeitherClaimsNorRefusesARoom(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		n, expected := newNode(), roster.Grant{Address: "owner", Epoch: 1}
		if n.freezeLocalReader(); isFull {
			n.service.Holder, n.service.HasCapacity = fullNode{n}, func(int) bool { return false }
		}
		n.claimFor(expected)
		if actual := n.locateOwner(t, wire.Locate{}); actual != expected || len(n.claims) > 0 {
			t.Errorf("isFull %t: expected the owner %+v and no claim, actual %+v and %d", isFull, expected, actual, len(n.claims))
		}
	}
}

func TestRoomStartsAboveAFloorThatTheLocalReadLacks(t *testing.T) {
	floor := roster.Floor{Version: 500, Epoch: 70}
	for _, key := range []string{schema.LossFloorKey, schema.BackupFloorKey, schema.GetFloorKey("room")} {
		n := newNode()
		n.freezeLocalReader()
		n.Apply(store.Transaction{Then: []store.Operation{schema.NewPut(key, floor)}})
		if owner := n.locateOwner(t, wire.Locate{}); owner.Epoch <= floor.Epoch || n.claims[0].Writer.GetHeader().Version < floor.Version {
			t.Errorf("%s: expected numbers above %+v, actual header %+v", key, floor, n.claims[0].Writer.GetHeader())
		}
	}
}

func TestOnlyAFirstLookupForAJoinTakesAnOutdatedOwner(t *testing.T) {
	n, former, present := newNode(), roster.Grant{Address: "former", Epoch: 1}, roster.Grant{Address: "present", Epoch: 2}
	n.claimFor(former)
	n.freezeLocalReader()
	n.claimFor(present)
	for request, expected := range map[*wire.Locate]roster.Grant{{}: former, {LostEpoch: former.Epoch}: present, {IsAdmitted: true}: present} {
		if actual := n.locateOwner(t, *request); actual != expected {
			t.Errorf("request %+v: expected the owner %+v, actual %+v", *request, expected, actual)
		}
	}
}

func TestLookupOutlastsALocalReadThatHangs(t *testing.T) {
	n := newNode()
	n.freezeLocalReader()
	n.service.LocalReader = backloggedStore{n.Client}
	n.locateOwner(t, wire.Locate{})
	if n.Loop.RunFor(10 * time.Second); len(n.claims) != 1 || len(n.locations) != 1 {
		t.Errorf("expected 1 claim and 1 location, actual %d and %+v", len(n.claims), n.locations)
	}
}
