package placement

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// steadyPeriod is the shortest time that a CapacityHistory covers, and half of the longest. A longer one keeps
// optional work from a node for longer after one peak of its CPU use.
const steadyPeriod = time.Minute

// CapacityHistory is a windowed minimum of a node's measured capacity. The zero value is empty.
type CapacityHistory struct {
	previous, current int
	periodEndTime     eventloop.Time
}

// AddSample takes the capacity at now.
func (h *CapacityHistory) AddSample(now eventloop.Time, capacity int) {
	switch {
	case h.periodEndTime == 0:
		*h = CapacityHistory{capacity, capacity, now.Add(steadyPeriod)}
	case now >= h.periodEndTime:
		*h = CapacityHistory{h.current, capacity, now.Add(steadyPeriod)}
	default:
		h.current = min(h.current, capacity)
	}
}

// GetRecentShortfall returns how far the capacity has recently been below capacity.
func (h *CapacityHistory) GetRecentShortfall(capacity int) int {
	if h.periodEndTime == 0 {
		return 0
	}
	return max(0, capacity-min(h.previous, h.current))
}
