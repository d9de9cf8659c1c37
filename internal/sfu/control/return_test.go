package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// joinWithExpiredToken joins with the access token of previous, and returns the connection once it has an answer.
func joinWithExpiredToken(c *controltest.Cluster, previous *controltest.Client, returnToken string) *controltest.Socket {
	socket, requestID := c.Dial(c.Gateways[0]), fmt.Sprint(c.Loop.Now())
	socket.Send(protocol.ClientMessage{Join: &protocol.Join{Token: previous.Join.Token, ReturnToken: returnToken, RequestID: requestID, Attempt: 1}})
	c.WaitUntil(10*time.Second, "the join is answered", func() bool { return len(socket.Received) > 0 })
	return socket
}

func TestOnlyAMemberThatHasTimedOutReturnsWithAnExpiredToken(t *testing.T) {
	t.Parallel()
	ignoreResult := func(wire.Enforcement, *protocol.Error) {}
	for _, test := range []struct {
		name string
		// act runs after the timeout of sleeper, and returns the ReturnToken.
		act          func(c *controltest.Cluster, sleeper, other *controltest.Client) string
		expectedCode protocol.ErrorCode
	}{
		{"timeout", func(_ *controltest.Cluster, sleeper, _ *controltest.Client) string { return sleeper.ResumeToken }, ""},
		{"takeover", func(c *controltest.Cluster, sleeper, _ *controltest.Client) string {
			c.ListOwners("room")[0].Kill()
			return sleeper.ResumeToken
		}, ""},
		{"empty room", func(c *controltest.Cluster, sleeper, other *controltest.Client) string {
			other.Leave()
			c.Loop.RunFor(time.Minute)
			return sleeper.ResumeToken
		}, ""},
		{"no token", func(*controltest.Cluster, *controltest.Client, *controltest.Client) string { return "" }, protocol.ErrorTokenExpired},
		{"token of another member", func(_ *controltest.Cluster, _, other *controltest.Client) string { return other.ResumeToken }, protocol.ErrorTokenExpired},
		{"too late", func(c *controltest.Cluster, sleeper, _ *controltest.Client) string {
			c.Loop.RunFor(roster.Retention)
			return sleeper.ResumeToken
		}, protocol.ErrorTokenExpired},
		{"interrupted return", func(c *controltest.Cluster, sleeper, _ *controltest.Client) string {
			joinWithExpiredToken(c, sleeper, sleeper.ResumeToken).Send(protocol.ClientMessage{Leave: &protocol.Leave{}})
			c.Loop.RunFor(time.Second)
			return sleeper.ResumeToken
		}, ""},
		{"second use after its 10 minutes", func(c *controltest.Cluster, sleeper, _ *controltest.Client) string {
			c.Loop.RunFor(roster.Retention / 2)
			joinWithExpiredToken(c, sleeper, sleeper.ResumeToken).Send(protocol.ClientMessage{Leave: &protocol.Leave{}})
			c.Loop.RunFor(roster.Retention / 2)
			return sleeper.ResumeToken
		}, protocol.ErrorTokenExpired},
		{"later member with another token", func(c *controltest.Cluster, sleeper, _ *controltest.Client) string {
			later := c.NewClient("room")
			later.Claims = sleeper.Claims
			c.WaitUntil(time.Second, "the later member has joined", later.Start().IsConfirmed)
			later.Leave()
			c.Loop.RunFor(time.Second)
			return sleeper.ResumeToken
		}, protocol.ErrorTokenExpired},
		{"meeting ended", func(c *controltest.Cluster, sleeper, _ *controltest.Client) string {
			c.Gateways[0].Run(func() { c.Gateways[0].Gateway.EndRoom("room", ignoreResult) })
			c.Loop.RunFor(time.Second)
			return sleeper.ResumeToken
		}, protocol.ErrorTokenExpired},
		{"removed", func(c *controltest.Cluster, sleeper, _ *controltest.Client) string {
			c.Gateways[0].Run(func() { c.Gateways[0].Gateway.RemoveMember("room", sleeper.Claims.Identity, ignoreResult) })
			c.Loop.RunFor(time.Second)
			return sleeper.ResumeToken
		}, protocol.ErrorInvalidToken},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			clients := c.StartRoom("room", 2)
			sleeper := clients[0]
			sleeper.IsOffline = true
			c.Loop.RunFor(2 * controltest.TokenLifetime)
			answer := joinWithExpiredToken(c, sleeper, test.act(c, sleeper, clients[1])).Received[0]
			if (answer.Joined != nil) != (test.expectedCode == "") || answer.Error != nil && answer.Error.Code != test.expectedCode {
				t.Errorf("expected the refusal %q, actual %s", test.expectedCode, answer.Encode())
			}
		})
	}
}
