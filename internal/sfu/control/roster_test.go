package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// sendFirstMessage returns the error with which a new connection is closed.
func sendFirstMessage(t *testing.T, c *cluster, message protocol.ClientMessage) *protocol.Error {
	t.Helper()
	socket := c.Dial(c.Gateways[1])
	socket.Send(message)
	c.WaitUntil(time.Second, "the connection is closed", func() bool { return socket.IsClosed })
	if len(socket.Received) != 1 || socket.Received[0].Error == nil {
		t.Fatalf("received %+v, expected one error", socket.Received)
	}
	return socket.Received[0].Error
}

// Attempt 1 is delayed in the network until attempt 2 has succeeded.
func TestOvertakenAttemptIsDiscarded(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.NewClient(room)
	member.Join.Attempt = 1
	member.Start()
	c.WaitUntilProtected(time.Second, room, 1)
	delayed := member.Join
	delayed.Attempt = 1
	for range 2 {
		if err := sendFirstMessage(t, c, protocol.ClientMessage{Join: &delayed}); err.Code != protocol.ErrorStaleAttempt {
			t.Fatalf("delayed attempt got %v, expected %s", err, protocol.ErrorStaleAttempt)
		}
		owner, _ := c.GetRoles(room)
		owner.Restart()
		c.Loop.RunFor(2 * time.Second)
	}
	if len(member.Errors) > 0 || member.Join.Attempt != 2 || c.ReadRoster(room).Version != 1 {
		t.Fatalf("errors %v at attempt %d, roster %+v; expected one undisturbed member", member.Errors, member.Join.Attempt, c.ReadRoster(room))
	}
	checkSessionCount(t, []*client{member}, 1)
}

func TestDelayedJoinCannotUndoLeave(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 1)[0]
	member.Leave()
	c.WaitUntil(10*time.Second, "the empty room is released", func() bool { return len(c.ListOwners(room)) == 0 })
	err := sendFirstMessage(t, c, protocol.ClientMessage{Join: &member.Join})
	if err.Code != protocol.ErrorLeft || err.LeaveReason != protocol.LeaveRequested || err.RosterVersion != 2 || c.ReadRoster(room).Version != 2 {
		t.Fatalf("delayed join got %+v with roster %+v, expected the leave at version 2", err, c.ReadRoster(room))
	}
}

func TestMemberCatchesUpAfterOutage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	absent, leaver := clients[0], clients[3]
	absent.IsOffline = true
	leaver.Leave()
	newcomer := c.NewClient(room).Start()
	clients[1].Publish(protocol.Publishing{Microphone: true})
	c.Loop.RunFor(8 * time.Second)
	absent.IsOffline = false
	c.Loop.RunFor(time.Second)
	c.CheckRosters(absent, clients[1], clients[2], newcomer)
	if expected := c.ReadRoster(room).Changes[4:]; len(expected) != 3 || !slices.Equal(absent.Changes[len(absent.Changes)-3:], expected) {
		t.Fatalf("applied changes %+v, expected them to end with %+v", absent.Changes, expected)
	}
	checkSessionCount(t, clients[:3], 1)
}

func TestCallOutlivesItsToken(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	c.Loop.RunFor(5 * time.Minute)
	clients[0].IsOffline = true
	c.Loop.RunFor(2 * time.Second)
	clients[0].IsOffline = false
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	waitForMedia(t, c, time.Second, clients, owner)
	checkRoomWorks(t, c, clients)

	fresh := clients[0].Join
	fresh.RequestID = "fresh"
	if err := sendFirstMessage(t, c, protocol.ClientMessage{Join: &fresh}); err.Code != protocol.ErrorTokenExpired {
		t.Fatalf("fresh join got %v, expected %s", err, protocol.ErrorTokenExpired)
	}
}

func TestGatewayFailureTouchesNoMedia(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	clients[0].GetGateway().Kill()
	clients[1].Publish(protocol.Publishing{})
	for range 100 {
		waitForMedia(t, c, 0, clients)
		c.Loop.RunFor(10 * time.Millisecond)
	}
	checkRoomWorks(t, c, clients)
	checkSessionCount(t, clients, 1)
}

func TestUnknownOutcomesCommitOnce(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	c.AreStoreRepliesLost = true
	clients = append(clients, c.NewClient(room).Start(), c.NewClient(room).Start())
	other := c.NewClient("other").Start()
	c.Loop.RunFor(6 * time.Second)
	if clients[2].MemberID != 0 {
		t.Fatal("join was acknowledged without a confirmed commit")
	}
	c.AreStoreRepliesLost = false
	c.WaitUntilProtected(3*time.Second, room, 4)
	c.WaitUntilProtected(3*time.Second, "other", 1)
	c.CheckRosters(append(clients, other)...)
	if version := c.ReadRoster(room).Version; version != 4 {
		t.Fatalf("roster version is %d, expected 4 joins", version)
	}
}

func TestPowerLossKeepsRoster(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	clients[3].Leave()
	c.WaitUntil(time.Second, "the leave is acknowledged", func() bool { return clients[3].HasLeft })
	processes := slices.Concat(c.Nodes, c.Gateways)
	for _, p := range processes {
		p.Kill()
	}
	c.Loop.RunFor(2 * time.Minute)
	for _, p := range processes {
		p.Restart()
	}
	c.WaitUntilProtected(3*time.Second, room, 3)
	checkRoomWorks(t, c, clients[:3])
}

func TestUnreachableMemberTimesOut(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	clients[1].IsOffline = true
	c.Loop.RunFor(time.Minute)
	clients[1].IsOffline = false
	c.WaitUntil(time.Second, "the member learns of its leave", func() bool { return clients[1].HasLeft })
	if actual := clients[1].Errors[0].LeaveReason; actual != protocol.LeaveTimeout || len(clients[0].Members) != 1 {
		t.Fatalf("leave reason %q with members %v, expected a timeout", actual, clients[0].Members)
	}
}

