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
	// A worker is overloaded if it is this busy and its socket overflows. From
	// minOverloadCount such intervals in a row the limit falls; in any other it
	// rises. Utilization alone must not trigger it: a limited receiver costs
	// more CPU for each packet, so an early limit sustains itself.
	overloadUtilization = 0.93
	minOverloadCount    = 3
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
	limit         bwe.Bitrate
	overloadCount int
	previous      mediaplane.ProbeReply
	previousTime  eventloop.Time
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
	if g.overloadCount++; utilization <= overloadUtilization || reply.Dropped.SocketOverflow == g.previous.Dropped.SocketOverflow {
		g.overloadCount = 0
	}
	g.previous, g.previousTime = reply, now
	switch {
	case g.overloadCount >= minOverloadCount && egress > minGovernedEgress:
		if g.limit == 0 {
			g.limit = egress
		}
		g.limit = max(g.limit.Scale(governorDecrease), minGovernedEgress)
	case g.overloadCount > 0:
	case g.limit > reply.EgressDemand:
		g.limit = 0
	default:
		g.limit = g.limit.Scale(governorIncrease)
	}
}
