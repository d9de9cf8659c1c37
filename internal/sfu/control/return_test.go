package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// joinWithExpiredToken joins with the access token of previous, and returns the new client once it has an answer.
func joinWithExpiredToken(c *controltest.Cluster, previous *controltest.Client, returnToken string) *controltest.Client {
	client := c.NewClient(previous.Claims.Room)
	client.IsOffline, client.Join.ReturnToken = true, returnToken
	// The connection of Start is dropped, so only the next one carries a token.
	client.Start().Join.Token = previous.Join.Token
	client.IsOffline = false
	c.WaitUntil(20*time.Second, "the join is answered", func() bool { return client.MemberID != 0 || len(client.Errors) > 0 })
	return client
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
		{"second use", func(c *controltest.Cluster, sleeper, _ *controltest.Client) string {
			joinWithExpiredToken(c, sleeper, sleeper.ResumeToken).Leave()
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
			client := joinWithExpiredToken(c, sleeper, test.act(c, sleeper, clients[1]))
			var actualCode protocol.ErrorCode
			if client.MemberID == 0 {
				actualCode = client.Errors[0].Code
			}
			if actualCode != test.expectedCode {
				t.Errorf("expected the refusal %q, actual member %d with %+v", test.expectedCode, client.MemberID, client.Errors)
			}
		})
	}
}
