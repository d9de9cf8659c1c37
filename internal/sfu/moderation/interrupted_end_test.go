package moderation_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestNextOwnerCompletesAnEndThatNobodyRepeats(t *testing.T) {
	t.Parallel()
	const memberCount = 150
	c, _ := startAudience(t, memberCount)
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	backend := c.Gateways[0]
	c.GetStoreDelay = func(*controltest.Process, store.Transaction) time.Duration { return 50 * time.Millisecond }
	backend.Run(func() { backend.Gateway.EndRoom(room, controltest.MapPending(func(*protocol.Error) {})) })
	c.WaitUntil(time.Second, "the first leaves have committed", func() bool { return c.ReadHeader(room).MemberCount < memberCount })
	owner.Kill()
	backend.Kill()
	if c.Loop.RunFor(60 * time.Millisecond); c.ReadHeader(room).MemberCount == 0 {
		t.Fatal("MemberCount is 0, expected an end that has lost its last leaves")
	}
	c.WaitUntil(10*time.Second, "the end is stored", func() bool { return c.ReadHeader(room).IsMeetingEndStored() })
}
