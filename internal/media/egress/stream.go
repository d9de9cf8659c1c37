package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// maxQueueTimes is how long a frame of each temporal layer may wait for the
// pacer. Dropping a base-layer frame costs a keyframe.
var maxQueueTimes = [allocator.TemporalCount]time.Duration{
	700 * time.Millisecond, 150 * time.Millisecond, 100 * time.Millisecond,
}

const (
	// shedTime of queue refuses the top temporal layer, and twice that the middle one.
	shedTime = 120 * time.Millisecond
	// Under starvedEstimate, upper temporal layers leave room for a probe too.
	starvedEstimate = 250 * bwe.Kbps
	// maxReplayTime is the link time that a cached chain may take; beyond it a new
	// keyframe is sooner. A paused stream is in no hurry and may take resumeReplayTime.
	maxReplayTime    = 120 * time.Millisecond
	resumeReplayTime = 300 * time.Millisecond
	// A stream that still has no keyframe accepts half its wait so far, up to longestReplayTime.
	longestReplayTime = 500 * time.Millisecond
	// A stream that can wait for a keyframe replays at most shortChainLength frames.
	shortChainLength = 3
	// screenReplayTime applies to a screen, whose frames are large and which may be idle.
	screenReplayTime = 1200 * time.Millisecond
	// resumeWait is how long a paused stream waits for a shared keyframe before it demands one.
	resumeWait = time.Second
	// lingerTime lets the notice of a pause reach the client before the picture stops.
	lingerTime = 400 * time.Millisecond
	// maxRecentAge is the age up to which a cached frame is a current picture.
	maxRecentAge = 200 * time.Millisecond
	// sentWindow is the span of frame IDs within which a reference can be checked.
	sentWindow = 256
)

// stream forwards one track to one receiver, on one slot: the sharp picture of a stream, or its fallback.
type stream struct {
	view *view
	// receiver is view.receiver, without a cache miss on view.
	receiver   *Receiver
	track      *ingest.Track
	audience   *audience
	tile       *tile
	isFallback bool

	target allocator.Target
	// layer is the layer whose frames are accepted, or -1 until a keyframe.
	layer int
	// hasPictureLoss means that the receiver cannot decode what it has been sent.
	hasPictureLoss bool
	// hasDeliveredKeyframe means that feedback has acknowledged every packet of a keyframe.
	hasDeliveredKeyframe bool
	// upgradeTime is the earliest next upgrade, and upgradeBackoff the wait after one that fails.
	upgradeTime    eventloop.Time
	upgradeBackoff time.Duration
	stopTime       eventloop.Time
	switchTime     eventloop.Time
	// pauseTime is when the target last changed between paused and playing.
	pauseTime eventloop.Time
	// noticeTime is the capture time of the frames that arrive together with the notice of that change.
	noticeTime eventloop.Time
	// timelyCaptureTime is that of the newest fallback frame that is expected to be on time.
	timelyCaptureTime eventloop.Time
	// chargedCaptureTime ends the latest gap that the downlink's stallBudget has been charged.
	chargedCaptureTime eventloop.Time

	// sentCaptureTime is that of the newest frame sent.
	sentCaptureTime eventloop.Time

	// slot carries the stream; it moves to nextSlot at a keyframe.
	slot     *videoSlot
	nextSlot *videoSlot

	queue       []queuedFrame
	queuedBytes int
	// repairBytes is the size of the due retransmissions, while downlink chooses a packet.
	repairBytes int
	// packetIndex is the next packet of queue[0].
	packetIndex int
	replay      replayWindow
	// sentIDs holds the frames that were sent in full since the last keyframe.
	sentIDs [sentWindow]ingest.FrameID
}

type queuedFrame struct {
	ingest.FrameHandle

	queueTime eventloop.Time
	size      int
	// cut is fixed once the frame's first packet has left.
	cut ingest.FrameCut
	// isHidden marks a frame that serves only as a reference.
	isHidden bool
}

// hasPicture reports whether the frames that the stream is being sent are recent.
func (s *stream) hasPicture(now eventloop.Time) bool {
	return s.layer >= 0 && (len(s.queue) == 0 ||
		s.queue[0].GetFrame() != nil && !s.queue[0].Frame.IsKey && now.Sub(s.queue[0].Frame.CaptureTime) < maxRecentAge)
}

