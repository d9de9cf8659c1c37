package egress

import (
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// redundancyDelay separates a packet from its duplicate, so that one burst of loss rarely takes both.
	redundancyDelay = 20 * time.Millisecond
	// A packet is duplicated within redundancyAge and redundancySpan packets; later, feedback is about as soon.
	redundancyAge  = 100 * time.Millisecond
	redundancySpan = 48
)

// A base-layer packet is duplicated while the probability that it misses its deadline exceeds a limit.
// Lower limits take bytes from the sharp pictures, and remove almost no stall.
const (
	maxRisk = 0.02
	// maxCoveredRisk applies while the tile's other stream plays too, unless the estimate is ampleEstimateFactor
	// times the demand, which leaves room for a copy of every base frame.
	maxCoveredRisk      = 0.3
	ampleEstimateFactor = 1.4
	// Retransmissions are few, and so cost little to protect.
	maxRetransmissionRisk = 0.007
	// While feedback is late, much of it is dropped too, and a lost fallback frame stops its tile for seconds.
	maxUnrepairedRisk = 0.0003
)

// findRedundancy returns the recent packet whose duplicate is worth most.
func (d *downlink) findRedundancy(now eventloop.Time, minAge time.Duration) (best uint16, bestFrame *frames.Frame) {
	var storage [redundancySpan]uint16
	candidates, next := storage[:0], uint16(d.History.GetNextSequence())
	for sent := next - 1; next-sent <= redundancySpan; sent-- {
		record, sequence := d.FindOriginal(sent)
		if record == nil || record.Kind != transmit.KindVideo || record.IsQueued || now.Sub(record.SendTime) < minAge {
			continue
		}
		if record.CopyCount == 0 && now.Sub(record.SendTime) > redundancyAge {
			break
		}
		candidates = append(candidates, sequence)
	}
	// The oldest of equals wins. A frame is read only for a better rank, since that is a cache miss.
	bestRank := math.MaxInt
	for _, sequence := range slices.Backward(candidates) {
		record := d.FindPacket(sequence)
		if rank := d.rankRedundancy(record); rank < bestRank {
			if f := d.getUsefulFrame(now, record); f != nil {
				best, bestFrame, bestRank = sequence, f, rank
			}
		}
	}
	return best, bestFrame
}

// rankRedundancy is lowest for a retransmission, which has no time for another, and then for
// packets of fallback streams and of low temporal layers. Each duplicate raises it.
func (d *downlink) rankRedundancy(record *transmit.Record) int {
	rank := int(record.Temporal) + 2*int(record.DuplicateCount)
	if int(record.Slot) < d.receiver.Config.VideoSlots {
		rank++
	}
	if record.IsRetransmitted() {
		rank -= 2
	}
	return rank
}

func (d *downlink) needsRedundancy() bool {
	return !d.receiver.GetShedding().SavesPackets && d.IsLimited() && d.VideoCost > 0 && !d.hasUnconfirmedEstimate()
}

// sendRedundancy spends budget that no layer can use on duplicates. It returns when to call it again.
func (d *downlink) sendRedundancy(now eventloop.Time) eventloop.Time {
	if backlog := d.Fill.GetBacklog(now); backlog > 0 {
		return now.Add(backlog)
	}
	if !d.IsSilent(now) && d.hasOptionalHeadroom(now, 2*probeRoom) {
		if sequence, f := d.findRedundancy(now, redundancyDelay); f != nil {
			d.sendCopy(now, sequence, f)
			return now
		}
	}
	return now.Add(transmit.DuplicateSpacing)
}

// planDuplicate queues another copy of a packet that was just sent, if a loss is still too likely to stop its picture.
func (d *downlink) planDuplicate(now eventloop.Time, transportSequence uint16) {
	record := d.FindPacket(transportSequence)
	if record == nil || record.Temporal > 0 || !d.IsLossy() || d.receiver.GetShedding().SavesPackets {
		return
	}
	f := d.getUsefulFrame(now, record)
	if f == nil {
		return
	}
	t, slack, limit := d.getTile(record), d.GetSlack(now, f.CaptureTime), maxRisk
	isAmple := d.Estimate >= d.Demand.Scale(ampleEstimateFactor)
	// A screen has time for several repairs. Without an ample estimate, duplicates of every base packet of a sharp
	// stream would delay its frames more than losses do.
	if t.track.IsScreen() || !t.isFallback() && !isAmple && !record.IsRetransmitted() {
		return
	}
	if t.isFallback() {
		// One late frame leaves no visible gap, so the deadline that matters is that of the next.
		slack += fallbackInterval
	}
	if (t.isCovered() || t.isFallback() && t.parent.layer >= 0) && !isAmple {
		limit = maxCoveredRisk
	}
	if record.IsRetransmitted() && !t.isCovered() {
		limit = maxRetransmissionRisk
	}
	if t.isFallback() && d.IsFeedbackLate(now) {
		slack, limit = 0, maxUnrepairedRisk
	} else if t.isRestoredBy(now, f) {
		slack, limit = 0, maxRetransmissionRisk
	}
	if t.target.Layer >= 0 && d.ComputeRisk(1+int(record.DuplicateCount), slack) > limit {
		record.IsQueued = true
		dueTime := now.Add(redundancyDelay * time.Duration(1+record.DuplicateCount))
		d.repair.video = append(d.repair.video,
			repairRequest{dueTime: dueTime, sequence: transportSequence, isDuplicate: true})
	}
}

// hasRoomForDuplicate reports whether a duplicate can leave without delaying other packets for long.
func (d *downlink) hasRoomForDuplicate(now eventloop.Time) bool {
	return d.GetBacklog(now) < maxDuplicateQueue && d.hasOptionalHeadroom(now, 2*probeRoom)
}

// sendProbePacket fills a train with duplicates, and with padding if there are none.
func (d *downlink) sendProbePacket(now eventloop.Time) {
	if sequence, f := d.findRedundancy(now, 0); f != nil {
		d.sendCopy(now, sequence, f)
	} else {
		d.SendPadding(now, &d.receiver.view.slots[0].VideoStream)
	}
}
