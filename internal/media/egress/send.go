package egress

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A fallback packet leaves behind a predicted queue of up to maxFallbackQueue, or later audio would overtake
	// it. Above minFallbackQueue it leaves only if the audio behind it keeps minAudioSlack.
	minFallbackQueue = 60 * time.Millisecond
	maxFallbackQueue = 240 * time.Millisecond
	minAudioSlack    = 40 * time.Millisecond
	// A collapse multiplies the delay of the queue that it finds. So a lossy link, which gets no batches anyway,
	// is sent sharp packets only behind maxLossyQueue.
	maxLossyQueue = 9 * time.Millisecond
	// burstTime is how much may leave at once. Whole frames are cheaper to send, and add that much queue.
	burstTime = 12 * time.Millisecond
	// fallbackReserve is the limiter's bytes that sharp streams leave to the fallback streams.
	fallbackReserve = 1200
)

// maxTakeoverDelay covers the grant of a standby that hears no owner, and the nomination of its clients.
const maxTakeoverDelay = 4500 * time.Millisecond

// partitionedNodesBitrate covers the beacons and checks of a previous owner, and the path probes of that node and its standby.
const partitionedNodesBitrate = 80 * bwe.Kbps

// SendPackets sends what is due of the fallback streams, then their parity, and then of the sharp ones.
// Audio does not pass through it and is never delayed.
func (d *downlink) sendPackets() {
	now := d.receiver.engine.Loop.Now()
	if !d.receiver.IsConnected {
		return
	}
	d.receiver.audio.ResendPackets(now)
	if d.batch.isHolding && d.Probe.ID == 0 && !d.needsRedundancy() && d.getRepairDeadline(0) > now {
		d.Timer.SetAt(d.getRepairDeadline(now))
		return
	}
	d.batch.isHolding = false
	nextTime := now
	for nextTime <= now {
		nextTime = d.sendNextPacket(now)
	}
	d.receiver.view.prunePending()
	nextTime = min(nextTime, d.getRepairDeadline(now), d.parity.getDeadline(now))
	if nextTime != eventloop.Never {
		nextTime = nextTime.RoundUp(pacerResolution)
	}
	d.Timer.SetAt(nextTime)
}

// sendNextPacket sends the most important packet if it may leave, and returns when to call it again.
// Within each kind of stream, repairs precede new frames.
func (d *downlink) sendNextPacket(now eventloop.Time) eventloop.Time {
	d.pruneRepairs(now)
	t := d.chooseFallback(now)
	if t == nil && d.parity.isDue(now) {
		return d.pollParity(now)
	}
	repairIndex, repaired := d.chooseRepair(now, t)
	var f *frames.Frame
	switch {
	case repaired != nil:
		t = repaired
	case t != nil:
		f = t.peekFrame(now)
	default:
		t, f = d.chooseTile(now)
	}
	if t == nil && d.Probe.ID == 0 && !d.needsRedundancy() {
		return eventloop.Never
	}
	isFallback := t != nil && t.isFallback()
	if sendTime := d.getSendTime(now, isFallback); sendTime > now {
		return sendTime
	}
	switch {
	case f != nil:
		if isFallback {
			d.recordFallback(now, t, f.CaptureTime)
		}
		d.sendMedia(now, t, f)
		// The rest of the frame follows without a new choice, so that it forms one segmented datagram.
		for t.packetIndex > 0 && d.getSendTime(now, isFallback) <= now {
			d.sendMedia(now, t, f)
		}
	case repaired != nil:
		d.sendRepair(now, repairIndex)
	case d.Probe.ID != 0:
		d.sendProbePacket(now)
	default:
		return d.sendRedundancy(now)
	}
	return now
}

