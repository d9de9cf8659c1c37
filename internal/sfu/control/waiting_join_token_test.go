package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// The join reaches a running room before the generation that voids its token has opened.
func TestJoinThatWaitsForAGenerationIsCheckedAgainstIt(t *testing.T) {
	for name, startWait := range map[string]func(c *cluster, member *client) (endWait func()){
		"store is down": func(c *cluster, member *client) func() {
			c.IsStoreDown = true
			member.Leave()
			c.Loop.RunFor(2 * time.Second)
			return func() {
				c.Database.Restore(memstore.New())
				c.IsStoreDown = false
			}
		},
		"node has not reported": func(c *cluster, _ *client) func() {
			silent := c.Nodes[0]
			if silent == c.ListOwners(room)[0] {
				silent = c.Nodes[1]
			}
			silent.SetPaused(true)
			loseStore(c, memstore.New())
			c.Loop.RunFor(5 * time.Second)
			return func() { silent.SetPaused(false) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			members := c.StartRoom(room, 2)
			token := c.SignToken(protocol.AccessClaims{Room: room, Identity: "ada"})
			c.Loop.RunFor(time.Second)
			c.Loop.RunAfter(500*time.Millisecond, startWait(c, members[1]))
			checkTokenIsRefused(t, c, token, protocol.ErrorTokenExpired)
			c.WaitUntil(time.Second, "a join with a new token commits", c.NewClient(room).Start().IsAttached)
		})
	}
}
