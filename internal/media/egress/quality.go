package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxFrameGap is the longest gap between frames that is not a stall.
	maxFrameGap = 200 * time.Millisecond
	// maxFeedbackGap exceeds the 250 ms between Chromium's reports at a low bitrate.
	maxFeedbackGap = 400 * time.Millisecond
)

// estimateStall returns why an unpaused camera tile has probably no current picture at now, or "" if it has one.
// A still screen sends no frames, so it never counts.
func (t *tile) estimateStall(now eventloop.Time) protocol.PauseReason {
	link := &t.receiver.downlink
	captureTime, frameTime := t.sharp.sentCaptureTime, t.track.GetFrameTime()
	if t.fallback != nil {
		captureTime = max(captureTime, t.fallback.sentCaptureTime)
		frameTime = max(frameTime, t.fallback.track.GetFrameTime())
	}
	isLate := link.getSlack(now, captureTime) < -maxFrameGap/2 || now.Sub(captureTime) > 2*maxFrameGap
	isSilent := now.Sub(link.feedbackTime) > maxFeedbackGap
	wasStopped := captureTime != 0 && t.sharp.stopTime > captureTime
	isLinkImpaired := isSilent || wasStopped || link.isLossy() ||
		link.getQueueTime(now)+link.estimator.GetMinRTT()/2 > maxFrameGap/2
	switch {
	case t.paused != "" || t.track.IsScreen() || !isLate && !isSilent:
		return ""
	case now.Sub(frameTime) <= maxFrameGap && isLinkImpaired:
		return protocol.PauseDownlink
	default:
		// Its frames are missing, arrive late, or lack a keyframe.
		return protocol.PauseSender
	}
}
