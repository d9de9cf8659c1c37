package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// historySize is the number of a receiver's latest packets that can be repaired.
	historySize = 1024
	// duplicateSpacing separates two copies of a packet, so that one burst of loss rarely takes both.
	duplicateSpacing = 12 * time.Millisecond
	maxCopyCount     = 10
	// repairDeadline is the age at which a frame that no base-layer frame depends on is of no use.
	repairDeadline = 420 * time.Millisecond
	// maxDuplicateQueue is the queue in the link from which a duplicate only delays other packets.
	maxDuplicateQueue = 60 * time.Millisecond
	// After longOutageTime without feedback, a client's ICE agent may select a standby for a moment, within
	// reselectionPeriod. That resets its decoders, which would show a repeated keyframe a second time.
	longOutageTime    = 3 * time.Second
	reselectionPeriod = 2 * time.Second
)

type sentKind uint8

const (
	sentPadding sentKind = iota
	sentAudio
	sentVideo
	sentCopy
)

// sentPacket is the record of one transport sequence number.
type sentPacket struct {
	frame ingest.FrameToken
	// sendTime and latestCopy describe the packet's most recent transmission.
	sendTime  eventloop.Time
	timestamp uint32
	numbering ingest.FrameNumbering
	// sequence is the RTP sequence number or, for sentCopy, the original's transport sequence number.
	sequence    uint16
	latestCopy  uint16
	packetIndex uint16
	generation  uint16
	kind        sentKind
	cut         ingest.FrameCut
	slot        uint8
	copyCount   uint8
	// duplicateCount is the copies since the first transmission or the latest retransmission.
	duplicateCount uint8
	// temporal is the frame's temporal layer.
	temporal    uint8
	isKey       bool
	isDelivered bool
	isQueued    bool
	// isReplayed marks a packet that was sent under its stream's replayWindow.
	isReplayed bool
}

func (p *sentPacket) isRetransmitted() bool { return p.copyCount > p.duplicateCount }

// repairer chooses what to send again. Transport feedback drives it, since that
// reports a loss in any stream at the next packet; NACKs cover lost feedback.
type repairer struct {
	video []repairRequest
	audio []repairRequest
	// nextReported follows the highest transport sequence number that feedback has covered.
	nextReported int64
	// reportTime is that of the latest feedback or of the start, and outageEndTime when feedback ended a long outage.
	reportTime, outageEndTime eventloop.Time
	lossCounts                rtppacket.LossCounts
	packets                   [historySize]sentPacket
}

type repairRequest struct {
	dueTime eventloop.Time
	// sequence is a transport sequence number for video, and an RTP sequence number for audio.
	sequence    uint16
	slot        uint8
	isDuplicate bool
}

// getDeadline returns the earliest time after start at which a request is due.
func (r *repairer) getDeadline(start eventloop.Time) eventloop.Time {
	deadline := eventloop.Never
	for _, requests := range [...][]repairRequest{r.video, r.audio} {
		for _, request := range requests {
			if request.dueTime > start {
				deadline = min(deadline, request.dueTime)
			}
		}
	}
	return deadline
}

// findPacket returns nil if the record has been overwritten.
func (d *downlink) findPacket(transportSequence uint16) *sentPacket {
	if age := uint16(d.history.GetNextSequence()) - transportSequence; age == 0 || age >= historySize {
		return nil
	}
	return &d.repair.packets[transportSequence%historySize]
}

// handleUnreportedPackets considers the packets that feedback has skipped, because a report or the session's
// first packets were lost. It resends those of keyframes, since a receiver cannot request the start of a stream,
// those of long replays, and behind a queue that may have overflowed those of sharp base-layer frames. Fallback
// packets are resent only while the queue is short, since handleOverflow covers them otherwise. NACKs cover the rest.
func (d *downlink) handleUnreportedPackets(now eventloop.Time, results []bwe.PacketResult) {
	if len(results) == 0 {
		return
	}
	if now.Sub(d.repair.reportTime) > longOutageTime {
		d.repair.outageEndTime = now
	}
	d.repair.reportTime = now
	for skipped := max(d.repair.nextReported,
		d.history.GetNextSequence()-historySize); skipped < results[0].Sequence; skipped++ {
		record, sequence := d.findOriginal(uint16(skipped))
		if d.getUsefulFrame(now, record) == nil || record.latestCopy != uint16(skipped) || record.temporal > 0 {
			continue
		}
		isWorthResending := d.estimator.GetStandingQueue() > maxDuplicateQueue
		if d.getStream(record).isFallback {
			isWorthResending = record.duplicateCount == 0 && d.getBacklog(now) < maxDuplicateQueue
		}
		if record.isKey && now.Sub(d.repair.outageEndTime) < reselectionPeriod {
			d.getStream(record).stopForwarding()
		} else if record.isKey || record.isReplayed || isWorthResending {
			d.requestVideo(now, record, sequence)
		}
	}
	d.repair.nextReported = max(d.repair.nextReported, results[len(results)-1].Sequence+1)
}

