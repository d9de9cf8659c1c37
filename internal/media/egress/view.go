package egress

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/egress/audio"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/protocol"
)

// For connection.RestorationTime after a takeover, the tiles at their lowest frame rate may
// take restorationShare of the estimate. More restores more tiles, and delays each.
const restorationShare = 0.6

// idleReportTime is just under the time without a frame after which a browser reports picture loss.
const idleReportTime = 2500 * time.Millisecond

// takeoverPairingDelay outlasts the 3 s in which a client finds that its gateway has failed with the previous owner.
// A tile that moves meanwhile stays frozen until the slots message arrives. A longer one delays the speaker's lip sync.
const takeoverPairingDelay = 4 * time.Second

// view holds a receiver's tiles and the video slots that carry them.
type view struct {
	receiver *Receiver
	// queuedBytes is the sum over the streams.
	queuedBytes int
	// pending includes every stream with a queue or with repairBytes. Reading the others would cost a cache miss each.
	pending []*tile
	// slots holds sharpSlots, and then the fallback slots.
	slots []*videoSlot

	tiles []*tile
	// acceptsFallback means that the client merges a tile's two streams, and acceptsParity that it restores fallback
	// frames from parity packets.
	acceptsFallback, acceptsParity bool
	// unsteadyUntil is when the downlink's latest loss or queue stops counting.
	unsteadyUntil eventloop.Time

	sharpSlots []*videoSlot
	// fallbacks holds the fallback streams of the tiles, and streams both lists.
	fallbacks, streams []*tile
	// states is what the client was last told, and nil until the first report.
	states      []protocol.TileState
	audioDelays audio.Delays
	rating      transmit.ReportedRating
	// inherited is the previous owner's assignment of slots.
	inherited []protocol.TileState
	// inheritedPictures is Replica.ScreenPictures.
	inheritedPictures []connection.ScreenPicture

	// swap is valid until the next allocation.
	swap slotSwap

	allocation allocation
}

// slotSwap is a pending exchange of two tiles' slots, if speaker is not nil.
type slotSwap struct{ speaker, displaced *tile }

func (v *view) initialize(r *Receiver, replica *connection.Replica) {
	v.receiver, v.rating.MatchTime = r, r.engine.Loop.Now()
	for index := range r.Config.VideoSlots + r.Config.Capabilities.GetLayout(r.Config.VideoSlots).CountFallbackSlots() {
		v.slots = append(v.slots, &videoSlot{VideoStream: transmit.VideoStream{Index: index}})
	}
	v.sharpSlots = v.slots[:r.Config.VideoSlots]
	if replica != nil {
		v.inherited, v.inheritedPictures = replica.Tiles, replica.ScreenPictures
	}
}

// widenAfterTakeover lets more tiles start while a new owner restores the
// pictures. A tile that the usual margins kept paused would miss the keyframes
// that every sender is sending anyway, and then wait for seconds.
func (v *view) widenAfterTakeover(now eventloop.Time, budget allocator.Budget) allocator.Budget {
	if now.Sub(v.receiver.TakeoverTime) < connection.RestorationTime {
		estimate := v.receiver.downlink.Estimate
		budget.Keep = max(budget.Keep, estimate.Scale(restorationShare)-audio.StreamBitrate)
		// Resume counts a tile at half its frame rate, which costs 1.5 times its lowest.
		budget.Resume = max(budget.Resume, budget.Keep.Scale(1.5))
	}
	if v.hasUrgentSnapshot(now) {
		budget.Resume = 0
	}
	return budget
}

func (v *view) close() {
	for _, t := range v.tiles {
		v.detachTile(t)
	}
	v.tiles, v.streams = nil, nil
}

