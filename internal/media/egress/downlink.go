package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/pacer"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/twcc"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	initialEstimate = 550 * bwe.Kbps
	// takeoverSequenceJump passes every transport sequence number that the
	// previous owner can have used since its last replica.
	takeoverSequenceJump = 8000 + profile.TransportSequenceAlignment
	// The limiter's last bytes are kept for STUN, and the ones before for audio and RTCP.
	controlReserve = 400
	audioReserve   = 2500
	// Duplicates leave twice probeRoom of the limiter's bytes, so that a slow link
	// still has room for the probe that could raise its estimate.
	probeRoom = 2500
	// maxPacketSize is the largest RTP packet.
	maxPacketSize = 1200
	// feedbackTimeout releases the window of a receiver that stopped reporting, one window each time.
	feedbackTimeout = time.Second
	pacerResolution = time.Millisecond
	// burstTime is how much may leave at once. Whole frames are cheaper to send, and add that much queue.
	burstTime = 12 * time.Millisecond
	// Beside a competing flow the estimate is about half of the link's rate, and that flow's queue leaves a frame
	// no time to wait. So frames leave at sharedPacingGain times the estimate; the limiter still bounds their sum.
	sharedPacingGain = 2
	// A receiver that has reported nothing for silenceThreshold gets at most a round trip and windowTime of its estimate.
	silenceThreshold = 4 * ingest.TickInterval
	windowTime       = 450 * time.Millisecond
	minWindow        = 16_000
	// Video that has been withheld for withholdNoticeTime is reported as paused.
	withholdNoticeTime = 500 * time.Millisecond
	// takeoverUpgradeDelay keeps a lossy link on the lowest layers while every tile's keyframe arrives at once.
	takeoverUpgradeDelay = time.Second
)

// downlink paces everything that one receiver is sent, within its estimate.
type downlink struct {
	receiver *Receiver
	batch    frameBatch
	// isReady means that the receiver waits in the engine's readyList.
	isReady bool
	pacer   pacer.Pacer
	// fill is a leaky bucket at fillShare of the estimate.
	fill  pacer.Pacer
	timer eventloop.Timer
	// estimate is the estimator's, capped by the receiver's share of the node's egress.
	estimate bwe.Bitrate
	// reportedEstimate is lower from the first sign of a collapse, as the sending rate is. The layers wait for a sample.
	reportedEstimate bwe.Bitrate
	history          twcc.History
	limiter          pacer.Limiter
	// cappedTime is when the egress limit last bounded the estimate, or 0.
	cappedTime eventloop.Time
	// initialEstimate is that of the previous owner, if there was one.
	initialEstimate bwe.Bitrate
	// upgradeTime is the earliest upgrade of any tile.
	upgradeTime    eventloop.Time
	untrackedBytes int
	untrackedTime  eventloop.Time
	// demand is the estimate at which every tile would have its best layer.
	demand bwe.Bitrate
	// sendTime is that of the latest RTP or RTCP packet.
	sendTime     eventloop.Time
	feedbackTime eventloop.Time
	// withholdTime is when video was first withheld for lack of feedback, or 0.
	withholdTime eventloop.Time

	stallBudget stallBudget
	probe       activeProbe
	parity      parityWindow
	repair      repairer
	estimator   bwe.BacklogEstimator
	// cleanPacketCount counts the packets delivered since the last one that was lost or had queued.
	cleanPacketCount int
	// cleanStartTime is the send time of the first of those packets.
	cleanStartTime eventloop.Time
	// deliveredSpeechTime is the capture time of the latest speech that the client has acknowledged.
	deliveredSpeechTime eventloop.Time
}

// activeProbe is the rest of a packet train; its ID is 0 between trains.
type activeProbe struct {
	bwe.Probe

	pacer pacer.Pacer
}

