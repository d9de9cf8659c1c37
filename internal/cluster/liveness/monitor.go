// Package liveness exchanges the heartbeats between processes, and measures
// their round trips and delays. Its callers decide what each delay means.
package liveness

import (
	"math"
	"time"

	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// TickInterval is the shortest heartbeat interval, and the resolution of
	// failure detection. Halving it saves 12 ms of a mean gap and doubles the heartbeats.
	TickInterval = 50 * time.Millisecond
	// Stalls and round trips under noiseFloor count as 0, so that a timeout in a local network ends on a tick.
	noiseFloor = 10 * time.Millisecond
	// maxShortStall separates the delays of a busy machine, which recur, from failures, which predict nothing.
	maxShortStall = 600 * time.Millisecond
	// stallHalfLife is how fast a process forgets its own stalls, and stallThreshold the sum that marks it as stalling.
	stallHalfLife  = 1500 * time.Millisecond
	stallThreshold = 150 * time.Millisecond
)

// Monitor sends heartbeats to the peers that it watches, and acts as a witness for others.
type Monitor struct {
	// PeerStallTime is when any peer last returned from a short stall.
	PeerStallTime eventloop.Time

	loop       *eventloop.Loop
	network    wire.Network
	peers      sorted.Map[string, *Peer]
	probes     []*witnessProbe
	handleTick func()
	timer      *eventloop.Timer
	nextTick   eventloop.Time
	// stalledTime is the total lateness of ticks.
	stalledTime  time.Duration
	recentStall  decayingDuration
	maxRoundTrip time.Duration
}

// decayingDuration had the given value at updateTime, and falls exponentially.
type decayingDuration struct {
	value      time.Duration
	updateTime eventloop.Time
}

func (d decayingDuration) getValue(now eventloop.Time, halfLife time.Duration) time.Duration {
	return time.Duration(float64(d.value) * math.Exp2(-float64(now.Sub(d.updateTime))/float64(halfLife)))
}

// New returns a Monitor that calls handleTick every TickInterval.
func New(loop *eventloop.Loop, network wire.Network, handleTick func()) *Monitor {
	monitor := &Monitor{loop: loop, network: network, handleTick: handleTick, nextTick: loop.Now().Add(TickInterval)}
	monitor.timer = loop.RunAfter(TickInterval, monitor.runTick)
	return monitor
}

// Watch returns the peer at address, and starts its heartbeats if it is new.
func (m *Monitor) Watch(address string, interval time.Duration, linkID uint64) *Peer {
	peer := m.peers.Get(address)
	if peer == nil {
		peer = &Peer{Address: address, LinkID: linkID, RoundTrip: m.GetResponseTime(address), monitor: m}
		m.peers.Put(address, peer)
		peer.SendHeartbeat()
	}
	peer.Interval = interval
	return peer
}

// Unwatch stops the heartbeats to address.
func (m *Monitor) Unwatch(address string) { m.peers.Delete(address) }

// GetPeer returns the watched peer at address, or nil.
func (m *Monitor) GetPeer(address string) *Peer { return m.peers.Get(address) }

// ListPeers returns the watched peers in address order.
func (m *Monitor) ListPeers() []*Peer { return m.peers.ListValues() }

// GetMaxRoundTrip returns the longest round trip to a peer. A silent one counts too: its zone is as far as before.
func (m *Monitor) GetMaxRoundTrip() time.Duration { return m.maxRoundTrip }

// GetResponseTime returns how long the network takes to bring an answer from the process at address.
// One that is not watched may be as far as any peer, and needs a TCP and a TLS handshake first.
func (m *Monitor) GetResponseTime(address string) time.Duration {
	if peer := m.peers.Get(address); peer != nil {
		return peer.RoundTrip
	}
	return 3 * m.maxRoundTrip
}

// GetRunningTime returns a clock that stops while this process is stalled. A
// timeout measured on it cannot blame a peer for the process's own pause.
func (m *Monitor) GetRunningTime() eventloop.Time {
	return min(m.loop.Now(), m.nextTick).Add(-m.stalledTime)
}

// GetRecentStall returns about how long this process has been kept from running in the last two seconds.
func (m *Monitor) GetRecentStall() time.Duration {
	now := m.loop.Now()
	lateness := min(max(now.Sub(m.nextTick), 0), maxShortStall).Truncate(noiseFloor)
	return m.recentStall.getValue(now, stallHalfLife) + lateness
}

// IsStalling reports whether this process was recently kept from running.
func (m *Monitor) IsStalling() bool { return m.GetRecentStall() > stallThreshold }

// HandleReply takes a HeartbeatReply from address.
func (m *Monitor) HandleReply(address string, reply *wire.HeartbeatReply) {
	m.finishProbes(func(probe *witnessProbe) bool {
		return probe.request.Address == address && reply.SendTime >= probe.sendTime
	}, wire.VerdictAlive)
	if peer := m.peers.Get(address); peer != nil {
		peer.handleReply(reply)
	}
}

// HandleDisconnect takes the failure of the connection to address.
func (m *Monitor) HandleDisconnect(address string) {
	m.finishProbes(func(probe *witnessProbe) bool { return probe.request.Address == address }, wire.VerdictClosed)
	if peer := m.peers.Get(address); peer != nil && !peer.IsClosed {
		peer.WasClosedPromptly = peer.GetDelay() < maxShortStall
		peer.IsClosed, peer.closeTime = true, m.loop.Now()
		peer.SendHeartbeat()
	}
}

func (m *Monitor) runTick() {
	now := m.loop.Now()
	m.stalledTime += now.Sub(m.nextTick)
	m.recentStall = decayingDuration{m.GetRecentStall(), now}
	// On a grid, the heartbeats of a node's peers arrive together and share a wake-up.
	m.nextTick = now.Add(TickInterval / 2).RoundUp(TickInterval)
	m.timer.SetAt(m.nextTick)
	m.maxRoundTrip = 0
	for _, peer := range m.peers.ListValues() {
		interval := peer.Interval
		if peer.GetDelay() > backoffDelay {
			interval = max(interval, backoffInterval)
		}
		if peer.Incarnation != 0 {
			m.maxRoundTrip = max(m.maxRoundTrip, peer.RoundTrip)
		}
		if now.Sub(peer.sendTime) >= interval-TickInterval/2 {
			peer.SendHeartbeat()
		}
	}
	m.handleTick()
}