func (v *view) setTiles(requested []protocol.Tile) {
	r := v.receiver
	previous := v.tiles
	v.tiles = make([]*tile, 0, len(requested))
	for _, request := range requested[:min(len(requested), protocol.MaxTiles)] {
		hasTrack := func(t *tile) bool { return t.track.ID == request.Track }
		if request.MemberID == r.Config.MemberID || slices.ContainsFunc(v.tiles, hasTrack) {
			continue
		}
		var t *tile
		if index := slices.IndexFunc(previous, hasTrack); index >= 0 {
			t = previous[index]
			previous = slices.Delete(previous, index, index+1)
		} else {
			t = &tile{view: v, receiver: r, track: r.room.acquireTrack(request.Track), layer: -1}
			t.target, t.startTime = allocator.Paused, r.engine.Loop.Now()
			// A new session has shown nothing since its handshake began, so a prefetched keyframe is no rewind.
			if r.downlink.SendTime == 0 && r.TakeoverTime == 0 && t.startTime.Sub(t.track.PrefetchTime) < 2*maxRecentAge {
				t.startTime = t.track.PrefetchTime
			}
			// A tile that the previous owner played keeps its claim on the link.
			if slices.ContainsFunc(v.inherited, func(state protocol.TileState) bool { return state.Track == request.Track && state.Paused == "" }) {
				t.target, t.hasInheritedPicture = allocator.Target{}, true
				t.inheritConfirmedPicture()
			}
			t.track.tiles = append(t.track.tiles, t)
			t.track.HandleNewTile()
			v.inheritFallback(t)
		}
		t.height, t.omitsHistory = request.Height, request.OmitsHistory
		t.backoff.HandleLayout()
		v.tiles = append(v.tiles, t)
	}
	for _, t := range previous {
		v.detachTile(t)
	}
	v.updateStreams()
	v.assignSlots()
	v.allocateLayers()
}

func (v *view) detachTile(t *tile) {
	position := t.sent
	if t.fallback != nil && t.fallback.sent.GetCaptureTime() > position.GetCaptureTime() {
		position = t.fallback.sent
	}
	v.removeFallback(t)
	v.releaseSlots(t)
	if position.Clock != nil && len(t.track.Cache.Frames) > 0 && !t.isFallback() {
		t.track.detachedPositions[v.receiver.Config.MemberID] = position
	}
	t.track.tiles = sliceutil.RemoveElement(t.track.tiles, t)
	v.receiver.room.releaseTrack(t.track)
}

func (v *view) releaseSlots(t *tile) {
	t.stopForwarding()
	for _, slot := range [...]*videoSlot{t.slot, t.nextSlot} {
		if slot != nil {
			slot.tile = nil
		}
	}
	t.slot, t.nextSlot = nil, nil
}

// assignSlots gives a slot to each of the first tiles, for as many as there are slots.
func (v *view) assignSlots() {
	carried := v.tiles[:min(len(v.tiles), len(v.sharpSlots))]
	for _, t := range v.tiles[len(carried):] {
		v.releaseSlots(t)
	}
	for _, t := range carried {
		if t.nextSlot != nil {
			t.nextSlot.tile, t.nextSlot = nil, nil
		}
		for _, state := range v.inherited {
			if state.Track == t.track.ID && t.slot == nil && state.Slot >= 0 && state.Slot < len(v.sharpSlots) && v.slots[state.Slot].tile == nil {
				t.slot, v.slots[state.Slot].tile = v.slots[state.Slot], t
			}
		}
	}
	if len(v.tiles) > 0 {
		v.inherited = nil
	}
	for _, t := range carried {
		if t.slot != nil {
			continue
		}
		// A screen has no audio to synchronize with, so it avoids the paired slots.
		if t.track.IsScreen() {
			t.slot = v.findFreeSlot(profile.AudioSlotCount)
		}
		if t.slot == nil {
			t.slot = v.findFreeSlot(0)
		}
		t.slot.tile = t
	}
}

func (v *view) findFreeSlot(firstIndex int) *videoSlot {
	for _, slot := range v.sharpSlots[min(firstIndex, len(v.sharpSlots)):] {
		if slot.tile == nil {
			return slot
		}
	}
	return nil
}

// GetSlotMember returns the member whose camera a video slot carries, or 0.
func (v *view) GetSlotMember(index int) protocol.MemberID {
	if index >= len(v.sharpSlots) || v.slots[index].tile == nil || v.slots[index].tile.track.IsScreen() {
		return 0
	}
	return v.slots[index].tile.track.ID.MemberID
}