func (d *downlink) initialize(r *Receiver, replica *Replica) {
	d.repair.reportTime = r.engine.loop.Now()
	d.receiver = r
	engine := r.engine
	d.timer = *engine.loop.NewTimer(func() { engine.ready.add(r) })
	if replica == nil {
		d.stallBudget = newStallBudget(engine.loop.Now(), StallReplica{})
		d.estimator, d.history = *bwe.NewBacklogEstimator(initialEstimate, 0), *twcc.NewHistory(1)
		d.estimator.BeginStartup()
	} else {
		d.stallBudget = newStallBudget(engine.loop.Now(), replica.Stall)
		d.estimator = *bwe.NewBacklogEstimator(replica.Estimate, replica.LossRate)
		d.estimator.SetInitialRTT(replica.RTT)
		sequence := replica.TransportSequence + takeoverSequenceJump
		d.history = *twcc.NewHistory(sequence - sequence%profile.TransportSequenceAlignment + 1)
		// A live old owner still sends for a while, which looks like a collapse.
		d.estimator.RaiseProbeRate(r.engine.loop.Now().Add(ingest.RestorationTime))
		if d.isLossy() {
			d.upgradeTime = r.engine.loop.Now().Add(takeoverUpgradeDelay)
		}
	}
	d.estimator.EnableCutTrials()
	d.initialEstimate = d.estimator.GetEstimate()
	d.updateEstimate()
}

func (d *downlink) updateEstimate() {
	r, now := d.receiver, d.receiver.engine.loop.Now()
	d.stallBudget.refillCredit(now)
	d.estimate = min(d.estimator.GetReliableEstimate(), d.stallBudget.getRateLimit(), r.engine.ReceiverLimit)
	d.reportedEstimate = min(d.estimate, d.estimator.GetEstimateBound())
	// A takeover can overflow the egress before the limit falls, and so push the estimate below it.
	if d.isCapped() || d.initialEstimate > r.engine.ReceiverLimit &&
		now.Sub(r.view.takeoverTime) < ingest.RestorationTime {
		d.cappedTime = now
	}
	d.updateBatching()
}

// isCapped reports whether the node's egress limit, and not the link, bounds the estimate.
func (d *downlink) isCapped() bool {
	return d.estimate >= d.receiver.engine.ReceiverLimit && d.estimate < bwe.MaxEstimate
}

// wasCappedRecently also covers the time that the estimate needs to rise after the limit has.
func (d *downlink) wasCappedRecently() bool {
	const riseTime = 3 * time.Second
	return d.cappedTime != 0 && d.receiver.engine.loop.Now().Sub(d.cappedTime) < riseTime
}

func (d *downlink) isLossy() bool { return d.estimator.GetLossRate() > ingest.MinRepairedLoss }

func (d *downlink) isSilent(now eventloop.Time) bool {
	return now.Sub(d.feedbackTime) > silenceThreshold
}

func (d *downlink) isWithholdingVideo(now eventloop.Time) bool {
	return d.withholdTime != 0 && now.Sub(d.withholdTime) > withholdNoticeTime
}

// getProbeDemand covers two overlapping speakers with redundancy, even in a call without video.
func (d *downlink) getProbeDemand() bwe.Bitrate {
	return max(min(d.demand, d.stallBudget.getRateLimit()), 2*(audioStreamBitrate+redundancyBitrate))
}

// isLimited reports whether the link, and not the layout, bounds the quality.
func (d *downlink) isLimited() bool { return d.demand > d.estimate }

func (d *downlink) handleFeedback(body []byte) error {
	r := d.receiver
	now := r.engine.loop.Now()
	results, err := d.history.HandleFeedback(body)
	if err != nil {
		return err
	}
	d.feedbackTime, d.withholdTime = now, 0
	d.estimator.DiscardInvalidBaseline(now, results)
	d.estimator.HandleFeedback(now, results)
	d.estimator.CorrectPrediction(now, d.history.GetPacketInFlight)
	d.updateEstimate()
	if d.estimator.GetDrainTime() > now {
		d.probe.ID = 0
	}
	if allocated := r.view.allocation.estimate; d.estimate < allocated.Scale(0.9) || d.estimate > allocated.Scale(1.3) {
		r.view.allocateLayers()
	}
	d.recordDelivery(now, results)
	d.handleUnreportedPackets(now, results)
	for index := range results {
		d.handleResult(now, &results[index])
	}
	d.handleOverflow(now)
	return nil
}

func (d *downlink) handleTick(now eventloop.Time) {
	d.updateEstimate()
	if d.isSilent(now) {
		d.history.ExpireBefore(now.Add(-feedbackTimeout - d.estimator.GetMinRTT()))
	}
	d.pollProbe(now)
	d.sendPackets()
}

func (d *downlink) pollProbe(now eventloop.Time) {
	if d.canStartProbe(now) {
		if probe, isDue := d.estimator.PollProbe(now, d.getProbeDemand()); isDue {
			d.probe = activeProbe{Probe: probe}
		}
	}
}

