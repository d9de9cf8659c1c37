package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// An idle screen sends no frame, and may answer no keyframe request. So its tiles reach the present picture from the cache.

// unansweredScreenWait exceeds the time for which a screen's encoder skips frames. A source that answers requests has done so by then.
const unansweredScreenWait = maxFrameSkipTime + 500*time.Millisecond

// idleScreenCost is the lowest limit of a screen's encoder.
const idleScreenCost = 2 * screenLimitStep

func (t *track) isIdleScreen(now eventloop.Time) bool {
	return t.isScreen() && now.Sub(t.frameTime) > resumeWait
}

// isUplinkDelayed reports whether an outage or a frame that is still arriving explains a lack of frames.
// A keyframe may then follow.
func (t *track) isUplinkDelayed(now eventloop.Time) bool {
	if t.sender == nil {
		return false
	}
	presence := &t.sender.participant.presence
	return presence.isUnreachable || now.Sub(presence.returnTime) < unansweredScreenWait ||
		now.Sub(t.packetTime) < resumeWait
}

// needsNewChain reports whether a screen should send a keyframe while it is active, before the cache must drop its chain.
func (t *track) needsNewChain(now eventloop.Time) bool {
	return t.isScreen() && !t.isIdleScreen(now) && t.cache.exceedsChainLimit(0, 0.5)
}

// getIdleWait returns how long the tile has been stopped, and not paused, without a frame from its screen.
func (t *tile) getIdleWait(now eventloop.Time) time.Duration {
	if t.layer >= 0 || t.target.Layer < 0 || !t.track.isScreen() {
		return 0
	}
	return now.Sub(max(t.stopTime, t.pauseTime, t.track.frameTime))
}

// isStoppedOnIdleScreen reports whether the tile should stop waiting for a keyframe, and take the chain. A long chain is the last resort.
func (t *tile) isStoppedOnIdleScreen(now eventloop.Time) bool {
	if t.track.cache.chainBytes > maxChainBytes {
		return t.getIdleWait(now) > unansweredScreenWait
	}
	return t.getIdleWait(now) > resumeWait
}

// isUpperLayerIdle reports whether a screen has sent no frame for unansweredScreenWait, and its upper layer ends with its present picture.
func (t *track) isUpperLayerIdle(now eventloop.Time) bool {
	upper := &t.layers[1]
	return t.isScreen() && now.Sub(t.frameTime) > unansweredScreenWait && !upper.isBroken && upper.blockedTime == 0 && !t.lacksLastPicture(now, 1)
}

// lacksLastPicture reports whether a screen has stopped with a picture that only its other layer carries, as when an encoder skips a frame.
func (t *track) lacksLastPicture(now eventloop.Time, layer int) bool {
	own, other := t.layers[layer].position, t.layers[1-layer].position
	if own.stream == nil || other.stream == nil || now.Sub(t.packetTime) < screenStopTime {
		return false
	}
	tolerance := sharedKeyframeSpan
	if own.stream.clock.hasReport && other.stream.clock.hasReport {
		tolerance = captureTolerance
	}
	return other.stream.clock.getCaptureTime(other.timestamp).Sub(own.stream.clock.getCaptureTime(own.timestamp)) > tolerance
}

// isBetweenChanges reports whether a screen has sent no frame for slowFrameInterval.
func (t *track) isBetweenChanges(now eventloop.Time) bool {
	return t.isScreen() && now.Sub(t.frameTime) > slowFrameInterval
}

// limitIdleCosts forgets the bitrate of an idle screen's lowest layer, which no frame would measure again.
func (t *track) limitIdleCosts(now eventloop.Time) {
	if t.isScreen() && now.Sub(t.packetTime) > unansweredScreenWait && !t.isSilent(now) {
		for temporal, cost := range t.layers[0].costs {
			t.layers[0].costs[temporal] = min(cost, idleScreenCost)
		}
	}
}

