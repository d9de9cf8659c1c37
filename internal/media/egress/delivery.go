package egress

import (
	"time"

	"github.com/curvato/steadycall/internal/media/beacon"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// A run of minCleanPackets delivered packets is common at 8% loss, and rare at 25%.
	minCleanPackets = 16
	// A run of minLosslessPackets counts for every worker of the node. At 25% loss it does not occur even among them all.
	minLosslessPackets = 64
	// A packet that has queued for longer than maxCleanQueueDelay ends the run.
	maxCleanQueueDelay = 80 * time.Millisecond
	// So does an estimate under minCleanEstimate, at which even a failed network may deliver every packet.
	minCleanEstimate = 200 * bwe.Kbps
	// maxDeliveryGap exceeds two intervals of one client's feedback.
	maxDeliveryGap = 600 * time.Millisecond
	// feedbackDelay is how long the report of a loss usually takes.
	feedbackDelay = 200 * time.Millisecond
)

// DeliveryTimes says until when packets have reached any of a set of clients. Each time is 0 until its first event.
type DeliveryTimes struct {
	// Acknowledged is the send time of the newest packet that has arrived.
	Acknowledged eventloop.Time
	// Lossless is that of the newest packet that ends a run of minLosslessPackets.
	Lossless eventloop.Time
}

// Merge returns the times of both sets of clients.
func (t DeliveryTimes) Merge(other DeliveryTimes) DeliveryTimes {
	return DeliveryTimes{max(t.Acknowledged, other.Acknowledged), max(t.Lossless, other.Lossless)}
}

// deliveryMonitor tells a fault of the node's network from its clients' slow links, which each look the same.
// The network works while any one client gets its packets.
type deliveryMonitor struct {
	term  beacon.Term
	times DeliveryTimes
	// lossTime is when any client last reported a packet that was lost or had queued.
	lossTime eventloop.Time
}

// GetDeliveryTimes returns those of this engine's receivers.
func (e *Engine) GetDeliveryTimes() DeliveryTimes { return e.delivery.times }

// ExtendDeliveryTerm takes DeliveryTimes.Lossless of the whole node, since all of this engine's links may be bad.
func (e *Engine) ExtendDeliveryTerm(losslessTime eventloop.Time) {
	e.delivery.term.Extend(losslessTime, maxDeliveryGap)
}

// GetDeliveryTerm returns the period in which the node's network has worked.
func (e *Engine) GetDeliveryTerm(now eventloop.Time) beacon.Term {
	if now.Sub(e.delivery.lossTime) > maxDeliveryGap {
		e.delivery.term.Extend(e.delivery.lossTime, maxDeliveryGap)
		e.delivery.term.End = max(e.delivery.term.End, now.Add(-feedbackDelay))
	}
	return e.delivery.term
}

// extendDeliveryTerm takes a packet of a clean run. A term that the run starts is dated from its first packet, since a
// receiver of only beacons needs so long for the run that it may rejoin meanwhile, and would then have to do so again.
func (d *downlink) extendDeliveryTerm(sendTime eventloop.Time) {
	term := &d.receiver.engine.delivery.term
	if d.cleanPacketCount == minCleanPackets && sendTime.Sub(term.End) > maxDeliveryGap {
		*term = beacon.Term{Start: max(d.cleanStartTime, term.End.Add(maxDeliveryGap)), End: sendTime}
	}
	term.Extend(sendTime, maxDeliveryGap)
}

// recordDelivery passes the results of one feedback packet to the engine's deliveryMonitor.
func (d *downlink) recordDelivery(now eventloop.Time, results []bwe.PacketResult) {
	monitor := &d.receiver.engine.delivery
	// A worker that lacks CPU delays packets itself, and rejoins would add to its load.
	hasQueue := d.estimator.GetQueueDelay() > maxCleanQueueDelay && !d.receiver.Shedding.SavesPackets
	isCongested := hasQueue || d.estimator.GetEstimate() < minCleanEstimate
	for index := range results {
		result := &results[index]
		d.cleanPacketCount++
		if d.cleanPacketCount == 1 {
			d.cleanStartTime = result.SendTime
		}
		if isCongested || !result.IsReceived {
			d.cleanPacketCount, monitor.lossTime = 0, now
		} else if d.cleanPacketCount >= minCleanPackets {
			d.extendDeliveryTerm(result.SendTime)
		}
		if !result.IsReceived {
			continue
		}
		monitor.times.Acknowledged = max(monitor.times.Acknowledged, result.SendTime)
		if d.cleanPacketCount >= minLosslessPackets {
			monitor.times.Lossless = max(monitor.times.Lossless, result.SendTime)
		}
		if result.SendTime > monitor.term.End {
			d.recordDeliveredSpeech(result)
		}
	}
}

func (d *downlink) recordDeliveredSpeech(result *bwe.PacketResult) {
	if record, _ := d.findOriginal(uint16(result.Sequence)); record != nil && record.kind == sentAudio {
		speechTime := d.receiver.audio.slots[record.slot].getSpeechTime(result.SendTime)
		d.deliveredSpeechTime = max(d.deliveredSpeechTime, speechTime)
	}
}