// isStarved reports whether audio and control traffic take most of the estimate. Only a probe can raise it then,
// so a probe comes before video.
func (d *downlink) isStarved() bool {
	return d.estimate < starvedEstimate || d.receiver.view.allocation.videoCost == 0
}

func (d *downlink) canStartProbe(now eventloop.Time) bool {
	r := d.receiver
	return r.IsConnected && !r.engine.hasNoInput(now) && d.probe.ID == 0 && len(r.view.slots) > 0 &&
		d.estimate < r.engine.ReceiverLimit && (d.pacer.GetBacklog(now) <= 2*burstTime || d.isStarved()) &&
		now >= d.upgradeTime.Add(-takeoverUpgradeDelay/2) &&
		d.hasHeadroom(now, min(d.estimate.GetBytes(60*time.Millisecond), 10_000), audioReserve)
}

// getQueueTime returns how long a new frame would wait behind those already accepted.
func (d *downlink) getQueueTime(now eventloop.Time) time.Duration {
	return max(d.estimator.PredictQueueDelay(now), d.pacer.GetBacklog(now)) +
		d.estimate.GetDuration(d.receiver.view.queuedBytes)
}

func (d *downlink) hasHeadroom(now eventloop.Time, size, reserve int) bool {
	return d.limiter.GetHeadroom(now) >= size+d.receiver.config.PacketOverhead+reserve
}

// addExtensions sets the header extensions of the packet that sendRTP sends next.
func (d *downlink) addExtensions(now eventloop.Time, header *rtppacket.Header) {
	header.TransportSequence = uint16(d.history.GetNextSequence())
	header.AddExtension(profile.ExtensionTransportSequence)
	if d.receiver.config.Capabilities.HasEstimate {
		header.Estimate, header.SendTimeMillis = uint16(d.reportedEstimate/profile.EstimateUnit),
			uint16(now/eventloop.Time(time.Millisecond))
		header.AddExtension(profile.ExtensionEstimate)
	}
}

// sendRTP sends a packet and stores its record.
func (d *downlink) sendRTP(now eventloop.Time, header, payload []byte, record *sentPacket) {
	r := d.receiver
	size := len(header) + len(payload) + r.config.PacketOverhead
	d.limiter.ReportEstimate(now, d.reportedEstimate)
	d.chargeBudget(now, size)
	sequence := d.history.AddPacket(r.engine.loop.GetDepartureTime(), d.takeUntrackedBytes(now)+size, d.probe.ID)
	if probe := &d.probe; probe.ID != 0 {
		probe.pacer.Charge(now, size, probe.Bitrate)
		probe.MinBytes -= size
		probe.MinPackets--
		if probe.MinBytes <= 0 && probe.MinPackets <= 0 {
			probe.ID = 0
		}
	}
	d.sendTime = now
	r.output.SendRTP(header, payload)
	d.repair.packets[sequence%historySize] = *record
	if record.kind == sentVideo && d.isLossy() {
		d.planParity(now, uint16(sequence))
		d.planDuplicate(now, uint16(sequence))
	}
}

// chargeUntracked counts a packet that transport feedback does not cover: RTCP, STUN or an audio resend.
func (d *downlink) chargeUntracked(now eventloop.Time, size int) {
	d.untrackedBytes = d.takeUntrackedBytes(now) + size
	d.untrackedTime = now
	d.chargeBudget(now, size)
}

// takeUntrackedBytes returns the untracked bytes that are just ahead of the next
// packet. They count as part of it, or a slow link would measure slower still.
func (d *downlink) takeUntrackedBytes(now eventloop.Time) int {
	byteCount := d.untrackedBytes
	d.untrackedBytes = 0
	if now.Sub(d.untrackedTime) > ingest.TickInterval {
		return 0
	}
	return min(byteCount, maxPacketSize)
}

func (d *downlink) chargeBudget(now eventloop.Time, size int) {
	pacingRate := d.estimate
	if d.estimator.IsQueueShared(now) && !d.isCapped() {
		pacingRate *= sharedPacingGain
	}
	d.pacer.Charge(now, size, pacingRate)
	if d.fill.GetBacklog(now) < maxFillDebt {
		d.fill.Charge(now.Add(-maxFillCredit), size, d.estimate.Scale(fillShare))
	}
	d.limiter.Charge(now, size)
	d.estimator.HandleSent(now, size)
}
