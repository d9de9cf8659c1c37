package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// An idle screen sends no frame, and may answer no keyframe request. So its tiles reach the present picture from the cache.

// getIdleWait returns how long the tile has been stopped, and not paused, without a frame from its screen.
func (t *tile) getIdleWait(now eventloop.Time) time.Duration {
	if t.layer >= 0 || t.target.Layer < 0 || !t.track.IsScreen() {
		return 0
	}
	return now.Sub(max(t.stopTime, t.pauseTime, t.track.FrameTime))
}

// isStoppedOnIdleScreen reports whether the tile should stop waiting for a keyframe, and take the chain. A long chain is the last resort.
func (t *tile) isStoppedOnIdleScreen(now eventloop.Time) bool {
	if t.track.Cache.ChainBytes > frames.MaxChainBytes && !t.track.HasOldChain {
		return t.getIdleWait(now) > ingest.UnansweredScreenWait
	}
	return t.getIdleWait(now) > ingest.ResumeWait
}

// canUseUpperChain reports whether the chain of an idle screen's upper layer suits the tile, whatever its link.
func (t *tile) canUseUpperChain(now eventloop.Time) bool {
	chain := t.track.Cache.Upper.Frames
	return len(chain) > 0 && t.track.IsUpperLayerIdle(now) && (t.getMaxLayer() > 0 || t.track.LacksLastPicture(now, 0)) && t.canDecode(chain[0])
}

// getReplayLayer returns the layer whose chain starts the tile. A later upgrade from the cache would rewind it.
func (t *tile) getReplayLayer(now eventloop.Time) int {
	estimate := t.receiver.downlink.Estimate
	if t.canUseUpperChain(now) && t.getKeyframeBitrate(1) <= estimate && estimate.GetDuration(t.track.Cache.Upper.ChainBytes) < ingest.UnansweredScreenWait {
		return 1
	}
	return 0
}

// wouldReplayHistory reports whether the chain has a picture from before the tile's start that is not the present one.
func (t *tile) wouldReplayHistory(now eventloop.Time) bool {
	layer := t.getReplayLayer(now)
	chain := t.track.Cache.GetChain(layer).Frames
	isPresentPicture := len(chain) == 1 && len(t.track.Cache.Tails[layer]) == 0 && !t.track.LacksLastPicture(now, layer)
	// A chain that another node has sent is dated by its arrival.
	return len(chain) > 0 && !isPresentPicture && (chain[0].CaptureTime < t.startTime || t.track.HasOldChain)
}

// awaitsEstimate reports whether the tile's replay waits for the probes that may raise the estimate to what the upper chain needs.
func (t *tile) awaitsEstimate(now eventloop.Time) bool {
	return t.canUseUpperChain(now) && t.getReplayLayer(now) == 0 &&
		(!t.receiver.IsConnected || now.Sub(max(t.pauseTime, t.receiver.ConnectionTime, t.track.CachedFrameTime)) <= ingest.ResumeWait)
}

// awaitsIdleSender reports whether only the sender can give the tile a picture. One that the previous owner sent is still valid.
func (t *tile) awaitsIdleSender(now eventloop.Time) bool {
	return t.getIdleWait(now) > ingest.UnansweredScreenWait && now.Sub(t.track.PacketTime) > ingest.ResumeWait &&
		(!t.hasInheritedPicture || t.paused != "") && !t.hasPresentPicture()
}

// pollMissedPicture leads a tile at a reduced frame rate to the last picture of an idle screen.
// If that depends on a frame that the tile has passed, the tile restarts once, provided that the chain is quick to send.
// It also restarts if the receiver reports picture loss after a replay, if it lacks the last frame, or if only the upper layer has that picture.
func (t *tile) pollMissedPicture(now eventloop.Time) {
	if t.layer < 0 || t.target.Layer < 0 || len(t.queue) > 0 || !t.track.IsIdleScreen(now) {
		return
	}
	if t.isLastFrameLost(now) || t.layer == 0 && t.track.LacksLastPicture(now, 0) && t.getReplayLayer(now) == 1 {
		t.stopForwarding()
		return
	}
	cache, link, hasMissedFrame := &t.track.Cache, &t.receiver.downlink, false
	for _, f := range cache.Tails[t.layer] {
		if f.Clock != t.sent.Clock || f.Timestamp <= t.sent.Timestamp {
			continue
		}
		if hasMissedFrame = true; t.hasSentReferences(f) {
			t.enqueueCachedFrame(now, f)
			link.Timer.SetNoLaterThan(now)
			return
		}
	}
	t.pollConfirmedPicture()
	needsRestart := hasMissedFrame
	if t.idleReplayID == t.track.LastFrameID {
		needsRestart = t.hasPictureLoss
	}
	if needsRestart && now.Sub(t.track.PacketTime) > ingest.UnansweredScreenWait &&
		len(cache.Frames) > 0 && link.Estimate.GetDuration(cache.ChainBytes) < ingest.UnansweredScreenWait {
		t.stopForwarding()
	}
}

// isLastFrameLost reports whether feedback has passed the slot's last frame without acknowledging it, and the time for its repair is over.
func (t *tile) isLastFrameLost(now eventloop.Time) bool {
	return t.slot.pendingPacketCount > 0 && t.receiver.downlink.repair.nextReported > t.slot.lastSequence && now.Sub(t.slot.Timeline.SendTime) > frames.FrameLifetime
}

// delayLastFrames delays the last frame of a replay by lastFrameDelay, and spreads the upper temporal frames of the cycle before it over that time.
// Chromium skips such frames in a burst, and then cannot decode a later frame that refers to them.
func (t *tile) delayLastFrames(now eventloop.Time) {
	const cycleLength = 8
	replayed, isDelayed := t.queue[max(len(t.queue)-cycleLength, 0):], false
	for index := range replayed {
		laterCount := len(replayed) - 1 - index
		if isDelayed = isDelayed || !replayed[index].isBase || laterCount == 0; isDelayed {
			replayed[index].queueTime = now.Add(lastFrameDelay - time.Duration(laterCount)*lastFrameDelay/cycleLength)
		}
	}
}

// VP8 numbers base frames with 8 bits. A receiver that misses over 128 of them takes an old frame for a reference,
// and a replay sends that many in one burst. So it pauses after each replayWindow base frames, until those are delivered.
const replayWindow = 100

// markReplayWindows marks the first frame of each window but the first. The queue holds a replay from startIndex.
func (t *tile) markReplayWindows(startIndex int) {
	baseCount := 0
	for index := startIndex; index < len(t.queue); index++ {
		if queued := &t.queue[index]; queued.isBase {
			queued.startsWindow = baseCount > 0 && baseCount%replayWindow == 0
			baseCount++
		}
	}
}

// pollReplayWindow reports whether the first queued frame may leave. Feedback can be lost, so the
// wait also ends after frames.FrameLifetime, by when a missing packet has been repaired or the tile restarted.
func (t *tile) pollReplayWindow(now eventloop.Time) bool {
	if !t.queue[0].startsWindow {
		return true
	}
	if t.slot.pendingBaseCount > 0 && (now.Sub(t.slot.Timeline.SendTime) < frames.FrameLifetime || t.receiver.Presence.IsUnreachable) {
		return false
	}
	t.queue[0].startsWindow, t.slot.pendingBaseCount = false, 0
	return true
}
