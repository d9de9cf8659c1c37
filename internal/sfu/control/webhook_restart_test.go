package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestWaitingWebhooksSurviveARollingRestartAndALossOfTheStore(t *testing.T) {
	t.Parallel()
	for _, leaveCount := range []int{1, 2} {
		for _, pause := range []time.Duration{time.Second, time.Minute} {
			t.Run(fmt.Sprintf("%d of 2 have left, %s between restarts", leaveCount, pause), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				c.GetWebhookFailure = failEveryWebhook
				for _, member := range c.StartRoom(room, 2)[:leaveCount] {
					member.Leave()
				}
				c.Loop.RunFor(7 * time.Second)
				expected := listExpectedEvents(c)
				for _, node := range c.Nodes {
					stopNodes(c, node)
					node.Restart()
					c.Loop.RunFor(pause)
				}
				loseStore(c, memstore.New())
				c.GetWebhookFailure = nil
				c.WaitUntil(200*time.Second, "every event arrives", func() bool { return len(c.Events) >= len(expected) })
				checkUniqueEvents(t, c, expected)
			})
		}
	}
}
