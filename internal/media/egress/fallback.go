package egress

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/parity"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/protocol"
)

// On an unsteady path a camera's tile also has a fallback stream, on a slot of its own. The client shows that whenever
// the sharp stream is late or stopped. The fallback stream is a tile of the sender's fallback track, whose parent is the camera's tile.

const (
	// coverTime is how long a tile keeps its fallback stream after the last need.
	coverTime = 2 * time.Second
	// fallbackDrainTime bounds how long a client buffers the frames of a fallback stream that has ended.
	fallbackDrainTime = time.Second
	// coveredBias sends a covered stream's frames after those that a picture depends on.
	coveredBias = 300 * time.Millisecond
	// maxCoveredDelay bounds transit and playout delay together, since the fallback stream hides later repairs.
	maxCoveredDelay = 320 * time.Millisecond
	// A covered frame is hidden if it leaves over maxShownLateness too late. Less gives more time at the fallback.
	maxShownLateness = 30 * time.Millisecond
	// A covered stream, unless it is the speaker's, stops once a base frame has been queued for maxCoveredQueueTime.
	// The tile shows its fallback by then, and the backlog would make the other sharp streams late too.
	maxCoveredQueueTime = 350 * time.Millisecond
	// The fallback streams may take fallbackKeepMargin of the budget. One resumes within fallbackResumeMargin of that.
	fallbackKeepMargin   = 0.82
	fallbackResumeMargin = 0.72
	// A tile that has fallen back stays so for sharpRestTime, unless it is the speaker's. Less makes it flicker.
	sharpRestTime = 3 * time.Second
	// A stream that can wait for a keyframe replays at most shortChainLength frames.
	shortChainLength = 3
	// maxRecentAge is the age up to which a cached frame is a current picture.
	maxRecentAge = 200 * time.Millisecond
)

// fallbackState relates the two streams of a tile.
type fallbackState struct {
	// timeline is the mapping that all streams of the tile share. A fallback stream uses its parent's.
	timeline capture.Mapping
	// alignedTimestamp is where timeline last changed to a clock that no sender reports related to the previous one.
	// The order of an earlier frame among those that have been sent is unknown.
	alignedTimestamp int64
	// startTime is when the tile was created. The client may have shown any earlier frame, in another tile or session.
	startTime eventloop.Time
	// coverUntil keeps the fallback stream on a steady path.
	coverUntil eventloop.Time
	// fallbackEndTime is when the tile last released a fallback slot, or 0.
	fallbackEndTime eventloop.Time
	// meter finds the stalls of both streams together.
	meter quality.TileMeter
}

func (t *tile) isFallback() bool { return t.parent != nil }

// getSharp returns the tile that the client has subscribed to, which holds the pause reason of both streams.
func (t *tile) getSharp() *tile { return cmp.Or(t.parent, t) }

// getShownStream returns the stream whose picture the client should be showing.
func (t *tile) getShownStream() *tile {
	if t.layer < 0 && t.fallback != nil {
		return t.fallback
	}
	return t
}

// isCovered reports whether a sharp stream can stop without stopping its tile's picture.
func (t *tile) isCovered() bool {
	return t.fallback != nil && t.fallback.target.Layer >= 0 && t.fallback.layer >= 0
}

// isMerged reports whether the client may be ordering the frames of both of the tile's streams by timestamp.
func (t *tile) isMerged(now eventloop.Time) bool {
	return t.isFallback() || t.fallback != nil || t.fallbackEndTime != 0 && now.Sub(t.fallbackEndTime) < fallbackDrainTime
}

func (t *tile) canUseFallback(now eventloop.Time) bool {
	return t.fallback != nil && t.track.HasFallback(now)
}

func (t *tile) extendCover(now eventloop.Time) { t.coverUntil = max(t.coverUntil, now.Add(coverTime)) }

// updateFallbacks gives a fallback stream to each camera tile whose sharp stream may stop, and takes it from the others.
func (v *view) updateFallbacks(now eventloop.Time) {
	if !v.acceptsFallback && len(v.fallbacks) == 0 {
		return
	}
	link := &v.receiver.downlink
	if link.IsLossy() || now <= link.Estimator.GetDrainTime() {
		v.unsteadyUntil = now.Add(ingest.UnsteadyTime)
	}
	isUnsteady := now < v.unsteadyUntil || link.IsLimited() && !v.receiver.isRamping(now) || v.receiver.GetShedding().DroppedTemporalCount > 1
	for _, t := range v.tiles {
		sender := t.track.Sender
		isSettled := t.layer >= 0 && t.layer == t.target.Layer && t.hasDeliveredKeyframe
		if isUnsteady || t.fallback != nil && !isSettled || t.paused == protocol.PauseSender || sender != nil && sender.IsUnsteady(now) {
			t.extendCover(now)
		}
		switch {
		case !v.acceptsFallback || t.slot == nil || t.track.IsScreen() || now >= t.coverUntil:
			v.removeFallback(t)
		case t.fallback == nil:
			v.addFallback(t, v.findFreeFallbackSlot())
		}
	}
}

