package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// maxRepairTime bounds the uplink's time for the retransmissions of one stream after a collapse. A longer repair
	// would be followed by a keyframe request anyway, and would delay that keyframe.
	maxRepairTime = 250 * time.Millisecond
	// maxVideoPacketSize is that of libwebrtc's packets, in bytes.
	maxVideoPacketSize = 1200
	// minOverflowInterval lets a keyframe be repaired that overflows the link too.
	minOverflowInterval = 2 * time.Second
)

// pollOverflow follows a gap in the stream. It replaces the repair by a keyframe if the uplink has collapsed under the
// stream, because retransmissions precede new frames in a sender's pacer. A screen's keyframe is too large for that.
func (s *VideoStream) pollOverflow(now eventloop.Time) {
	u := s.sender
	if s.track.IsScreen() || !u.steering.isSteered(now) {
		return
	}
	layers := s.track.Layers[s.layer:min(s.layer+len(s.assemblers), allocator.LayerCount)]
	// No packet of the keyframe arrives within a round trip, so the gaps until then belong to the same overflow.
	if elapsed := now.Sub(s.overflowTime); elapsed > u.downlink.Estimator.GetMinRTT() {
		if elapsed < minOverflowInterval || !u.steering.isDraining() || !s.exceedsRepairTime(layers) || s.track.isKeyframeArriving(now) {
			return
		}
		s.overflowTime = now
	}
	s.missing.DiscardBelow(s.sequences.GetHighest())
	for index := range layers {
		layers[index].IsBroken = true
	}
	s.track.HasKeyframeRequest = true
}

// exceedsRepairTime reports whether the stream's layers cost more than the uplink's estimate, and the missing packets
// need it for over maxRepairTime.
func (s *VideoStream) exceedsRepairTime(layers []layer) bool {
	top, estimate := &layers[len(layers)-1], s.sender.steering.estimator.GetEstimate()
	cost := top.Costs[allocator.TemporalCount-1]
	packetSize := min(cost.GetBytes(top.frameInterval), maxVideoPacketSize)
	return cost > estimate && estimate.GetDuration(packetSize*s.missing.GetMissingCount()) > maxRepairTime
}

// discardSupersededRequests takes a packet of a keyframe. On a congested uplink, the repair of earlier frames would
// delay that of the keyframe, which makes them useless.
func (s *VideoStream) discardSupersededRequests(sequence int64) {
	if s.info.IsFirst && s.info.Spatial == 0 && s.sender.steering.isDraining() {
		s.missing.DiscardBelow(sequence)
	}
}
