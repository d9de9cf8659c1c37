package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRenewTokenAdmitsOnlyPresentAndRecentMembers(t *testing.T) {
	type step func(*controltest.Cluster, *controltest.Client)
	leaveRoom := func(_ *controltest.Cluster, member *controltest.Client) { member.Leave() }
	removeMember := func(c *controltest.Cluster, member *controltest.Client) {
		callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.RemoveMember(room, member.Claims.Identity, done) })
	}
	endRoom := func(c *controltest.Cluster, _ *controltest.Client) {
		callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.EndRoom(room, done) })
	}
	joinAgain := func(c *controltest.Cluster, member *controltest.Client) {
		successor := c.NewClient(room)
		successor.Claims = member.Claims
		successor.Start()
	}
	exceedRetention := func(c *controltest.Cluster, _ *controltest.Client) { c.Loop.RunFor(roster.Retention) }
	stopStore := func(c *controltest.Cluster, _ *controltest.Client) { c.IsStoreDown = true }
	for name, testCase := range map[string]struct {
		steps    []step
		expected protocol.ErrorCode
	}{
		"present":                   {nil, ""},
		"left":                      {[]step{leaveRoom}, ""},
		"left long ago":             {[]step{leaveRoom, exceedRetention}, protocol.ErrorLeft},
		"removed":                   {[]step{removeMember}, protocol.ErrorLeft},
		"removed as a later member": {[]step{leaveRoom, joinAgain, removeMember}, protocol.ErrorLeft},
		"room ended after leaving":  {[]step{leaveRoom, endRoom}, protocol.ErrorLeft},
		"store outage":              {[]step{stopStore}, protocol.ErrorUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			member := c.StartRoom(room, 2)[0]
			for _, runStep := range testCase.steps {
				runStep(c, member)
				c.Loop.RunFor(time.Second)
			}
			var token string
			code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) {
				g.RenewToken(member.ResumeToken, func(renewed string, err *protocol.Error) {
					token = renewed
					done(err)
				})
			})
			if code != testCase.expected || code != "" && token != "" {
				t.Fatalf("RenewToken returned code %q and token %q, expected code %q", code, token, testCase.expected)
			}
			claims, _ := c.Keyring.VerifyAccessToken(token, c.Loop.GetWallTime().ToStandard())
			if code == "" && (claims.Identity != member.Claims.Identity || claims.Rights != member.Claims.Rights) {
				t.Fatalf("renewed claims are %+v, expected %+v", claims, member.Claims)
			}
		})
	}
}