// findFreeFallbackSlot returns the slot that has been idle longest, whose timestamps hold back no new source, or nil.
// It considers one slot more than there are tiles, because a browser sets up only the lowest slots in advance.
func (v *view) findFreeFallbackSlot() (free *videoSlot) {
	slots := v.slots[len(v.sharpSlots):]
	for _, slot := range slots[:min(len(v.tiles)+1, len(slots))] {
		if slot.tile == nil && (free == nil || slot.Timeline.SendTime < free.Timeline.SendTime) {
			free = slot
		}
	}
	return free
}

// addFallback does nothing if slot is nil.
func (v *view) addFallback(t *tile, slot *videoSlot) {
	if slot == nil {
		return
	}
	source := v.receiver.room.acquireTrack(protocol.Track{MemberID: t.track.ID.MemberID, Source: protocol.SourceFallback})
	fallback := &tile{view: v, receiver: v.receiver, track: source, layer: -1, target: allocator.Paused, slot: slot}
	fallback.parent, t.fallback, slot.tile = t, fallback, fallback
	source.tiles, v.fallbacks = append(source.tiles, fallback), append(v.fallbacks, fallback)
	v.updateStreams()
}

func (v *view) removeFallback(t *tile) {
	if t.fallback == nil {
		return
	}
	v.detachTile(t.fallback)
	v.fallbacks = sliceutil.RemoveElement(v.fallbacks, t.fallback)
	t.fallback, t.fallbackEndTime = nil, v.receiver.engine.Loop.Now()
	v.updateStreams()
}

// updateStreams must follow each change of tiles or of fallbacks.
func (v *view) updateStreams() { v.streams = slices.Concat(v.tiles, v.fallbacks) }

// inheritFallback continues the fallback stream of the previous owner's tile, which then has the tile's claim on the link.
func (v *view) inheritFallback(t *tile) {
	for _, state := range v.inherited {
		index := state.FallbackSlot
		if state.Track == t.track.ID && index >= len(v.sharpSlots) && index < len(v.slots) && v.slots[index].tile == nil && t.fallback == nil {
			v.addFallback(t, v.slots[index])
			t.fallback.target, t.target, t.coverUntil = t.target, allocator.Paused, v.receiver.TakeoverTime.Add(connection.RestorationTime)
		}
	}
}

// describeFallback adds the tile's fallback stream to its request for an allocation.
func (t *tile) describeFallback(now eventloop.Time, request *allocator.Tile) {
	if request.Fallback = allocator.Paused; !t.canUseFallback(now) {
		return
	}
	link := &t.receiver.downlink
	request.FallbackCosts, request.Fallback = &t.fallback.track.Layers[0].Costs, t.fallback.target
	// A pause just after a takeover follows from an inherited estimate, and the sharp stream is due within 3 s.
	isResting := t.target.Layer < 0 && t.isCovered() && !t.isSpeaker() && now.Sub(t.pauseTime) < sharpRestTime && !t.isRestoring(now)
	// CanUpgrade also starts the sharp stream, so the delay after a takeover limits the layer instead.
	request.CanUpgrade, request.IsPreferred = !isResting && now >= max(t.backoff.GetNextTime(), link.Estimator.GetDrainTime()), t.isSpeaker()
	if now < link.upgradeTime {
		request.MaxLayer = 0
	}
	if t.getSharpPauseReason(now) != "" || t.receiver.GetShedding().IsFallbackOnly {
		request.Costs = &noCosts
	}
}

// noCosts describes a track that has no layer to offer.
var noCosts allocator.Costs

// requestKeyframes passes the needs of both streams to the sender, so that they can share one request.
func (t *tile) requestKeyframes(now eventloop.Time) {
	urgency := t.getKeyframeUrgency(now)
	if t.fallback != nil {
		t.track.HasKeyframeRequest = t.track.HasKeyframeRequest || urgency != keyframe.None
		t.fallback.track.RequestKeyframe(now, t.fallback.getKeyframeUrgency(now))
	}
	t.track.RequestKeyframe(now, urgency)
}

// canReplayMergedChain reports whether a stream of a merged tile should start from its cached chain, which must not be empty.
// Only a fallback stream's frames are reliably hidden: a client that has not heard of the fallback slot shows every sharp frame.
func (t *tile) canReplayMergedChain(now eventloop.Time) bool {
	chain := t.track.Cache.Frames
	if len(chain) > shortChainLength && t.canAwaitKeyframe(now) {
		return false
	}
	return t.isFallback() || chain[0].CaptureTime > max(t.startTime, now.Add(-2*maxRecentAge)) && !t.wouldRewind(now, chain[0])
}

// canAwaitKeyframe reports whether a new keyframe is soon enough for the stream. That of a fallback stream
// is one packet, while its chain would delay the tiles that are playing. A large audience shares few keyframes.
func (t *tile) canAwaitKeyframe(now eventloop.Time) bool {
	isResuming := t.isFallback() && t.parent.paused == protocol.PauseDownlink && now.Sub(t.pauseTime) < ingest.ResumeWait &&
		slices.ContainsFunc(t.view.streams, func(other *tile) bool { return other.layer >= 0 })
	return (t.isCovered() || isResuming && !t.parent.track.HasLargeAudience()) && now.Sub(t.receiver.TakeoverTime) > connection.RestorationTime
}