func TestStoreOutageTimesNobodyOut(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.NewClient(room)
	member.Join.IsSignallingOnly = true
	member.Start()
	c.Loop.RunFor(time.Second)
	c.IsStoreDown = true
	for _, gateway := range c.Gateways {
		gateway.Kill()
	}
	c.Loop.RunFor(2 * time.Minute)
	c.IsStoreDown = false
	c.Gateways[0].Restart()
	checkRoomWorks(t, c, []*client{member})
}

func TestMembersResumeAtAnotherGatewayDuringStoreOutage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 20})
	clients := c.StartRoom(room, 2)
	c.IsStoreDown = true
	clients[0].GetGateway().Kill()
	c.Loop.RunEvery(50*time.Millisecond, func() { clients[1].SendUnreliableData("text") })
	c.WaitUntil(time.Second, "a data message arrives", func() bool { return len(clients[0].Data) > 0 })
}

func TestSameIdentityReplacesOlderMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	older := c.StartRoom(room, 1)[0]
	newer := c.NewClient(room)
	newer.Claims.Identity = older.Claims.Identity
	newer.Start()
	c.Loop.RunFor(time.Second)
	if !older.HasLeft || older.Errors[0].LeaveReason != protocol.LeaveReplaced || len(newer.Members) != 1 {
		t.Fatalf("older member has errors %v and newer one has members %v, expected a replacement", older.Errors, newer.Members)
	}
}

func TestResumeTokenOfDeletedRoomOpensNoNewerMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	former := c.StartRoom(room, 1)[0]
	former.Leave()
	c.Loop.RunFor(roster.Retention + 2*time.Minute)
	// An older program leaves no floor.
	c.Database.Apply(store.Transaction{Then: []store.Operation{schema.NewPrefixOperation(store.Delete, schema.FloorPrefix)}})
	restartWithStore(c, c.Database.Clone())
	if successor := c.StartRoom(room, 1)[0]; successor.MemberID != former.MemberID {
		t.Fatalf("member ID is %d, expected the deleted room to start again at %d", successor.MemberID, former.MemberID)
	}
	resume := &protocol.Resume{ResumeToken: former.ResumeToken, Attempt: 9}
	if err := sendFirstMessage(t, c, protocol.ClientMessage{Resume: resume}); err.Code != protocol.ErrorLeft {
		t.Fatalf("resume got %v, expected %s", err, protocol.ErrorLeft)
	}
}

func TestStoreReturnsToItsInitialSize(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	for index := range 5 {
		for _, member := range c.StartRoom(fmt.Sprint(index), 2) {
			member.IsOffline = true
		}
	}
	// No client is left to recover the rooms, and one node never returns.
	c.Nodes[0].Kill()
	c.Nodes[1].Restart()
	c.Nodes[2].Restart()
	c.Loop.RunFor(4 * time.Minute)
	c.RetireNodes(c.Nodes[0])
	c.Loop.RunFor(roster.Retention + 5*time.Minute)
	if count := c.Database.GetKeyCount(); count != 6+5+2 {
		t.Fatalf("store has %d keys, expected only the node key and the ring key of 2 live nodes and a retired one, the clock, the generation, and the floors of 5 buckets", count)
	}
}

func TestRightsAreEnforced(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	member := c.NewClient(room)
	member.Claims.Rights = protocol.Rights{}
	member.Start()
	c.Loop.RunFor(time.Second)
	member.Publish(protocol.Publishing{Camera: true})
	member.SendData("text")
	member.Send(protocol.ClientMessage{Subscribe: &protocol.Subscription{Tiles: []protocol.Tile{{Track: protocol.Track{MemberID: 2, Source: protocol.SourceCamera}}}}})
	c.Loop.RunFor(time.Second)
	isOtherError := func(err protocol.Error) bool { return err.Code != protocol.ErrorForbidden }
	if len(member.Errors) != 3 || slices.ContainsFunc(member.Errors, isOtherError) || member.Members[0].Publishing != (protocol.Publishing{}) {
		t.Fatalf("errors %v with members %v, expected 3 refusals and nothing published", member.Errors, member.Members)
	}
}

func TestDataArrivesOnceAndInOrderThroughFailures(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		c := controltest.New(t, controltest.Options{NodeCount: 4, Seed: seed})
		clients := c.StartRoom(room, 3)
		var expected []string
		for step := range 200 {
			expected = append(expected, fmt.Sprint(step))
			clients[0].SendData(expected[step])
			c.Loop.RunFor(time.Duration(10+seed) * time.Millisecond)
			switch owner, _ := c.GetRoles(room); step {
			case 20:
				owner.Kill()
				c.Loop.RunFor(10 * time.Millisecond)
			case 100:
				clients[seed%3].GetGateway().Restart()
			case 150:
				owner.SetPaused(true)
				c.Loop.RunFor(300 * time.Millisecond)
			default:
				c.Loop.RunFor(20 * time.Millisecond)
			}
		}
		clients[0].SendData("private", clients[1].MemberID)
		newcomer := c.NewClient(room).Start()
		c.Loop.RunFor(2 * time.Second)
		for index, member := range clients {
			var actual []string
			for _, data := range member.Data {
				actual = append(actual, data.Text)
			}
			if index < 2 && !slices.Equal(actual, append(expected, "private")) || index == 2 && !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: client %d received %v", seed, index, actual)
			}
		}
		if len(newcomer.Data) > 0 {
			t.Fatalf("seed %d: newcomer received %v from before its join", seed, newcomer.Data)
		}
	}
}
