package control_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestLaterStoreFormatWaitsForProcessThatIsAway(t *testing.T) {
	for _, role := range []string{"gateway", "node"} {
		t.Run(role, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 4})
			outdated, witness := map[string]*process{"gateway": c.Gateways[0], "node": c.Nodes[0]}[role], c.Nodes[1]
			outdated.Kill()
			c.Loop.RunFor(100 * time.Millisecond)
			// A program that reads only the first format sends no StoreFormat. The other nodes have restarted since.
			witness.Run(func() { witness.Node.HandleEnvelope(outdated.Address, &wire.Envelope{Heartbeat: &wire.Heartbeat{}}) })
			checkFormat := func(name, expected string) {
				t.Helper()
				c.StartRoom(name, 1)
				if header := c.Database.Apply(roster.NewReadTransaction(name)).Entries[0][0].Value; !strings.HasPrefix(string(header), expected) {
					t.Fatalf("header is %s, expected it to start with %s", header, expected)
				}
			}
			c.Loop.RunFor(2 * time.Minute)
			checkFormat("while it is away", `{"format":1,`)
			outdated.Restart()
			c.Loop.RunFor(3 * time.Second)
			checkFormat("after its upgrade", `{"format":2,`)
		})
	}
}
