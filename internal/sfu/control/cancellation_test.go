package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestCancellationReachesBothStandbysBeforeItsConfirmation(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 1)
	socket, informedStandbys := c.Dial(c.Gateways[0]), map[*process]bool{}
	c.ObserveEnvelope = func(_, destination *process, envelope *wire.Envelope) {
		if message := envelope.Replication; message != nil && message.Roster != nil && len(message.Roster.Removals) > 0 && !socket.IsClosed {
			informedStandbys[destination] = true
		}
	}
	socket.Send(protocol.ClientMessage{Leave: &protocol.Leave{Token: c.SignToken(c.NewClient(room).Claims), RequestID: "cancelled"}})
	c.WaitUntil(time.Second, "the cancellation is answered", func() bool { return socket.IsClosed })
	if len(informedStandbys) != 2 {
		t.Fatalf("%d standbys had the cancellation at its confirmation, expected 2", len(informedStandbys))
	}
}

func TestRemovalInReleasedRoomReachesBothStandbysBeforeItsConfirmation(t *testing.T) {
	t.Parallel()
	for _, operation := range []string{"cancellation", "revocation"} {
		t.Run(operation, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			departed := c.StartRoom(room, 1)[0]
			departed.Leave()
			c.WaitUntil(10*time.Second, "the room is released", func() bool { return len(c.ListOwners(room)) == 0 })
			socket, informedStandbys, hasReply := c.Dial(c.Gateways[0]), map[*process]bool{}, false
			isAnswered := func() bool { return hasReply || socket.IsClosed }
			c.ObserveEnvelope = func(_, destination *process, envelope *wire.Envelope) {
				if message := envelope.Replication; message != nil && message.Roster != nil && len(message.Roster.Removals) > 0 && !isAnswered() {
					informedStandbys[destination] = true
				}
			}
			if operation == "cancellation" {
				socket.Send(protocol.ClientMessage{Leave: &protocol.Leave{Token: c.SignToken(departed.Claims), RequestID: "cancelled"}})
			} else {
				c.Gateways[0].Run(func() {
					c.Gateways[0].Gateway.RemoveMember(room, departed.Claims.Identity, controltest.MapPending(func(*protocol.Error) { hasReply = true }))
				})
			}
			c.WaitUntil(time.Second, "the request is answered", isAnswered)
			if len(informedStandbys) != 2 {
				t.Fatalf("%d standbys had the %s at its confirmation, expected 2", len(informedStandbys), operation)
			}
		})
	}
}

func TestNewOwnerWithoutStoreConfirmsNoResumeAfterAnAnnouncedCancellation(t *testing.T) {
	t.Parallel()
	for _, isBlocked := range []bool{false, true} {
		t.Run(fmt.Sprintf("standbys blocked %t", isBlocked), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients := startMixedRoom(c, 2)
			observer, leaving := clients[0], clients[len(clients)-1]
			owner, _ := c.GetRoles(room)
			standbys, version := c.ListStandbys(room), observer.RosterVersion
			leaving.IsOffline = true
			leaving.Disconnect()
			c.Loop.RunFor(100 * time.Millisecond)
			if isBlocked {
				owner.SetBlockedPeers(standbys...)
			}
			c.Dial(observer.GetGateway()).Send(protocol.ClientMessage{Leave: &protocol.Leave{Token: c.SignToken(leaving.Claims), RequestID: leaving.Join.RequestID}})
			for endTime := c.Loop.Now().Add(1200 * time.Millisecond); c.Loop.Now() < endTime && observer.RosterVersion == version; {
				c.Loop.RunFor(time.Millisecond)
			}
			c.IsStoreDown = true
			killWithUnsentReplication(owner, standbys)
			c.Loop.RunFor(2 * time.Second)
			checkTakeoverCount(t, c, 1)
			c.Loop.RunAfter(3*time.Second, func() { c.IsStoreDown = false })
			if !isBlocked || observer.RosterVersion > version {
				checkResumeIsNotConfirmed(t, c, observer.GetGateway(), leaving)
			}
			c.WaitUntil(40*time.Second, "the leave is announced", func() bool { return observer.RosterVersion > version })
			checkResumeIsNotConfirmed(t, c, observer.GetGateway(), leaving)
		})
	}
}

func TestNewOwnerCompletesACancellationThatAwaitedAHungStandby(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startMixedRoom(c, 2)
	observer, leaving := clients[0], clients[len(clients)-1]
	owner, first := c.GetRoles(room)
	version := observer.RosterVersion
	leaving.IsOffline = true
	leaving.Disconnect()
	first.SetPaused(true)
	join := leaving.Join
	join.Token, join.Attempt = c.SignToken(leaving.Claims), 9
	connection := c.Dial(observer.GetGateway())
	connection.Send(protocol.ClientMessage{Join: &join})
	connection.Send(protocol.ClientMessage{Leave: &protocol.Leave{}})
	c.Loop.RunFor(50 * time.Millisecond)
	connection.Close()
	c.Loop.RunFor(time.Second)
	owner.Kill()
	c.WaitUntil(10*time.Second, "the leave is announced", func() bool { return observer.RosterVersion > version })
}