// pairSpeaker moves the dominant speaker's camera into the video slot that the
// browser synchronizes with the speaker's audio slot. The tile there leaves
// first. Each move waits for a keyframe, so no picture is interrupted unless there is no free slot.
func (v *view) pairSpeaker() {
	r := v.receiver
	if v.swap = (slotSwap{}); r.TakeoverTime != 0 && r.engine.Loop.Now().Sub(r.TakeoverTime) < takeoverPairingDelay {
		return
	}
	id := protocol.Track{MemberID: r.room.Dominant, Source: protocol.SourceCamera}
	index := slices.IndexFunc(v.tiles, func(t *tile) bool { return t.track.ID == id })
	if index < 0 || v.tiles[index].slot == nil || v.tiles[index].track.Sender == nil {
		return
	}
	speaker := v.tiles[index]
	audioIndex := r.audio.FindSlot(&speaker.track.Sender.Microphone)
	if audioIndex < 0 || audioIndex >= len(v.sharpSlots) || r.Config.Capabilities.HasAllAudio {
		return
	}
	switch paired := v.slots[audioIndex]; {
	case paired.tile == nil:
		v.planMove(speaker, paired)
	case paired.tile != speaker && paired.tile.nextSlot == nil:
		if free := v.findFreeSlot(profile.AudioSlotCount); free != nil {
			v.planMove(paired.tile, free)
		} else if free = v.findFreeSlot(0); free != nil {
			v.planMove(paired.tile, free)
		} else if speaker.target.Layer >= 0 && speaker.nextSlot == nil && !paired.tile.track.IsScreen() {
			v.swap = slotSwap{speaker, paired.tile}
		}
	}
}

func (v *view) planMove(t *tile, destination *videoSlot) {
	if t.nextSlot != nil {
		t.nextSlot.tile = nil
	}
	t.nextSlot, destination.tile = destination, t
	if t.layer < 0 && t.packetIndex == 0 {
		v.completeMove(t)
	}
}

func (v *view) completeMove(t *tile) {
	t.slot.tile, t.slot, t.nextSlot = nil, t.nextSlot, nil
	v.reportStates()
}

// completeSwap runs at the speaker's keyframe. The displaced tile restarts at its own next keyframe.
func (v *view) completeSwap(now eventloop.Time) {
	speaker, displaced := v.swap.speaker, v.swap.displaced
	v.swap = slotSwap{}
	displaced.stopForwarding()
	speaker.slot, displaced.slot = displaced.slot, speaker.slot
	speaker.slot.tile, displaced.slot.tile = speaker, displaced
	displaced.slot.Generation++
	displaced.track.RequestKeyframe(now, displaced.getKeyframeUrgency(now))
	v.reportStates()
}

// reportStates tells the client the state of its tiles, if that or the rating of its link has changed.
func (v *view) reportStates() {
	if v.receiver.downlink.isWithholdingVideo(v.receiver.engine.Loop.Now()) {
		for _, t := range v.tiles {
			t.paused = cmp.Or(t.paused, protocol.PauseDownlink)
		}
	}
	r := v.receiver
	now, rating := r.engine.Loop.Now(), r.downlink.GetRating()
	hasNewDelays := v.audioDelays.PollChange(now, v.computeAudioDelays()) || v.isFirstDelayReportDue()
	if !v.rating.PollStale(now, rating) && !hasNewDelays && slices.EqualFunc(v.tiles, v.states, func(t *tile, state protocol.TileState) bool { return t.getState() == state }) {
		return
	}
	v.states = make([]protocol.TileState, len(v.tiles))
	for index, t := range v.tiles {
		v.states[index] = t.getState()
	}
	v.rating = transmit.ReportedRating{Rating: rating, MatchTime: now}
	r.output.HandleSlots(protocol.Slots{
		Tiles: v.states, DownlinkBitrate: int64(r.downlink.Estimate), IsDemandMet: !r.downlink.IsLimited(), AudioDelaysMillis: v.audioDelays.ListMillis(),
		MarksScreens: slices.ContainsFunc(v.tiles, func(t *tile) bool { return t.track.IsScreen() }),
	})
	r.output.HandleReplicaChange()
}

