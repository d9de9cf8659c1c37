package replication_test

import (
	"iter"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
	"github.com/curvato/steadycall/protocol"
)

// testOwner is the Source, the Observer and the Network of one Group. Its peers answer every heartbeat unless silenced.
type testOwner struct {
	store       memstore.Client
	monitor     *liveness.Monitor
	group       *replication.Group
	writer      *roster.Writer
	silentPeers map[string]bool
	// messages holds the latest replication to each address.
	messages map[string]*wire.Replication
}

func (o *testOwner) GetWriter() *roster.Writer                     { return o.writer }
func (o *testOwner) GetMember(protocol.MemberID) *wire.MemberState { return nil }
func (o *testOwner) GetReservedCount() int                         { return 1 }
func (o *testOwner) GetMove() replication.Move                     { return replication.Move{} }
func (o *testOwner) NewMessage() *wire.Replication                 { return &wire.Replication{Room: "room"} }
func (o *testOwner) StartPathProbe(*registry.Node) bool            { return false }
func (o *testOwner) LacksRelay(string) bool                        { return false }
func (o *testOwner) NeedsStandbys() bool                           { return true }
func (o *testOwner) HasWaitingRestriction() bool                   { return false }
func (o *testOwner) HasStoredRestriction() bool                    { return false }
func (o *testOwner) HandleDrop(*replication.Link)                  {}
func (o *testOwner) HandleAppointment()                            {}

func (o *testOwner) IterateMembers() iter.Seq[*wire.MemberState] {
	return slices.Values([]*wire.MemberState{})
}

func (o *testOwner) Send(address string, envelope *wire.Envelope) {
	if envelope.Replication != nil {
		o.messages[address] = envelope.Replication
	} else if heartbeat := envelope.Heartbeat; heartbeat != nil && !o.silentPeers[address] {
		reply := &wire.HeartbeatReply{SendTime: heartbeat.SendTime, Incarnation: 1, Load: wire.Load{Capacity: 100}}
		o.store.Loop.RunAfter(0, func() { o.monitor.HandleReply(address, reply) })
	}
}

// newOwner returns an owner in zone "a" with two standbys. Its peers are one node in each of zones.
func newOwner(t *testing.T, zones ...string) *testOwner {
	t.Helper()
	loop, self := eventloop.New(eventloop.Time(time.Hour)), &registry.Node{Address: "owner", Zone: "a"}
	o := &testOwner{
		store:       memstore.Client{Database: memstore.New(), Loop: loop},
		silentPeers: map[string]bool{}, messages: map[string]*wire.Replication{},
	}
	o.monitor = liveness.New(loop, o, func() {})
	var nodes []*registry.Node
	for _, zone := range zones {
		nodes = append(nodes, &registry.Node{Address: zone, Zone: zone, Incarnation: 1})
	}
	isFalse := func() bool { return false }
	peers := replication.NewPeers(replication.Config{
		RequireNodes: func(int) {},
		Loop:         loop, Monitor: o.monitor, Network: o, Self: self, ListNodes: func() []*registry.Node { return nodes },
		Distances:      placement.NewDistances(""),
		HasStoreFailed: isFalse, HasNoInput: isFalse, IsUnserved: isFalse,
		WasStoreLate: isFalse, ProbeStore: func(done func(error)) { done(nil) },
	})
	peers.HandleRegistryChange()
	peers.UpdateWatches(replication.Duties{})
	roster.ReadHeader(o.store, "room", func(header roster.Header, _ error) {
		grant := roster.Grant{Address: self.Address, Epoch: 1}
		roster.Claim(loop, o.store, header, grant, func(writer *roster.Writer, _ error) { o.writer = writer })
	})
	loop.RunFor(time.Second)
	o.group = replication.NewGroup(replication.GroupConfig{
		Room: "room", Logger: slog.New(slog.DiscardHandler), Peers: peers, Source: o, Observer: o,
		Payloads: replication.NewPayloads(peers, func(string) bool { return true }),
	})
	o.group.CheckStandbys()
	loop.RunFor(time.Second)
	peers.UpdateWatches(replication.Duties{})
	if count := len(o.group.ListLinks()); count != wire.MaxStandbys {
		t.Fatalf("expected %d standbys, actual %d", wire.MaxStandbys, count)
	}
	return o
}

func (o *testOwner) acknowledgeLatest(link *replication.Link) {
	link.HandleAck(&wire.ReplicationAck{Sequence: o.messages[link.Address].Sequence})
}