// handleOverflow resends the fallback packets that have probably met a full queue. Feedback would report
// their loss a whole queue later, and every following frame would be late with them.
func (d *downlink) handleOverflow(now eventloop.Time) {
	start, end := d.estimator.GetOverflow()
	if end == 0 {
		return
	}
	for sent := d.history.GetFlightStart(); sent < d.history.GetNextSequence(); sent++ {
		record, sequence := d.findOriginal(uint16(sent))
		if d.getUsefulFrame(now, record) != nil && d.getStream(record).isFallback && record.temporal == 0 &&
			record.sendTime >= start && record.sendTime <= end {
			d.requestVideo(now, record, sequence)
		}
	}
}

// getStream returns the stream on a video packet's slot. It is not nil if getUsefulFrame returns a frame.
func (d *downlink) getStream(record *sentPacket) *stream {
	return d.receiver.view.slots[record.slot].stream
}

// findOriginal returns the record and transport sequence number of a packet's first transmission, or nil.
func (d *downlink) findOriginal(transportSequence uint16) (*sentPacket, uint16) {
	record := d.findPacket(transportSequence)
	if record != nil && record.kind == sentCopy {
		return d.findPacket(record.sequence), record.sequence
	}
	return record, transportSequence
}

// GetLossCounts returns the totals of the packets that feedback has covered.
func (r *Receiver) GetLossCounts() rtppacket.LossCounts { return r.downlink.repair.lossCounts }

func (d *downlink) handleResult(now eventloop.Time, result *bwe.PacketResult) {
	d.repair.lossCounts.PacketCount++
	if !result.IsReceived {
		d.repair.lossCounts.LostCount++
	}
	record, sequence := d.findOriginal(uint16(result.Sequence))
	switch {
	case record == nil:
	case record.kind == sentAudio && result.IsReceived:
		d.receiver.audio.slots[record.slot].handleDelivery(record.sequence)
	case record.kind == sentAudio:
		// A resend gets no feedback of its own, so it is sent twice.
		d.requestAudio(now, record.slot, record.sequence)
		d.requestAudio(now.Add(2*duplicateSpacing), record.slot, record.sequence)
	case record.kind != sentVideo:
	case result.IsReceived:
		if record.isKey && !record.isDelivered {
			d.receiver.view.slots[record.slot].handleKeyframeDelivery(record.generation)
		}
		if record.isReplayed && d.getStream(record) != nil {
			d.getStream(record).replay.handleDelivery(now, sequence)
		}
		record.isDelivered = true
	case record.latestCopy == uint16(result.Sequence):
		d.requestVideo(now, record, sequence)
	}
}

func (d *downlink) handleNACK(ssrc uint32, sequences []uint16) {
	r := d.receiver
	now := r.engine.loop.Now()
	if epoch, kind, index := profile.ParseSSRC(ssrc); epoch == r.room.epoch && kind == profile.StreamAudio &&
		index < len(r.audio.slots) {
		for _, sequence := range sequences {
			if stored := r.audio.slots[index].findPacket(sequence); stored != nil &&
				now.Sub(stored.resendTime) > d.estimator.GetRTT() {
				d.requestAudio(now, uint8(index), sequence)
			}
		}
	}
	slot := r.view.findSlot(ssrc)
	if slot == nil {
		return
	}
	for _, sequence := range sequences {
		transportSequence := slot.transportSequences[sequence%slotHistorySize]
		record := d.findPacket(transportSequence)
		if record == nil || record.kind != sentVideo || int(record.slot) != slot.index || record.sequence != sequence {
			continue
		}
		if record.copyCount == 0 || now.Sub(record.sendTime) > d.estimator.GetRTT() {
			d.requestVideo(now, record, transportSequence)
		}
	}
}

func (d *downlink) requestAudio(dueTime eventloop.Time, slot uint8, sequence uint16) {
	if len(d.repair.audio) < ingest.AudioHistorySize {
		d.repair.audio = append(d.repair.audio, repairRequest{dueTime: dueTime, slot: slot, sequence: sequence})
	}
}

