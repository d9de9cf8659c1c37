package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// coveredBias sends a covered stream's frames after those that a picture depends on.
	coveredBias = 300 * time.Millisecond
	// maxCoveredDelay bounds transit and playout delay together, since the fallback stream hides later repairs.
	maxCoveredDelay = 320 * time.Millisecond
)

const (
	// coverTime is how long a tile keeps its fallback stream after the last need.
	coverTime = 2 * time.Second
	// fallbackDrainTime bounds how long a client buffers the frames of a fallback stream that has ended.
	fallbackDrainTime = time.Second
)

// isCovered reports whether the stream can stop without stopping its tile's picture.
func (s *stream) isCovered() bool {
	return !s.isFallback && s.tile.fallback != nil && s.tile.fallback.target.Layer >= 0 && s.tile.fallback.layer >= 0
}

// isMerged reports whether the client may be ordering the frames of both of the tile's streams by timestamp.
func (t *tile) isMerged(now eventloop.Time) bool {
	return t.fallback != nil || now < t.fallbackEndTime.AddIfSet(fallbackDrainTime)
}

// updateFallbacks gives a fallback stream to each camera tile whose sharp stream may stop, and takes it from the
// others.
func (v *view) updateFallbacks(now eventloop.Time) {
	r := v.receiver
	if r.downlink.isLossy() || now <= r.downlink.estimator.GetDrainTime() {
		v.unsteadyUntil = now.Add(ingest.UnsteadyTime)
	}
	isUnsteady := now < v.unsteadyUntil || r.downlink.isLimited() || r.Shedding.DroppedTemporalCount > 1
	for _, t := range v.tiles {
		sender := t.track.Sender
		isSettled := t.sharp.layer >= 0 && t.sharp.layer == t.sharp.target.Layer && t.sharp.hasDeliveredKeyframe
		if t.fallback != nil && !isSettled || t.paused == protocol.PauseSender ||
			sender != nil && sender.IsUnsteady(now) || isUnsteady {
			t.extendCover(now)
		}
		isNeeded := v.acceptsFallback && t.sharp.slot != nil && !t.track.IsScreen() && now < t.coverUntil
		switch {
		case !isNeeded:
			v.removeFallback(t)
		case t.fallback == nil:
			v.addFallback(t, v.findFreeFallbackSlot())
		}
	}
}

// findFreeFallbackSlot returns the slot that has been idle longest, whose timestamps hold back no new source, or nil.
// It considers one slot more than there are tiles, because a browser sets up only the lowest slots in advance.
func (v *view) findFreeFallbackSlot() (free *videoSlot) {
	slots := v.slots[v.receiver.config.VideoSlots:]
	for _, slot := range slots[:min(len(v.tiles)+1, len(slots))] {
		if slot.stream == nil && (free == nil || slot.timeline.sendTime < free.timeline.sendTime) {
			free = slot
		}
	}
	return free
}

// addFallback does nothing if slot is nil.
func (v *view) addFallback(t *tile, slot *videoSlot) {
	if slot != nil {
		t.fallback = &stream{}
		v.attachStream(t.fallback, t, protocol.Track{MemberID: t.track.ID.MemberID, Source: protocol.SourceFallback})
		t.fallback.isFallback, t.fallback.slot, slot.stream = true, slot, t.fallback
	}
}

func (v *view) removeFallback(t *tile) {
	if t.fallback != nil {
		v.detachStream(t.fallback)
		t.fallback, t.fallbackEndTime = nil, v.receiver.engine.loop.Now()
	}
}

func (t *tile) extendCover(now eventloop.Time) { t.coverUntil = max(t.coverUntil, now.Add(coverTime)) }