func TestStandbysAreInOtherZonesAndStartWithASnapshot(t *testing.T) {
	o := newOwner(t, "a", "b", "c")
	for _, link := range o.group.ListLinks() {
		if message := o.messages[link.Address]; link.Zone == "a" || !message.IsSnapshot || link.IsLive() {
			t.Errorf("expected a snapshot to a standby of another zone that is not live yet, actual %+v to %s", message,
				link.Zone)
		}
	}
}

func TestFailedStandbyIsReleasedOnlyAfterTheCommitThatDropsIt(t *testing.T) {
	o := newOwner(t, "b", "c", "d")
	failed := o.group.ListLinks()[0]
	o.silentPeers[failed.Address] = true
	o.store.Loop.RunFor(3 * time.Second)
	o.group.CheckStandbys()
	if !o.group.IsAppointing() || o.messages[failed.Address].IsReleased {
		t.Fatal("before the commit: expected a pending appointment and no release")
	}
	o.store.Loop.RunFor(time.Second)
	if !o.messages[failed.Address].IsReleased || !failed.IsDropped() || len(o.group.ListLinks()) != wire.MaxStandbys {
		t.Error("after the commit: expected a release, a dropped grant and a replacement")
	}
}

func TestRunAfterReplicationAwaitsALaterAckOfEachStandby(t *testing.T) {
	o := newOwner(t, "b", "c")
	links, hasRun := o.group.ListLinks(), false
	o.group.RunAfterReplication(func() { hasRun = true })
	o.acknowledgeLatest(links[1])
	o.store.Loop.RunFor(time.Millisecond)
	if o.acknowledgeLatest(links[0]); hasRun {
		t.Fatal("the callback ran although the second standby has acknowledged only an earlier message")
	}
	if o.acknowledgeLatest(links[1]); !hasRun {
		t.Error("the callback did not run after both acknowledgements")
	}
}

func TestReplicaKeepsItsRosterAgainstAnOlderSnapshot(t *testing.T) {
	newSnapshot := func(version uint64, ids ...protocol.MemberID) *wire.Replication {
		message := &wire.Replication{IsSnapshot: true, Sequence: 1, RosterVersion: version}
		for _, id := range ids {
			message.Members = append(message.Members, wire.MemberState{Record: roster.Record{Member: protocol.Member{ID: id}}})
		}
		return message
	}
	replica := replication.NewReplica(mediaplane.RoomKey{Name: "room", Epoch: 3}, nil, nil)
	// Member 2 has been removed at version 3, and member 4 has joined.
	replica.Apply(newSnapshot(4, 1, 4), 0)
	replica.Apply(newSnapshot(2, 1, 2), 0)
	if version := replica.GetStatus().RosterVersion; version != 4 || replica.GetMember(2) != nil ||
		replica.GetMember(4) == nil {
		t.Errorf("expected members 1 and 4 at version 4, actual %+v at %d", replica.ListMembers(), version)
	}
}

// The write may commit after the handover, and the new owner would then find its grant missing.
func TestStandbyThatAPendingAppointmentDropsIsNoMoveTarget(t *testing.T) {
	o := newOwner(t, "b", "c", "d")
	links := o.group.ListLinks()
	for _, link := range links {
		o.acknowledgeLatest(link)
	}
	o.silentPeers[links[0].Address] = true
	o.store.Loop.RunFor(time.Second)
	o.group.CheckStandbys()
	o.silentPeers[links[0].Address] = false
	links[0].Peer.SendHeartbeat()
	o.store.Loop.RunFor(time.Millisecond)
	if !o.group.IsAppointing() || !links[0].IsLive() {
		t.Fatal("expected a pending appointment, and a first standby that answers again")
	}
	if target := o.group.GetMoveTarget(); target != links[1] {
		t.Errorf("move target: expected the second standby %s, actual %s", links[1].Address, target.Address)
	}
}

func TestAppointmentDoesNotSlowTheHeartbeatsToAnOwner(t *testing.T) {
	o := newOwner(t, "b", "c", "d")
	links := o.group.ListLinks()
	links[1].Peer.Interval = liveness.TickInterval
	links[0].MarkDeclined()
	o.group.CheckStandbys()
	o.store.Loop.RunFor(time.Second)
	if !links[0].IsDropped() || links[1].Peer.Interval != liveness.TickInterval {
		t.Errorf("expected an appointment and the interval %s, actual %s", liveness.TickInterval, links[1].Peer.Interval)
	}
}
