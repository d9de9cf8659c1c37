package egress

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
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
	// fallbackReserve is the limiter's bytes that sharp streams leave to the fallback streams.
	fallbackReserve = 1200
)

// sendPackets sends what is due of the fallback streams, then their parity, and then of the sharp ones.
// Audio does not pass through it and is never delayed.
func (d *downlink) sendPackets() {
	now := d.receiver.engine.loop.Now()
	d.isReady = false
	if !d.receiver.IsConnected {
		return
	}
	d.resendAudio(now)
	if d.batch.isHolding && d.probe.ID == 0 && !d.needsRedundancy() && d.repair.getDeadline(0) > now {
		d.timer.SetAt(d.repair.getDeadline(now))
		return
	}
	d.batch.isHolding = false
	nextTime := now
	for nextTime <= now {
		nextTime = d.sendNextPacket(now)
	}
	nextTime = min(nextTime, d.repair.getDeadline(now), d.parity.getDeadline(now))
	if nextTime != eventloop.Never {
		nextTime = nextTime.RoundUp(pacerResolution)
	}
	d.timer.SetAt(nextTime)
}

// sendNextPacket sends the most important packet if it may leave, and returns when to call it again.
// Within each kind of stream, repairs precede new frames.
func (d *downlink) sendNextPacket(now eventloop.Time) eventloop.Time {
	d.pruneRepairs(now)
	s := d.chooseFallback(now)
	if s == nil && d.parity.isDue(now) {
		return d.pollParity(now)
	}
	repairIndex, repaired := d.chooseRepair(now, s)
	var f *ingest.Frame
	switch {
	case repaired != nil:
		s = repaired
	case s != nil:
		f = s.peekFrame(now)
	default:
		s, f = d.chooseStream(now)
	}
	if s == nil && d.probe.ID == 0 && !d.needsRedundancy() {
		return eventloop.Never
	}
	isFallback := s != nil && s.isFallback
	if sendTime := d.getSendTime(now, isFallback); sendTime > now {
		return sendTime
	}
	switch {
	case f != nil:
		if isFallback {
			d.recordFallback(now, s, f.CaptureTime)
		}
		d.sendMedia(now, s, f)
		// The rest of the frame follows without a new choice, so that it forms one segmented datagram.
		for s.packetIndex > 0 && d.getSendTime(now, isFallback) <= now {
			d.sendMedia(now, s, f)
		}
	case repaired != nil:
		d.sendRepair(now, repairIndex)
	case d.probe.ID != 0:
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
	if r.engine.hasNoInput(now) || r.Stalls.HasJustStalled(now, longStallThreshold) {
		d.probe.ID = 0
		return now.Add(inputTimeout / 10)
	}
	// A collapse leaves many dropped packets in flight, so the window binds only without feedback.
	if d.isSilent(now) &&
		d.history.GetBytesInFlight() > max(d.estimate.GetBytes(d.estimator.GetMinRTT()+windowTime), minWindow) {
		d.probe.ID, d.withholdTime = 0, cmp.Or(d.withholdTime, now)
		return now.Add(ingest.TickInterval)
	}
	if deficit := d.getRequiredHeadroom(isFallback) + r.config.PacketOverhead - d.limiter.GetHeadroom(now); deficit > 0 {
		d.probe.ID = 0
		return now.Add(d.limiter.GetDelay(deficit) + 1)
	}
	switch queueDelay := d.estimator.PredictQueueDelay(now); {
	case isFallback:
		audioLimit := queueDelay + d.getSlack(now, now.Add(-r.audio.getMaxAge(now))) - minAudioSlack
		limit := min(max(audioLimit, minFallbackQueue), maxFallbackQueue, d.estimator.GetQueueLimit()*4/5)
		return now.Add(queueDelay - limit)
	case d.probe.ID != 0:
		return now.Add(d.probe.pacer.GetBacklog(now) - 2*pacerResolution)
	case d.isLossy() && !d.batch.isEnabled:
		return now.Add(max(d.pacer.GetBacklog(now)-burstTime, queueDelay-maxLossyQueue))
	default:
		return now.Add(max(d.pacer.GetBacklog(now)-burstTime, queueDelay-bwe.TargetQueueDelay))
	}
}

// getRequiredHeadroom returns the limiter's bytes that a video packet needs, with those that it must leave to others.
func (d *downlink) getRequiredHeadroom(isFallback bool) int {
	switch {
	case d.isStarved() && d.probe.ID != 0:
		return maxPacketSize + controlReserve
	case d.isStarved():
		return audioReserve + probeRoom
	case isFallback:
		return audioReserve
	default:
		return maxPacketSize + audioReserve + fallbackReserve
	}
}
