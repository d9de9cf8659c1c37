package control_test

import (
	"bytes"
	"encoding/gob"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// encodeRosterDeltas passes each replicated roster.Delta through gob, as the mesh does.
func encodeRosterDeltas(t *testing.T, c *cluster) {
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		message := envelope.Replication
		if message == nil || message.Roster == nil {
			return
		}
		var buffer bytes.Buffer
		if err := gob.NewEncoder(&buffer).Encode(message.Roster); err != nil {
			t.Fatal(err)
		}
		message.Roster = &roster.Delta{}
		if err := gob.NewDecoder(&buffer).Decode(message.Roster); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEndOfARestoredRoomIsConfirmedBesideALostHostThatNeverHeldIt(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6, ZoneCount: 3, GatewayCount: 3})
	encodeRosterDeltas(t, c)
	member := startDataClient(c, c.Gateways[1])
	c.Loop.RunFor(3 * time.Second)
	firstOwner, _ := c.GetRoles(room)
	c.IsStoreDown = true
	firstOwner.Restart()
	loseStore(c, memstore.New())
	c.Loop.RunFor(10 * time.Second)

	owner, standby := c.GetRoles(room)
	slices.DeleteFunc(listZone(c, owner.Zone), func(node *process) bool { return node == owner })[0].SetPaused(true)
	c.Gateways[2].SetPaused(true)
	c.Loop.RunFor(14 * time.Second)
	restartNodeAfter(c, standby, 6*time.Second)
	checkOperationCode(t, c, "end", member, "")
}
