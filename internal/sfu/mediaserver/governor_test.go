package mediaserver

import (
	"cmp"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

func TestGovernorLimitsEgressOnlyDuringOverload(t *testing.T) {
	const capacity, probeInterval = 800 * bwe.Mbps, 100 * time.Millisecond
	var g governor
	var reply mediaplane.ProbeReply
	now := eventloop.Time(time.Hour)
	for _, phase := range []struct{ demand, minLimit, maxLimit bwe.Bitrate }{
		{790 * bwe.Mbps, 0, 0}, {2500 * bwe.Mbps, 600 * bwe.Mbps, 900 * bwe.Mbps}, {400 * bwe.Mbps, 0, 0},
	} {
		for range 100 {
			egress := min(phase.demand, cmp.Or(g.applyLimit(mediaplane.Probe{}).EgressLimit, phase.demand))
			if egress > capacity {
				egress = capacity
				reply.Dropped.SocketOverflow++
			}
			now, reply.EgressDemand = now.Add(probeInterval), phase.demand
			reply.BytesOut += uint64(egress.GetBytes(probeInterval))
			reply.BusyTime += time.Duration(float64(probeInterval) * float64(egress) / float64(capacity))
			g.handleReply(now, reply)
		}
		if g.limit < phase.minLimit || g.limit > phase.maxLimit {
			t.Errorf("demand %v: expected a limit of %v to %v, actual %v", phase.demand, phase.minLimit, phase.maxLimit, g.limit)
		}
	}
}