// getSendTime returns when the next video packet may leave.
func (d *downlink) getSendTime(now eventloop.Time, isFallback bool) eventloop.Time {
	r := d.receiver
	// After a stall a standby has probably taken over, and this video would only fill the link ahead of that node's.
	if r.room.IsVideoStopped || r.engine.HasNoInput(now) || r.HasJustStalled(now, connection.LongStallThreshold) || r.mayHaveNewOwner(now) {
		d.Probe.ID = 0
		return now.Add(connection.InputTimeout / 10)
	}
	// A collapse leaves many dropped packets in flight, so the window binds only without feedback.
	if d.IsSilent(now) &&
		d.History.GetBytesInFlight() > max(d.Estimate.GetBytes(d.Estimator.GetMinRTT()+windowTime), minWindow) {
		d.Probe.ID, d.withholdTime = 0, cmp.Or(d.withholdTime, now)
		return now.Add(connection.TickInterval)
	}
	if deficit := d.getRequiredHeadroom(isFallback) + r.Config.PacketOverhead - d.Limiter.GetHeadroom(now); deficit > 0 {
		d.Probe.ID = 0
		return now.Add(d.Limiter.GetDelay(deficit) + 1)
	}
	switch queueDelay := d.Estimator.PredictQueueDelay(now); {
	case isFallback && now < r.ConnectionTime.Add(d.overlapDuration):
		return r.ConnectionTime.Add(d.overlapDuration)
	case isFallback && d.hasUnconfirmedEstimate():
		// The first audio of a distant sender may still be on its way, and would wait behind every tile's keyframe.
		return now.Add(queueDelay - bwe.TargetPredictedDelay)
	case isFallback:
		audioLimit := queueDelay + d.GetSlack(now, now.Add(-r.audio.GetMaxAge(now))) - minAudioSlack
		limit := min(max(audioLimit, minFallbackQueue), maxFallbackQueue, d.Estimator.GetQueueLimit()*4/5)
		return now.Add(queueDelay - limit)
	case d.Probe.ID != 0:
		return now.Add(d.Probe.Pacer.GetBacklog(now) - 2*pacerResolution)
	case d.IsLossy() && !d.batch.isEnabled:
		return now.Add(max(d.Pacer.GetBacklog(now)-burstTime, queueDelay-maxLossyQueue))
	default:
		return now.Add(max(d.Pacer.GetBacklog(now)-burstTime, queueDelay-bwe.TargetPredictedDelay))
	}
}

// getRequiredHeadroom returns the limiter's bytes that a video packet needs, with those that it must leave to others.
func (d *downlink) getRequiredHeadroom(isFallback bool) int {
	switch {
	case d.isStarved() && d.Probe.ID != 0:
		return transmit.MaxPacketSize + transmit.ControlReserve
	case d.isStarved():
		return transmit.AudioReserve + probeRoom
	case isFallback:
		return transmit.AudioReserve
	default:
		return transmit.MaxPacketSize + transmit.AudioReserve + fallbackReserve + d.getForeignReserve()
	}
}

// isStarved reports whether audio and control traffic take most of the estimate. Only a probe can raise it then,
// so a probe comes before video.
func (d *downlink) isStarved() bool {
	return d.Estimate < starvedEstimate || d.VideoCost == 0
}

// mayHaveNewOwner reports whether the client has stopped sending just after a standby or the cluster fell silent.
// At other times its silence is taken for lost feedback, which must not stall its video.
func (r *Receiver) mayHaveNewOwner(now eventloop.Time) bool {
	return now.Sub(r.Presence.InputTime) > connection.InputTimeout && r.room.hasLostContact(now)
}

// hasLostContact reports whether a standby or the cluster has fallen silent within maxTakeoverDelay.
func (r *Room) hasLostContact(now eventloop.Time) bool {
	return slices.ContainsFunc(r.Ownership, func(term beacon.Term) bool {
		return term.End < now.Add(-beacon.MaxProofGap) && term.End > now.Add(-maxTakeoverDelay)
	})
}

// getForeignBitrate returns the bitrate that nodes beyond a partition may send to the client, which this node cannot measure.
func (r *Receiver) getForeignBitrate(now eventloop.Time) bwe.Bitrate {
	if r.room.hasLostContact(now) || r.TakeoverTime != 0 && !r.room.HasPreviousOwnerExited && now.Sub(r.TakeoverTime) < maxTakeoverDelay {
		return partitionedNodesBitrate
	}
	return 0
}
