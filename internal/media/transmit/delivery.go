package transmit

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

// DeliveryMonitor tells a fault of the node's network from its clients' slow links, which each look the same.
// The network works while any one client gets its packets.
type DeliveryMonitor struct {
	term beacon.Term
	// losslessTime is the send time of the newest packet that ends a run of minLosslessPackets, and nodeLosslessTime that of any worker.
	losslessTime, nodeLosslessTime eventloop.Time
	// lossTime is when any client last reported a packet that was lost or had queued.
	lossTime eventloop.Time
}

// DeliveryRun is one receiver's latest packets that arrived without loss or queue.
type DeliveryRun struct {
	packetCount int
	startTime   eventloop.Time
}

// GetTerm returns the period in which the node's network has worked.
func (m *DeliveryMonitor) GetTerm(now eventloop.Time) beacon.Term {
	if now.Sub(m.lossTime) > maxDeliveryGap {
		m.term.Extend(m.lossTime, maxDeliveryGap)
		m.term.End = max(m.term.End, now.Add(-lossReportDelay))
	}
	return m.term
}

// handleCleanPacket takes a packet of a long enough run. A term that the run starts is dated from its first packet, since a
// receiver of only beacons needs so long for the run that it may rejoin meanwhile, and would then have to do so again.
func (m *DeliveryMonitor) handleCleanPacket(run *DeliveryRun, sendTime eventloop.Time) {
	if run.packetCount == minCleanPackets && sendTime.Sub(m.term.End) > maxDeliveryGap {
		m.term = beacon.Term{Start: max(run.startTime, m.term.End.Add(maxDeliveryGap)), End: sendTime}
	}
	m.term.Extend(sendTime, maxDeliveryGap)
	if run.packetCount >= minLosslessPackets {
		m.losslessTime = max(m.losslessTime, sendTime)
	}
}

// ExchangeLosslessTime takes the latest result of any worker of the node, since all of this worker's links may be bad.
// It returns until when one of this worker's receivers has had no loss.
func (m *DeliveryMonitor) ExchangeLosslessTime(nodeTime eventloop.Time) eventloop.Time {
	m.term.Extend(nodeTime, maxDeliveryGap)
	m.nodeLosslessTime = nodeTime
	return m.losslessTime
}

// IsNodeLossless reports whether some client of the node has just had a long run without loss.
func (m *DeliveryMonitor) IsNodeLossless(now eventloop.Time) bool {
	return now.Sub(m.nodeLosslessTime) < maxDeliveryGap
}

// RecordResult takes the outcome of one packet of run. It reports whether the packet has arrived, and was sent after
// the end of the term.
func (m *DeliveryMonitor) RecordResult(now eventloop.Time, run *DeliveryRun, result *bwe.PacketResult, isCongested bool) bool {
	if run.packetCount++; run.packetCount == 1 {
		run.startTime = result.SendTime
	}
	if isCongested || !result.IsReceived {
		run.packetCount, m.lossTime = 0, now
	} else if run.packetCount >= minCleanPackets {
		m.handleCleanPacket(run, result.SendTime)
	}
	return result.IsReceived && result.SendTime > m.term.End
}

// HasQueue reports whether the link's queue exceeds maxCleanQueueDelay.
func (l *Link) HasQueue() bool { return l.Estimator.GetQueueDelay() > maxCleanQueueDelay }

// IsCongested reports whether the link's deliveries are no evidence that the node's network works.
func (l *Link) IsCongested() bool {
	// A worker that lacks CPU delays packets itself, and rejoins would add to its load.
	return l.HasQueue() && !l.client.GetShedding().SavesPackets || l.Estimator.GetEstimate() < minCleanEstimate
}
