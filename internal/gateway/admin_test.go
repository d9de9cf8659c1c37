package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

type doneFunc = func(*protocol.Error)

// callAdmin runs call on a gateway, and returns the code of its error or "".
func callAdmin(c *controltest.Cluster, call func(*gateway.Gateway, doneFunc)) (code protocol.ErrorCode) {
	isDone := false
	c.Gateways[0].Run(func() {
		call(c.Gateways[0].Gateway, func(err *protocol.Error) {
			if isDone = true; err != nil {
				code = err.Code
			}
		})
	})
	c.WaitUntil(10*time.Second, "the call completes", func() bool { return isDone })
	return code
}

func TestRemovedMemberGetsNoMediaFromAnyNode(t *testing.T) {
	for name, applyFault := range map[string]func(owner, standby *controltest.Process){
		"no fault":        func(_, _ *controltest.Process) {},
		"owner hangs":     func(owner, _ *controltest.Process) { owner.SetPaused(true) },
		"standby cut off": func(_, standby *controltest.Process) { standby.SetIsolation(true, true) },
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			removed := c.StartRoom(room, 3)[0]
			owner, standby := c.GetRoles(room)
			applyFault(owner, standby)
			if code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
				g.RemoveMember(room, removed.Claims.Identity, controltest.MapPending(done))
			}); code != "" {
				t.Fatalf("RemoveMember failed with %s", code)
			}
			if current, _ := c.GetRoles(room); current.Workers.HasSession(removed) {
				t.Fatal("the owner still holds the session after the removal was confirmed")
			}
			if standby.Workers.HasSession(removed) && (!removed.HasLeft || c.HasGrant(room, standby)) {
				t.Fatal("the standby holds the session, and the removal was confirmed without its drop and the client's acknowledgement")
			}
			socket := c.Dial(c.Gateways[1])
			socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: removed.ResumeToken, Attempt: 9}})
			c.Loop.RunFor(time.Second)
			socket.Send(protocol.ClientMessage{Applied: &protocol.Applied{HasLeft: true}})
			c.Loop.RunFor(25 * time.Millisecond)
			checkError(t, socket, protocol.ErrorLeft, string(protocol.LeaveRemoved), true)
		})
	}
}

func TestMuteAndEndRoomProduceOrderedEvents(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
		g.MuteMember(room, clients[0].Members[0].Identity, protocol.Publishing{Microphone: true}, controltest.MapPending(done))
	})
	c.Loop.RunFor(50 * time.Millisecond)
	if actual, expected := clients[1].Members[0].Publishing, (protocol.Publishing{Camera: true}); actual != expected {
		t.Fatalf("muted member publishes %+v, expected %+v", actual, expected)
	}
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.EndRoom(room, controltest.MapPending(done)) })
	c.Loop.RunFor(50 * time.Millisecond)
	var actual []outbox.EventKind
	for _, event := range c.Events {
		actual = append(actual, event.Kind)
	}
	expected := []outbox.EventKind{
		outbox.EventRoomStarted, outbox.EventMemberJoined, outbox.EventMemberJoined, outbox.EventMemberUpdated,
		outbox.EventMemberLeft, outbox.EventMemberLeft, outbox.EventRoomEnded,
	}
	if !slices.Equal(actual, expected) || clients[1].Errors[0].LeaveReason != protocol.LeaveRoomEnded {
		t.Fatalf("events %v and errors %v, expected %v and the end of the room", actual, clients[1].Errors, expected)
	}
}

func TestDrainNodeMovesListedRoom(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	member := c.StartRoom(room, 2)[0]
	owner, standby := c.GetRoles(room)
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.DrainNode(owner.Address, done) })
	c.Loop.RunFor(3 * time.Second)
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
		g.ListRooms(func(rooms []gateway.RoomSummary, err *protocol.Error) {
			if len(rooms) != 1 || rooms[0].OwnerAddress != standby.Address || rooms[0].MemberCount != 2 || len(g.ListNodes()) != 2 {
				t.Errorf("rooms %+v on nodes %+v, expected one room on %s and 2 nodes", rooms, g.ListNodes(), standby.Address)
			}
			done(err)
		})
	})
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
		g.ListTakeovers(standby.Address, func(takeovers []wire.Takeover, err *protocol.Error) {
			if len(takeovers) != 1 || !takeovers[0].IsPlanned {
				t.Errorf("takeovers are %+v, expected one planned", takeovers)
			}
			done(err)
		})
	})
	callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
		g.GetMemberStats(room, member.Claims.Identity, func(stats wire.MemberStats, err *protocol.Error) {
			if !stats.IsAttached || !stats.IsMediaConnected || !stats.IsProtected || stats.Media.RTTMillis == 0 {
				t.Errorf("stats are %+v, expected a protected member with media", stats)
			}
			done(err)
		})
	})
}

func TestDrainNodeRefusesAmbiguousName(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeName: "host"})
	c.StartRoom(room, 1)
	if code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.DrainNode("host", done) }); code != protocol.ErrorBadRequest {
		t.Errorf("code is %q, expected %s", code, protocol.ErrorBadRequest)
	}
}

func TestAdminErrorsNameTheirKind(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 1)
	for name, call := range map[string]func(*gateway.Gateway, doneFunc){
		"room":   func(g *gateway.Gateway, done doneFunc) { g.EndRoom("absent", controltest.MapPending(done)) },
		"member": func(g *gateway.Gateway, done doneFunc) { g.RemoveMember(room, "absent", controltest.MapPending(done)) },
		"node":   func(g *gateway.Gateway, done doneFunc) { g.DrainNode("absent", done) },
	} {
		if code := callAdmin(c, call); code != protocol.ErrorNotFound {
			t.Errorf("absent %s: code is %q, expected %s", name, code, protocol.ErrorNotFound)
		}
	}
	c.IsStoreDown = true
	if code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.EndRoom(room, controltest.MapPending(done)) }); code != protocol.ErrorUnavailable {
		t.Errorf("store outage: code is %q, expected %s", code, protocol.ErrorUnavailable)
	}
}