// canUseUpperChain reports whether the chain of an idle screen's upper layer suits the tile, whatever its link.
func (t *tile) canUseUpperChain(now eventloop.Time) bool {
	chain := t.track.cache.upper.chain
	return len(chain) > 0 && t.track.isUpperLayerIdle(now) && (t.getMaxLayer() > 0 || t.track.lacksLastPicture(now, 0)) && t.canDecode(chain[0])
}

// getReplayLayer returns the layer whose chain starts the tile. A later upgrade from the cache would rewind it.
func (t *tile) getReplayLayer(now eventloop.Time) int {
	estimate := t.receiver.downlink.estimate
	if t.canUseUpperChain(now) && t.getKeyframeBitrate(1) <= estimate && estimate.GetDuration(t.track.cache.upper.chainBytes) < unansweredScreenWait {
		return 1
	}
	return 0
}

// awaitsEstimate reports whether the tile's replay waits for the probes that may raise the estimate to what the upper chain needs.
func (t *tile) awaitsEstimate(now eventloop.Time) bool {
	return t.canUseUpperChain(now) && t.getReplayLayer(now) == 0 &&
		(!t.receiver.isConnected || now.Sub(max(t.pauseTime, t.receiver.connectionTime)) <= resumeWait)
}

// awaitsIdleSender reports whether only the sender can give the tile a picture. One that the previous owner sent is still valid.
func (t *tile) awaitsIdleSender(now eventloop.Time) bool {
	return t.getIdleWait(now) > unansweredScreenWait && now.Sub(t.track.packetTime) > resumeWait && (!t.hasInheritedPicture || t.paused != "")
}

// pollMissedPicture leads a tile at a reduced frame rate to the last picture of an idle screen.
// If that depends on a frame that the tile has passed, the tile restarts once, provided that the chain is quick to send.
// It also restarts if the receiver reports picture loss after a replay, if it lacks the last frame, or if only the upper layer has that picture.
func (t *tile) pollMissedPicture(now eventloop.Time) {
	if t.layer < 0 || t.target.Layer < 0 || len(t.queue) > 0 || !t.track.isIdleScreen(now) {
		return
	}
	if t.isLastFrameLost(now) || t.layer == 0 && t.track.lacksLastPicture(now, 0) && t.getReplayLayer(now) == 1 {
		t.stopForwarding()
		return
	}
	cache, link, hasMissedFrame := &t.track.cache, &t.receiver.downlink, false
	for _, f := range cache.tails[t.layer] {
		if f.stream != t.sent.stream || f.timestamp <= t.sent.timestamp {
			continue
		}
		if hasMissedFrame = true; t.hasSentReferences(f) {
			t.enqueueCachedFrame(now, f)
			link.timer.SetNoLaterThan(now)
			return
		}
	}
	needsRestart := hasMissedFrame
	if t.idleReplayID == t.track.lastFrameID {
		needsRestart = t.hasPictureLoss
	}
	if needsRestart && now.Sub(t.track.packetTime) > unansweredScreenWait &&
		len(cache.chain) > 0 && link.estimate.GetDuration(cache.chainBytes) < unansweredScreenWait {
		t.stopForwarding()
	}
}

// isLastFrameLost reports whether feedback has passed the slot's last frame without acknowledging it, and the time for its repair is over.
func (t *tile) isLastFrameLost(now eventloop.Time) bool {
	return t.slot.pendingPacketCount > 0 && t.receiver.downlink.repair.nextReported > t.slot.lastSequence && now.Sub(t.slot.timeline.sendTime) > frameLifetime
}

// delayLastFrames delays the last frame of a replay by lastFrameDelay, and spreads the upper temporal frames of the cycle before it over that time.
// Chromium skips such frames in a burst, and then cannot decode a later frame that refers to them.
func (t *tile) delayLastFrames(now eventloop.Time) {
	const cycleLength = 8
	frames, isDelayed := t.queue[max(len(t.queue)-cycleLength, 0):], false
	for index := range frames {
		laterCount := len(frames) - 1 - index
		if isDelayed = isDelayed || !frames[index].isBase || laterCount == 0; isDelayed {
			frames[index].queueTime = now.Add(lastFrameDelay - time.Duration(laterCount)*lastFrameDelay/cycleLength)
		}
	}
}
