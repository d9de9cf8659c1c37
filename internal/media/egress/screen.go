package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// screenLinkShare of a receiver's estimate, less its audio, is for a screen's lowest layer.
// Less lowers the quality for more receivers of the layer, and more leaves no room to catch up after a collapse.
const screenLinkShare = 0.4

// idleReportTime is under the 3 s without a frame after which a browser reports picture loss.
const idleReportTime = 2 * time.Second

// showsIdleScreen reports whether the receiver has a picture of a screen that has stopped changing.
func (s *stream) showsIdleScreen(now eventloop.Time) bool {
	return s.track.IsScreen() && s.layer >= 0 && s.slot.keyframePacketCount <= 0 &&
		now.Sub(s.slot.timeline.sendTime) > idleReportTime
}

// getScreenLimit returns the limit that the stream's downlink needs, or 0.
func (s *stream) getScreenLimit(now eventloop.Time) bwe.Bitrate {
	link := &s.receiver.downlink
	switch {
	case !s.track.IsScreen() || s.tile.paused != "" && s.tile.paused != protocol.PauseDownlink || s.receiver.IsUnreachable:
		return 0
	case s.target.Layer == 0 && (s.layer != 0 || s.isRestoring(now)):
		return ingest.ComputeScreenKeyframeLimit(link.estimate)
	default:
		return ingest.ComputeScreenLimit(link.estimate.Scale(screenLinkShare) - audioStreamBitrate)
	}
}

// isScreenDelayed reports whether a screen's frame has waited for the link for over maxScreenWait.
func (v *view) isScreenDelayed(now eventloop.Time) bool {
	const maxScreenWait = 100 * time.Millisecond
	return slices.ContainsFunc(v.queuedStreams, func(s *stream) bool {
		return len(s.queue) > 0 && now.Sub(s.queue[0].queueTime) > maxScreenWait && s.track.IsScreen()
	})
}

// getMinDemand keeps probes going until a screen needs no limit. The cost of a limited screen would not.
func (v *view) getMinDemand() bwe.Bitrate {
	const minScreenDemand = 400 * bwe.Kbps
	if order := v.allocation.order; len(order) > 0 && order[0].track.IsScreen() {
		return minScreenDemand
	}
	return 0
}
