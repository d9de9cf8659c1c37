package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// The commits that follow a node's crash can themselves make a reply of the store late.
func TestMuteAfterAStandbyCrashIsPromptAlthoughTheStoreWasLate(t *testing.T) {
	t.Parallel()
	// The mute precedes the drop of the standby, or arrives while that waits.
	for _, delay := range []time.Duration{0, 300 * time.Millisecond} {
		c := controltest.New(t, controltest.Options{NodeCount: 4})
		clients := c.StartRoom(room, 3)
		c.StoreReplyJitter = 300 * time.Millisecond
		for range 4 {
			checkOperationCode(t, c, "mute", clients[1], "")
		}
		c.StoreReplyJitter = 0
		c.Loop.RunFor(300 * time.Millisecond)
		c.ListStandbys(room)[0].Kill()
		c.Loop.RunFor(delay)
		startTime := c.Loop.Now()
		checkOperationCode(t, c, "mute", clients[0], "")
		if elapsed := c.Loop.Now().Sub(startTime); elapsed >= 100*time.Millisecond {
			t.Errorf("a mute %s after the crash took %s, expected under 100ms", delay, elapsed)
		}
	}
}
