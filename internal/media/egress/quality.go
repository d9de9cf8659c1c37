package egress

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// tileStartTime covers the first keyframe of a new tile, and of each tile after a takeover.
const tileStartTime = 2 * time.Second

var pauseCauses = map[protocol.PauseReason]quality.Cause{
	protocol.PauseDownlink: quality.CauseDownlink, protocol.PauseSender: quality.CauseSender,
	protocol.PauseOverload: quality.CauseOverload, protocol.PauseNoSlot: quality.CauseClient, protocol.PauseCodec: quality.CauseClient,
}

// SampleTiles adds the elapsed time of each camera tile to sample. A still screen sends no frames, so screens do not count.
func (r *Receiver) SampleTiles(sample *quality.Sample, now eventloop.Time, elapsed time.Duration) {
	for _, t := range r.view.tiles {
		if t.track.IsScreen() || t.paused != "" && !t.track.IsPublished() {
			if t.meter = (quality.TileMeter{}); !t.track.IsScreen() && t.track.Sender == nil {
				sample.AddSessionlessTile(t.track.ID.MemberID, elapsed)
			}
			continue
		}
		state := quality.TileState{SenderID: t.track.ID.MemberID, IsPaused: t.paused != ""}
		if first, last := t.takeTimelyFrames(); last != 0 && !state.IsPaused && !r.Presence.IsFeedbackOverdue() {
			state.FirstTime, state.LastTime = first, last
		} else {
			state.Cause = t.findStallCause(now)
		}
		if start, end := t.getLatePeriod(); !state.IsPaused {
			t.meter.AddLatePeriod(sample, start, end)
		}
		t.meter.AddObservation(sample, now, elapsed, state)
		if !state.IsPaused && t.layer < t.getMaxLayer() {
			t.sampleReduction(sample, now, elapsed)
		}
	}
}

// recordTimelyFrame takes a frame whose last packet has left in time for its deadline.
func (p *tileProgress) recordTimelyFrame(captureTime eventloop.Time) {
	p.timelyStart, p.timelyEnd = cmp.Or(p.timelyStart, captureTime), max(p.timelyEnd, captureTime)
}

// takeTimelyFrames returns the capture times of the first and last timely frame of both streams since the previous call.
// last is 0 unless a frame has advanced the picture.
func (t *tile) takeTimelyFrames() (first, last eventloop.Time) {
	first = eventloop.Never
	for _, stream := range [...]*tile{t, t.fallback} {
		if stream == nil {
			continue
		}
		p := &stream.progress
		if p.timelyEnd > t.meter.GetGapTime() {
			first, last = min(first, p.timelyStart), max(last, p.timelyEnd)
		}
		p.timelyStart, p.timelyEnd = 0, 0
	}
	return first, last
}

// recordMissingPacket takes a NACK, which unlike feedback proves that no parity has replaced the packet.
func (d *downlink) recordMissingPacket(now eventloop.Time, record *transmit.Record) {
	f := d.receiver.engine.ingest.Pool.FindFrame(record.Frame)
	if f == nil || f.Temporal > 0 || !d.isRequired(record) {
		return
	}
	// A copy may be anywhere on its way, so on average it arrives half a round trip before one that leaves now.
	slack, p := d.GetSlack(now, f.CaptureTime)+d.Estimator.GetMinRTT()/2, &d.getTile(record).progress
	if slack >= 0 {
		return
	}
	if f.CaptureTime > p.lateEnd.Add(fallbackInterval) {
		p.lateStart = f.CaptureTime
	}
	p.lateStart, p.lateEnd = min(p.lateStart, f.CaptureTime), max(p.lateEnd, f.CaptureTime.Add(-slack))
}

// getLatePeriod returns the capture times of the timely frames around the latest period in which each running stream was late.
func (t *tile) getLatePeriod() (start, end eventloop.Time) {
	end = eventloop.Never
	for _, stream := range [...]*tile{t, t.fallback} {
		if stream != nil && stream.layer >= 0 {
			start, end = max(start, stream.progress.lateStart), min(end, stream.progress.lateEnd)
		}
	}
	if end == eventloop.Never {
		return 0, 0
	}
	return start.Add(-fallbackInterval), end.Add(fallbackInterval)
}

// sampleReduction counts a playing tile that is below its largest layer because of its sender's uplink.
func (t *tile) sampleReduction(sample *quality.Sample, now eventloop.Time, elapsed time.Duration) {
	shown, sender := t.getShownStream(), t.track.Sender
	if shown.layer < 0 || sender == nil || now.Sub(max(t.startTime, t.receiver.TakeoverTime)) < tileStartTime ||
		!sender.IsCameraLayerUnaffordable(t.layer+1) {
		return
	}
	sample.AddReducedTile(t.track.ID.MemberID, elapsed, shown.isFallback() || 4*shown.track.Layers[shown.layer].Height <= t.height)
}

// findStallCause returns why the tile is paused, or has been sent no timely frame. It names a link only on evidence against that link.
func (t *tile) findStallCause(now eventloop.Time) quality.Cause {
	r, link, source := t.receiver, &t.receiver.downlink, t.track
	isSenderImpaired := now.Sub(source.FrameTime) > quality.MaxFrameGap || source.Sender != nil && source.Sender.IsUnsteady(now)
	switch {
	case now.Sub(r.TakeoverTime) < tileStartTime:
		return quality.CauseFailover
	case now.Sub(t.startTime) < tileStartTime:
		return quality.CauseUnknown
	case t.paused != "":
		return pauseCauses[t.getState().Paused]
	case r.GetShedding().DroppedTemporalCount > 0 || link.IsCapped():
		return quality.CauseOverload
	case r.Presence.IsFeedbackOverdue() || link.HasQueue() || link.GetBacklog(now) > quality.MaxFrameGap/2:
		return quality.CauseDownlink
	case isSenderImpaired:
		return quality.CauseSender
	case link.IsLossy() || link.IsLimited():
		return quality.CauseDownlink
	default:
		return quality.CauseUnknown
	}
}
