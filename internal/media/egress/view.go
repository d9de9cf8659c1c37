package egress

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
	"github.com/curvato/steadycall/protocol"
)

// maxTileCount bounds a subscription, including the tiles that get no slot.
const maxTileCount = 2 * protocol.MaxVideoSlots

// For ingest.RestorationTime after a takeover, the tiles at their lowest frame rate may
// take restorationShare of the estimate. More restores more tiles, and delays each.
const (
	restorationShare = 0.6
)

const (
	// slowEstimate is the least that carries one 360p tile with audio and repair.
	slowEstimate = 700 * bwe.Kbps
	// slowReportDelay debounces view.isSlow. It outlasts a new session's first probes.
	slowReportDelay = 3 * time.Second
)

// view holds a receiver's tiles and the video slots that carry them.
type view struct {
	receiver *Receiver
	// streams holds the sharp and fallback streams of all tiles.
	streams []*stream
	// queuedBytes is the sum over streams.
	queuedBytes int
	// queuedStreams includes every stream with a queue or with repairBytes. Reading all streams
	// for each packet would cost a cache miss each.
	queuedStreams []*stream
	// slots holds the sharp slots, then the fallback slots.
	slots []*videoSlot
	tiles []*tile
	// acceptsFallback means that the client merges two streams into one picture.
	acceptsFallback bool
	// acceptsParity means that it restores fallback frames from parity packets.
	acceptsParity bool
	// unsteadyUntil is when the downlink's latest loss or queue stops counting.
	unsteadyUntil eventloop.Time
	// states is what the client was last told.
	states []protocol.TileState
	// isSlow is what the client was last told of its downlink, and slowMatchTime when that last held.
	isSlow        bool
	slowMatchTime eventloop.Time
	// inherited is the previous owner's assignment of slots.
	inherited []protocol.TileState
	// takeoverTime is 0 unless the session continues a previous owner's.
	takeoverTime eventloop.Time

	allocation allocation
}

func (v *view) initialize(r *Receiver, replica *Replica) {
	v.receiver, v.slowMatchTime = r, r.engine.loop.Now()
	layout := profile.Layout{VideoSlots: r.config.VideoSlots, IsExtended: r.config.Capabilities.HasFallback}
	slots := make([]videoSlot, layout.VideoSlots+layout.CountFallbackSlots())
	for index := range slots {
		slots[index].index, v.slots = index, append(v.slots, &slots[index])
	}
	if replica != nil {
		v.inherited, v.takeoverTime = replica.Tiles, r.engine.loop.Now()
	}
}

// widenAfterTakeover lets more tiles start while a new owner restores the
// pictures. A tile that the usual margins kept paused would miss the keyframes
// that every sender is sending anyway, and then wait for seconds.
func (v *view) widenAfterTakeover(now eventloop.Time, budget allocator.Budget) allocator.Budget {
	if now.Sub(v.takeoverTime) < ingest.RestorationTime {
		estimate := v.receiver.downlink.estimate
		budget.Keep = max(budget.Keep, estimate.Scale(restorationShare)-audioStreamBitrate)
		// Resume counts a tile at half its frame rate, which costs 1.5 times its lowest.
		budget.Resume = max(budget.Resume, budget.Keep.Scale(1.5))
	}
	return budget
}

func (v *view) close() {
	for _, t := range v.tiles {
		v.detachTile(t)
	}
	v.tiles = nil
}

func (v *view) setTiles(requested []protocol.Tile) {
	r := v.receiver
	previous := v.tiles
	v.tiles = make([]*tile, 0, len(requested))
	for _, request := range requested[:min(len(requested), maxTileCount)] {
		hasTrack := func(t *tile) bool { return t.track.ID == request.Track }
		if request.MemberID == r.config.MemberID || slices.ContainsFunc(v.tiles, hasTrack) {
			continue
		}
		var t *tile
		if index := slices.IndexFunc(previous, hasTrack); index >= 0 {
			t = previous[index]
			previous = slices.Delete(previous, index, index+1)
		} else {
			t = v.newTile(request.Track)
		}
		t.height = request.Height
		v.tiles = append(v.tiles, t)
	}
	for _, t := range previous {
		v.detachTile(t)
	}
	v.assignSlots()
	v.allocateLayers()
}

// newTile continues the tile of the previous owner, if there was one: it keeps its slots and its claim on the link.
func (v *view) newTile(id protocol.Track) *tile {
	t := &tile{receiver: v.receiver, startTime: v.receiver.engine.loop.Now()}
	v.attachStream(&t.sharp, t, id)
	t.track = t.sharp.track
	index := slices.IndexFunc(v.inherited, func(state protocol.TileState) bool { return state.Track == id })
	if index < 0 {
		t.beginRamp()
		return t
	}
	state, sharpCount := v.inherited[index], v.receiver.config.VideoSlots
	if state.Slot >= 0 && state.Slot < sharpCount && v.slots[state.Slot].stream == nil {
		t.sharp.slot, v.slots[state.Slot].stream = v.slots[state.Slot], &t.sharp
	}
	claimant := &t.sharp
	if index := state.FallbackSlot; index >= sharpCount && index < len(v.slots) && v.slots[index].stream == nil {
		v.addFallback(t, v.slots[index])
		claimant, t.coverUntil = t.fallback, v.takeoverTime.Add(ingest.RestorationTime)
	}
	if state.Paused == "" {
		claimant.target = allocator.Target{}
	}
	return t
}

