package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// mediaDeadline is the age by which a frame should be decodable, less a margin for jitter.
	mediaDeadline = 396 * time.Millisecond
	// packetHeaderSize is the typical IP, UDP, RTP and SRTP overhead of a video packet.
	packetHeaderSize = 80
	// fallbackInterval separates the frames of a fallback stream.
	fallbackInterval = 67 * time.Millisecond
	// backlogWeight favours a stream with few bytes to send, so that one large backlog does not make many tiles late.
	backlogWeight = 2
	// maxPictureGap is the longest gap between frames that is no stall, with a margin for their capture times.
	maxPictureGap = 205 * time.Millisecond
	// maxOptionalQueue is the queue behind which an upper frame leaves only to prevent or to end a stall.
	maxOptionalQueue = 80 * time.Millisecond
	// The same holds once a sharp base frame has waited maxBaseFrameWait, or upper frames would starve its stream.
	maxBaseFrameWait = 30 * time.Millisecond
	// baseFrameReserve is the limiter's bytes that optional upper frames leave to base frames and their parity.
	baseFrameReserve = 4000
	// In a grid of minDenseTileCount or more, a tile with a sharp stream gets no optional upper frames. They cost
	// quality, and in a collapse they displace as many frames as they save. In smaller grids they prevent stalls.
	minDenseTileCount = 10
	// noticeMargin covers the signalling path of the notice of a pause, beyond the link's queue.
	noticeMargin = 100 * time.Millisecond
)

// getSlack returns by how much a packet that is sent at now beats the deadline of media captured at captureTime.
func (d *downlink) getSlack(now, captureTime eventloop.Time) time.Duration {
	return captureTime.Add(mediaDeadline).Sub(now) - d.estimator.GetMinRTT()/2 - d.estimator.PredictQueueDelay(now)
}

// chooseFallback returns the fallback stream to serve next, or nil. It consumes the repairBytes of pruneRepairs.
func (d *downlink) chooseFallback(now eventloop.Time) (best *stream) {
	// A batch leaves at once, so its order does not matter.
	isBatched := d.batch.isEnabled && d.getBacklog(now) <= burstTime
	if len(d.repair.video) == 0 && (d.receiver.view.queuedBytes == 0 || isBatched) {
		return nil
	}
	bestRank := eventloop.Never
	for _, s := range d.receiver.view.getQueuedStreams() {
		if !s.isFallback {
			continue
		}
		if s.peekFrame(now) != nil || s.repairBytes > 0 && s.layer >= 0 {
			rank := d.rankFallback(now, s)
			if rank < bestRank {
				best, bestRank = s, rank
			}
		}
		s.repairBytes = 0
	}
	return best
}

// getBacklog returns the time that the link or the pacer needs for what has been sent.
func (d *downlink) getBacklog(now eventloop.Time) time.Duration {
	return max(d.estimator.PredictQueueDelay(now), d.pacer.GetBacklog(now))
}

// rankFallback returns a value that is lowest for the stream to serve first: in essence the deadline of its first
// frame that can still be on time. It stops a paused stream whose frames are of no more use.
func (d *downlink) rankFallback(now eventloop.Time, s *stream) eventloop.Time {
	captureTime, transferTime, isOnTime := d.findTimelyFrame(now, s)
	rank := captureTime.Add(backlogWeight * transferTime)
	switch {
	case s.target.Layer < 0 && (!isOnTime || captureTime > s.noticeTime):
		s.stopForwarding()
		return eventloop.Never
	case s.target.Layer < 0:
		return rank.Add(lingerBias)
	case s.tile.paused != "" && s.tile.pictureTime == 0:
		rank = rank.Add(resumeBias)
	}
	if !isOnTime {
		// The whole backlog serves only as references for a frame that has not arrived yet.
		return rank.Add(max(now.Sub(captureTime), fallbackInterval))
	}
	return rank
}

// findTimelyFrame describes the first frame of s that can meet its deadline, or else the last one.
// transferTime includes the repairs and the earlier frames that it depends on.
func (d *downlink) findTimelyFrame(now eventloop.Time, s *stream) (
	captureTime eventloop.Time, transferTime time.Duration, isOnTime bool,
) {
	captureTime, transferTime = s.sentCaptureTime, d.estimate.GetDuration(s.repairBytes)
	isOnTime = s.repairBytes > 0 && d.getSlack(now, captureTime) >= transferTime
	for _, queued := range s.queue {
		if isOnTime || queued.GetFrame() == nil {
			break
		}
		if queued.Frame.Temporal > 0 && !d.needsUpperFrame(now, s, queued.Frame, transferTime) {
			continue
		}
		captureTime = queued.Frame.CaptureTime
		transferTime += d.estimate.GetDuration(queued.size + packetHeaderSize)
		isOnTime = d.getSlack(now, captureTime) >= transferTime
	}
	return captureTime, transferTime, isOnTime
}

// needsUpperFrame reports whether to send f, a fallback frame that no base frame depends on, after waitTime.
// It serves the frame rate while the link has room, and otherwise only replaces a base frame that is late.
func (d *downlink) needsUpperFrame(now eventloop.Time, s *stream, f *ingest.Frame, waitTime time.Duration) bool {
	if d.getSlack(now, f.CaptureTime) < waitTime+d.estimate.GetDuration(len(f.Data)+packetHeaderSize) {
		return false
	}
	return f.CaptureTime.Sub(s.timelyCaptureTime)+fallbackInterval > maxPictureGap ||
		f.Temporal <= s.target.Temporal && d.hasRoomForOptionalFrame(now, s)
}

// hasRoomForOptionalFrame reports whether an upper frame of s may leave although no stall is near.
func (d *downlink) hasRoomForOptionalFrame(now eventloop.Time, s *stream) bool {
	if min(s.tile.sharp.layer, s.tile.sharp.target.Layer) >= 0 && d.isLossy() && s.view.isGrid(minDenseTileCount) {
		return false
	}
	return d.getBacklog(now) < maxOptionalQueue && d.hasHeadroom(now, baseFrameReserve, audioReserve) &&
		!d.isSharpBaseFrameWaiting(now)
}

// isSharpBaseFrameWaiting reports whether a base frame of a sharp stream has been queued for over maxBaseFrameWait.
func (d *downlink) isSharpBaseFrameWaiting(now eventloop.Time) bool {
	isWaiting := func(queued queuedFrame) bool {
		return now.Sub(queued.queueTime) > maxBaseFrameWait && queued.GetFrame() != nil && queued.Frame.Temporal == 0
	}
	// Callers are iterating over queuedStreams, which getQueuedStreams would compact.
	return slices.ContainsFunc(d.receiver.view.queuedStreams, func(s *stream) bool {
		return !s.isFallback && slices.ContainsFunc(s.queue, isWaiting)
	})
}

// recordFallback notes that a packet of the frame of s that was captured at captureTime is about to leave.
func (d *downlink) recordFallback(now eventloop.Time, s *stream, captureTime eventloop.Time) {
	if d.getSlack(now, captureTime) < 0 {
		return
	}
	if s.isFallback && s.tile.paused == "" {
		d.chargeGap(now, s, captureTime)
	}
	s.timelyCaptureTime = max(s.timelyCaptureTime, captureTime)
}
