package replication

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Replication shares a peer's connection with the heartbeats, so the bytes that wait in that connection are bounded.

const (
	// maxQueueDelay is the target for the wait of a heartbeat behind replication.
	maxQueueDelay = 50 * time.Millisecond
	// minWindowBytes delays a heartbeat by about 250 ms at 1 Mbps. A smaller value costs a snapshot more round trips.
	minWindowBytes = 32 << 10
	// maxWindowBytes bounds that delay when a connection slows down, and the work of one pass of the loop.
	maxWindowBytes = 256 << 10
	// minPageBytes is what a link may send in its turn, however little of the window is free.
	minPageBytes = 8 << 10
	// maxWindowGrowth is the largest factor by which the window grows in one round trip.
	maxWindowGrowth = 4
	// windowIdleTimeout without a reply ends the validity of a measured rate.
	windowIdleTimeout = 2 * time.Second
)

// sendWindow limits the unacknowledged replication to one peer, over all rooms. Links that find it full take turns.
type sendWindow struct {
	config  *Config
	address string
	// sentBytes is the total so far. The latest probe has followed probedBytes of it, and ackedBytes have arrived.
	sentBytes, probedBytes, ackedBytes int
	sizeBytes                          int
	// ackTime is that of the latest reply. No byte beyond ackedBytes can have arrived long before flightTime.
	ackTime, flightTime eventloop.Time
	waiting             []*Link
}

func (s *Peers) getWindow(address string) *sendWindow {
	window := s.windows.Get(address)
	if window == nil {
		window = &sendWindow{config: &s.config, address: address, sizeBytes: minWindowBytes}
		s.windows.Put(address, window)
	}
	return window
}

// maintainWindows replaces the probes that a failed connection has lost, and deletes the windows of former standbys.
func (s *Peers) maintainWindows() {
	s.windows.DeleteFunc(func(window *sendWindow) bool {
		window.waiting = slices.DeleteFunc(window.waiting, func(link *Link) bool { return !link.isWaiting })
		if len(window.waiting) > 0 {
			window.sendProbe()
		}
		return len(window.waiting) == 0 && s.config.Monitor.GetPeer(window.address) == nil
	})
}

// HandleWindowReply takes the answer of the peer at address to probe, and continues the links that have waited for it.
func (s *Peers) HandleWindowReply(address string, probe *wire.WindowProbe) {
	w, peer, now := s.windows.Get(address), s.config.Monitor.GetPeer(address), s.config.Loop.Now()
	if w == nil || peer == nil {
		return
	}
	// By Little's law, the bytes in flight divided by their latency are the connection's rate.
	factor := min(float64(peer.RoundTrip+maxQueueDelay)/float64(max(now.Sub(probe.FlightTime), 1)), maxWindowGrowth)
	size := int(factor * float64(probe.InFlightBytes))
	if factor >= 1 {
		// The probe may have followed less than a window.
		size = max(size, w.sizeBytes*15/16)
	}
	w.sizeBytes, w.ackTime, w.flightTime = min(max(size, minWindowBytes), maxWindowBytes), now, now
	w.ackedBytes = min(max(w.ackedBytes, probe.SentBytes), w.sentBytes)
	w.runWaiting()
}

func (w *sendWindow) getFreeBytes() int {
	if w.config.Loop.Now().Sub(w.ackTime) > windowIdleTimeout {
		w.sizeBytes = minWindowBytes
	}
	return w.sizeBytes - (w.sentBytes - w.ackedBytes)
}

// isOpen reports whether a link may send without waiting for a turn.
func (w *sendWindow) isOpen() bool { return len(w.waiting) == 0 && w.getFreeBytes() > 0 }

func (w *sendWindow) getPageBytes() int { return max(w.getFreeBytes(), minPageBytes) }

func (w *sendWindow) addWaiting(link *Link) {
	if !link.isWaiting {
		link.isWaiting, w.waiting = true, append(w.waiting, link)
	}
}

func (w *sendWindow) runWaiting() {
	for len(w.waiting) > 0 && w.getFreeBytes() > 0 {
		link := w.waiting[0]
		if w.waiting[0], w.waiting = nil, w.waiting[1:]; link.isWaiting {
			link.isWaiting = false
			link.sendPage(w.getPageBytes())
		}
	}
}

// recordSent follows a message with byteCount of content. A full window always has a probe behind most of it.
func (w *sendWindow) recordSent(byteCount int) {
	if w.sentBytes += byteCount; w.sentBytes-w.probedBytes >= minWindowBytes/2 {
		w.sendProbe()
	}
}

func (w *sendWindow) sendProbe() {
	if w.probedBytes == w.ackedBytes {
		w.flightTime = w.config.Loop.Now()
	}
	w.probedBytes = w.sentBytes
	w.config.Network.Send(w.address, &wire.Envelope{WindowProbe: &wire.WindowProbe{
		FlightTime: w.flightTime, SentBytes: w.sentBytes, InFlightBytes: w.sentBytes - w.ackedBytes,
	}})
}
