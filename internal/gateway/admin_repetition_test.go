package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// repetitionFaults make the first gateway repeat its unanswered requests to the room's owner.
var repetitionFaults = map[string]func(c *controltest.Cluster, owner *controltest.Process){
	"takeover":         func(_ *controltest.Cluster, owner *controltest.Process) { owner.Kill() },
	"connection reset": func(c *controltest.Cluster, owner *controltest.Process) { owner.ResetConnection(c.Gateways[0]) },
}

// callAdminWithRepetition discards the owner's replies to call. After the commit, it runs changeRoster and then applyFault.
func callAdminWithRepetition(t *testing.T, c *controltest.Cluster, applyFault func(*controltest.Cluster, *controltest.Process), call func(*gateway.Gateway, doneFunc), changeRoster func()) {
	t.Helper()
	owner, _ := c.GetRoles(room)
	c.ObserveEnvelope = func(_, _ *controltest.Process, envelope *wire.Envelope) {
		if envelope.AdminReply != nil {
			envelope.AdminReply.ID = 0
		}
	}
	isDone := false
	c.Gateways[0].Run(func() {
		call(c.Gateways[0].Gateway, func(err *protocol.Error) {
			if isDone = true; err != nil {
				t.Errorf("the request failed with %v", err)
			}
		})
	})
	c.Loop.RunFor(200 * time.Millisecond)
	changeRoster()
	if c.Loop.RunFor(200 * time.Millisecond); isDone {
		t.Fatal("the request was answered before the fault")
	}
	expectedVersion := c.ReadRoster(room).Version
	c.ObserveEnvelope = nil
	applyFault(c, owner)
	c.WaitUntil(10*time.Second, "the request is answered", func() bool { return isDone })
	if actual := c.ReadRoster(room); actual.Version != expectedVersion {
		t.Fatalf("the log is %+v, expected no change after version %d", actual.Changes, expectedVersion)
	}
}

func TestRepeatedRequestDoesNotRemoveLaterMember(t *testing.T) {
	for operation, call := range map[string]func(*gateway.Gateway, doneFunc){
		"end":    func(g *gateway.Gateway, done doneFunc) { g.EndRoom(room, controltest.MapPending(done)) },
		"remove": func(g *gateway.Gateway, done doneFunc) { g.RemoveMember(room, "ada", controltest.MapPending(done)) },
	} {
		for fault, applyFault := range repetitionFaults {
			t.Run(operation+"/"+fault, func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				c.StartRoom(room, 1)
				checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "first")))
				callAdminWithRepetition(t, c, applyFault, call, func() { checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "second"))) })
				// The raw sockets acknowledge nothing.
				c.RetireNodes(c.ListStoppedNodes()...)
				if code := callAdmin(c, call); code != "" || hasIdentity(c, "ada") {
					t.Fatalf("a new request gave code %q and members %v, expected the later member's leave", code, c.ReadRoster(room).Members)
				}
			})
		}
	}
}

func hasIdentity(c *controltest.Cluster, identity string) bool {
	return slices.ContainsFunc(c.ReadRoster(room).Members, func(member protocol.Member) bool { return member.Identity == identity })
}

func TestRepeatedEndCompletesPartialCommit(t *testing.T) {
	const memberCount = store.MaxOperations/2 + 1
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, memberCount)
	owner, _ := c.GetRoles(room)
	c.ObserveEnvelope = func(_, target *controltest.Process, envelope *wire.Envelope) {
		if envelope.AdminRequest != nil && target == owner {
			c.AreStoreRepliesLost = true
			c.Loop.RunAfter(100*time.Millisecond, func() {
				if count := len(c.ReadRoster(room).Members); count == 0 || count == memberCount {
					t.Errorf("%d of %d members remain, expected a partial commit", count, memberCount)
				}
				owner.Kill()
				c.AreStoreRepliesLost = false
			})
		}
	}
	code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.EndRoom(room, controltest.MapPending(done)) })
	if count := len(c.ReadRoster(room).Members); code != "" || count != 0 {
		t.Fatalf("code is %q and %d members remain, expected success and 0", code, count)
	}
}

// directStore executes each transaction at once.
type directStore struct {
	store.Store
	cluster *controltest.Cluster
}

func (s directStore) Execute(transaction store.Transaction, done func(store.Result, error)) {
	done(s.cluster.Database.Apply(transaction), nil)
}

// commitUpdate writes a change as the room's owner, as if it had been staged between two steps of a large end.
func commitUpdate(t *testing.T, c *controltest.Cluster) {
	t.Helper()
	var header roster.Header
	target, loop := directStore{cluster: c}, eventloop.New(c.Loop.Now())
	roster.ReadHeader(target, room, func(stored roster.Header, _ error) { header = stored })
	roster.Claim(loop, target, header, header.Owner, func(writer *roster.Writer, err error) {
		if err != nil {
			t.Fatal(err)
		}
		writer.HandleCommit = func([]roster.Change) {}
		writer.StageUpdate(*writer.Staged.ListRecords()[0])
	})
	loop.RunFor(time.Millisecond)
	// The claim has dropped the standbys, which the owner's own write would not.
	header.Version, header.WriteTime = header.Version+1, header.WriteTime+1
	put := store.Operation{Kind: store.Put, Key: schema.GetHeaderKey(room), Value: schema.Encode(schema.HeaderFormat, header)}
	c.Database.Apply(store.Transaction{Then: []store.Operation{put}})
}

func TestRepeatedEndEmptiesRoomAfterJoinBetweenBatches(t *testing.T) {
	c, finishEnd := joinAfterInterruptedEnd(t, commitUpdate)
	if count := len(c.ReadRoster(room).Members); count == 1 {
		t.Fatal("the room was empty before the join, expected a partial commit")
	}
	if members := finishEnd(); len(members) != 0 {
		t.Fatalf("the members are %v, expected none", members)
	}
}