// findSlot returns the slot that sends on a video SSRC of this epoch, or nil.
func (v *view) findSlot(ssrc uint32) *videoSlot {
	epoch, kind, index := profile.ParseSSRC(ssrc)
	if epoch != v.receiver.Config.Epoch || kind != profile.StreamVideo || index >= len(v.slots) {
		return nil
	}
	return v.slots[index]
}

// handlePictureLoss ignores a request that crossed a keyframe on its way.
func (v *view) handlePictureLoss(ssrc uint32) {
	now := v.receiver.engine.Loop.Now()
	slot := v.findSlot(ssrc)
	if slot == nil || slot.tile == nil || now.Sub(slot.keyframeTime) <= 2*v.receiver.downlink.Estimator.GetRTT()+100*time.Millisecond {
		return
	}
	t := slot.tile
	// A browser also reports 3 s without a frame. An idle screen's picture is intact.
	if t.track.IsScreen() && t.layer >= 0 && slot.keyframePacketCount <= 0 && now.Sub(slot.Timeline.SendTime) > idleReportTime {
		return
	}
	// A browser acknowledges and discards a keyframe that arrives before it has applied
	// the new owner's offer. The sender's requests may be used up, so the node first repeats its own packets.
	if now.Sub(v.receiver.TakeoverTime) < connection.RestorationTime && slot.keyframePacketCount <= 0 && t.layer >= 0 &&
		!slot.hasResentChain && v.receiver.downlink.resendChain(now, slot) {
		slot.keyframeTime, slot.hasResentChain = now, true
		return
	}
	t.hasPictureLoss = true
	t.setConfirmedPicture(connection.ScreenPicture{})
	t.track.RequestKeyframe(now, keyframe.Recovery)
}

func (t *tile) markPending() {
	if !t.isPending {
		t.isPending, t.view.pending = true, append(t.view.pending, t)
	}
}

// prunePending must not run during an iteration over pending, in which frames can be dropped.
func (v *view) prunePending() {
	v.pending = slices.DeleteFunc(v.pending, func(t *tile) bool {
		t.isPending = len(t.queue) > 0
		return !t.isPending
	})
}

func (v *view) appendSenderReports(compound []byte, now eventloop.Time) []byte {
	for _, slot := range v.slots {
		compound = slot.Timeline.AppendSenderReport(compound, now, v.receiver.Config.Epoch.GetVideoSSRC(slot.Index))
	}
	return compound
}

// computeAudioDelays returns the playout delay of each audio slot's paired tile. Without one,
// it is the lowest of the playing cameras, any of which may become a speaker's.
func (v *view) computeAudioDelays() (delays [profile.AudioSlotCount]time.Duration) {
	if !v.receiver.Config.Capabilities.HasPlayoutDelay {
		return delays
	}
	lowest, hasCamera := maxPlayoutDelay, false
	for _, t := range v.tiles {
		if t.paused == "" && !t.track.IsScreen() {
			lowest, hasCamera = min(lowest, t.getPlayoutDelay()), true
			if lowest == 0 {
				break
			}
		}
	}
	for index := range delays {
		if index < len(v.sharpSlots) && v.slots[index].tile != nil && v.slots[index].tile.paused == "" {
			delays[index] = v.slots[index].tile.getPlayoutDelay()
		} else if hasCamera {
			delays[index] = lowest
		}
	}
	return delays
}

// isFirstDelayReportDue reports whether the participant has sent no Slots message for audio.DelayHoldTime since its start.
// The client may still have the delays of an earlier owner or session.
func (v *view) isFirstDelayReportDue() bool {
	r := v.receiver
	return v.states == nil && r.Config.Capabilities.HasPlayoutDelay && r.TickCount >= int(audio.DelayHoldTime/connection.TickInterval)
}
