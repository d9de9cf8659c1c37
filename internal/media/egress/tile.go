package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// tile is one video that a receiver shows. It has a sharp stream, and on an unsteady path also a fallback
// stream, which the client shows whenever the sharp one is late or stopped.
type tile struct {
	receiver *Receiver
	track    *ingest.Track
	height   int
	paused   protocol.PauseReason
	// pictureTime is when a paused tile was first sent recent frames again, or 0.
	pictureTime eventloop.Time
	// rampEnd is rampTime after the subscription, or 0 for a tile of a previous owner.
	rampEnd eventloop.Time
	// timeline is the mapping of the stream that the tile began with.
	timeline clockMapping
	// startTime is when the tile was created. The client may have shown any earlier frame, in another tile or session.
	startTime eventloop.Time
	// coverUntil keeps the fallback stream on a steady path.
	coverUntil eventloop.Time
	// reservedUntil keeps the budget of a fallback stream that has been interrupted at its source.
	reservedUntil eventloop.Time
	// fallbackEndTime is when the tile last released a fallback slot, or 0.
	fallbackEndTime eventloop.Time
	// fallback is nil unless the tile holds a fallback slot.
	fallback *stream
	sharp    stream
	// awaitedTime is that of the latest beacon at which the tile waited for its sender or for its first frame.
	awaitedTime eventloop.Time
	// playedCaptureTime is that of the newest frame that a beacon has counted as the tile's picture.
	playedCaptureTime eventloop.Time
}

func (t *tile) getState() protocol.TileState {
	state := protocol.TileState{Track: t.track.ID, Slot: -1, Paused: t.paused}
	if t.paused == protocol.PauseDownlink && t.receiver.downlink.wasCappedRecently() {
		state.Paused = protocol.PauseOverload
	}
	if t.sharp.slot != nil {
		state.Slot = t.sharp.slot.index
	}
	if t.fallback != nil {
		state.FallbackSlot = t.fallback.slot.index
	}
	return state
}

func (t *tile) isSpeaker() bool { return t.track.ID.MemberID == t.receiver.room.Dominant }

// getShownStream returns the stream whose picture the client should be showing.
func (t *tile) getShownStream() *stream {
	if t.sharp.layer < 0 && t.fallback != nil {
		return t.fallback
	}
	return &t.sharp
}

func (t *tile) pause(now eventloop.Time, reason protocol.PauseReason) {
	t.paused, t.pictureTime = reason, 0
	t.sharp.setTarget(now, allocator.Paused, false)
	if t.fallback != nil {
		t.fallback.setTarget(now, allocator.Paused, false)
	}
	t.requestKeyframes(now)
}

// requestKeyframes passes the needs of both streams to the sender, so that they can share one request.
func (t *tile) requestKeyframes(now eventloop.Time) {
	urgency := t.sharp.getKeyframeUrgency(now)
	if t.fallback != nil {
		t.track.HasKeyframeRequest = t.track.HasKeyframeRequest || urgency != keyframe.None
		t.fallback.track.RequestKeyframe(now, t.fallback.getKeyframeUrgency(now))
	}
	t.track.RequestKeyframe(now, urgency)
}

// pollResume ends a pause once the client's jitter buffer can have shown a picture.
func (t *tile) pollResume(now eventloop.Time) {
	if t.pictureTime == 0 && (t.sharp.hasPicture(now) || t.fallback != nil && t.fallback.hasPicture(now)) {
		t.pictureTime = now
	}
	if t.pictureTime != 0 && now.Sub(t.pictureTime) >= t.getPlayoutDelay() {
		t.paused = ""
	}
}

// getPlayoutDelay returns the jitter buffer delay that hides repairs and queues on the
// sender's link and the receiver's. Steady links need none.
func (t *tile) getPlayoutDelay() time.Duration {
	var delay time.Duration
	now, link, sender := t.receiver.engine.loop.Now(), &t.receiver.downlink, t.track.Sender
	if link.isLossy() || now < t.receiver.view.unsteadyUntil {
		delay += 2*link.estimator.GetMinRTT() + playoutMargin
	}
	if sender != nil && sender.IsUnsteady(now) {
		delay += 2*sender.GetMinRTT() + playoutMargin/2
	}
	if t.fallback != nil && sender != nil {
		transit := (link.estimator.GetMinRTT() + sender.GetMinRTT()) / 2
		delay = min(delay, max(maxCoveredDelay-transit, playoutMargin))
	}
	return min(delay, maxPlayoutDelay).Round(50 * time.Millisecond)
}
