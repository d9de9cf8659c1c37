package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxCopyCount does not apply to a camera whose frames are ingest.SlowFrameInterval apart.
	maxCopyCount = 10
	// repairDeadline is the age at which a frame that no base-layer frame depends on is of no use.
	repairDeadline = 420 * time.Millisecond
	// maxDuplicateQueue is the queue in the link from which a duplicate only delays other packets.
	maxDuplicateQueue = 60 * time.Millisecond
	// maxNACKReordering is how far a NACK may trail the acknowledgement of a reordered packet. A higher value prolongs a freeze.
	maxNACKReordering = 200 * time.Millisecond
)

// repairer chooses what to send again. Transport feedback drives it, since that
// reports a loss in any stream at the next packet; NACKs cover lost feedback.
type repairer struct {
	video []repairRequest
	// nextReported follows the highest transport sequence number that feedback has covered.
	nextReported int64
	// hasLostPacket means that feedback has reported any loss.
	hasLostPacket bool
}

type repairRequest struct {
	dueTime eventloop.Time
	// sequence is a transport sequence number.
	sequence    uint16
	isDuplicate bool
}

// getRepairDeadline returns the earliest time after start at which a request for video or audio is due.
func (d *downlink) getRepairDeadline(start eventloop.Time) eventloop.Time {
	deadline := d.receiver.audio.GetResendDeadline(start)
	for _, request := range d.repair.video {
		if request.dueTime > start {
			deadline = min(deadline, request.dueTime)
		}
	}
	return deadline
}

// handleUnreportedPackets considers the packets that feedback has skipped, because a report or the session's
// first packets were lost. It resends those of keyframes, since a receiver cannot request the start of a stream,
// and behind a queue that may have overflowed those of all base-layer frames.
// It also resends those of a screen's last frame, whose loss no later packet reveals. NACKs cover the rest.
func (d *downlink) handleUnreportedPackets(now eventloop.Time, results []bwe.PacketResult) {
	if len(results) == 0 {
		return
	}
	for skipped := max(d.repair.nextReported, d.History.GetNextSequence()-transmit.HistorySize); skipped < results[0].Sequence; skipped++ {
		record, sequence := d.FindOriginal(uint16(skipped))
		if d.getUsefulFrame(now, record) == nil || record.LatestCopy != uint16(skipped) {
			continue
		}
		t, isWorthResending := d.getTile(record), d.Estimator.GetStandingQueue() > maxDuplicateQueue
		if t.isFallback() {
			// Behind a longer queue, handleOverflow covers the packet.
			isWorthResending = record.DuplicateCount == 0 && d.GetBacklog(now) < maxDuplicateQueue
		}
		if record.IsKey || record.Temporal == 0 && isWorthResending || d.isInLatestFrame(record) && t.track.IsBetweenChanges(now) {
			d.requestVideo(now, record, sequence)
		}
	}
	d.repair.nextReported = max(d.repair.nextReported, results[len(results)-1].Sequence+1)
}

// handleOverflow resends the fallback packets that have probably met a full queue. Feedback would report
// their loss a whole queue later, and every following frame would be late with them.
func (d *downlink) handleOverflow(now eventloop.Time) {
	start, end := d.Estimator.GetOverflow()
	if end == 0 {
		return
	}
	for sent := d.History.GetFlightStart(); sent < d.History.GetNextSequence(); sent++ {
		record, sequence := d.FindOriginal(uint16(sent))
		if d.getUsefulFrame(now, record) != nil && d.getTile(record).isFallback() && record.Temporal == 0 &&
			record.SendTime >= start && record.SendTime <= end {
			d.requestVideo(now, record, sequence)
		}
	}
}

// getTile returns the stream on a video packet's slot. It is not nil if getUsefulFrame returns a frame.
func (d *downlink) getTile(record *transmit.Record) *tile {
	return d.receiver.view.slots[record.Slot].tile
}

// isInLatestFrame reports whether a video packet belongs to the latest frame of its slot.
func (d *downlink) isInLatestFrame(record *transmit.Record) bool {
	return record.Timestamp == uint32(d.receiver.view.slots[record.Slot].Timeline.Latest)
}

func (d *downlink) handleResult(now eventloop.Time, result *bwe.PacketResult) {
	d.repair.hasLostPacket = d.repair.hasLostPacket || !result.IsReceived
	record, sequence := d.FindOriginal(uint16(result.Sequence))
	switch {
	case record == nil:
	case record.Kind == transmit.KindAudio:
		d.receiver.audio.HandleResult(now, record, result.IsReceived)
	case record.Kind != transmit.KindVideo:
	case result.IsReceived:
		d.setDelivered(record, true)
	case record.LatestCopy == uint16(result.Sequence):
		d.requestVideo(now, record, sequence)
	}
}

