package udp

import (
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/latency"
)

// MeasureResidence makes the Runner count, for each datagram, the time from its
// arrival at this host until the kernel has taken everything that its handler sent.
// That includes the socket buffer, the tick and the pass, and excludes what a timer sends later.
func (r *Runner) MeasureResidence(histogram *latency.Histogram) { r.residenceTimes = histogram }

// RecordArrival includes a packet that has just been handled in the residence
// times. The Runner calls it for the datagrams of its own sockets.
func (r *Runner) RecordArrival(arrivalTime eventloop.Time) {
	if r.residenceTimes != nil {
		log := &r.batches.queue.arrivalLog
		log.histogram, log.arrivalTimes = r.residenceTimes, append(log.arrivalTimes, arrivalTime)
	}
}

// arrivalLog lists the packets that one Runner has handled since the last flush.
type arrivalLog struct {
	histogram    *latency.Histogram
	arrivalTimes []eventloop.Time
}

func (l *arrivalLog) recordDeparture() {
	if len(l.arrivalTimes) == 0 {
		return
	}
	now := eventloop.ReadClock()
	for _, arrivalTime := range l.arrivalTimes {
		l.histogram.AddSample(now.Sub(arrivalTime))
	}
	l.arrivalTimes = l.arrivalTimes[:0]
}
