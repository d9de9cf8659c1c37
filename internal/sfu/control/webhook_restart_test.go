package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/platform/eventloop"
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

// The store commits 500 writes a second, in order.
func TestEndedRoomsThatAwaitTheirWebhooksDelayNoJoinAfterACrash(t *testing.T) {
	t.Parallel()
	const roomCount = 600
	c := controltest.New(t, controltest.Options{NodeCount: 2, MaxParticipants: 10 * roomCount})
	c.GetWebhookFailure = failEveryWebhook
	members := startSurge(c, "ended-", slices.Repeat([]int{1}, roomCount), time.Second, true)
	c.Loop.RunFor(2 * time.Second)
	for _, member := range members {
		member.Leave()
	}
	c.Loop.RunFor(2 * time.Second)
	var freeTime eventloop.Time
	c.GetStoreDelay = func(_ *process, transaction store.Transaction) time.Duration {
		if transaction.Then[0].Kind == store.Get {
			return 0
		}
		freeTime = max(freeTime, c.Loop.Now()).Add(2 * time.Millisecond)
		return freeTime.Sub(c.Loop.Now())
	}
	inherited := c.Nodes[0].Node.GetStatus().OwnedRooms
	c.Nodes[0].Kill()
	c.Loop.RunFor(150 * time.Millisecond)
	for _, name := range []string{room, inherited[len(inherited)-1].Name} {
		c.WaitUntil(200*time.Millisecond, "the join to "+name+" is confirmed", c.NewClient(name).Start().IsConfirmed)
	}
	c.GetWebhookFailure = nil
	c.WaitUntil(time.Minute, "every event arrives", func() bool { return len(c.Events) >= 4*roomCount })
}
