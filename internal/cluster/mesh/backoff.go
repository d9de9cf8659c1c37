package mesh

import (
	"maps"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// maxHandshakeTimeout ends the doubling. A longer one starts fewer handshakes on an overloaded
// host, and notices later that a partition has begun during one.
const maxHandshakeTimeout = 8 * ConnectTimeout

// HandshakeBackoff doubles the timeout of a dial after each TLS handshake that has timed out. That peer's machine
// is reachable, so its process is paused or overloaded, and every abandoned handshake adds to its backlog. Unlike a
// delay between dials, a longer timeout connects as soon as the peer recovers. The zero value is ready for use.
type HandshakeBackoff struct {
	entries map[string]backoffEntry
}

type backoffEntry struct {
	timeout    time.Duration
	expiryTime eventloop.Time
}

// RecordTimeout notes that address has accepted a TCP connection, and not completed the handshake within timeout.
func (b *HandshakeBackoff) RecordTimeout(now eventloop.Time, address string, timeout time.Duration) {
	if b.entries == nil {
		b.entries = map[string]backoffEntry{}
	}
	maps.DeleteFunc(b.entries, func(_ string, entry backoffEntry) bool { return now >= entry.expiryTime })
	b.entries[address] = backoffEntry{min(2*timeout, maxHandshakeTimeout), now.Add(IdleTimeout)}
}

// TakeTimeout returns the timeout of a dial to address that starts now. Only RecordTimeout keeps it above the minimum.
func (b *HandshakeBackoff) TakeTimeout(now eventloop.Time, address string) time.Duration {
	entry, isFound := b.entries[address]
	delete(b.entries, address)
	if !isFound || now >= entry.expiryTime {
		return ConnectTimeout
	}
	return entry.timeout
}
