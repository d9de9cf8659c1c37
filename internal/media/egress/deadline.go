package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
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

// deadlineState is what the downlink knows of a fallback stream's deadlines.
type deadlineState struct {
	// noticeTime is the capture time of the frames that arrive together with the notice of the latest pause.
	noticeTime eventloop.Time
	// timelyCaptureTime is that of the newest frame that is expected to be on time.
	timelyCaptureTime eventloop.Time
	// chargedCaptureTime ends the latest gap that the downlink's stallBudget has been charged.
	chargedCaptureTime eventloop.Time
	// repairBytes is the size of the due retransmissions, while the downlink chooses a packet.
	repairBytes int
}

// chooseFallback returns the fallback stream to serve next, or nil. It consumes the repairBytes of pruneRepairs.
func (d *downlink) chooseFallback(now eventloop.Time) (best *tile) {
	// A batch leaves at once, so its order does not matter.
	isBatched := d.batch.isEnabled && d.GetBacklog(now) <= burstTime
	if len(d.repair.video) == 0 && (d.receiver.view.queuedBytes == 0 || isBatched) {
		return nil
	}
	bestRank := eventloop.Never
	for _, t := range d.receiver.view.pending {
		if t.isFallback() && (t.peekFrame(now) != nil || t.repairBytes > 0 && t.layer >= 0) {
			rank := d.rankFallback(now, t)
			if rank < bestRank {
				best, bestRank = t, rank
			}
		}
		t.repairBytes = 0
	}
	return best
}

// rankFallback returns a value that is lowest for the stream to serve first: in essence the deadline of its first
// frame that can still be on time. It stops a paused stream whose frames are of no more use.
func (d *downlink) rankFallback(now eventloop.Time, t *tile) eventloop.Time {
	captureTime, transferTime, isOnTime := d.findTimelyFrame(now, t)
	rank := captureTime.Add(backlogWeight * transferTime)
	switch {
	case t.target.Layer < 0 && (!isOnTime || captureTime > t.noticeTime):
		t.stopForwarding()
		return eventloop.Never
	case t.target.Layer < 0:
		return rank.Add(lingerBias)
	case t.parent.paused != "" && t.parent.pictureTime == 0:
		rank = rank.Add(resumeBias)
	case t.repairBytes > 0 && t.isRestoring(now) && d.hasKeyframeRepair(t):
		// The tile has no picture, and its growing backlog would rank it last for as long as the link is busy.
		return 0
	}
	if !isOnTime {
		// The whole backlog serves only as references for a frame that has not arrived yet.
		return rank.Add(max(now.Sub(captureTime), fallbackInterval))
	}
	return rank
}

// findTimelyFrame describes the first frame of t that can meet its deadline, or else the last one.
// transferTime includes the repairs and the earlier frames that it depends on.
func (d *downlink) findTimelyFrame(now eventloop.Time, t *tile) (
	captureTime eventloop.Time, transferTime time.Duration, isOnTime bool,
) {
	captureTime, transferTime = t.progress.sentTime, d.Estimate.GetDuration(t.repairBytes)
	isOnTime = t.repairBytes > 0 && d.GetSlack(now, captureTime) >= transferTime
	for _, queued := range t.queue {
		if isOnTime || queued.GetFrame() == nil {
			break
		}
		if queued.Frame.Temporal > 0 && !d.needsUpperFrame(now, t, queued.Frame, transferTime) {
			continue
		}
		captureTime = queued.Frame.CaptureTime
		transferTime += d.Estimate.GetDuration(queued.size + frames.PacketHeaderSize)
		isOnTime = d.GetSlack(now, captureTime) >= transferTime
	}
	return captureTime, transferTime, isOnTime
}

// needsUpperFrame reports whether to send f, a fallback frame that no base frame depends on, after waitTime.
// It serves the frame rate while the link has room, and otherwise only replaces a base frame that is late.
func (d *downlink) needsUpperFrame(now eventloop.Time, t *tile, f *frames.Frame, waitTime time.Duration) bool {
	if d.GetSlack(now, f.CaptureTime) < waitTime+d.Estimate.GetDuration(len(f.Data)+frames.PacketHeaderSize) {
		return false
	}
	return f.CaptureTime.Sub(t.timelyCaptureTime)+fallbackInterval > maxPictureGap ||
		f.Temporal <= t.target.Temporal && d.hasRoomForOptionalFrame(now, t)
}

// hasRoomForOptionalFrame reports whether an upper frame of t may leave although no stall is near.
func (d *downlink) hasRoomForOptionalFrame(now eventloop.Time, t *tile) bool {
	if min(t.parent.layer, t.parent.target.Layer) >= 0 && d.IsLossy() && t.view.isGrid(minDenseTileCount) {
		return false
	}
	return d.GetBacklog(now) < maxOptionalQueue && d.HasHeadroom(now, baseFrameReserve, transmit.AudioReserve) &&
		!d.isSharpBaseFrameWaiting(now)
}

// isSharpBaseFrameWaiting reports whether a base frame of a sharp stream has been queued for over maxBaseFrameWait.
func (d *downlink) isSharpBaseFrameWaiting(now eventloop.Time) bool {
	isWaiting := func(queued queuedFrame) bool {
		return now.Sub(queued.queueTime) > maxBaseFrameWait && queued.GetFrame() != nil && queued.Frame.Temporal == 0
	}
	return slices.ContainsFunc(d.receiver.view.pending, func(t *tile) bool { return !t.isFallback() && slices.ContainsFunc(t.queue, isWaiting) })
}

// recordFallback notes that a packet of the frame of t that was captured at captureTime is about to leave.
func (d *downlink) recordFallback(now eventloop.Time, t *tile, captureTime eventloop.Time) {
	if d.GetSlack(now, captureTime) < 0 {
		return
	}
	if t.isFallback() && t.parent.paused == "" {
		d.chargeGap(now, t, captureTime)
	}
	t.timelyCaptureTime = max(t.timelyCaptureTime, captureTime)
}

// journal/stall-budget.md has the trade-off between stall and quality for each of these.
const (
	// Only a grid of minBudgetTileCount or more has a budget. A collapse stalls it longest,
	// and its fallback pictures are enlarged least.
	minBudgetTileCount = 6
	// A gap counts if it ends behind minCollapseQueue, and for at most maxChargedGap.
	minCollapseQueue = 100 * time.Millisecond
	maxChargedGap    = time.Second
)

// isGrid reports whether the view has at least minTileCount tiles, and no large one.
func (v *view) isGrid(minTileCount int) bool {
	return len(v.tiles) >= minTileCount && !slices.ContainsFunc(v.tiles, (*tile).isLarge)
}

// chargeGap takes the end of a gap between the on-time frames of fallback stream t, as a capture time.
func (d *downlink) chargeGap(now eventloop.Time, t *tile, endTime eventloop.Time) {
	// A loss that is reported late reopens a gap, of which a part may have been charged.
	gap := endTime.Sub(max(t.timelyCaptureTime, t.chargedCaptureTime))
	if endTime.Sub(t.timelyCaptureTime) <= maxPictureGap || gap <= 0 || t.timelyCaptureTime == 0 ||
		d.Estimator.PredictQueueDelay(now) < minCollapseQueue || !t.view.isGrid(minBudgetTileCount) {
		return
	}
	t.chargedCaptureTime = endTime
	d.StallBudget.ChargeStall(min(gap, maxChargedGap)/time.Duration(len(t.view.tiles)), d.Estimator.GetEstimate())
}