func (d *downlink) requestVideo(now eventloop.Time, record *sentPacket, transportSequence uint16) {
	switch slot := d.receiver.view.slots[record.slot]; {
	case record.isDelivered || record.isQueued:
	case now.Sub(record.sendTime) < ingest.FrameLifetime:
		record.isQueued = true
		d.repair.video = append(d.repair.video, repairRequest{dueTime: now, sequence: transportSequence})
		if f := d.getUsefulFrame(now, record); f != nil && f.Temporal == 0 {
			s := slot.stream
			s.timelyCaptureTime = min(s.timelyCaptureTime, f.CaptureTime.Add(-2*fallbackInterval))
		}
	case record.temporal == 0 && record.generation == slot.generation && slot.stream != nil:
		// The link was out for longer than repair can cover, and the receiver would ask for a keyframe only after 3 s.
		slot.stream.stopForwarding()
	}
}

func (d *downlink) resendAudio(now eventloop.Time) {
	if len(d.repair.audio) == 0 {
		return
	}
	d.repair.audio = slices.DeleteFunc(d.repair.audio, func(request repairRequest) bool {
		if request.dueTime <= now {
			d.receiver.audio.resendPacket(now, int(request.slot), request.sequence)
		}
		return request.dueTime <= now
	})
}

// getUsefulFrame returns the frame of a video packet if another copy can still help the receiver.
func (d *downlink) getUsefulFrame(now eventloop.Time, record *sentPacket) *ingest.Frame {
	if record == nil || record.kind != sentVideo || record.isDelivered {
		return nil
	}
	slot := d.receiver.view.slots[record.slot]
	if record.generation != slot.generation || slot.stream == nil {
		return nil
	}
	f := d.receiver.engine.ingest.Pool.FindFrame(record.frame)
	if f == nil || record.copyCount >= maxCopyCount {
		return nil
	}
	if f.Temporal > 0 && !slot.stream.track.IsScreen() && !f.Codec.NeedsEveryPacket() &&
		(now.Sub(f.CaptureTime)+d.estimator.GetRTT()/2 > repairDeadline || f.Temporal > slot.stream.target.Temporal) {
		return nil
	}
	return f
}

// pruneRepairs discards the due requests that can no longer help, and adds the others to their streams' repairBytes.
func (d *downlink) pruneRepairs(now eventloop.Time) {
	d.repair.video = slices.DeleteFunc(d.repair.video, func(request repairRequest) bool {
		if request.dueTime > now {
			return false
		}
		record := d.findPacket(request.sequence)
		f := d.getUsefulFrame(now, record)
		if f == nil || (request.isDuplicate || f.Temporal > 0 && d.getStream(record).isFallback) &&
			!d.hasRoomForDuplicate(now) {
			if record != nil {
				record.isQueued = false
			}
			return true
		}
		if s := d.getStream(record); s.isFallback && !request.isDuplicate {
			s.repairBytes += len(f.GetPayload(record.cut, int(record.packetIndex))) + packetHeaderSize
			s.view.addQueuedStream(s)
		}
		return false
	})
}

// chooseRepair returns the index and the stream of the due request to serve first, or a nil stream.
// It considers only the retransmissions of chosen, unless that is nil.
func (d *downlink) chooseRepair(now eventloop.Time, chosen *stream) (best int, bestStream *stream) {
	bestRank := 0
	for index, request := range d.repair.video {
		record := d.findPacket(request.sequence)
		if request.dueTime > now || d.getUsefulFrame(now, record) == nil {
			continue
		}
		s, rank := d.getStream(record), int(record.temporal)
		if chosen != nil && (s != chosen || request.isDuplicate) {
			continue
		}
		if request.isDuplicate {
			rank += 2
		}
		if s.isCovered() {
			rank += 3
		}
		if bestStream == nil || rank < bestRank {
			best, bestStream, bestRank = index, s, rank
		}
	}
	return best, bestStream
}

// sendRepair serves the request with the given index.
func (d *downlink) sendRepair(now eventloop.Time, index int) {
	request := d.repair.video[index]
	d.repair.video = slices.Delete(d.repair.video, index, index+1)
	record := d.findPacket(request.sequence)
	record.isQueued = false
	f := d.receiver.engine.ingest.Pool.FindFrame(record.frame)
	d.recordFallback(now, d.getStream(record), f.CaptureTime)
	d.sendCopy(now, request.sequence, f)
	if !request.isDuplicate {
		*d.receiver.engine.retransmissionCount++
		record.duplicateCount = 0
	}
	d.planDuplicate(now, request.sequence)
}

// sendCopy sends the video packet with the given transport sequence number again, as RTX.
func (d *downlink) sendCopy(now eventloop.Time, transportSequence uint16, f *ingest.Frame) {
	record := d.findPacket(transportSequence)
	record.copyCount++
	record.duplicateCount++
	record.sendTime, record.latestCopy = now, uint16(d.history.GetNextSequence())
	header, payload := d.buildVideoHeader(now, record, f, true), f.GetPayload(record.cut, int(record.packetIndex))
	d.sendRTP(now, header, payload, &sentPacket{kind: sentCopy, sequence: transportSequence})
}
