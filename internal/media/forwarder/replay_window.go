package forwarder

import "github.com/curvato/steadycall/internal/platform/eventloop"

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
// wait also ends after frameLifetime, by when a missing packet has been repaired or the tile restarted.
func (t *tile) pollReplayWindow(now eventloop.Time) bool {
	if !t.queue[0].startsWindow {
		return true
	}
	if t.slot.pendingBaseCount > 0 && (now.Sub(t.slot.timeline.sendTime) < frameLifetime || t.receiver.presence.isUnreachable) {
		return false
	}
	t.queue[0].startsWindow, t.slot.pendingBaseCount = false, 0
	return true
}

// handleBaseDelivery takes the first acknowledgement of a base frame's packet.
func (s *videoSlot) handleBaseDelivery(generation uint16) {
	if generation == s.generation {
		s.pendingBaseCount--
	}
}
