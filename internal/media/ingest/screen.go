package ingest

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A screen has no lower frame rate to fall back to, and its keyframe takes over a second
// of a slow link. So the encoder of its lowest layer is limited to what the slowest link can carry.
const (
	// ScreenKeyframeShare of a link is for the layer while a keyframe must cross that link, which then takes at most about 300 ms.
	ScreenKeyframeShare = 0.15
	// screenLimitStep is the resolution of the limit. Its lowest value is two steps.
	screenLimitStep = 25 * bwe.Kbps
	// screenLimitHoldTime delays a higher limit, since a link that has just recovered often falls again.
	screenLimitHoldTime = 4 * time.Second
)

// A screen's layer counts as turned off once another has overtaken it by screenStopTime and screenStopFrames.
// Its encoder first skips frames until the latest one is paid for, for up to maxFrameSkipTime.
const (
	screenStopTime   = 1200 * time.Millisecond
	screenStopFrames = 3
	maxFrameSkipTime = 3 * time.Second
)

// handleScreenPacket follows HandlePacket for a screen. A frame of dense text takes over a second
// to arrive on a clean link, so its layer is blocked only once that frame stops growing.
func (t *Track) handleScreenPacket(now eventloop.Time, info *frames.PacketInfo, isGrowing bool) {
	t.unansweredCount = 0
	for index := range t.Layers {
		other := &t.Layers[index]
		if other.overtakenTime = cmp.Or(other.overtakenTime, now); info.IsFirst {
			other.overtakenCount++
		}
	}
	layer := &t.Layers[info.Layer]
	if layer.overtakenTime, layer.overtakenCount = 0, 0; isGrowing {
		layer.blockedTime = now
	}
}

// isScreenLayerRunning reports whether a screen's layer is being encoded. An idle screen keeps its layers.
func (l *layer) isScreenLayerRunning(now eventloop.Time) bool {
	return l.stream != nil && (l.overtakenCount < screenStopFrames || now.Sub(max(l.overtakenTime, l.skipEndTime)) < screenStopTime)
}

// getIdleRequestTime returns the earliest next keyframe request to a screen that may never answer one while it is idle.
// After maxPromptRequests without a packet, the interval doubles with each.
func (t *Track) getIdleRequestTime() eventloop.Time {
	const maxPromptRequests, maxDoublings = 4, 16
	if !t.IsScreen() || t.unansweredCount < maxPromptRequests {
		return 0
	}
	return t.requestTime.Add(2 * time.Second << min(t.unansweredCount-maxPromptRequests, maxDoublings))
}

// RoundScreenLimit returns bitrate as a limit of the lowest layer, or 0 if it limits nothing.
func RoundScreenLimit(bitrate bwe.Bitrate) bwe.Bitrate {
	if bitrate >= profile.ScreenDefaults[0].Bitrate {
		return 0
	}
	return max(bitrate/screenLimitStep, 2) * screenLimitStep
}

// mergeLimits returns the lower of two limits, of which 0 means none.
func mergeLimits(first, second bwe.Bitrate) bwe.Bitrate {
	if first == 0 || second == 0 {
		return max(first, second)
	}
	return min(first, second)
}

// updateScreenLimit takes the limit that the receivers need, and adds that of the uplink.
func (c *encodingControl) updateScreenLimit(now eventloop.Time, limit bwe.Bitrate) {
	steering, source := &c.uplink.steering, c.uplink.tracks[1]
	if steering.isActive && source.isPublished && (steering.isRestoring(now) || source.NeedsKeyframe(now, &source.Layers[0])) {
		limit = mergeLimits(limit, RoundScreenLimit(steering.estimator.GetEstimate().Scale(ScreenKeyframeShare)))
	}
	if mergeLimits(limit, c.screenLimit) == limit || now.Sub(c.screenLimitTime) > screenLimitHoldTime {
		c.screenLimit, c.screenLimitTime = limit, now
	}
}

// A still screen sends too little to measure a faster uplink, and has no large packets to repeat as a probe.
// So its upper layer is tried after minScreenTrialDelay without a queue. Each trial multiplies that delay
// by screenTrialFactor, until the layer has run for screenTrialResetTime. A slow uplink, which a trial disturbs most, starts one step later.
const (
	minScreenTrialDelay  = 10 * time.Second
	screenTrialFactor    = 4
	screenTrialResetTime = time.Minute
)

// screenTrial times the trials of a screen's upper layer.
type screenTrial struct {
	delay time.Duration
	// heldTime is when the uplink last kept the layer off, and freeTime when it last did not.
	heldTime, freeTime eventloop.Time
}

// pollScreenTrial returns the estimate of a presenter without a camera to its initial value, when a trial is due.
func (c *encodingControl) pollScreenTrial(now eventloop.Time) {
	u, trial := c.uplink, &c.screenTrial
	isNeeded := now.Sub(c.neededTimes[1][1]) < u.getLayerIdleTime()
	if !u.tracks[1].isPublished || u.tracks[0].isPublished || !isNeeded || c.encodings.Screen[1].IsActive {
		if trial.freeTime = now; now.Sub(trial.heldTime) > screenTrialResetTime {
			trial.delay = 0
		}
		return
	}
	trial.heldTime, trial.delay = now, max(trial.delay, minScreenTrialDelay)
	delay := trial.delay
	if u.steering.estimator.GetEstimate() < slowUplinkEstimate {
		delay *= screenTrialFactor
	}
	if now.Sub(max(trial.freeTime, u.steering.congestionTime)) > delay {
		u.steering.estimator.RaiseEstimate(initialUplinkEstimate)
		trial.freeTime, trial.delay = now, screenTrialFactor*trial.delay
	}
}

// Chromium starts a screen's upper layer after a probe, and repeats a lost one only after 5 s or more. It also probes
// when its encoders' limit changes, at up to twice its estimate. So while that layer is missing,
// its limit alternates by probeOffset every probeRetryInterval, for at most maxProbeRetryTime.
const (
	probeOffset        = bwe.Kbps
	probeRetryInterval = 600 * time.Millisecond
	maxProbeRetryTime  = 10 * time.Second
)

func (c *encodingControl) updateScreenSettledTime(now eventloop.Time) {
	screen := c.uplink.tracks[1]
	if upper := &screen.Layers[1]; !screen.isPublished || !c.encodings.Screen[1].IsActive || upper.stream == nil ||
		upper.isScreenLayerRunning(now) {
		c.screenSettledTime = now
	}
}

// getProbeOffset returns the present reduction of the upper layer's limit.
func (c *encodingControl) getProbeOffset(now eventloop.Time) bwe.Bitrate {
	if waitTime := now.Sub(c.screenSettledTime); waitTime < maxProbeRetryTime && waitTime/probeRetryInterval%2 == 1 {
		return probeOffset
	}
	return 0
}

// preservesSenderEstimate reports whether transport feedback names only the latest packet, so that the sender's probes yield no result.
// Chromium probes at twice the bitrate of its active layers, and lowers its estimate to the result. While no tile needs an upper
// layer, that is too low to restart a screen's, and one lost probe then delays the restart by 5 to 12 s.
// A sender needs its probes until that layer has run, and to recover from steering.
func (c *encodingControl) preservesSenderEstimate(now eventloop.Time) bool {
	return c.uplink.tracks[1].Layers[1].stream != nil && !c.uplink.steering.isActive &&
		now.Sub(max(c.neededTimes[0][1], c.neededTimes[1][1])) >= layerIdleTime
}
