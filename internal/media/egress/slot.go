package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// minTimestampStep separates frames that were captured before one already sent.
	minTimestampStep = 9
	// maxCachedFrameLag bounds how far the timestamp of a cached frame is behind those of live frames. Chromium takes
	// a burst of older ones for network delay, and then holds the live frames back by as much.
	maxCachedFrameLag = 200 * time.Millisecond
	// playoutMargin covers the detection of a loss. Lip sync delays audio too, so maxPlayoutDelay keeps the call conversational.
	playoutMargin    = 100 * time.Millisecond
	maxPlayoutDelay  = 350 * time.Millisecond
	playoutDelayStep = 50 * time.Millisecond
)

// videoSlot is one outgoing video stream, with the tile that it carries.
type videoSlot struct {
	tile         *tile
	keyframeTime eventloop.Time
	// keyframeSequence is the transport sequence number of the latest keyframe's first packet.
	keyframeSequence int64
	// hasResentChain means that a picture loss has had that keyframe retransmitted, or must not.
	hasResentChain bool
	// keyframePacketCount is the packets of the latest keyframe that feedback has not acknowledged.
	keyframePacketCount int
	// pendingBaseCount is those of base frames, since that keyframe or the start of a replay's window.
	pendingBaseCount int
	// pendingPacketCount is those of the latest frame, and lastSequence the transport sequence number of its latest packet.
	pendingPacketCount int
	lastSequence       int64

	transmit.VideoStream
}

// beginFrame numbers the next frame of the slot's tile.
func (s *videoSlot) beginFrame(now eventloop.Time, f *frames.Frame) {
	r := s.tile.receiver
	canMerge := r.view.acceptsFallback && !s.tile.track.IsScreen()
	if canMerge && f.Temporal == 0 {
		s.tile.bindTimeline(now, f)
	}
	if f.IsKey {
		if s.Timeline.Source != f.Clock {
			s.Timeline.BindSource(f.Clock, f.Timestamp, r.Config.RoomOpenTime, now)
		}
		s.Generation++
		s.keyframeTime, s.pendingBaseCount, s.hasResentChain = now, 0, false
	}
	timestamp := f.Timestamp + s.Timeline.Offset
	if s.tile.queue[0].isCached {
		lag := now.Sub(f.CaptureTime) - s.tile.track.Cache.ChainDelay
		timestamp += rtppacket.ConvertToTicks(max(lag-maxCachedFrameLag, 0), profile.VideoClockRate)
	}
	f.Codec.NumberFrame(f, &s.Numbering)
	if canMerge {
		s.Timeline.Latest = s.tile.labelTimestamp(now, f, timestamp)
	} else {
		s.Timeline.Latest = max(timestamp, s.Timeline.Latest+minTimestampStep)
	}
	s.pendingPacketCount = 0
	if f.Temporal == 0 && r.Config.Capabilities.HasPlayoutDelay {
		s.SetPlayoutDelay(s.tile.getSharp().rampPlayoutDelay(now))
	}
}

// rampPlayoutDelay returns the delay of a frame of either stream. A takeover empties the client's buffers, so the
// first picture has none. The delay then grows by two fifths of the elapsed time, which keeps the base frames of a fallback
// stream under 200 ms apart.
func (t *tile) rampPlayoutDelay(now eventloop.Time) time.Duration {
	if t.isRestoring(now) && (t.fallback == nil || t.fallback.isRestoring(now)) {
		t.rampStartTime = now
	}
	return min(t.getPlayoutDelay(), now.Sub(t.rampStartTime)/5*2)
}

// getPlayoutDelay returns the jitter buffer delay that hides repair on the
// sender's link and the receiver's. Clean links need none.
func (t *tile) getPlayoutDelay() time.Duration {
	if t.view.acceptsFallback && !t.track.IsScreen() {
		return t.getSharp().getCoveredPlayoutDelay()
	}
	var delay time.Duration
	if link := &t.receiver.downlink; link.IsLossy() {
		delay += 2*link.Estimator.GetMinRTT() + playoutMargin
	}
	if sender := t.track.Sender; sender != nil && sender.IsLossy() {
		delay += sender.GetRTT() + playoutMargin/2
	}
	return t.roundPlayoutDelay(delay)
}

// roundPlayoutDelay rounds delay to playoutDelayStep, but raises the previous result only if delay exceeds it by a whole step.
// The round trips in delay are noisy, and each rise holds the picture, after which the client may show a fallback frame.
func (t *tile) roundPlayoutDelay(delay time.Duration) time.Duration {
	if delay = min(delay, maxPlayoutDelay); delay < t.playoutDelay || delay >= t.playoutDelay+playoutDelayStep {
		t.playoutDelay = delay.Round(playoutDelayStep)
	}
	return t.playoutDelay
}

// sendMedia sends the next packet of f, the first frame in the queue of t.
func (d *downlink) sendMedia(now eventloop.Time, t *tile, f *frames.Frame) {
	cut := t.queue[0].cut
	if t.packetIndex == 0 {
		if f.IsKey && t.nextSlot != nil {
			t.view.completeMove(t)
		} else if f.IsKey && t.view.swap.speaker == t {
			t.view.completeSwap(now)
		}
		t.slot.beginFrame(now, f)
		if f.IsKey {
			t.slot.keyframePacketCount, t.slot.keyframeSequence = f.GetPacketCount(cut), d.History.GetNextSequence()
		}
		d.PlanProtection(now, &t.slot.VideoStream, f, cut)
	}
	slot := t.slot
	slot.pendingPacketCount, slot.lastSequence = slot.pendingPacketCount+1, d.History.GetNextSequence()
	if f.Temporal == 0 {
		slot.pendingBaseCount++
	}
	sequence := d.SendVideo(now, &slot.VideoStream, f, cut, t.packetIndex, d.batch.isEnabled)
	if d.IsLossy() {
		d.planParity(now, sequence)
		d.planDuplicate(now, sequence)
	}
	if t.advancePacket(now, f); t.packetIndex == 0 {
		if d.GetSlack(now, f.CaptureTime) >= 0 {
			t.progress.recordTimelyFrame(f.CaptureTime)
		}
		d.SendProtection(now, &slot.VideoStream)
	}
}
