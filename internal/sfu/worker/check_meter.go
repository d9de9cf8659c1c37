package worker

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
)

const (
	// A check is late if its response takes lateMargin longer than the client's fastest.
	// A smaller margin notices shorter queues at the node, and also the passes of a busy worker.
	lateMargin = 100 * time.Millisecond
	// baselineDrift is added to that fastest time at each check, so that a longer route ceases to count as a queue.
	baselineDrift = 2 * time.Millisecond
	// maxMeasurementGap is the longest time between two MeasurePaths of one measurement.
	maxMeasurementGap = 500 * time.Millisecond
)

// checkMeter times a session's ICE checks, one at a time. An owner and its standbys send
// the same checks to the same clients, so their counts differ only by their own networks.
type checkMeter struct {
	// endpoint is the source of the latest response.
	endpoint  ice.Endpoint
	id        ice.TransactionID
	isPending bool
	sendTime  eventloop.Time
	// minRoundTrip is 0 before the first response.
	minRoundTrip time.Duration
}

// recordRequest notes a transmission of a check. One that the receiver's bitrate limit has held back is not timed.
func (s *session) recordRequest(destination ice.Endpoint, id ice.TransactionID, isSent bool) {
	meter, now := &s.checkMeter, s.worker.config.Loop.Now()
	if destination != meter.endpoint {
		return
	}
	if meter.isPending && meter.minRoundTrip != 0 && now.Sub(meter.sendTime) > meter.minRoundTrip+lateMargin {
		s.countCheck(true)
	}
	// A check that a nomination or an ICE restart has replaced gets no response, and does not count.
	// The retransmission of a late one is a new trial, or the worst paths would give the fewest.
	if id != meter.id || !meter.isPending {
		meter.id, meter.isPending, meter.sendTime = id, isSent, now
	}
}

func (s *session) recordResponse(source ice.Endpoint, id ice.TransactionID) {
	meter := &s.checkMeter
	meter.endpoint = source
	delivery := &s.worker.totals.Delivery
	if !meter.isPending || id != meter.id {
		// The send time is unknown. A standby counts responses to retransmissions as new, so the owner must too.
		delivery.Acknowledged = s.worker.config.Loop.Now()
		return
	}
	delivery.Acknowledged = max(delivery.Acknowledged, meter.sendTime)
	roundTrip := max(s.worker.config.Loop.Now().Sub(meter.sendTime), 1)
	if meter.minRoundTrip == 0 {
		meter.minRoundTrip, meter.isPending = roundTrip, false
		return
	}
	s.countCheck(roundTrip > meter.minRoundTrip+lateMargin)
	meter.minRoundTrip = min(meter.minRoundTrip, roundTrip)
}

func (s *session) countCheck(isLate bool) {
	s.checkMeter.isPending = false
	s.checkMeter.minRoundTrip += baselineDrift
	s.room.checks.TotalCount++
	if isLate {
		s.room.checks.LateCount++
	}
}

func (r *room) measurePaths() {
	now := r.worker.config.Loop.Now()
	if now.Sub(r.measurementTime) <= maxMeasurementGap {
		r.worker.config.Emit(mediaplane.PathsMeasured{Room: r.key, Checks: r.checks})
	}
	r.checks, r.measurementTime = mediaplane.CheckCounts{}, now
	for _, s := range r.sessions {
		s.agent.ProbePath()
	}
}
