package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestResumeAfterATakeoverNeedsNoLookup(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4, GatewayCount: 2})
	client := c.NewClient(room)
	client.OnlyGateway = c.Gateways[0]
	c.WaitUntil(time.Second, "the join is confirmed", client.Start().IsConfirmed)
	c.WaitUntilProtected(5*time.Second, room, 1)
	owner, standby := c.GetRoles(room)
	c.GetStoreDelay = func(*process, store.Transaction) time.Duration { return 2 * time.Second }
	owner.Kill()
	c.Loop.RunFor(200 * time.Millisecond)
	isAttached := false
	c.ObserveEnvelope = func(source, target *process, envelope *wire.Envelope) {
		if isAttached = isAttached || source == standby && target == c.Gateways[1] && envelope.Attached != nil; envelope.Locate != nil {
			t.Errorf("%s sent %+v, expected no Locate", source.Address, envelope.Locate)
		}
	}
	client.OnlyGateway = c.Gateways[1]
	c.Gateways[0].Kill()
	c.WaitUntil(time.Second, "the new owner attaches the client", func() bool { return isAttached })
}