// setDelivered changes the state of a video packet, and its slot's counts of unacknowledged packets.
func (d *downlink) setDelivered(record *transmit.Record, isDelivered bool) {
	if record.IsDelivered == isDelivered {
		return
	}
	slot, change := d.receiver.view.slots[record.Slot], 1
	if record.IsDelivered = isDelivered; isDelivered {
		change = -1
	}
	if d.isInLatestFrame(record) {
		slot.pendingPacketCount += change
	}
	if record.Generation != slot.Generation {
		return
	}
	if record.Temporal == 0 {
		slot.pendingBaseCount += change
	}
	if record.IsKey && slot.tile != nil {
		slot.keyframePacketCount += change
		slot.tile.hasDeliveredKeyframe = slot.tile.hasDeliveredKeyframe || slot.keyframePacketCount == 0
	}
}

func (d *downlink) handleNACK(ssrc uint32, sequences []uint16) {
	r := d.receiver
	now := r.engine.Loop.Now()
	r.audio.HandleNACK(now, ssrc, sequences)
	slot := r.view.findSlot(ssrc)
	if slot == nil {
		return
	}
	for _, sequence := range sequences {
		record, transportSequence := d.FindVideoPacket(&slot.VideoStream, sequence)
		if record == nil {
			continue
		}
		d.recordMissingPacket(now, record)
		// A browser acknowledges and discards the packets that arrive while it holds a standby's SSRCs.
		if record.IsDelivered && now.Sub(record.SendTime) > 2*d.Estimator.GetRTT()+maxNACKReordering && d.isRequired(record) {
			r.view.handlePictureLoss(ssrc)
		}
		if record.CopyCount == 0 || now.Sub(record.SendTime) > d.Estimator.GetRTT() {
			d.requestVideo(now, record, transportSequence)
		}
	}
}

func (d *downlink) requestVideo(now eventloop.Time, record *transmit.Record, transportSequence uint16) {
	switch {
	case record.IsDelivered || record.IsQueued:
	case now.Sub(record.SendTime) < frames.FrameLifetime:
		record.IsQueued = true
		d.repair.video = append(d.repair.video, repairRequest{dueTime: now, sequence: transportSequence})
		if f := d.getUsefulFrame(now, record); f != nil && f.Temporal == 0 {
			t := d.getTile(record)
			t.timelyCaptureTime = min(t.timelyCaptureTime, f.CaptureTime.Add(-2*fallbackInterval))
		}
	default:
		d.abandonRepair(record)
	}
}

// resendChain retransmits the slot's latest keyframe and the frames that later ones depend on, if all are available and
// take at most resumeReplayTime, and reports whether it did. A client that has decoded them discards the copies, so
// its tile cannot rewind.
func (d *downlink) resendChain(now eventloop.Time, slot *videoSlot) bool {
	if d.History.GetNextSequence()-slot.keyframeSequence >= transmit.HistorySize {
		return false
	}
	var sequences []uint16
	byteCount := 0
	for sequence := slot.keyframeSequence; sequence < d.History.GetNextSequence(); sequence++ {
		record := d.FindPacket(uint16(sequence))
		if record.Kind != transmit.KindVideo || int(record.Slot) != slot.Index || !d.isRequired(record) && !slot.tile.track.IsScreen() {
			continue
		}
		f := d.receiver.engine.ingest.Pool.FindFrame(record.Frame)
		if f == nil {
			return false
		}
		if record.IsDelivered {
			sequences, byteCount = append(sequences, uint16(sequence)), byteCount+len(f.GetPayload(record.Cut, int(record.PacketIndex)))
		}
	}
	if d.getQueueTime(now)+d.Estimate.GetDuration(byteCount) > resumeReplayTime {
		return false
	}
	for _, sequence := range sequences {
		record := d.FindPacket(sequence)
		d.setDelivered(record, false)
		record.SendTime = now
		d.requestVideo(now, record, sequence)
	}
	d.Timer.SetNoLaterThan(now)
	return true
}

// abandonRepair restarts a tile whose receiver needs a lost packet that cannot be sent again.
// The receiver itself would ask for a keyframe only after 3 s.
func (d *downlink) abandonRepair(record *transmit.Record) {
	if !record.IsDelivered && d.isRequired(record) {
		d.getTile(record).stopForwarding()
	}
}

// isRequired reports whether the receiver can decode no later frame of the slot without a video packet.
func (d *downlink) isRequired(record *transmit.Record) bool {
	slot := d.receiver.view.slots[record.Slot]
	if record.Generation != slot.Generation || slot.tile == nil {
		return false
	}
	codec := slot.tile.track.Codec
	return record.Temporal == 0 || codec != nil && codec.NeedsEveryPacket()
}

