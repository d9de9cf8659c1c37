package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func newCancellation(join protocol.ClientMessage) protocol.ClientMessage {
	return protocol.ClientMessage{Leave: &protocol.Leave{Token: join.Join.Token, RequestID: join.Join.RequestID}}
}

func TestCancellationRemovesJoinThatWaitsForTheStore(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	dialMember(t, c)
	c.IsStoreDown = true
	join := newJoin(c, "ada", "cancelled")
	for _, message := range []protocol.ClientMessage{join, newCancellation(join)} {
		socket := c.Dial(c.Gateways[0])
		socket.Send(message)
		c.Loop.RunFor(time.Second)
		socket.Close()
	}
	c.IsStoreDown = false
	if c.Loop.RunFor(2 * time.Second); len(c.ReadRoster(room).Members) != 1 {
		t.Fatalf("the roster is %v, expected only the first member", c.ReadRoster(room).Members)
	}
}

func TestCancellationKeepsLaterMemberOfTheIdentity(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	joined := checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "later")))
	reply := sendFirstMessage(c, newCancellation(newJoin(c, "ada", "cancelled"))).Received[0]
	if reply.Error == nil || reply.Error.Code != protocol.ErrorLeft {
		t.Errorf("the reply is %s, expected the error left", reply.Encode())
	}
	if committed := c.ReadRoster(room); committed.Version != joined.RosterVersion {
		t.Errorf("the changes are %v, expected only the later join", committed.Changes)
	}
}

func TestCancellationNeedsTheJoinsToken(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "request")))
	forged := protocol.ClientMessage{Leave: &protocol.Leave{Token: "forged", RequestID: "request"}}
	for _, cancellation := range []protocol.ClientMessage{forged, newCancellation(newJoin(c, "grace", "request"))} {
		sendFirstMessage(c, cancellation)
	}
	if members := c.ReadRoster(room).Members; len(members) != 1 {
		t.Errorf("the roster is %v, expected the member", members)
	}
}

func TestCancellationInAnAbsentRoomIsAnsweredWithLeft(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	reply := sendFirstMessage(c, newCancellation(newJoin(c, "ada", "cancelled"))).Received[0]
	if reply.Error == nil || reply.Error.Code != protocol.ErrorLeft {
		t.Errorf("the reply is %s, expected the error left", reply.Encode())
	}
}

func checkFirstErrorCode(t *testing.T, c *controltest.Cluster, message protocol.ClientMessage, expected protocol.ErrorCode) {
	t.Helper()
	if reply := sendFirstMessage(c, message).Received[0]; reply.Error == nil || reply.Error.Code != expected {
		t.Fatalf("the reply is %s, expected the error %s", reply.Encode(), expected)
	}
}

func TestJoinAfterItsCancellationIsRefused(t *testing.T) {
	for name, runFault := range map[string]func(c *controltest.Cluster){
		"no fault": func(*controltest.Cluster) {},
		"owner exits": func(c *controltest.Cluster) {
			for _, owner := range c.ListOwners(room) {
				owner.Kill()
			}
		},
		"every node restarts": func(c *controltest.Cluster) {
			for _, node := range c.Nodes {
				node.Restart()
			}
		},
		"store is lost": func(c *controltest.Cluster) { c.Database.Restore(memstore.New()) },
	} {
		for _, otherCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("%s, %d other members", name, otherCount), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				if otherCount > 0 {
					c.StartRoom(room, otherCount)
				}
				join := newJoin(c, "ada", "cancelled")
				checkFirstErrorCode(t, c, newCancellation(join), protocol.ErrorLeft)
				runFault(c)
				// An empty room is released meanwhile.
				c.Loop.RunFor(15 * time.Second)
				checkFirstErrorCode(t, c, join, protocol.ErrorLeft)
				if members := c.ReadRoster(room).Members; len(members) != otherCount {
					t.Fatalf("the roster is %v, expected %d members", members, otherCount)
				}
				checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "later")))
				checkJoined(t, sendFirstMessage(c, newJoin(c, "grace", "cancelled")))
			})
		}
	}
}

