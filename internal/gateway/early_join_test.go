package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func newFirstAttempt(c *controltest.Cluster, requestID string) protocol.ClientMessage {
	join := newJoin(c, "ada", requestID)
	join.Join.Attempt = 1
	return join
}

func sendEarlyJoin(c *controltest.Cluster, join protocol.ClientMessage) *controltest.Socket {
	socket := c.Dial(c.Gateways[0])
	socket.Send(*join.ToEarlyJoin())
	c.Loop.RunFor(time.Second)
	return socket
}

func TestEarlyJoinIsAnsweredBeforeItsRepetition(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	join := newFirstAttempt(c, "request")
	socket := sendEarlyJoin(c, join)
	checkJoined(t, socket)
	for repetitionCount, expectedErrorCount := range []int{0, 1} {
		socket.Received = nil
		socket.Send(join)
		if c.Loop.RunFor(time.Second); len(socket.Received) != expectedErrorCount {
			t.Errorf("after %d repetitions the replies to one more are %v, expected %d errors", repetitionCount, socket.Received, expectedErrorCount)
		}
	}
}

func TestEarlyJoinReplacesAMemberOnlyAfterItsRepetition(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	present := checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "present")))
	join := newFirstAttempt(c, "early")
	socket := sendEarlyJoin(c, join)
	if committed := c.ReadRoster(room); committed.Version != present.RosterVersion || len(socket.Received) > 0 {
		t.Fatalf("the changes are %v and the replies %v, expected only the first join", committed.Changes, socket.Received)
	}
	socket.Send(join)
	c.Loop.RunFor(time.Second)
	if joined, members := checkJoined(t, socket), c.ReadRoster(room).Members; len(members) != 1 || members[0].ID != joined.MemberID {
		t.Errorf("the roster is %v, expected only member %d", members, joined.MemberID)
	}
}

func TestLateEarlyJoinKeepsTheConnectionThatWonTheRace(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	join := newFirstAttempt(c, "request")
	winner := sendFirstMessage(c, join)
	checkJoined(t, winner)
	replies := sendEarlyJoin(c, join).Received
	if len(replies) != 1 || replies[0].Error == nil || replies[0].Error.Code != protocol.ErrorStaleAttempt || winner.IsClosed {
		t.Errorf("the replies are %v and winner.IsClosed is %t, expected stale-attempt and false", replies, winner.IsClosed)
	}
}

func TestEarlyJoinTakesNoRegionFromItsGateway(t *testing.T) {
	for region, expectedCount := range map[string]int{"": 0, "eu": 1} {
		c := controltest.New(t, controltest.Options{NodeCount: 4, GatewayCount: 2, Regions: []string{"us", "eu"}})
		join := newFirstAttempt(c, "request")
		join.Join.Token = c.SignToken(protocol.AccessClaims{Room: room, Identity: "ada", Region: region})
		socket := sendEarlyJoin(c, join)
		if members := c.ReadRoster(room).Members; len(members) != expectedCount {
			t.Errorf("region %q: the roster is %v before the repetition, expected %d members", region, members, expectedCount)
		}
		socket.Send(join)
		c.Loop.RunFor(time.Second)
		checkJoined(t, socket)
	}
}