// bindTimeline maps the stream of f onto the timeline that all streams and layers of the tile share.
func (t *tile) bindTimeline(now eventloop.Time, f *frames.Frame) {
	sharp := t.getSharp()
	shared, slot := &sharp.timeline, &t.slot.Timeline
	switch clock := f.Clock; shared.Source {
	case nil:
		slot.BindSource(clock, f.Timestamp, t.receiver.Config.RoomOpenTime, now)
		*shared, sharp.alignedTimestamp = slot.Mapping, 0
	case clock:
		slot.Mapping = *shared
	default:
		slot.Mapping = capture.Mapping{Source: clock, Offset: shared.GetTimestamp(clock.GetCaptureTime(f.Timestamp)) - f.Timestamp}
		// Between two clocks with sender reports, the mapping does not depend on capture.SenderClock.offset, which can still jump.
		// Any other is an estimate, which the timeline adopts so that the first reports do not move this stream.
		if !clock.HasReport || !shared.Source.HasReport {
			*shared, sharp.alignedTimestamp = slot.Mapping, max(f.Timestamp+slot.Offset, slot.Latest)
		}
	}
}

// labelTimestamp returns the outgoing timestamp of f, the first queued frame, for a client that merges streams.
// timestamp is its unlabelled value. One that differs from the capture time would misorder f, so it gets HiddenTimestampBit.
func (t *tile) labelTimestamp(now eventloop.Time, f *frames.Frame, timestamp int64) int64 {
	sharp, slot, queued := t.getSharp(), t.slot, &t.queue[0]
	earliest := (slot.Timeline.Latest + minTimestampStep) &^ profile.HiddenTimestampBit
	labelled := max(timestamp, earliest) &^ profile.HiddenTimestampBit
	if t.isFallback() {
		labelled = parity.LabelTimestamp(timestamp, earliest, getFrameKind(f), slot.Numbering.Tl0Index)
	}
	mapped := f.Timestamp + slot.Timeline.Offset
	isMisordered := labelled > mapped+maxLabelError || f.CaptureTime < sharp.startTime || t.isFallback() && mapped < sharp.alignedTimestamp
	if queued.isHidden || t.isSuperseded(now, f) || isMisordered && t.isMerged(now) {
		labelled |= profile.HiddenTimestampBit
		if sharp.fallback != nil {
			sharp.extendCover(now)
		}
	}
	return labelled
}

// isSuperseded reports whether f, a sharp frame, will be late although a later fallback frame is on time.
// Showing it would keep the tile behind its fallback stream for as long as the backlog lasts.
func (t *tile) isSuperseded(now eventloop.Time, f *frames.Frame) bool {
	return t.isCovered() && t.fallback.timelyCaptureTime > f.CaptureTime && t.receiver.downlink.GetSlack(now, f.CaptureTime) < -maxShownLateness
}

// maxLabelError, in RTP ticks, bounds the change of a timestamp by parity.LabelTimestamp.
const maxLabelError = 64

func getFrameKind(f *frames.Frame) parity.FrameKind {
	switch {
	case f.Temporal == 0:
		return parity.KindBase
	case f.Vp8.IsLayerSync:
		return parity.KindSync
	default:
		return parity.KindOther
	}
}

// getCoveredPlayoutDelay is getPlayoutDelay for a client that merges streams. It also hides the queues of links without loss.
func (t *tile) getCoveredPlayoutDelay() time.Duration {
	var delay time.Duration
	now, link, sender := t.receiver.engine.Loop.Now(), &t.receiver.downlink, t.track.Sender
	if link.IsLossy() || now < t.view.unsteadyUntil {
		delay += 2*link.Estimator.GetMinRTT() + playoutMargin
	}
	if sender != nil {
		senderRTT := sender.GetRTT()
		if sender.IsUnsteady(now) {
			delay += 2*senderRTT + playoutMargin/2
		}
		if t.fallback != nil {
			delay = min(delay, max(maxCoveredDelay-(link.Estimator.GetMinRTT()+senderRTT)/2-sender.GetRelayDelay(), playoutMargin))
		}
	}
	return t.roundPlayoutDelay(delay)
}

// awaitsFirstFeedback reports whether a sharp stream of a lossy link waits, after a takeover, until feedback covers a
// fallback keyframe. The link may have collapsed since the inherited estimate, and sharp keyframes would then fill
// its queue ahead of the other tiles' fallback keyframes.
func (t *tile) awaitsFirstFeedback(now eventloop.Time) bool {
	if now >= t.receiver.downlink.upgradeTime || t.fallback == nil || t.fallback.target.Layer < 0 || t.packetIndex > 0 {
		return false
	}
	return slices.ContainsFunc(t.view.fallbacks, func(other *tile) bool { return other.layer >= 0 }) &&
		!slices.ContainsFunc(t.view.streams, func(other *tile) bool { return other.hasDeliveredKeyframe })
}