// stopForwarding abandons the current layer: its queue, and the repair of what was sent.
func (s *stream) stopForwarding() {
	s.stopTime = s.receiver.engine.loop.Now()
	if s.isFallback && s.layer >= 0 && s.target.Layer < 0 {
		s.receiver.downlink.chargeGap(s.stopTime, s, s.noticeTime.Add(-noticeMargin))
	}
	s.setLayer(-1)
	s.dropFrames(len(s.queue))
	s.replay = replayWindow{}
	if s.slot != nil {
		s.slot.generation++
	}
}

func (s *stream) dropFrames(count int) {
	for _, queued := range s.queue[:count] {
		s.queuedBytes -= queued.size
		s.view.queuedBytes -= queued.size
	}
	if count > 0 {
		s.packetIndex = 0
	}
	s.queue = slices.Delete(s.queue, 0, count)
	s.replay.isReplaying = s.replay.isReplaying && len(s.queue) > 0
}

// dropFramesAfter removes the unstarted frames that were captured after keyframe key.
func (s *stream) dropFramesAfter(key *ingest.Frame) {
	for last := len(s.queue) - 1; last > 0 || last == 0 && s.packetIndex == 0; last-- {
		if f := s.queue[last].GetFrame(); f != nil && f.CaptureTime.Sub(key.CaptureTime) <= captureTolerance {
			return
		}
		s.queuedBytes -= s.queue[last].size
		s.view.queuedBytes -= s.queue[last].size
		s.queue = s.queue[:last]
	}
}

// getSentBytes returns the part of the first queued frame that has left.
func (s *stream) getSentBytes() int {
	if s.packetIndex == 0 || s.queue[0].GetFrame() == nil {
		return 0
	}
	return s.queue[0].size * s.packetIndex / s.queue[0].Frame.GetPacketCount(s.queue[0].cut)
}

// setTarget applies an allocation. canBridge permits the present layer's base
// frames to continue until the keyframe of a lower target arrives.
func (s *stream) setTarget(now eventloop.Time, target allocator.Target, canBridge bool) {
	if target.Layer < 0 != (s.target.Layer < 0) {
		s.pauseTime = now
		s.noticeTime = now.Add(s.receiver.downlink.estimator.PredictQueueDelay(now) + noticeMargin)
	}
	// The deadlines of its frames decide whether the link has room for a fallback stream.
	canBridge = canBridge || s.isFallback
	s.target = target
	// A paused stream plays on until the client can have heard of the pause.
	if s.layer > target.Layer && (target.Layer < 0 && now.Sub(s.pauseTime) > lingerTime || !canBridge ||
		!s.track.Layers[s.layer].IsAvailable) {
		s.stopForwarding()
	}
	if target.Layer >= 0 && (s.layer < 0 || s.layer > 0 && target.Layer == 0) && s.canReplayChain(now) {
		s.replayChain(now)
	}
}

// canReplayChain reports whether the link can carry the cached chain promptly.
func (s *stream) canReplayChain(now eventloop.Time) bool {
	cache, link := &s.track.Cache, &s.receiver.downlink
	limit := maxReplayTime
	if s.tile.paused == protocol.PauseDownlink {
		limit = resumeReplayTime
	}
	if s.layer < 0 && s.target.Layer >= 0 {
		limit = max(limit, min(now.Sub(max(s.stopTime, s.pauseTime))/2, longestReplayTime))
	}
	// Each window after the first waits for feedback.
	limit -= time.Duration((len(cache.Chain)-1)/replayWindowLength) * link.estimator.GetRTT()
	if s.track.IsScreen() && s.layer < 0 && now.Sub(max(s.stopTime, s.pauseTime)) > resumeWait {
		limit = screenReplayTime
	}
	if len(cache.Chain) > shortChainLength && s.canAwaitKeyframe(now) {
		return false
	}
	return len(cache.Chain) > 0 && s.canShowChain(now) && s.canAffordReplay() &&
		s.canDecode(cache.Chain[0]) && !s.track.Layers[0].IsBroken && s.track.Layers[0].IsAvailable &&
		link.getQueueTime(now)+link.estimate.GetDuration(cache.ChainBytes) <= limit
}

// canAwaitKeyframe reports whether a new keyframe is soon enough for the stream. That of a fallback stream
// is one packet, while its chain would delay the tiles that are playing. A large audience shares few keyframes.
func (s *stream) canAwaitKeyframe(now eventloop.Time) bool {
	isResuming := s.isFallback && s.tile.paused == protocol.PauseDownlink && now.Sub(s.pauseTime) < resumeWait &&
		slices.ContainsFunc(s.view.tiles, func(t *tile) bool { return t.getShownStream().layer >= 0 })
	return (s.isCovered() || isResuming && !s.tile.track.HasLargeAudience()) &&
		now.Sub(s.view.takeoverTime) > ingest.RestorationTime
}

