package gateway

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// TCP fills the queue of a slow link, which then drops the audio that shares it. So a backlog
// of data messages is sent below the rate that such a link has shown. Faster links are not paced.
// Nor are the further bytes of a stream that the link can carry, which would fall behind.
const (
	// A link is slow if a backlog drains at under slowByteRate, in bytes a second, and waits for the socket for over minWaitShare of the time.
	slowByteRate = 125_000
	minWaitShare = 0.5
	// A measurement covers at least measurementTime and minBatchCount. A shorter one would take TCP's slow start on a distant link for a slow link.
	measurementTime = time.Second
	minBatchCount   = 3
	// pacedShare of the measured rate is for data. At 0.7, media at its lowest estimate does not fit beside it in 300 kbps.
	pacedShare = 0.5
	// After firstPacingTime the link is measured again, since pacing a link that has recovered builds a backlog that the room's log can drop.
	// Each measurement fills the link's queue for about 2 s, so the period doubles up to pacingTime while the link stays slow.
	firstPacingTime = 4 * time.Second
	pacingTime      = 8 * time.Second
	// maxBacklogPacingTime bounds the sum of one backlog's periods, and so the delay that pacing adds.
	maxBacklogPacingTime = 20 * time.Second
	// A backlog is part of a stream if its messages have arrived at under maxStreamLoad times the link's rate, which allows
	// for bursts. So is one that follows minStreamBytes in excess of minStreamByteRate, since the link may be slow only briefly.
	maxStreamLoad     = 1.25
	minStreamBytes    = 128 << 10
	minStreamByteRate = 8 << 10
	// maxCreditBytes is the largest burst of a stream that is sent without pacing.
	maxCreditBytes = 256 << 10
)

// dataPacer limits the rate of one client's data messages.
type dataPacer struct {
	// byteRate, in bytes a second, applies until endTime.
	byteRate float64
	endTime  eventloop.Time
	// period is the length of the latest pacing, or 0 if the link has since been fast or without a backlog.
	period time.Duration
	// backlogPacingTime is the sum of the periods since the queue was last empty.
	backlogPacingTime time.Duration
	// The room has got offeredBytes since the backlog began at backlogTime. carriedBytes is the excess over minStreamByteRate before that.
	backlogTime  eventloop.Time
	offeredBytes int
	carriedBytes float64
	isStream     bool
	// creditBytes may be sent without pacing. roomBytes is the latest wire.Delivery.RoomDataBytes of the present owner, or 0.
	creditBytes, roomBytes int
	// nextTime is the earliest time of the next part.
	nextTime    eventloop.Time
	measurement drainMeasurement
}

// drainMeasurement sums the batches of a backlog since startTime, which is 0 without a backlog.
type drainMeasurement struct {
	startTime             eventloop.Time
	batchCount, byteCount int
	// waitTime is the time for which the batches waited for the socket, and longestWait that of one.
	waitTime, longestWait time.Duration
}

// handleArrival takes the size and the RoomDataBytes of a delivery.
func (p *dataPacer) handleArrival(payloadBytes, roomBytes int) {
	byteCount := payloadBytes
	if p.roomBytes != 0 {
		byteCount = max(0, roomBytes-p.roomBytes)
	}
	p.roomBytes, p.offeredBytes = roomBytes, p.offeredBytes+byteCount
	if p.isStream {
		p.creditBytes = min(p.creditBytes+byteCount, maxCreditBytes)
	}
}

// takeCredit returns how many bytes of the text of part need no pacing.
func (p *dataPacer) takeCredit(part dataPart) int {
	byteCount := min(p.creditBytes, part.payloadBytes)
	p.creditBytes -= byteCount
	return byteCount * len(part.text) / part.payloadBytes
}

// handleSend charges a part of byteCount bytes.
func (p *dataPacer) handleSend(now eventloop.Time, byteCount int) {
	if now < p.endTime {
		p.nextTime = now.Add(time.Duration(float64(byteCount) / p.byteRate * float64(time.Second)))
	}
}

// handleEmptyQueue ends a backlog, unless its pacing still applies.
func (p *dataPacer) handleEmptyQueue(now eventloop.Time) {
	if now >= p.endTime {
		p.period, p.backlogPacingTime, p.creditBytes, p.isStream = 0, 0, 0, false
		excessBytes := float64(p.offeredBytes) - minStreamByteRate*now.Sub(cmp.Or(p.backlogTime, now)).Seconds()
		p.carriedBytes, p.backlogTime, p.offeredBytes = min(max(p.carriedBytes+excessBytes, 0), 2*minStreamBytes), now, 0
	}
}

// handleDrain measures the link by a batch of byteCount bytes that has waited for the socket for waitTime.
func (p *dataPacer) handleDrain(now eventloop.Time, byteCount int, waitTime time.Duration, hasBacklog bool) {
	m := &p.measurement
	if m.startTime != 0 && hasBacklog {
		m.batchCount, m.byteCount, m.waitTime, m.longestWait = m.batchCount+1, m.byteCount+byteCount, m.waitTime+waitTime, max(m.longestWait, waitTime)
		elapsed := now.Sub(m.startTime)
		if elapsed < measurementTime || m.batchCount < minBatchCount {
			return
		}
		// Paced batches show the pacer's rate and not the link's.
		if m.startTime >= p.endTime && float64(m.byteCount) < slowByteRate*m.waitTime.Seconds() && m.waitTime.Seconds() > minWaitShare*elapsed.Seconds() {
			// One long wait may be an outage of a fast link, or the kernel may take several batches at once. Later batches decide.
			if float64(m.byteCount) >= slowByteRate*(m.waitTime-m.longestWait).Seconds() {
				return
			}
			p.period = min(max(2*p.period, firstPacingTime), pacingTime, maxBacklogPacingTime-p.backlogPacingTime)
			p.backlogPacingTime += p.period
			p.byteRate, p.endTime = pacedShare*float64(m.byteCount)/elapsed.Seconds(), now.Add(p.period)
			load := float64(p.offeredBytes) / now.Sub(p.backlogTime).Seconds() * pacedShare / p.byteRate
			p.isStream = p.isStream || load < maxStreamLoad || p.carriedBytes >= minStreamBytes
		}
	}
	if m.startTime >= p.endTime {
		p.period = 0
	}
	// The first batch of a backlog also fills the buffers of the path, so it measures nothing.
	if *m = (drainMeasurement{}); hasBacklog {
		m.startTime = now
	}
}