// getUsefulFrame returns the frame of a video packet if another copy can still help the receiver.
func (d *downlink) getUsefulFrame(now eventloop.Time, record *transmit.Record) *frames.Frame {
	if record == nil || record.Kind != transmit.KindVideo || record.IsDelivered {
		return nil
	}
	slot := d.receiver.view.slots[record.Slot]
	if record.Generation != slot.Generation || slot.tile == nil {
		return nil
	}
	f := d.receiver.engine.ingest.Pool.FindFrame(record.Frame)
	if f == nil || record.CopyCount >= maxCopyCount && !slot.tile.awaitsSlowCamera(now, f) {
		return nil
	}
	if f.Temporal > 0 && !slot.tile.track.IsScreen() && !f.Codec.NeedsEveryPacket() &&
		(now.Sub(f.CaptureTime)+d.Estimator.GetRTT()/2 > repairDeadline || f.Temporal > slot.tile.target.Temporal) {
		return nil
	}
	return f
}

// awaitsSlowCamera reports whether further copies of f would restore the tile sooner than its camera's next keyframe.
func (t *tile) awaitsSlowCamera(now eventloop.Time, f *frames.Frame) bool {
	return !t.track.IsScreen() && t.progress.previousTime != 0 && t.progress.sentTime.Sub(t.progress.previousTime) >= ingest.SlowFrameInterval &&
		now.Sub(f.CaptureTime) < frames.FrameLifetime
}

// pruneRepairs discards the due requests that can no longer help, restarts the tiles that are beyond repair,
// and adds the others to their streams' repairBytes.
func (d *downlink) pruneRepairs(now eventloop.Time) {
	d.repair.video = slices.DeleteFunc(d.repair.video, func(request repairRequest) bool {
		if request.dueTime > now {
			return false
		}
		record := d.FindPacket(request.sequence)
		f := d.getUsefulFrame(now, record)
		if f == nil || (request.isDuplicate || f.Temporal > 0 && d.getTile(record).isFallback()) &&
			!d.hasRoomForDuplicate(now) {
			if record != nil {
				if record.IsQueued = false; f == nil && !request.isDuplicate {
					d.abandonRepair(record)
				}
			}
			return true
		}
		if t := d.getTile(record); t.isFallback() && !request.isDuplicate {
			t.repairBytes += len(f.GetPayload(record.Cut, int(record.PacketIndex))) + frames.PacketHeaderSize
			t.markPending()
		}
		return false
	})
}

// chooseRepair returns the index and the stream of the due request to serve first, or a nil stream.
// It considers only the retransmissions of chosen, unless that is nil.
func (d *downlink) chooseRepair(now eventloop.Time, chosen *tile) (best int, bestTile *tile) {
	bestRank := 0
	for index, request := range d.repair.video {
		record := d.FindPacket(request.sequence)
		if request.dueTime > now || d.getUsefulFrame(now, record) == nil {
			continue
		}
		t, rank := d.getTile(record), int(record.Temporal)
		if chosen != nil && (t != chosen || request.isDuplicate) {
			continue
		}
		if request.isDuplicate {
			rank += 2
		}
		if t.isCovered() {
			rank += 3
		}
		if bestTile == nil || rank < bestRank {
			best, bestTile, bestRank = index, t, rank
		}
	}
	return best, bestTile
}

// hasKeyframeRepair reports whether the retransmission of a keyframe of t is queued.
func (d *downlink) hasKeyframeRepair(t *tile) bool {
	return slices.ContainsFunc(d.repair.video, func(request repairRequest) bool {
		record := d.FindPacket(request.sequence)
		return !request.isDuplicate && record != nil && record.IsKey && int(record.Slot) == t.slot.Index
	})
}

// sendRepair serves the request with the given index.
func (d *downlink) sendRepair(now eventloop.Time, index int) {
	request := d.repair.video[index]
	d.repair.video = slices.Delete(d.repair.video, index, index+1)
	record := d.FindPacket(request.sequence)
	record.IsQueued = false
	f := d.receiver.engine.ingest.Pool.FindFrame(record.Frame)
	d.recordFallback(now, d.getTile(record), f.CaptureTime)
	d.sendCopy(now, request.sequence, f)
	if !request.isDuplicate {
		d.receiver.engine.Counters.Retransmissions++
		record.DuplicateCount = 0
		// With FEC, the receiver has probably recovered the packet already.
		if !d.NeedsProtection() {
			d.getTile(record).recordLateness(now, f)
		}
	}
	d.planDuplicate(now, request.sequence)
}

// sendCopy sends the video packet with the given transport sequence number again.
func (d *downlink) sendCopy(now eventloop.Time, transportSequence uint16, f *frames.Frame) {
	d.ResendVideo(now, &d.receiver.view.slots[d.FindPacket(transportSequence).Slot].VideoStream, transportSequence, f)
}
