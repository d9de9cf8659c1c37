package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// A snapshot is one keyframe for a paused tile that the link itself might carry. Each such tile gets one after a
// takeover, whose inherited estimate may be too low, and regularly while the node's egress limit keeps it paused.
const (
	// After a takeover, snapshots start at snapshotDelay, behind the keyframes of the playing tiles, and end at connection.SnapshotTime.
	snapshotDelay = 500 * time.Millisecond
	// A link then gets one picture, playing or not, for each snapshotBitrate of its estimate, and one more.
	snapshotBitrate = 100 * bwe.Kbps
	// snapshotInterval separates the snapshots of a tile, within the source's keyframe budget. Each costs every receiver of the source a keyframe.
	snapshotInterval = 1200 * time.Millisecond
	// maxSnapshotTransferTime excludes a large screen.
	maxSnapshotTransferTime = 500 * time.Millisecond
	// snapshotBias ranks a snapshot between the base-layer frames of other tiles and their upper temporal layers.
	snapshotBias = 50 * time.Millisecond
)

// sendSnapshots requests the keyframes for the snapshots that are due, and queues one of them, or as many urgent ones as the link takes.
func (v *view) sendSnapshots(now eventloop.Time) {
	link, elapsed := &v.receiver.downlink, now.Sub(v.receiver.TakeoverTime)
	isCapped := link.IsCapped()
	if !isCapped && elapsed >= connection.SnapshotTime {
		return
	}
	spareCount := int(link.Estimate/snapshotBitrate) + 1
	canSend, isUrgent := elapsed >= snapshotDelay && now >= link.Estimator.GetDrainTime(), v.hasUrgentSnapshot(now)
	for _, t := range v.tiles {
		if t.target.Layer >= 0 || t.hasDeliveredKeyframe || t.isCovered() {
			spareCount--
		}
		canSend = canSend && (isUrgent || t.layer >= 0 || len(t.queue) == 0)
	}
	for _, t := range v.tiles {
		if t.target.Layer >= 0 || t.layer >= 0 || t.fallback != nil && t.fallback.target.Layer >= 0 || t.paused != protocol.PauseDownlink && t.paused != protocol.PauseOverload ||
			len(t.queue) > 0 || now.Sub(t.slot.keyframeTime) < snapshotInterval {
			continue
		}
		chain := t.track.Cache.Frames
		hasKeyframe := len(chain) > 0 && !t.wouldRewind(now, chain[0])
		switch {
		case elapsed < connection.SnapshotTime && !t.hasDeliveredKeyframe && (spareCount > 0 || t.isSnapshotUrgent(now)):
			if spareCount--; !hasKeyframe {
				t.requestSnapshot(now, keyframe.Recovery)
				continue
			}
		case !isCapped || isUrgent || v.receiver.GetShedding().IsFallbackOnly:
			continue
		case !hasKeyframe || chain[0].CaptureTime < max(t.slot.keyframeTime, now.Add(-snapshotInterval)):
			t.requestSnapshot(now, keyframe.Upgrade)
			continue
		}
		if canSend && t.canDecode(chain[0]) && link.Estimate.GetDuration(len(chain[0].Data)) <= maxSnapshotTransferTime {
			t.enqueueCachedFrame(now, chain[0])
			canSend = isUrgent && link.getQueueTime(now) < maxAgeCredit
			link.Timer.SetNoLaterThan(now)
		}
	}
}

// hasUrgentSnapshot reports whether the node's egress or CPU still denies some tile its first picture after a takeover.
// Such snapshots precede the other tiles' frames, and no paused tile resumes meanwhile.
func (v *view) hasUrgentSnapshot(now eventloop.Time) bool {
	return now.Sub(v.receiver.TakeoverTime) < connection.SnapshotTime && slices.ContainsFunc(v.tiles, func(t *tile) bool { return t.isSnapshotUrgent(now) })
}

func (t *tile) isSnapshotUrgent(now eventloop.Time) bool {
	return !t.hasDeliveredKeyframe && now.Sub(t.receiver.TakeoverTime) < connection.SnapshotTime && t.getState().Paused == protocol.PauseOverload
}

// requestSnapshot asks for a keyframe. The need lapses at a keyframe, or unless the next allocation renews it.
func (t *tile) requestSnapshot(now eventloop.Time, urgency keyframe.Urgency) {
	t.snapshotUrgency = urgency
	t.track.RequestKeyframe(now, urgency)
}
