package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// newJoin returns the first attempt of a signalling-only join.
func newJoin(c *controltest.Cluster, identity, requestID string) protocol.ClientMessage {
	token := c.SignToken(protocol.AccessClaims{Room: room, Identity: identity, Rights: protocol.Rights{CanPublish: true}})
	return protocol.ClientMessage{Join: &protocol.Join{Token: token, RequestID: requestID, Attempt: 1, IsSignallingOnly: true}}
}

// sendFirstMessage returns a new connection once it has a reply.
func sendFirstMessage(c *controltest.Cluster, message protocol.ClientMessage) *controltest.Socket {
	socket := c.Dial(c.Gateways[0])
	socket.Send(message)
	c.WaitUntil(5*time.Second, "the first message is answered", func() bool { return len(socket.Received) > 0 })
	return socket
}

func checkJoined(t *testing.T, socket *controltest.Socket) *protocol.Joined {
	t.Helper()
	if socket.Received[0].Joined == nil {
		t.Fatalf("the first reply is %s, expected joined", socket.Received[0].Encode())
	}
	return socket.Received[0].Joined
}

func TestDelayedJoinReplacesNoLaterMember(t *testing.T) {
	for _, isDelayedInCluster := range []bool{false, true} {
		t.Run(fmt.Sprintf("delayed in the cluster: %t", isDelayedInCluster), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			other := c.StartRoom(room, 1)[0]
			owner, _ := c.GetRoles(room)
			// The gateway knows the owner, and so forwards a join at once.
			other.OnlyGateway = c.Gateways[1]
			other.Disconnect()
			c.Loop.RunFor(time.Second)
			abandoned, delayedJoin := c.Dial(c.Gateways[1]), newJoin(c, "ada", "abandoned")
			if isDelayedInCluster {
				abandoned.Send(delayedJoin)
				c.Loop.RunFor(10 * time.Millisecond)
				owner.SetBlockedPeers(c.Gateways[1])
			}
			c.Loop.RunFor(time.Second)
			live := checkJoined(t, sendFirstMessage(c, newJoin(c, "ada", "live")))
			if owner.SetBlockedPeers(); !isDelayedInCluster {
				abandoned.Send(delayedJoin)
			}
			c.Loop.RunFor(time.Second)
			if members := c.ReadRoster(room).Members; len(members) != 2 || members[1].ID != live.MemberID {
				t.Fatalf("the roster is %v, expected it to keep member %d", members, live.MemberID)
			}
			checkError(t, abandoned, protocol.ErrorUnavailable, "same identity", true)

			delayedJoin.Join.Attempt++
			checkJoined(t, sendFirstMessage(c, delayedJoin))
		})
	}
}

func TestRepeatedJoinOutlivesItsToken(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	committed, unsent := newJoin(c, "ada", "committed"), newJoin(c, "ada", "unsent")
	unsent.Join.Attempt = 2
	c.Loop.RunFor(controltest.TokenLifetime - time.Second)
	expected := checkJoined(t, sendFirstMessage(c, committed)).MemberID
	c.Loop.RunFor(3 * time.Second)
	committed.Join.Attempt = 2
	if actual := checkJoined(t, sendFirstMessage(c, committed)).MemberID; actual != expected {
		t.Fatalf("the repeated join yields member %d, expected %d", actual, expected)
	}
	socket := sendFirstMessage(c, unsent)
	c.Loop.RunFor(50 * time.Millisecond)
	checkError(t, socket, protocol.ErrorTokenExpired, "expired", true)
}

func TestExpiredTokenCreatesNoRoom(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	join := newJoin(c, "ada", "unsent")
	join.Join.Attempt = 2
	c.Loop.RunFor(controltest.TokenLifetime + time.Second)
	writeCount := c.WriteCount
	socket := sendFirstMessage(c, join)
	c.Loop.RunFor(50 * time.Millisecond)
	if checkError(t, socket, protocol.ErrorTokenExpired, "expired", true); c.WriteCount != writeCount {
		t.Fatalf("the join caused %d writes, expected none", c.WriteCount-writeCount)
	}
}

func TestLeaveBeforeJoinedLeavesNoMember(t *testing.T) {
	for delay := time.Duration(0); delay < 20*time.Millisecond; delay += time.Millisecond {
		for attemptCount := range 2 {
			c := controltest.New(t, controltest.Options{})
			dialMember(t, c)
			join := newJoin(c, "ada", "cancelled")
			if attemptCount > 0 {
				sendFirstMessage(c, join)
				join.Join.Attempt++
			}
			socket := c.Dial(c.Gateways[0])
			socket.Send(join)
			c.Loop.RunFor(delay)
			socket.Send(protocol.ClientMessage{Leave: &protocol.Leave{}})
			socket.Close()
			if c.Loop.RunFor(time.Second); len(c.ReadRoster(room).Members) != 1 {
				t.Fatalf("with a leave %s after attempt %d, the roster is %v", delay, join.Join.Attempt, c.ReadRoster(room).Members)
			}
		}
	}
}

func TestRateLimitHoldsAcrossConnections(t *testing.T) {
	const (
		duration      = 20 * time.Second
		updateCount   = 19
		maxChangeRate = 10
		burstChanges  = 80
	)
	for _, isResuming := range []bool{false, true} {
		t.Run(fmt.Sprintf("resuming: %t", isResuming), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			other := c.StartRoom(room, 1)[0]
			resumeToken := checkJoined(t, sendFirstMessage(c, newJoin(c, "bot", "first"))).ResumeToken
			endTime := c.Loop.Now().Add(duration)
			for attempt := uint32(2); c.Loop.Now() < endTime; attempt++ {
				message := newJoin(c, "bot", fmt.Sprint(attempt))
				if isResuming {
					message = protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: resumeToken, Attempt: attempt, RosterVersion: other.RosterVersion}}
				}
				socket := sendFirstMessage(c, message)
				for index := range uint32(updateCount) {
					socket.Send(protocol.ClientMessage{Update: &protocol.Update{Sequence: attempt*updateCount + index, Publishing: protocol.Publishing{Camera: index%2 == 0}}})
				}
				c.Loop.RunFor(30 * time.Millisecond)
				socket.Close()
			}
			if actual, limit := c.ReadRoster(room).Version, uint64(duration.Seconds()*maxChangeRate+burstChanges); actual > limit || len(other.Errors) > 0 {
				t.Fatalf("one identity committed %d changes, the limit is %d; another member's errors are %v", actual, limit, other.Errors)
			}
		})
	}
}
