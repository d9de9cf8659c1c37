package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// temporalBias delays each temporal layer behind the one below, and resumeBias a paused tile behind the playing ones.
	temporalBias = 150 * time.Millisecond
	resumeBias   = 200 * time.Millisecond
	// speakerCredit sends the speaker's covered stream ahead of the others, but behind the frames that a picture depends on.
	speakerCredit = 200 * time.Millisecond
	// lingerBias delays a tile that is being paused behind those that remain.
	lingerBias = 100 * time.Millisecond
	// maxAgeCredit bounds the priority that age earns. Beyond it frames are late anyway,
	// and the tile with the smallest backlog goes first. A screen's frames have longer to arrive.
	maxAgeCredit       = 250 * time.Millisecond
	maxScreenAgeCredit = 120 * time.Millisecond
)

// chooseTile returns the tile whose packet is next, and its frame.
func (d *downlink) chooseTile(now eventloop.Time) (best *tile, bestFrame *frames.Frame) {
	bestRank, pending := eventloop.Never, d.receiver.view.pending
	for _, t := range pending {
		if len(t.queue) == 0 {
			continue
		}
		if f := t.peekFrame(now); f != nil {
			if len(pending) == 1 {
				return t, f
			}
			if rank := d.rankTile(now, t, f); rank < bestRank {
				best, bestFrame, bestRank = t, f, rank
			}
		}
	}
	return best, bestFrame
}

// rankTile returns a value that is lowest for the tile to serve first. head is the first frame in its queue.
func (d *downlink) rankTile(now eventloop.Time, t *tile, head *frames.Frame) eventloop.Time {
	isIdleReplay := t.queue[0].isCached && t.layer >= 0 && t.track.IsIdleScreen(now)
	switch {
	case isIdleReplay && !head.IsKey:
		// These frames have no deadline, and can take many seconds of the link. They use the bitrate that the other tiles leave.
		return eventloop.Never - 1
	case d.batch.isEnabled && !head.IsKey:
		// Every frame leaves at once, so only the order of packet sizes matters.
		return eventloop.Time(-len(head.GetPayload(t.queue[0].cut, 0)))
	case t.layer < 0 && t.isSnapshotUrgent(now):
		return t.queue[0].queueTime.Add(-maxAgeCredit)
	case t.layer < 0:
		return min(now, t.queue[0].queueTime.Add(resumeBias)).Add(snapshotBias)
	case head.IsKey && head.Layer == 0 && t.isRestoring(now) && !t.isCovered():
		// The tiles that would remain if the inherited estimate is too high enter the link before it overflows.
		return eventloop.Time(slices.Index(t.view.allocation.order, t.getSharp()))
	case t.getSharp().paused != "" && t.getSharp().pictureTime == 0 && t.target.Layer >= 0 && !isIdleReplay && !t.isCovered():
		return t.queue[0].queueTime.Add(resumeBias)
	case t.track.IsScreen():
		delay := d.Estimate.GetDuration(len(head.Data)-t.getSentBytes()) + time.Duration(head.Temporal)*temporalBias
		if t.layer == 0 {
			delay = min(delay, maxLowestScreenDelay)
		}
		return max(t.queue[0].queueTime, now.Add(-maxScreenAgeCredit)).Add(delay)
	default:
		// This is the earliest deadline, except that a large frame does not hold up the small ones of other tiles.
		urgent, byteCount := t.findUrgentFrame(head)
		delay := d.Estimate.GetDuration(byteCount) + time.Duration(urgent.Temporal)*temporalBias
		if t.isCovered() {
			delay += coveredBias
			if t.isSpeaker() {
				delay -= speakerCredit
			}
		}
		if t.target.Layer < 0 {
			delay += lingerBias
		}
		return max(urgent.CaptureTime, now.Add(-maxAgeCredit)).Add(delay)
	}
}

// findUrgentFrame returns the first queued base-layer frame, or else head, and the unsent bytes up to the last such frame.
func (t *tile) findUrgentFrame(head *frames.Frame) (urgent *frames.Frame, byteCount int) {
	urgent, byteCount = head, len(head.Data)-t.getSentBytes()
	total := byteCount
	for _, queued := range t.queue[1:] {
		total += queued.size
		if f := queued.GetFrame(); f != nil && f.Temporal == 0 {
			if byteCount = total; urgent.Temporal > 0 {
				urgent = f
			}
		}
	}
	return urgent, byteCount
}