func TestRepeatedEndSparesAJoinAfterTheNextOwnerHasCompletedIt(t *testing.T) {
	c, finishEnd := joinAfterInterruptedEnd(t, func(*testing.T, *controltest.Cluster) {})
	if count := len(c.ReadRoster(room).Members); count != 1 {
		t.Fatalf("the room has %d members after the join, expected 1", count)
	}
	if members := finishEnd(); len(members) != 1 {
		t.Fatalf("the members are %v, expected the one of the next meeting", members)
	}
}

// joinAfterInterruptedEnd kills the owner after the first batch of an end, calls modifyStore, and commits a join.
// finishEnd lets the gateway repeat the end, and returns the members after its confirmation.
func joinAfterInterruptedEnd(t *testing.T, modifyStore func(*testing.T, *controltest.Cluster)) (c *controltest.Cluster, finishEnd func() []protocol.Member) {
	t.Helper()
	const memberCount = store.MaxOperations/2 + 1
	c = controltest.New(t, controltest.Options{})
	c.StartRoom(room, memberCount)
	owner, _ := c.GetRoles(room)
	c.ObserveEnvelope = func(_, target *controltest.Process, envelope *wire.Envelope) {
		c.AreStoreRepliesLost = c.AreStoreRepliesLost || envelope.AdminRequest != nil && target == owner
	}
	caller, isConfirmed := c.Gateways[0], false
	caller.Run(func() {
		caller.Gateway.EndRoom(room, controltest.MapPending(func(err *protocol.Error) { isConfirmed = err == nil }))
	})
	c.WaitUntil(time.Second, "the first batch is committed", func() bool { return len(c.ReadRoster(room).Members) < memberCount })
	caller.SetPaused(true)
	owner.Kill()
	modifyStore(t, c)
	c.ObserveEnvelope, c.AreStoreRepliesLost = nil, false
	c.Dial(c.Gateways[1]).Send(newJoin(c, "ada", "first"))
	c.WaitUntil(2*time.Second, "the join is committed", func() bool { return hasIdentity(c, "ada") })
	return c, func() []protocol.Member {
		caller.SetPaused(false)
		c.WaitUntil(10*time.Second, "the request is confirmed", func() bool { return isConfirmed })
		return c.ReadRoster(room).Members
	}
}

func TestRepeatedMuteDoesNotUndoUnmute(t *testing.T) {
	for fault, applyFault := range repetitionFaults {
		t.Run(fault, func(t *testing.T) {
			m := startMuteTest(t)
			callAdminWithRepetition(t, m.Cluster, applyFault,
				func(g *gateway.Gateway, done doneFunc) {
					g.MuteMember(room, m.member.Claims.Identity, microphoneOnly, controltest.MapPending(done))
				},
				func() { m.member.PublishWithVersions(microphoneAndCamera, m.getCurrentVersions()) })
			m.checkSources(microphoneAndCamera, microphoneAndCamera)
			m.muteSources(microphoneOnly)
			m.checkSources(cameraOnly, cameraOnly)
		})
	}
}

func TestRequestFollowsIdentityThatJoinsAgain(t *testing.T) {
	for operation, call := range map[string]func(*gateway.Gateway, doneFunc){
		"mute": func(g *gateway.Gateway, done doneFunc) {
			g.MuteMember(room, "ada", microphoneOnly, controltest.MapPending(done))
		},
		"quality": func(g *gateway.Gateway, done doneFunc) {
			g.GetMemberStats(room, "ada", func(_ wire.MemberStats, err *protocol.Error) { done(err) })
		},
	} {
		t.Run(operation, func(t *testing.T) {
			for delay := time.Duration(0); delay < 20*time.Millisecond; delay += time.Millisecond {
				c := controltest.New(t, controltest.Options{})
				checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "first")))
				c.Loop.RunFor(time.Second)
				c.Dial(c.Gateways[1]).Send(newJoin(c, "ada", "second"))
				c.Loop.RunFor(delay)
				code := callAdmin(c, call)
				changes := c.ReadRoster(room).Changes
				hasUpdate := slices.ContainsFunc(changes, func(change protocol.RosterChange) bool { return change.Kind == protocol.ChangeUpdate })
				if code != "" || hasUpdate != (operation == "mute") {
					t.Fatalf("a request %s after the join gave code %q and the log %+v, expected success", delay, code, changes)
				}
			}
		})
	}
}

func TestRemovalRevokesTokenOfMemberWhoHasLeft(t *testing.T) {
	for name, test := range map[string]struct {
		hasOtherMember bool
		delay          time.Duration
	}{
		"room continues":   {hasOtherMember: true},
		"room is empty":    {},
		"room is released": {delay: 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			if test.hasOtherMember {
				c.StartRoom(room, 1)
			}
			join := newLongJoin(t, c, "first", c.Loop.Now().ToStandard())
			socket := sendFirstMessage(c, join)
			checkJoined(t, socket)
			socket.Send(protocol.ClientMessage{Leave: &protocol.Leave{}})
			c.WaitUntil(5*time.Second, "the leave is committed", func() bool { return !hasIdentity(c, "ada") })
			c.Loop.RunFor(test.delay)
			if code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.RemoveMember(room, "ada", controltest.MapPending(done)) }); code != protocol.ErrorNotFound {
				t.Fatalf("code is %q, expected %s", code, protocol.ErrorNotFound)
			}
			join.Join.RequestID = "again"
			checkJoinIsRevoked(t, c, join)
			checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "invited")))
		})
	}
}