// replayChain starts the lowest layer from the cache.
func (s *stream) replayChain(now eventloop.Time) {
	s.switchLayer(now, 0)
	for _, f := range s.track.Cache.Chain {
		s.enqueueFrame(now, f)
		s.queue[len(s.queue)-1].isHidden = s.isFallback
	}
	s.replay.isReplaying = len(s.queue) > replayWindowLength
	last := &s.queue[len(s.queue)-1]
	last.isHidden = last.isHidden && now.Sub(last.Frame.CaptureTime) > maxRecentAge
	s.receiver.downlink.timer.SetNoLaterThan(now)
}

func (s *stream) getKeyframeUrgency(now eventloop.Time) keyframe.Urgency {
	switch {
	case s.target.Layer < 0 && s.tile.fallback == nil && s.tile.paused == protocol.PauseDownlink &&
		s.tile.isSpeaker() && s.view.allocation.videoCost > 0:
		return keyframe.Upgrade
	case s.target.Layer < 0 && s.track.IsStalled(now):
		return keyframe.Recovery
	case s.target.Layer < 0:
		return keyframe.None
	case s.isFallback && s.layer < 0 && !s.tile.track.HasLargeAudience():
		return keyframe.Recovery
	case s.isRamping(now):
		return s.getRampUrgency()
	case s.isCovered() && s.layer != s.target.Layer && !s.isRestoring(now) && !s.tile.isSpeaker():
		return keyframe.Upgrade
	case s.isRestorationOverdue(now):
		return keyframe.LongOutage
	case s.isRestoring(now) && (s.layer < 0 || s.hasPictureLoss):
		return keyframe.Recovery
	case s.layer < 0 && s.tile.paused == protocol.PauseDownlink && now.Sub(s.pauseTime) < resumeWait:
		return keyframe.Upgrade
	case s.layer < 0 || s.layer > s.target.Layer || s.hasPictureLoss ||
		s.track.Sender != nil && s.track.NeedsKeyframe(now, &s.track.Layers[s.layer]):
		return keyframe.Recovery
	case s.layer < s.target.Layer || s.nextSlot != nil:
		return keyframe.Upgrade
	default:
		return keyframe.None
	}
}

// isRestorationOverdue reports whether the receiver still has no picture shortly before a takeover's video deadline.
// Its browser may have discarded the keyframes of all the requests that the sender's limit allows.
func (s *stream) isRestorationOverdue(now eventloop.Time) bool {
	const overdueTime = 1800 * time.Millisecond
	elapsed := now.Sub(s.view.takeoverTime)
	return s.hasPictureLoss && elapsed >= overdueTime && elapsed < ingest.RestorationTime &&
		s.slot != nil && s.slot.keyframeTime.Sub(s.view.takeoverTime) < overdueTime
}

// isRestoring reports whether the stream still awaits its first picture after a takeover.
func (s *stream) isRestoring(now eventloop.Time) bool {
	return !s.hasDeliveredKeyframe && now.Sub(s.view.takeoverTime) < ingest.RestorationTime
}

func (s *stream) canDecode(f *ingest.Frame) bool {
	return f.Codec.IsSupported(s.receiver.config.Capabilities)
}

func (s *stream) offerFrame(now eventloop.Time, f *ingest.Frame) {
	switch {
	case f.IsKey && !s.canDecode(f):
		return
	case f.IsKey && (f.Layer == s.target.Layer || f.Layer < s.target.Layer && (f.Layer >= s.layer || s.hasPictureLoss)):
		if s.wouldRewind(f) {
			s.tile.coverUntil = now.Add(2 * coverTime)
			return
		}
		s.dropFramesAfter(f)
		// A keyframe that is smaller than the backlog ahead of it shows a picture sooner without that backlog.
		if f.Layer == s.layer && s.queuedBytes-s.getSentBytes() > len(f.Data) {
			s.dropFrames(len(s.queue))
		}
		s.switchLayer(now, f.Layer)
	case s.isFallback && f.Layer == s.layer && f.Temporal <= s.getMaxTemporal():
		// The downlink decides by deadline which of the upper frames to send.
	case f.Layer != s.layer || f.Temporal > s.target.Temporal && s.layer >= s.target.Layer ||
		f.Temporal > 0 && s.layer > s.target.Layer:
		return
	case f.Temporal > s.getMaxTemporal():
		return
	case f.Temporal > 0 && s.receiver.downlink.estimate < starvedEstimate &&
		!s.receiver.downlink.hasHeadroom(now, probeRoom, audioReserve):
		return
	case f.Temporal > 0 && !s.track.IsScreen() &&
		s.receiver.downlink.getQueueTime(now)*time.Duration(f.Temporal) > 2*shedTime:
		return
	}
	s.enqueueFrame(now, f)
	s.receiver.downlink.handleQueuedFrame(now, s, f)
}

