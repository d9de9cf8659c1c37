package gatewaylink_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/protocol"
)

// testNode is the Network of its Links, and the Client of every connection.
type testNode struct {
	*gatewaylink.Links
	loop       *eventloop.Loop
	deliveries []*wire.Delivery
	closeCount int
}

func (n *testNode) HandleClose()         { n.closeCount++ }
func (n *testNode) GetRelayedBytes() int { return 0 }

func (n *testNode) Send(_ string, envelope *wire.Envelope) {
	n.deliveries = append(n.deliveries, envelope.Delivery)
}

func newNode() *testNode {
	n := &testNode{loop: eventloop.New(eventloop.Time(time.Hour))}
	n.Links = gatewaylink.New(gatewaylink.Config{Loop: n.loop, Monitor: liveness.New(n.loop, n, func() {}), Network: n})
	return n
}

func (n *testNode) addMember(address string, id uint64, rights protocol.Rights) *gatewaylink.Connection {
	connection := n.Open(address, 1).AddConnection(&wire.Attach{AttachmentID: id}, n)
	connection.Bind(&roster.Record{Rights: rights})
	return connection
}

func TestNewLinkIDAndSilenceCloseEachConnectionOnce(t *testing.T) {
	n := newNode()
	replaced, silent := n.addMember("first", 1, protocol.Rights{}), n.addMember("second", 1, protocol.Rights{})
	n.Open("first", 2)
	if !replaced.IsClosed() || silent.IsClosed() {
		t.Fatal("expected the new link ID to close only the connection of its gateway")
	}
	n.loop.RunFor(6 * time.Second)
	n.Advance(gatewaylink.ClusterState{})
	silent.Refuse(&protocol.Error{})
	if n.closeCount != 2 || len(n.deliveries) != 0 {
		t.Errorf("expected 2 closes and no delivery, actual %d and %d", n.closeCount, len(n.deliveries))
	}
}

func TestBroadcastSendsOneDeliveryToEachGatewayAndSkipsMembersWithoutRights(t *testing.T) {
	n, rights := newNode(), protocol.Rights{CanSubscribe: true}
	gatewaylink.Broadcast([]*gatewaylink.Connection{
		n.addMember("first", 1, rights), n.addMember("second", 2, protocol.Rights{}), n.addMember("first", 3, rights),
	}, protocol.ServerMessage{Roster: &protocol.RosterChanges{}}, wire.Cursor{})
	if len(n.deliveries) != 1 || !slices.Equal(n.deliveries[0].AttachmentIDs, []uint64{1, 3}) {
		t.Errorf("expected one delivery to connections 1 and 3, actual %+v", n.deliveries)
	}
}

func TestUnreliableMessagesStopAtHalfTheWindowUntilAReceipt(t *testing.T) {
	n := newNode()
	recipients := []*gatewaylink.Connection{n.addMember("gateway", 1, protocol.Rights{CanSubscribe: true})}
	message := &protocol.Data{FromName: strings.Repeat("x", wire.AttachmentDataWindow/4)}
	for range 4 {
		gatewaylink.SendUnreliable(recipients, message)
	}
	if len(n.deliveries) != 2 {
		t.Fatalf("expected 2 deliveries, actual %d", len(n.deliveries))
	}
	receipt := &wire.DataReceipt{Cost: wire.LinkDataWindow, Written: make([]wire.WrittenData, 1)}
	receipt.Written[0].AttachmentID, receipt.Written[0].ByteCount = 1, wire.AttachmentDataWindow
	n.Get("gateway").HandleDataReceipt(receipt)
	if gatewaylink.SendUnreliable(recipients, message); len(n.deliveries) != 3 {
		t.Errorf("after the receipt: expected 3 deliveries, actual %d", len(n.deliveries))
	}
}
