package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/egress/audio"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// Duplicates leave twice probeRoom of the limiter's bytes, so that a slow link
	// still has room for the probe that could raise its estimate.
	probeRoom = 2500
	// feedbackTimeout releases the window of a receiver that stopped reporting, one window each time.
	feedbackTimeout = time.Second
	pacerResolution = time.Millisecond
	// A probe starts only behind at most maxProbeBacklog in the pacer.
	maxProbeBacklog = 30 * time.Millisecond
	// A silent receiver gets at most a round trip and windowTime of its estimate.
	windowTime = 450 * time.Millisecond
	minWindow  = 16_000
	// Video that has been withheld for withholdNoticeTime is reported as paused.
	withholdNoticeTime = 500 * time.Millisecond
	// takeoverUpgradeDelay keeps a lossy link on the lowest layers while every tile's keyframe arrives at once.
	takeoverUpgradeDelay = time.Second
	// A fall under staleReplicaShare of the replicated estimate goes to the standbys at once, or a new owner would overflow the link.
	staleReplicaShare = 0.7
)

// downlink chooses what one receiver is sent next, within its estimate.
type downlink struct {
	delivery transmit.DeliveryRun
	// speechTime is the capture time of the latest speech that the client has acknowledged after the end of the delivery term.
	speechTime eventloop.Time
	// replicatedEstimate is that of the latest replica, or 0 once another has been requested.
	replicatedEstimate bwe.Bitrate
	// withholdTime is when video was first withheld for lack of feedback, or 0.
	withholdTime eventloop.Time

	// upgradeTime is the earliest upgrade of any tile.
	upgradeTime eventloop.Time
	// overlapDuration is how long after the connection video waits for the previous owner's to end, or 0.
	overlapDuration time.Duration
	parity          parityWindow
	repair          repairer
	receiver        *Receiver
	batch           frameBatch

	transmit.Link
}

// A takeover adds about takeoverBytes to a client's link: the checks of both standbys, and the audio of both owners.
// A saturated link has windowSlack of each pacer.Window to spare, and video waits for the remainder.
const (
	takeoverBytes = 9000
	windowSlack   = 90 * time.Millisecond
)

func (d *downlink) initialize(r *Receiver, replica *connection.Replica) {
	d.receiver = r
	d.Initialize(&r.State, r.output, replica, func() { r.engine.ready.addAndSchedule(r) })
	if replica != nil {
		if replica.IsDownlinkSaturated && !r.room.HasPreviousOwnerExited {
			d.overlapDuration = connection.InputTimeout + max(d.Estimator.GetEstimate().GetDuration(takeoverBytes)-windowSlack, 0)
		}
		if d.IsLossy() {
			d.upgradeTime = r.TakeoverTime.Add(takeoverUpgradeDelay)
		}
	}
	d.ForeignBitrate = r.getForeignBitrate(r.engine.Loop.Now())
	d.UpdateEstimate()
	d.updateBatching()
}

// hasUnconfirmedEstimate reports whether the estimate is inherited, and no feedback has covered a packet of this node.
func (d *downlink) hasUnconfirmedEstimate() bool {
	return d.repair.nextReported == 0 && d.receiver.TakeoverTime != 0
}

func (d *downlink) isWithholdingVideo(now eventloop.Time) bool {
	return d.withholdTime != 0 && now.Sub(d.withholdTime) > withholdNoticeTime
}

// getProbeDemand covers two overlapping speakers with redundancy, even in a call without video.
func (d *downlink) getProbeDemand() bwe.Bitrate {
	return max(min(max(d.Demand, d.receiver.view.allocation.upgradeDemand), d.StallBudget.GetRateLimit()), 2*(audio.StreamBitrate+audio.RedundancyBitrate))
}

func (d *downlink) handleFeedback(body []byte) {
	r := d.receiver
	now := r.engine.Loop.Now()
	results, isValid := d.HandleFeedback(now, body)
	if !isValid {
		return
	}
	d.withholdTime = 0
	d.updateBatching()
	if allocated := r.view.allocation.estimate; d.Estimate < allocated.Scale(0.9) || d.Estimate > allocated.Scale(1.3) {
		r.view.allocateLayers()
	}
	if d.Estimator.GetEstimate() < d.replicatedEstimate.Scale(staleReplicaShare) {
		d.replicatedEstimate = 0
		r.output.HandleReplicaChange()
	}
	d.recordDelivery(now, results)
	d.handleUnreportedPackets(now, results)
	for index := range results {
		d.handleResult(now, &results[index])
	}
	d.handleOverflow(now)
}

func (d *downlink) handleTick(now eventloop.Time) {
	d.UpdateEstimate()
	d.updateBatching()
	d.ForeignBitrate = d.receiver.getForeignBitrate(now)
	if d.IsSilent(now) {
		d.History.ExpireBefore(now.Add(-feedbackTimeout - d.Estimator.GetMinRTT()))
	}
	d.pollProbe(now)
	d.sendPackets()
}

func (d *downlink) pollProbe(now eventloop.Time) {
	r := d.receiver
	if r.IsConnected && !r.engine.HasNoInput(now) && d.Probe.ID == 0 && len(r.view.slots) > 0 && d.Estimate < r.engine.ReceiverLimit &&
		(d.Pacer.GetBacklog(now) <= maxProbeBacklog || d.isStarved()) && now >= d.upgradeTime.Add(-takeoverUpgradeDelay/2) && d.hasOptionalHeadroom(now, min(d.Estimate.GetBytes(60*time.Millisecond), 10_000)) {
		if probe, isDue := d.Estimator.PollProbe(now, d.getProbeDemand()); isDue {
			d.Probe = transmit.ActiveProbe{Probe: probe}
		}
	}
}

// getForeignReserve returns the limiter's bytes that sharp video, duplicates and probes leave to other nodes.
func (d *downlink) getForeignReserve() int {
	if d.ForeignBitrate == 0 {
		return 0
	}
	return takeoverBytes
}

// hasOptionalHeadroom reports whether the limiter has size bytes for a duplicate or a probe.
func (d *downlink) hasOptionalHeadroom(now eventloop.Time, size int) bool {
	return d.HasHeadroom(now, size, transmit.AudioReserve+d.getForeignReserve())
}

// getQueueTime returns how long a new frame would wait behind those already accepted.
func (d *downlink) getQueueTime(now eventloop.Time) time.Duration {
	return d.GetBacklog(now) + d.Estimate.GetDuration(d.receiver.view.queuedBytes)
}