// switchLayer prepares for a keyframe of layer. A lower layer abandons the present one.
func (s *stream) switchLayer(now eventloop.Time, layer int) {
	if layer < s.layer {
		s.stopForwarding()
		// An upgrade that does not last postpones the next one, for longer each time.
		if now.Sub(s.switchTime) < 1500*time.Millisecond {
			s.upgradeBackoff = min(max(2*s.upgradeBackoff, 500*time.Millisecond), 4*time.Second)
		} else {
			s.upgradeBackoff /= 2
		}
		s.upgradeTime = now.Add(s.upgradeBackoff)
	}
	if layer != s.layer {
		s.switchTime = now
	}
	s.setLayer(layer)
	s.hasPictureLoss = false
}

func (s *stream) setLayer(layer int) {
	if s.layer >= 0 {
		s.audience.streamCounts[s.layer]--
	}
	s.layer = layer
	if layer >= 0 {
		s.audience.streamCounts[layer]++
	}
}

func (s *stream) enqueueFrame(now eventloop.Time, f *ingest.Frame) {
	f.WasQueued = true
	s.queue = append(s.queue, queuedFrame{FrameHandle: f.GetHandle(), queueTime: now, size: len(f.Data)})
	s.queuedBytes += len(f.Data)
	s.view.queuedBytes += len(f.Data)
	s.view.addQueuedStream(s)
}

// peekFrame returns the frame whose packet is next, or nil. It drops frames
// that have waited too long or whose references were not sent.
func (s *stream) peekFrame(now eventloop.Time) *ingest.Frame {
	for len(s.queue) > 0 {
		f := s.queue[0].GetFrame()
		isSendable := f != nil && (s.packetIndex > 0 || s.hasSentReferences(f) && !s.isOverdue(now, f))
		if isSendable && s.packetIndex == 0 && (s.replay.isFull() || s.awaitsKeyframe(now, f) || s.awaitsFirstFeedback(now)) {
			return nil
		}
		if isSendable {
			return f
		}
		isChainBroken := f == nil || f.Temporal == 0
		s.dropFrames(1)
		if isChainBroken && !s.dropUntilKeyframe() {
			s.stopForwarding()
		}
	}
	return nil
}

func (s *stream) isOverdue(now eventloop.Time, f *ingest.Frame) bool {
	if s.isFallback && f.Temporal > 0 {
		return !s.receiver.downlink.needsUpperFrame(now, s, f, 0)
	}
	excess := now.Sub(max(s.queue[0].queueTime, s.replay.advanceTime)) - maxQueueTimes[f.Temporal]
	return excess > 0 && (!s.track.IsScreen() || excess > 600*time.Millisecond)
}

// dropUntilKeyframe reports whether the queue holds a keyframe, and if so drops the frames before it.
func (s *stream) dropUntilKeyframe() bool {
	index := slices.IndexFunc(s.queue, func(queued queuedFrame) bool {
		return queued.GetFrame() != nil && queued.Frame.IsKey
	})
	s.dropFrames(max(index, 0))
	return index >= 0
}

func (s *stream) hasSentReferences(f *ingest.Frame) bool {
	for _, id := range f.References[:f.ReferenceCount] {
		if s.sentIDs[id%sentWindow] != id {
			return false
		}
	}
	return true
}

// advancePacket records that the next packet of f was sent as transportSequence.
func (s *stream) advancePacket(f *ingest.Frame, transportSequence uint16) {
	if s.packetIndex == 0 && f.IsKey {
		clear(s.sentIDs[:])
		s.replay.pending = nil
	}
	s.packetIndex++
	isLast := s.packetIndex == f.GetPacketCount(s.queue[0].cut)
	s.replay.addPacket(f, transportSequence, isLast)
	if isLast {
		s.sentIDs[f.ID%sentWindow] = f.ID
		s.dropFrames(1)
	}
}
