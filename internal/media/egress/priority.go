package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// temporalBias delays each temporal layer behind the one below, and resumeBias a paused stream behind the playing
	// ones.
	temporalBias = 150 * time.Millisecond
	resumeBias   = 200 * time.Millisecond
	// lingerBias delays a stream that is being paused behind those that remain.
	lingerBias = 100 * time.Millisecond
	// maxAgeCredit bounds the priority that age earns. Beyond it frames are late anyway,
	// and the stream with the smallest backlog goes first. A screen's frames have longer to arrive.
	maxAgeCredit       = 250 * time.Millisecond
	maxScreenAgeCredit = 120 * time.Millisecond
)

// chooseStream returns the stream whose packet is next, and its frame.
func (d *downlink) chooseStream(now eventloop.Time) (best *stream, bestFrame *ingest.Frame) {
	streams, bestRank := d.receiver.view.getQueuedStreams(), eventloop.Never
	// A rank costs several cache misses.
	if len(streams) == 1 {
		f := streams[0].peekFrame(now)
		if f == nil {
			return nil, nil
		}
		return streams[0], f
	}
	for _, s := range streams {
		if f := s.peekFrame(now); f != nil {
			if rank := d.rankStream(now, s, f); rank < bestRank {
				best, bestFrame, bestRank = s, f, rank
			}
		}
	}
	return best, bestFrame
}

// rankStream returns a value that is lowest for the stream to serve first. head is the first frame in its queue.
func (d *downlink) rankStream(now eventloop.Time, s *stream, head *ingest.Frame) eventloop.Time {
	switch {
	case d.batch.isEnabled && !head.IsKey:
		// Every frame leaves at once, so only the order of packet sizes matters.
		return eventloop.Time(-len(head.GetPayload(s.queue[0].cut, 0)))
	case head.IsKey && head.Layer == 0 && s.isRestoring(now) && !s.isCovered():
		// The streams that would remain if the inherited estimate is too high enter the link before it overflows.
		return eventloop.Time(slices.Index(s.view.allocation.order, s.tile))
	case s.tile.paused != "" && s.tile.pictureTime == 0 && !s.isCovered() && s.target.Layer >= 0:
		return s.queue[0].queueTime.Add(resumeBias)
	case s.track.IsScreen():
		delay := d.estimate.GetDuration(len(head.Data)-s.getSentBytes()) + time.Duration(head.Temporal)*temporalBias
		return max(s.queue[0].queueTime, now.Add(-maxScreenAgeCredit)).Add(delay)
	default:
		// This is the earliest deadline, except that a large frame does not hold up the small ones of other streams.
		urgent, byteCount := s.findUrgentFrame(head)
		delay := d.estimate.GetDuration(byteCount) + time.Duration(urgent.Temporal)*temporalBias
		if s.isCovered() {
			delay += coveredBias
		}
		if s.target.Layer < 0 {
			delay += lingerBias
		}
		return max(urgent.CaptureTime, now.Add(-maxAgeCredit)).Add(delay)
	}
}

// findUrgentFrame returns the first queued base-layer frame, or else head, and the unsent bytes up to the last such
// frame.
func (s *stream) findUrgentFrame(head *ingest.Frame) (urgent *ingest.Frame, byteCount int) {
	urgent, byteCount = head, len(head.Data)-s.getSentBytes()
	total := byteCount
	for _, queued := range s.queue[1:] {
		total += queued.size
		if f := queued.GetFrame(); f != nil && f.Temporal == 0 {
			byteCount = total
			if urgent.Temporal > 0 {
				urgent = f
			}
		}
	}
	return urgent, byteCount
}
