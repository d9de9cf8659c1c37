package forwarder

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
	// lossReportDelay is how long the report of a loss usually takes.
	lossReportDelay = 200 * time.Millisecond
)

// deliveryMonitor tells a fault of the node's network from its clients' slow links, which each look the same.
// The network works while any one client gets its packets.
type deliveryMonitor struct {
	term beacon.Term
	// losslessTime is the send time of the newest packet that ends a run of minLosslessPackets, and nodeLosslessTime that of any worker.
	losslessTime, nodeLosslessTime eventloop.Time
	// lossTime is when any client last reported a packet that was lost or had queued.
	lossTime eventloop.Time
}

// deliveryRun is one receiver's latest packets that arrived without loss or queue.
type deliveryRun struct {
	packetCount int
	startTime   eventloop.Time
	// speechTime is the capture time of the latest speech that the client has acknowledged after the end of the delivery term.
	speechTime eventloop.Time
}

// ExchangeLosslessTime takes the latest result of any worker of the node, since all of this engine's links may be bad.
// It returns until when one of this engine's receivers has had no loss.
func (e *Engine) ExchangeLosslessTime(nodeTime eventloop.Time) eventloop.Time {
	e.delivery.term.Extend(nodeTime, maxDeliveryGap)
	e.delivery.nodeLosslessTime = nodeTime
	return e.delivery.losslessTime
}

// getTerm returns the period in which the node's network has worked.
func (m *deliveryMonitor) getTerm(now eventloop.Time) beacon.Term {
	if now.Sub(m.lossTime) > maxDeliveryGap {
		m.term.Extend(m.lossTime, maxDeliveryGap)
		m.term.End = max(m.term.End, now.Add(-lossReportDelay))
	}
	return m.term
}

// handleCleanPacket takes a packet of a long enough run. A term that the run starts is dated from its first packet, since a
// receiver of only beacons needs so long for the run that it may rejoin meanwhile, and would then have to do so again.
func (m *deliveryMonitor) handleCleanPacket(run *deliveryRun, sendTime eventloop.Time) {
	if run.packetCount == minCleanPackets && sendTime.Sub(m.term.End) > maxDeliveryGap {
		m.term = beacon.Term{Start: max(run.startTime, m.term.End.Add(maxDeliveryGap)), End: sendTime}
	}
	m.term.Extend(sendTime, maxDeliveryGap)
	if run.packetCount >= minLosslessPackets {
		m.losslessTime = max(m.losslessTime, sendTime)
	}
}

// recordDelivery passes the results of one feedback packet to the engine's deliveryMonitor.
func (d *downlink) recordDelivery(now eventloop.Time, results []bwe.PacketResult) {
	p, run := d.participant, &d.delivery
	monitor := &p.engine.delivery
	// A worker that lacks CPU delays packets itself, and rejoins would add to its load.
	hasQueue := d.estimator.GetQueueDelay() > maxCleanQueueDelay && !p.getShedding().savesPackets
	isCongested := hasQueue || d.estimator.GetEstimate() < minCleanEstimate
	for index := range results {
		result := &results[index]
		if run.packetCount++; run.packetCount == 1 {
			run.startTime = result.SendTime
		}
		if isCongested || !result.IsReceived {
			run.packetCount, monitor.lossTime = 0, now
		} else if run.packetCount >= minCleanPackets {
			monitor.handleCleanPacket(run, result.SendTime)
		}
		if !result.IsReceived || result.SendTime <= monitor.term.End {
			continue
		}
		if record, _ := d.findOriginal(uint16(result.Sequence)); record != nil && record.kind == sentAudio {
			run.speechTime = max(run.speechTime, p.audio.slots[record.slot].getSpeechTime(result.SendTime))
		}
	}
}
