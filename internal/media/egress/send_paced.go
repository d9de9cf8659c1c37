package egress

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// This file is the send path of a receiver without fallback streams. With the rules of send.go, the worst 1% of such
// receivers stall for 14% of scenarios/peak.yaml, against 8.5% with these.

const (
	// A limited link is filled to its estimate with duplicates, which also keeps
	// testing the estimate, unless maxFillQueue already stands.
	maxFillQueue = 100 * time.Millisecond
	// pacedRedundancyDelay puts other packets between a packet and its duplicate, so that one burst of loss rarely takes both.
	pacedRedundancyDelay = 25 * time.Millisecond
	// A base-layer packet whose first repair would take its frame past urgentAge is duplicated on any lossy link.
	urgentAge = 280 * time.Millisecond
	// A base-layer packet is resent twice if one more round would take its frame past duplicateAge.
	duplicateAge = 200 * time.Millisecond
)

// sendPacedPackets sends repairs, then frames, then redundancy, as far as the budget
// allows. Audio does not pass through it and is never delayed.
func (d *downlink) sendPacedPackets() {
	r := d.receiver
	now := r.engine.Loop.Now()
	if !r.IsConnected {
		return
	}
	d.receiver.audio.ResendPackets(now)
	if d.batch.isHolding && d.Probe.ID == 0 && !d.hasRepairWork(now) {
		d.Timer.SetAt(d.getRepairDeadline(0))
		return
	}
	d.batch.isHolding = false
	for {
		t, f := d.chooseTile(now)
		if f == nil && d.Probe.ID == 0 && !d.hasRepairWork(now) {
			d.Timer.SetAt(d.getRepairDeadline(0))
			return
		}
		if deadline := d.getSendTime(now, false); deadline > now {
			d.Timer.SetAt(deadline.RoundUp(pacerResolution))
			return
		}
		switch {
		case d.sendPacedRepair(now):
		case f != nil:
			d.sendMedia(now, t, f)
			// The rest of the frame follows without a new choice, so that it forms one segmented datagram.
			for t.packetIndex > 0 && d.getSendTime(now, false) <= now {
				d.sendMedia(now, t, f)
			}
		case d.Probe.ID != 0:
			d.sendProbePacket(now)
		case !d.sendPacedRedundancy(now):
			d.Timer.SetAt(min(d.getRepairDeadline(0), now.Add(transmit.DuplicateSpacing).RoundUp(pacerResolution)))
			return
		}
	}
}

// hasRepairWork reports whether a repair is due or redundancy may be.
func (d *downlink) hasRepairWork(now eventloop.Time) bool {
	return !d.receiver.GetShedding().SavesPackets && (d.IsLimited() || d.IsLossy()) && d.VideoCost > 0 || d.getRepairDeadline(0) <= now
}

// sendPacedRepair sends one due retransmission, base temporal layers first, or restarts a tile that is beyond repair.
// It reports whether it did either.
func (d *downlink) sendPacedRepair(now eventloop.Time) bool {
	best, bestRank := -1, 0
	for index := 0; index < len(d.repair.video); index++ {
		request := d.repair.video[index]
		record := d.FindPacket(request.sequence)
		f := d.getUsefulFrame(now, record)
		if f == nil {
			d.repair.video = slices.Delete(d.repair.video, index, index+1)
			if record != nil {
				if record.IsQueued = false; !request.isDuplicate && d.abandonRepair(record) {
					return true
				}
			}
			index--
			continue
		}
		rank := f.Temporal
		if request.isDuplicate {
			rank += 2
		}
		if request.dueTime <= now && (best < 0 || rank < bestRank) {
			best, bestRank = index, rank
		}
	}
	if best < 0 {
		return false
	}
	request := &d.repair.video[best]
	record := d.FindPacket(request.sequence)
	f := d.receiver.engine.ingest.Pool.FindFrame(record.Frame)
	d.receiver.engine.Counters.Retransmissions++
	d.sendCopy(now, request.sequence, f)
	// When a further round would be late, a base-layer packet is sent twice.
	if !request.isDuplicate && f.Temporal == 0 && d.IsLossy() && d.Estimator.GetQueueDelay() < maxDuplicateQueue &&
		now.Sub(f.CaptureTime)+d.Estimator.GetRTT()*3/2 > duplicateAge {
		request.dueTime, request.isDuplicate = now.Add(transmit.DuplicateSpacing), true
	} else {
		record.IsQueued = false
		d.repair.video = slices.Delete(d.repair.video, best, best+1)
	}
	return true
}

// findPacedRedundancy returns the recent packet whose duplicate is worth most:
// unacknowledged, of a low temporal layer, and not yet duplicated.
func (d *downlink) findPacedRedundancy(now eventloop.Time, minAge time.Duration, isUrgentOnly bool) (best uint16, bestFrame *frames.Frame) {
	bestRank := 0
	next := uint16(d.History.GetNextSequence())
	for sequence := next - 1; next-sequence <= redundancySpan; sequence-- {
		record := d.FindPacket(sequence)
		if record.Kind != transmit.KindVideo || record.IsQueued || now.Sub(record.SendTime) < minAge {
			continue
		}
		if record.CopyCount == 0 && now.Sub(record.SendTime) > redundancyAge {
			break
		}
		// The frame is read only for a candidate, since that is a cache miss.
		rank := int(record.Temporal) + 2*int(record.CopyCount)
		if rank > 0 && (isUrgentOnly || bestFrame != nil && rank > bestRank) {
			continue
		}
		if f := d.getUsefulFrame(now, record); f != nil {
			if rank == 0 && record.SendTime.Sub(f.CaptureTime)+d.Estimator.GetMinRTT()*3/2 > urgentAge {
				rank = -1
			}
			if isUrgentOnly && rank >= 0 {
				continue
			}
			if bestFrame == nil || rank <= bestRank {
				best, bestFrame, bestRank = sequence, f, rank
			}
		}
	}
	return best, bestFrame
}

// sendPacedRedundancy spends budget that no layer can use on duplicates.
func (d *downlink) sendPacedRedundancy(now eventloop.Time) bool {
	if d.receiver.GetShedding().SavesPackets || d.IsSilent(now) || !d.HasHeadroom(now, 2*probeRoom, transmit.AudioReserve) || d.Estimator.GetStandingQueue() > maxFillQueue {
		return false
	}
	sequence, f := d.findPacedRedundancy(now, pacedRedundancyDelay, !d.IsLimited())
	if f != nil {
		d.sendCopy(now, sequence, f)
	}
	return f != nil
}
