package egress

import (
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/egress/backoff"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// maxQueueTimes is how long a frame of each temporal layer may wait for the
// pacer. Dropping a base-layer frame costs a keyframe.
var maxQueueTimes = [allocator.TemporalCount]time.Duration{700 * time.Millisecond, 150 * time.Millisecond, 100 * time.Millisecond}

const (
	// shedTime of queue refuses the top temporal layer, and twice that the middle one.
	shedTime = 120 * time.Millisecond
	// Under starvedEstimate, upper temporal layers leave room for a probe too.
	starvedEstimate = 250 * bwe.Kbps
	// maxReplayTime is the link time that a cached chain may take; beyond it a new
	// keyframe is sooner. A paused tile is in no hurry and may take resumeReplayTime.
	maxReplayTime    = 120 * time.Millisecond
	resumeReplayTime = 300 * time.Millisecond
	// A tile that still has no keyframe accepts half its wait so far, up to longestReplayTime.
	longestReplayTime = 500 * time.Millisecond
	// lastFrameDelay exceeds the time in which a client learns the slot of a new tile.
	lastFrameDelay = 800 * time.Millisecond
	// lingerTime lets the notice of a pause reach the client before the picture stops.
	lingerTime = 400 * time.Millisecond
	// sentWindow is the span of frame IDs within which a reference can be checked.
	sentWindow = 256
)

// tile forwards one track to one receiver.
// An offer reads the fields before deadlineState, and a send those before coverUntil; see prefetch.go.
type tile struct {
	// receiver is view.receiver, without a cache miss on view.
	receiver *Receiver
	// parent is nil except for a fallback stream. fallback is nil unless the tile holds a fallback slot.
	parent, fallback *tile
	// layer is the layer whose frames are accepted, or -1 until a keyframe.
	layer  int
	target allocator.Target
	// hasPictureLoss means that the receiver cannot decode what it has been sent.
	hasPictureLoss bool
	// hasInheritedPicture means that the previous owner played the tile, and this one has sent it nothing.
	hasInheritedPicture bool
	// hasDeliveredKeyframe means that feedback has acknowledged every packet of a keyframe.
	hasDeliveredKeyframe bool
	// isPending means that the tile is in view.pending.
	isPending bool
	// omitsHistory is protocol.Tile.OmitsHistory.
	omitsHistory bool
	// snapshotUrgency is the need of a paused tile for a keyframe.
	snapshotUrgency keyframe.Urgency

	track       *track
	view        *view
	queue       []queuedFrame
	queuedBytes int
	// packetIndex is the next packet of queue[0].
	packetIndex int
	// slot carries the tile; it moves to nextSlot at a keyframe.
	slot *videoSlot

	deadlineState
	paused protocol.PauseReason
	// pictureTime is when a paused tile was first sent recent frames again, or 0.
	pictureTime eventloop.Time
	// keyframeWaitTime is when the queue last waited for a keyframe of the target layer. That wait makes no base frame overdue.
	keyframeWaitTime eventloop.Time
	progress         tileProgress
	// sent is the latest picture that was sent in full.
	sent frames.Position
	// rampStartTime is when the tile was last sent a base frame before its first delivered keyframe after a takeover, or 0.
	rampStartTime eventloop.Time
	fallbackState

	// playoutDelay is the latest result of roundPlayoutDelay.
	playoutDelay time.Duration

	height   int
	backoff  backoff.Upgrade
	lateness backoff.Lateness
	stopTime eventloop.Time
	// pauseTime is when the target last changed between paused and playing.
	pauseTime eventloop.Time
	nextSlot  *videoSlot
	// idleReplayID is the track's latest frame at the latest replay for an idle screen.
	idleReplayID frames.ID
	// confirmedPicture is the picture of an idle screen that the receiver is known to show, or zero.
	confirmedPicture connection.ScreenPicture

	// sentIDs holds the frames that were sent in full since the last keyframe.
	sentIDs [sentWindow]frames.ID
}

type queuedFrame struct {
	frames.Handle

	// queueTime is also the earliest time at which the frame leaves.
	queueTime eventloop.Time
	size      int
	// cut is fixed once the frame's first packet has left.
	cut frames.Cut
	// isBase is for a frame of temporal layer 0.
	isBase bool
	// startsWindow is for a replayed frame that waits for the delivery of those before it.
	startsWindow bool
	// isCached is for a frame that was queued from the cache, and not on its arrival.
	isCached bool
	// isHidden is for a frame of a fallback stream that serves only as a reference.
	isHidden bool
}

func (t *tile) getState() protocol.TileState {
	state := protocol.TileState{Track: t.track.ID, Slot: -1, Paused: t.paused}
	if t.paused == protocol.PauseDownlink && t.receiver.downlink.WasCappedRecently() {
		state.Paused = protocol.PauseOverload
	}
	state.IsSenderUnreachable = t.getShownStream().layer < 0 && t.paused != protocol.PauseDownlink && t.track.Sender != nil && t.track.Sender.GetPresence().IsUnreachable
	if t.slot != nil {
		state.Slot = t.slot.Index
	}
	if t.fallback != nil {
		state.FallbackSlot = t.fallback.slot.Index
	}
	return state
}

// hasPicture reports whether the frames that the tile is being sent are recent.
func (t *tile) hasPicture(now eventloop.Time) bool {
	return t.layer >= 0 && (len(t.queue) == 0 || t.queue[0].GetFrame() != nil && !t.queue[0].Frame.IsKey && now.Sub(t.queue[0].Frame.CaptureTime) < 200*time.Millisecond)
}

// stopForwarding abandons the current layer: its queue, and the repair of what was sent.
func (t *tile) stopForwarding() {
	t.stopTime = t.receiver.engine.Loop.Now()
	if t.isFallback() && t.layer >= 0 && t.target.Layer < 0 {
		t.receiver.downlink.chargeGap(t.stopTime, t, t.noticeTime.Add(-noticeMargin))
	}
	t.setLayer(-1)
	t.dropFrames(len(t.queue))
	if t.slot != nil {
		t.slot.Generation++
	}
}

func (t *tile) dropFrames(count int) { t.dropFrameRange(0, count) }

func (t *tile) dropFrameRange(start, end int) {
	for _, queued := range t.queue[start:end] {
		t.queuedBytes -= queued.size
		t.view.queuedBytes -= queued.size
	}
	if start == 0 && end > 0 {
		t.packetIndex = 0
	}
	t.queue = slices.Delete(t.queue, start, end)
}

// getSentBytes returns the part of the first queued frame that has left.
func (t *tile) getSentBytes() int {
	if t.packetIndex == 0 || t.queue[0].GetFrame() == nil {
		return 0
	}
	return t.queue[0].size * t.packetIndex / t.queue[0].Frame.GetPacketCount(t.queue[0].cut)
}

// setTarget applies an allocation. canBridge permits the present layer's base
// frames to continue until the keyframe of a lower target arrives. requestKeyframes must follow.
func (t *tile) setTarget(now eventloop.Time, target allocator.Target, canBridge bool) {
	// An idle layer costs no bitrate, so leaving it would only replace the picture with a smaller one.
	if target.Layer == 0 && t.layer == 1 && t.track.IsUpperLayerIdle(now) {
		target.Layer = 1
	}
	if target.Layer < 0 != (t.target.Layer < 0) {
		t.pauseTime, t.noticeTime = now, now.Add(t.receiver.downlink.Estimator.PredictQueueDelay(now)+noticeMargin)
	}
	// The deadlines of its frames decide whether the link has room for a fallback stream or a screen.
	canBridge = canBridge || t.isFallback() || t.track.IsScreen()
	if link := &t.receiver.downlink; target.Layer >= 0 && target.Layer < t.layer && t.target.Layer >= t.layer &&
		t.layer <= t.getMaxLayer() && t.track.Layers[t.layer].IsAvailable && !link.IsCapped() {
		t.backoff.HandleLowerTarget(now, t.layer, link.Estimate, link.Demand)
	}
	t.target, t.snapshotUrgency = target, keyframe.None
	// A paused tile plays on until the client can have heard of the pause.
	if t.layer > target.Layer && (target.Layer < 0 && now.Sub(t.pauseTime) > lingerTime || !canBridge || !t.track.Layers[t.layer].IsAvailable) {
		t.stopForwarding()
	}
	if target.Layer >= 0 && (t.layer < 0 || t.layer > 0 && target.Layer == 0) && t.canReplayChain(now) {
		t.replayChain(now)
	}
	t.pollMissedPicture(now)
}

// canReplayChain reports whether the cached chain can start the tile promptly, and without a rewind.
// A stalled tile of an idle screen is exempt, since only the chain leads to the present picture.
func (t *tile) canReplayChain(now eventloop.Time) bool {
	// A recorder would store the pictures from before its join.
	if t.receiver.Config.Capabilities.HasAllAudio && !t.isStoppedOnIdleScreen(now) {
		return false
	}
	if t.omitsHistory && t.wouldReplayHistory(now) {
		return false
	}
	if t.track.HasOldChain && (t.track.IsUplinkDelayed(now) || t.hasPresentPicture()) {
		return false
	}
	if t.isMerged(now) {
		return t.canCarryChain(now) && t.canReplayMergedChain(now)
	}
	return t.canCarryChain(now) && !t.awaitsEstimate(now) &&
		(t.isStoppedOnIdleScreen(now) && !t.track.IsUplinkDelayed(now) || !t.wouldRewind(now, t.track.Cache.Frames[0]))
}

func (t *tile) canCarryChain(now eventloop.Time) bool {
	cache, link := &t.track.Cache, &t.receiver.downlink
	limit := maxReplayTime
	if t.getSharp().paused == protocol.PauseDownlink {
		limit = resumeReplayTime
	}
	if t.layer < 0 && t.target.Layer >= 0 {
		limit = max(limit, min(now.Sub(max(t.stopTime, t.pauseTime))/2, longestReplayTime))
	}
	if t.isStoppedOnIdleScreen(now) {
		limit = math.MaxInt64
	}
	return len(cache.Frames) > 0 && t.canAffordReplay() && t.canDecode(cache.Frames[0]) && !t.track.Layers[0].IsBroken && t.track.Layers[0].IsAvailable &&
		link.getQueueTime(now)+link.Estimate.GetDuration(cache.ChainBytes) <= limit
}

// replayChain starts the tile from the cache.
func (t *tile) replayChain(now eventloop.Time) {
	layer := t.getReplayLayer(now)
	t.switchLayer(now, layer)
	t.target.Layer = max(t.target.Layer, layer)
	replayed, isIdle := t.track.Cache.GetChain(layer).Frames, t.track.IsIdleScreen(now)
	if isIdle {
		replayed = t.track.Cache.ListDecodableFrames(layer)
		t.idleReplayID = t.track.LastFrameID
	}
	for _, f := range replayed {
		t.enqueueCachedFrame(now, f)
		t.queue[len(t.queue)-1].isHidden = t.isFallback() && (f != replayed[len(replayed)-1] || now.Sub(f.CaptureTime) > maxRecentAge)
	}
	t.markReplayWindows(len(t.queue) - len(replayed))
	// A client that connects its element after this burst would see no frame of an idle screen. So the last one follows later, or again.
	// A recorder would store the repetition, and date the frames that queue behind it late.
	if isIdle && !t.omitsHistory {
		if len(replayed) == 1 {
			t.enqueueCachedFrame(now, replayed[0])
		}
		t.delayLastFrames(now)
	}
	t.receiver.downlink.Timer.SetNoLaterThan(now)
}

func (t *tile) getKeyframeUrgency(now eventloop.Time) keyframe.Urgency {
	switch {
	case t.snapshotUrgency != keyframe.None:
		return t.snapshotUrgency
	case t.target.Layer < 0 && t.paused == protocol.PauseDownlink && t.view.allocation.waitingSpeaker == t:
		return keyframe.Upgrade
	case (t.paused == protocol.PauseSender || t.target.Layer < 0 && t.isMerged(now)) && t.track.IsStalled(now):
		return keyframe.Recovery
	case t.target.Layer < 0:
		return keyframe.None
	case t.isCovered() && t.layer != t.target.Layer && !t.isRestoring(now) && !t.isSpeaker():
		return keyframe.Upgrade
	case now.Sub(t.receiver.TakeoverTime) < connection.RestorationTime && t.layer < 0 && !t.isCovered() && now.Sub(max(t.receiver.TakeoverTime, t.stopTime, t.pauseTime)) > ingest.ResumeWait:
		// The previous owner has stopped requesting by now, and the tile would miss promise 3 without the request that is reserved for it.
		return keyframe.Outage
	case t.isRestoring(now) && (t.layer < 0 || t.hasPictureLoss), t.isFallback() && t.layer < 0 && !t.parent.track.HasLargeAudience():
		return keyframe.Recovery
	case t.layer < 0 && t.getSharp().paused == protocol.PauseDownlink && now.Sub(t.pauseTime) < ingest.ResumeWait:
		return keyframe.Upgrade
	case t.layer < 0 || t.layer > t.target.Layer || t.hasPictureLoss || t.needsSmallerKeyframe(now) ||
		t.track.Sender != nil && t.track.NeedsKeyframe(now, &t.track.Layers[t.layer]):
		return keyframe.Recovery
	case t.layer < t.target.Layer || t.nextSlot != nil || t.view.swap.speaker == t:
		return keyframe.Upgrade
	default:
		return keyframe.None
	}
}

// isRestoring reports whether the tile still awaits its first picture after a takeover.
func (t *tile) isRestoring(now eventloop.Time) bool {
	return !t.hasDeliveredKeyframe && now.Sub(t.receiver.TakeoverTime) < connection.RestorationTime
}

// isRestoredBy reports whether f is a keyframe that gives a fallback stream its first picture after a takeover.
func (t *tile) isRestoredBy(now eventloop.Time, f *frames.Frame) bool {
	return f.IsKey && t.isFallback() && t.isRestoring(now)
}

func (t *tile) isSpeaker() bool { return t.track.ID.MemberID == t.track.room.Dominant }

func (t *tile) canDecode(f *frames.Frame) bool {
	return f.Codec.IsSupported(t.receiver.Config.Capabilities)
}

func (t *tile) offerFrame(now eventloop.Time, f *frames.Frame) {
	if f.IsKey {
		t.snapshotUrgency = keyframe.None
	}
	switch {
	case f.IsKey && !t.canDecode(f):
		return
	case f.IsKey && (f.Layer == t.target.Layer || f.Layer < t.target.Layer && (f.Layer >= t.layer || t.hasPictureLoss)):
		if f.Layer > t.layer && t.getKeyframeBitrate(f.Layer) > t.receiver.downlink.Estimate {
			return
		}
		if t.track.IsKeyframeBefore(now, f.Clock, f.Layer, f.Timestamp, t.sent) || t.wouldUpgradeStall(now, f) {
			if t.layer >= 0 && f.Layer == t.target.Layer && f.Layer > t.layer {
				t.backoff.HandleLateKeyframe(now, f.Layer)
				t.target.Layer = t.layer
			}
			return
		}
		t.dropFramesAfter(now, f)
		// A keyframe that is smaller than the backlog ahead of it shows a picture sooner without that backlog.
		// After a takeover, a fallback stream often has two: one for the sender's change of path, and one for the request.
		if f.Layer == t.layer && (t.queuedBytes-t.getSentBytes() > len(f.Data) || t.packetIndex == 0 && t.isRestoredBy(now, f)) {
			t.dropFrames(len(t.queue))
		}
		t.switchLayer(now, f.Layer)
	case t.isFallback() && f.Layer == t.layer && f.Temporal <= t.getMaxTemporal():
		// The downlink decides by deadline which of the upper frames to send.
	case f.Layer != t.layer || f.Temporal > t.target.Temporal && t.layer >= t.target.Layer || f.Temporal > 0 && t.layer > t.target.Layer:
		return
	case f.Temporal > t.getMaxTemporal():
		return
	case f.Temporal > 0 && t.receiver.downlink.Estimate < starvedEstimate && !t.receiver.downlink.HasHeadroom(now, probeRoom, transmit.AudioReserve):
		return
	case f.Temporal > 0 && !t.track.IsScreen() && t.receiver.downlink.getQueueTime(now)*time.Duration(f.Temporal) > 2*shedTime:
		return
	}
	t.recordLateness(now, f)
	t.enqueueFrame(now, f)
	t.receiver.downlink.handleQueuedFrame(now, t, f)
}

// switchLayer prepares for a keyframe of layer. A lower layer abandons the present one.
func (t *tile) switchLayer(now eventloop.Time, layer int) {
	if layer < t.layer {
		t.stopForwarding()
		t.backoff.HandleDowngrade(now)
	}
	if layer != t.layer {
		t.backoff.HandleSwitch(now, t.receiver.downlink.Estimate)
	}
	t.setLayer(layer)
	t.hasPictureLoss, t.hasInheritedPicture = false, false
	t.setConfirmedPicture(connection.ScreenPicture{})
}

func (t *tile) setLayer(layer int) {
	if t.layer >= 0 {
		t.track.tileCounts[t.layer]--
	}
	if t.layer = layer; layer >= 0 {
		t.track.tileCounts[layer]++
	}
}

func (t *tile) enqueueFrame(now eventloop.Time, f *frames.Frame) {
	f.WasQueued = true
	t.queue = append(t.queue, queuedFrame{Handle: f.GetHandle(), queueTime: now, size: len(f.Data), isBase: f.Temporal == 0})
	t.queuedBytes += len(f.Data)
	t.view.queuedBytes += len(f.Data)
	t.markPending()
}

func (t *tile) enqueueCachedFrame(now eventloop.Time, f *frames.Frame) {
	t.enqueueFrame(now, f)
	t.queue[len(t.queue)-1].isCached = true
}

// peekFrame returns the frame whose packet is next, or nil. It drops frames
// that have waited too long or whose references were not sent.
func (t *tile) peekFrame(now eventloop.Time) *frames.Frame {
	for len(t.queue) > 0 {
		f := t.queue[0].GetFrame()
		if f != nil && (now < t.queue[0].queueTime || !t.pollReplayWindow(now)) {
			return nil
		}
		if f != nil && (t.awaitsKeyframe(now, f) || t.awaitsFirstFeedback(now)) {
			t.keyframeWaitTime = now
			return nil
		}
		isSendable := f != nil && (t.packetIndex > 0 || t.hasSentReferences(f) && !t.isOverdue(now, f))
		if isSendable {
			return f
		}
		isChainBroken := t.queue[0].isBase
		t.dropFrames(1)
		if isChainBroken && !t.dropUntilKeyframe() {
			if t.layer > 0 && t.target.Layer >= t.layer && t.sent.Layer != t.layer {
				t.backoff.MarkMarginal(now, t.layer, t.receiver.downlink.Estimate)
			}
			t.stopForwarding()
		}
	}
	return nil
}

func (t *tile) isOverdue(now eventloop.Time, f *frames.Frame) bool {
	if t.isFallback() && f.Temporal > 0 {
		return !t.receiver.downlink.needsUpperFrame(now, t, f, 0)
	}
	if t.endsScreenBridge(now, f) {
		return true
	}
	startTime := t.queue[0].queueTime
	if f.Temporal == 0 {
		startTime = max(startTime, t.keyframeWaitTime)
	}
	if now.Sub(startTime) > maxCoveredQueueTime && t.isCovered() && !t.isSpeaker() {
		return true
	}
	excess := now.Sub(startTime) - maxQueueTimes[f.Temporal]
	// An idle screen has no later frame to send instead.
	return excess > 0 && (!t.track.IsScreen() || excess > 600*time.Millisecond && !t.track.IsIdleScreen(now))
}

// dropUntilKeyframe reports whether the queue holds a keyframe, and if so drops the frames before it.
func (t *tile) dropUntilKeyframe() bool {
	index := slices.IndexFunc(t.queue, func(queued queuedFrame) bool { return queued.GetFrame() != nil && queued.Frame.IsKey })
	t.dropFrames(max(index, 0))
	return index >= 0
}

func (t *tile) hasSentReferences(f *frames.Frame) bool {
	for _, id := range f.References[:f.ReferenceCount] {
		if t.sentIDs[id%sentWindow] != id {
			return false
		}
	}
	return true
}

// advancePacket records that the next packet of f was sent.
func (t *tile) advancePacket(now eventloop.Time, f *frames.Frame) {
	if t.packetIndex == 0 && f.IsKey {
		clear(t.sentIDs[:])
	}
	// A screen has nothing smaller than this keyframe, so it and the frames behind it get the time that the link needs.
	isIndispensable := f.IsKey && f.Layer == 0 && t.track.IsScreen()
	if isIndispensable {
		f.ExpiryTime = now.Add(frames.FrameLifetime)
	}
	if t.packetIndex++; t.packetIndex == f.GetPacketCount(t.queue[0].cut) {
		t.sentIDs[f.ID%sentWindow], t.sent = f.ID, f.GetPosition()
		t.progress.recordFrame(f.CaptureTime, f.IsKey)
		for index := 1; isIndispensable && index < len(t.queue); index++ {
			if t.queue[index].isBase {
				t.queue[index].queueTime = max(t.queue[index].queueTime, now)
			}
		}
		t.dropFrames(1)
	}
}

// A receiver that saves packets replays a cached chain of at most sheddingChainLength frames, since a
// keyframe is fewer packets.
const sheddingChainLength = 6

func (t *tile) canAffordReplay() bool {
	return !t.receiver.GetShedding().SavesPackets || len(t.track.Cache.Frames) <= sheddingChainLength
}

// getMaxLayer returns the highest layer that the tile can use on time and the loop can afford.
func (t *tile) getMaxLayer() int {
	return min(t.track.FindLayer(t.height), allocator.LayerCount-1-max(t.receiver.GetShedding().DroppedLayerCount, t.lateness.ExcludedCount))
}

// getMaxTemporal returns the highest temporal layer that the loop can afford. A screen's base layer alone would stall.
func (t *tile) getMaxTemporal() int {
	droppedCount := t.receiver.GetShedding().DroppedTemporalCount
	if droppedCount > 1 && t.track.IsScreen() {
		droppedCount = 1
	}
	return allocator.TemporalCount - 1 - droppedCount
}