func (v *view) attachStream(s *stream, t *tile, id protocol.Track) {
	source := v.receiver.room.acquireAudience(id)
	*s = stream{
		view: v, receiver: v.receiver, tile: t, track: &source.track, audience: source,
		layer: -1, target: allocator.Paused,
	}
	source.streams, v.streams = append(source.streams, s), append(v.streams, s)
}

func (v *view) detachTile(t *tile) {
	v.removeFallback(t)
	v.detachStream(&t.sharp)
}

func (v *view) detachStream(s *stream) {
	s.releaseSlots()
	s.audience.streams, v.streams = sliceutil.RemoveElement(s.audience.streams, s), sliceutil.RemoveElement(v.streams, s)
	v.queuedStreams = sliceutil.RemoveElement(v.queuedStreams, s)
	v.receiver.room.ReleaseTrack(s.track.ID)
}

// updateSlowness updates isSlow. A low estimate alone is no evidence, because probing stops at the demand.
func (v *view) updateSlowness() (hasChanged bool) {
	link, now := &v.receiver.downlink, v.receiver.engine.loop.Now()
	isSlow := link.isLimited() && link.estimate < slowEstimate
	hasChanged = isSlow != v.isSlow
	if hasChanged && now.Sub(v.slowMatchTime) < slowReportDelay {
		return false
	}
	v.isSlow, v.slowMatchTime = isSlow, now
	return hasChanged
}

// reportStates tells the client the state of its tiles, if that has changed.
func (v *view) reportStates() {
	if v.receiver.downlink.isWithholdingVideo(v.receiver.engine.loop.Now()) {
		for _, t := range v.tiles {
			t.paused = cmp.Or(t.paused, protocol.PauseDownlink)
		}
	}
	hasSlownessChanged := v.updateSlowness()
	hasState := func(t *tile, state protocol.TileState) bool { return t.getState() == state }
	if !hasSlownessChanged && slices.EqualFunc(v.tiles, v.states, hasState) {
		return
	}
	v.states = make([]protocol.TileState, len(v.tiles))
	for index, t := range v.tiles {
		v.states[index] = t.getState()
	}
	r := v.receiver
	r.output.HandleSlots(protocol.Slots{
		Tiles: v.states, DownlinkBitrate: int64(r.downlink.estimate), IsDownlinkSlow: v.isSlow,
	})
	r.output.HandleReplicaChange()
}

// findSlot returns the slot that sends on a video SSRC of this epoch, or nil.
func (v *view) findSlot(ssrc uint32) *videoSlot {
	epoch, kind, index := profile.ParseSSRC(ssrc)
	if epoch != v.receiver.room.epoch || kind != profile.StreamVideo || index >= len(v.slots) {
		return nil
	}
	return v.slots[index]
}

func (v *view) appendSenderReports(compound []byte, now eventloop.Time) []byte {
	for _, slot := range v.slots {
		compound = slot.timeline.appendSenderReport(compound, now, v.receiver.room.epoch.GetVideoSSRC(slot.index))
	}
	return compound
}

// HandlePictureLoss ignores a request that crossed a keyframe on its way.
func (v *view) handlePictureLoss(ssrc uint32) {
	now := v.receiver.engine.loop.Now()
	slot := v.findSlot(ssrc)
	if slot == nil || slot.stream == nil ||
		now.Sub(slot.keyframeTime) <= 2*v.receiver.downlink.estimator.GetRTT()+100*time.Millisecond {
		return
	}
	s := slot.stream
	if s.showsIdleScreen(now) {
		return
	}
	// A browser acknowledges and discards a keyframe that arrives before it has applied
	// the new owner's offer. The sender's requests may be used up, so the cache repeats it.
	if now.Sub(v.takeoverTime) < ingest.RestorationTime && s.layer >= 0 && s.target.Layer >= 0 && s.canReplayChain(now) {
		s.stopForwarding()
		s.replayChain(now)
		return
	}
	s.hasPictureLoss = true
	s.track.RequestKeyframe(now, keyframe.Recovery)
}

// getQueuedStreams returns the streams with a queue or with repairBytes. The next call invalidates the result.
func (v *view) getQueuedStreams() []*stream {
	isIdle := func(s *stream) bool { return len(s.queue) == 0 && s.repairBytes == 0 }
	v.queuedStreams = slices.DeleteFunc(v.queuedStreams, isIdle)
	return v.queuedStreams
}

func (v *view) addQueuedStream(s *stream) {
	if !slices.Contains(v.queuedStreams, s) {
		v.queuedStreams = append(v.queuedStreams, s)
	}
}
