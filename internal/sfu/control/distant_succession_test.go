package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// delaySnapshots delays the next snapshot on each path, and the messages behind it, as a full congestion window does.
func delaySnapshots(c *cluster, delay time.Duration) {
	getDistance, releaseTimes, queuedTimes := c.GetExtraDelay, map[[2]*process]eventloop.Time{}, map[[2]*process][]eventloop.Time{}
	c.ObserveEnvelope = func(source, target *process, envelope *wire.Envelope) {
		path := [2]*process{source, target}
		if envelope.Replication != nil && envelope.Replication.IsSnapshot && releaseTimes[path] == 0 {
			releaseTimes[path] = c.Loop.Now().Add(delay)
		}
		queuedTimes[path] = append(queuedTimes[path], releaseTimes[path])
	}
	c.GetExtraDelay = func(source, target *process) time.Duration {
		path, total := [2]*process{source, target}, getDistance(source, target)
		if queued := queuedTimes[path]; len(queued) > 0 {
			total, queuedTimes[path] = total+max(0, queued[0].Sub(c.Loop.Now())), queued[1:]
		}
		return total
	}
}

func TestSecondStandbyAwaitsSnapshotsThatWaitForTheCongestionWindow(t *testing.T) {
	t.Parallel()
	c, clients := startDistantCluster(t, 3, [3]int{80, 150, 220})
	failed := c.Nodes[0]
	roomCount := len(failed.Node.GetStatus().OwnedRooms)
	delaySnapshots(c, 440*time.Millisecond)
	failed.Kill()
	waitForMedia(t, c, 300*time.Millisecond, clients, failed)
	c.Loop.RunFor(3 * time.Second)
	checkTakeoverCount(t, c, uint64(roomCount))
}
