package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// Two standbys that both take over make the clients rejoin.
func TestOptionalMoveKeepsATargetThatAnswersLate(t *testing.T) {
	t.Parallel()
	c := newRegionalCluster(t, 3, 0)
	blockRelays(c)
	var target *process
	c.ObserveEnvelope = func(_, recipient *process, envelope *wire.Envelope) {
		switch {
		case envelope.Replication == nil || !envelope.Replication.IsHandover || recipient == target:
		case target != nil:
			t.Errorf("%s is told to take over after %s", recipient.Address, target.Address)
		default:
			target = recipient
			c.Loop.RunAfter(0, func() { recipient.SetPaused(true) })
			c.Loop.RunAfter(600*time.Millisecond, func() { recipient.SetPaused(false) })
		}
	}
	clients := joinFromRegions(c, room, "us", "in", "in", "in")
	c.WaitUntil(time.Minute, "the move has started", func() bool { return target != nil })
	c.Loop.RunFor(2 * time.Second)
	checkSingleSessions(t, clients)
}