func TestJoinAfterItsCancellationReplacesNoMember(t *testing.T) {
	for _, isOnJoinConnection := range []bool{false, true} {
		t.Run(fmt.Sprintf("leave on the connection of a join: %t", isOnJoinConnection), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			live := checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "live")))
			c.Loop.RunFor(time.Second)
			join := newJoin(c, "ada", "cancelled")
			if isOnJoinConnection {
				socket := c.Dial(c.Gateways[1])
				socket.Send(join)
				socket.Send(protocol.ClientMessage{Leave: &protocol.Leave{}})
				c.Loop.RunFor(time.Second)
				checkError(t, socket, protocol.ErrorLeft, "", true)
			} else {
				checkFirstErrorCode(t, c, newCancellation(join), protocol.ErrorLeft)
			}
			checkFirstErrorCode(t, c, join, protocol.ErrorLeft)
			if committed := c.ReadRoster(room); committed.Version != live.RosterVersion {
				t.Fatalf("the changes are %v, expected only the join of member %d", committed.Changes, live.MemberID)
			}
		})
	}
}

func TestCancellationsAreLimitedAndExpire(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.Loop.RunFor(time.Second)
	emptyKeyCount := c.Database.GetKeyCount()
	for index := range roster.MaxIdentityCancellations {
		checkFirstErrorCode(t, c, newCancellation(newJoin(c, "ada", fmt.Sprint(index))), protocol.ErrorLeft)
	}
	checkFirstErrorCode(t, c, newCancellation(newJoin(c, "ada", "excess")), protocol.ErrorRateLimited)
	checkFirstErrorCode(t, c, newCancellation(newJoin(c, "ada", "0")), protocol.ErrorLeft)
	checkFirstErrorCode(t, c, newCancellation(newJoin(c, "grace", "0")), protocol.ErrorLeft)
	admitted := newJoin(c, "ada", "admitted")
	checkJoined(t, sendFirstMessage(c, admitted))
	checkFirstErrorCode(t, c, newCancellation(admitted), protocol.ErrorLeft)
	c.Loop.RunFor(2*roster.Retention + 3*time.Minute)
	if actual := c.Database.GetKeyCount(); actual != emptyKeyCount+2 {
		t.Fatalf("the store has %d keys, expected the initial %d, the clock and the floor of the deleted room", actual, emptyKeyCount)
	}
}

func TestCancellationInAnEmptyRoomSurvivesLossOfItsOwnerAndTheStore(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	join := newJoin(c, "ada", "cancelled")
	checkFirstErrorCode(t, c, newCancellation(join), protocol.ErrorLeft)
	c.Loop.RunFor(time.Second)
	owner := c.ListOwners(room)[0]
	owner.Kill()
	c.Database.Restore(memstore.New())
	c.RetireNodes(owner)
	c.Loop.RunFor(15 * time.Second)
	checkFirstErrorCode(t, c, join, protocol.ErrorLeft)
}

func TestCancellationsExpireAfterAGatewayHasStartedWithASlowClock(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.Gateways[1].StepClock(-time.Hour)
	c.Gateways[1].Restart()
	c.Loop.RunFor(5 * time.Second)
	c.Gateways[1].StepClock(time.Hour)
	for index := range roster.MaxIdentityCancellations {
		checkFirstErrorCode(t, c, newCancellation(newJoin(c, "ada", fmt.Sprint(index))), protocol.ErrorLeft)
	}
	c.Loop.RunFor(roster.Retention + time.Minute)
	checkFirstErrorCode(t, c, newCancellation(newJoin(c, "ada", "later")), protocol.ErrorLeft)
}

func TestCancellationIsDeletedAfterAGatewayHasStartedWithASlowClock(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.Gateways[1].StepClock(-time.Hour)
	c.Gateways[1].Restart()
	c.Loop.RunFor(5 * time.Second)
	c.Gateways[1].StepClock(time.Hour)
	emptyKeyCount := c.Database.GetKeyCount()
	checkFirstErrorCode(t, c, newCancellation(newJoin(c, "ada", "cancelled")), protocol.ErrorLeft)
	c.Loop.RunFor(2*roster.Retention + 3*time.Minute)
	if actual := c.Database.GetKeyCount(); actual != emptyKeyCount+2 {
		t.Fatalf("the store has %d keys, expected the initial %d, the clock and the floor of the deleted room", actual, emptyKeyCount)
	}
}
