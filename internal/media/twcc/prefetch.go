package twcc

import (
	"unsafe"

	"github.com/curvato/steadycall/internal/platform/prefetch"
)

// PrefetchNext prefetches the entries of the next count packets.
func (h *History) PrefetchNext(count int) { prefetch.Ring(h.packets, h.next, int64(count)) }

// PrefetchInFlight prefetches the entries that the next feedback is expected to report.
func (h *History) PrefetchInFlight() {
	prefetch.Ring(h.packets, h.flightStart, h.next-h.flightStart)
}

// GetFlightStart returns the unwrapped number of the oldest packet in flight.
func (h *History) GetFlightStart() int64 { return h.flightStart }

// Prefetch prefetches the Recorder's header in stage 0, and its latest entries in stage 1.
func (r *Recorder) Prefetch(stage int) {
	if stage == 0 {
		prefetch.Prefix(r, unsafe.Offsetof(r.arrivalTicks))
	} else {
		prefetch.Ring(r.arrivalTicks[:], r.reportStart, r.end-r.reportStart+1)
	}
}
