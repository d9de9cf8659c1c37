package mediaserver

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

const (
	// governorInterval is long enough to ignore a keyframe burst. A longer one
	// lets the socket overflow, which loses audio, before video is reduced.
	governorInterval = 500 * time.Millisecond
	// Above overloadUtilization the limit falls by governorDecrease in each
	// interval, and below recoveryUtilization it rises by governorIncrease.
	overloadUtilization = 0.93
	recoveryUtilization = 0.8
	governorDecrease    = 0.85
	governorIncrease    = 1.08
	// minGovernedEgress is the egress below which a busy worker is starved of CPU by something else.
	minGovernedEgress = 50 * bwe.Mbps
)

// governor turns a shortage of CPU into an egress limit, which the forwarder
// divides fairly and applies to video first. Admission cannot prevent every
// overload: a room grows on one worker, and members turn cameras on.
type governor struct {
	// limit is 0 if there is none.
	limit        bwe.Bitrate
	previous     mediaplane.ProbeReply
	previousTime eventloop.Time
}

// applyLimit lowers the probe's limit to the governor's.
func (g *governor) applyLimit(probe mediaplane.Probe) mediaplane.Probe {
	if g.limit > 0 && (probe.EgressLimit == 0 || g.limit < probe.EgressLimit) {
		probe.EgressLimit = g.limit
	}
	return probe
}

func (g *governor) handleReply(now eventloop.Time, reply mediaplane.ProbeReply) {
	elapsed := now.Sub(g.previousTime)
	if elapsed < governorInterval {
		return
	}
	utilization := (reply.BusyTime - g.previous.BusyTime).Seconds() / elapsed.Seconds()
	egress := bwe.Bitrate(float64(reply.BytesOut-g.previous.BytesOut) * 8 / elapsed.Seconds())
	g.previous, g.previousTime = reply, now
	switch {
	case utilization > overloadUtilization && egress > minGovernedEgress:
		if g.limit == 0 {
			g.limit = egress
		}
		g.limit = max(g.limit.Scale(governorDecrease), minGovernedEgress)
	case utilization > recoveryUtilization:
	case g.limit > reply.EgressDemand:
		g.limit = 0
	default:
		g.limit = g.limit.Scale(governorIncrease)
	}
}
