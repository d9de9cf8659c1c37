package liveness

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// maxContactDelay is three ticks below the time after which an owner continues without a silent standby,
// so the standby notices each such interruption. A lower one counts more stalls of a busy machine.
const maxContactDelay = 450 * time.Millisecond

// contactHistory records when this process may have missed messages of its peers.
type contactHistory struct {
	// interruptionTime is that of the latest silence, stall, or reconnection to a process that had kept running.
	interruptionTime eventloop.Time
	// closures has the latest closed connection, and then the latest of any other peer.
	closures [2]closure
}

type closure struct {
	address string
	time    eventloop.Time
}

// HasLostContact reports whether any peer has been out of contact since startTime, other than by an exit of the one at exitAddress.
func (m *Monitor) HasLostContact(startTime eventloop.Time, exitAddress string) bool {
	latest := m.contact.closures[0]
	if latest.address == exitAddress {
		latest = m.contact.closures[1]
	}
	latestTime := max(m.contact.interruptionTime, latest.time)
	return latestTime != 0 && latestTime >= startTime
}

func (h *contactHistory) recordDelay(now eventloop.Time, delay time.Duration) {
	if delay >= maxContactDelay {
		h.interruptionTime = now
	}
}

func (h *contactHistory) recordPeer(now eventloop.Time, peer *Peer) {
	if !peer.IsClosed {
		h.recordDelay(now, peer.GetDelay())
		return
	}
	if peer.Address != h.closures[0].address {
		h.closures[1] = h.closures[0]
	}
	h.closures[0] = closure{peer.Address, now}
}
