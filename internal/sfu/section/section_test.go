package section_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/gatewaylink"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/internal/sfu/scheduler"
	"github.com/curvato/steadycall/internal/sfu/section"
	"github.com/curvato/steadycall/protocol"
)

// testNode is the Roster and the Network of a Section without standbys or a writer.
type testNode struct {
	*section.Section
	loop     *eventloop.Loop
	gateways *gatewaylink.Links
	speakers *protocol.Speakers
	proofs   []beacon.Proof
}

func (n *testNode) GetWriter() *roster.Writer   { return nil }
func (n *testNode) Send(string, *wire.Envelope) {}

func (n *testNode) Broadcast(message protocol.ServerMessage) {
	if message.Speakers != nil {
		n.speakers = message.Speakers
	}
}

// testWorkers discards every command but a proof.
type testWorkers struct{ node *testNode }

func (testWorkers) GetCount() int             { return 1 }
func (testWorkers) ListEligible(string) []int { return []int{0} }

func (w testWorkers) Send(_ int, command mediaplane.Command) {
	if proof, isProof := command.(mediaplane.SetProof); isProof {
		w.node.proofs = append(w.node.proofs, proof.Proof)
	}
}

// silentStore never answers.
type silentStore struct{ store.Store }

func (silentStore) Execute(store.Transaction, func(store.Result, error)) {}

func (testWorkers) GetLongestStall(eventloop.Time) time.Duration { return 0 }

// testEntry is an attached member.
type testEntry struct {
	state      wire.MemberState
	connection *gatewaylink.Connection
	offer      *protocol.Offer
}

func (e *testEntry) GetState() *wire.MemberState            { return &e.state }
func (e *testEntry) GetConnection() *gatewaylink.Connection { return e.connection }
func (e *testEntry) MarkChanged(bool)                       {}
func (e *testEntry) HasJoinedThisOwner() bool               { return true }

func (e *testEntry) Send(message protocol.ServerMessage) {
	if message.Offer != nil {
		e.offer = message.Offer
	}
}

func newNode() *testNode {
	n, logger := &testNode{loop: eventloop.New(eventloop.Time(time.Hour))}, slog.New(slog.DiscardHandler)
	monitor := liveness.New(n.loop, n, func() {})
	n.gateways = gatewaylink.New(gatewaylink.Config{Loop: n.loop, Monitor: monitor, Network: n})
	service := section.NewService(section.Config{
		Loop: n.loop, Random: rand.New(rand.NewPCG(1, 2)), RecordStart: func() {}, Monitor: monitor,
		Workers: scheduler.NewPool(scheduler.Config{Loop: n.loop, Workers: testWorkers{n},
			GetRunningTime: monitor.GetRunningTime, Responder: &monitor.Responder}),
		Cluster: &detector.Cluster{Loop: n.loop, Monitor: monitor, ListGateways: n.gateways.Describe},
		Store:   silentStore{}, IsStoreFailing: func() bool { return false }, GetDrainTime: func() eventloop.Time { return 0 },
		MediaPath: detector.NewMediaPath(n.loop, monitor.GetRunningTime, logger),
	})
	key := mediaplane.RoomKey{Name: "room", Epoch: 1}
	service.Workers.SendCommand(mediaplane.OpenRoom{Room: key})
	peers := replication.NewPeers(replication.Config{Loop: n.loop})
	n.Section = section.New(service, key, logger, n, replication.NewGroup(replication.GroupConfig{
		Room: key.Name, Peers: peers,
	}))
	return n
}

func (n *testNode) attachSpeaker() (*section.Member, *testEntry) {
	request := &wire.Attach{}
	entry := &testEntry{connection: n.gateways.Open("gateway", 1).AddConnection(request, nil)}
	entry.state.Record.ID, entry.state.Record.Publishing.Microphone = 1, true
	member := n.AddMember(1, entry)
	member.HandleAttach(request)
	return member, entry
}

func TestSessionIDsPassThoseOfADroppedStandby(t *testing.T) {
	n := newNode()
	member, entry := n.attachSpeaker()
	n.HandleStandbyDrop(2)
	member.HandlePathChange(mediaplane.PathChanged{State: mediaplane.PathFailed})
	if standbyID := uint64(2)<<30 + 1<<20; entry.offer.SessionID <= standbyID {
		t.Errorf("expected a session ID above %d, actual %d", standbyID, entry.offer.SessionID)
	}
}

func TestSpeakersAreIncompleteUntilARejoiningSenderIsHeard(t *testing.T) {
	n := newNode()
	member, _ := n.attachSpeaker()
	member.HandlePathChange(mediaplane.PathChanged{State: mediaplane.PathFailed})
	if n.loop.RunFor(time.Second); n.speakers == nil || !n.speakers.IsIncomplete {
		t.Fatalf("during the rejoin: expected an incomplete list, actual %+v", n.speakers)
	}
	replica := &mediaplane.Replica{}
	replica.Media.HasInput = true
	member.HandleReplica(replica)
	if n.loop.RunFor(time.Second); n.speakers.IsIncomplete {
		t.Error("the list is still incomplete after the sender's media has arrived")
	}
}

func (*testEntry) AddSample(*quality.Sample, bool) {}
func (*testEntry) HandleNomination()               {}
