// Package liveness measures, with heartbeats, whether forwarding nodes respond.
// It reports delays; its callers decide what each delay means.
package liveness

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// TickInterval is the shortest heartbeat interval, and the resolution of
	// failure detection. Halving it saves 12 ms of a mean gap and doubles the heartbeats.
	TickInterval = 50 * time.Millisecond
	// A reply that takes slowDelay marks its sender as slow, for slowMemory.
	slowDelay  = 100 * time.Millisecond
	slowMemory = 3 * time.Second
	// A peer that has been silent for backoffDelay gets a heartbeat only every backoffInterval.
	backoffDelay    = time.Second
	backoffInterval = 500 * time.Millisecond
	// maxExitDelay exceeds the interval between a node's heartbeats, and is below the timeouts of its connections.
	maxExitDelay = 1500 * time.Millisecond
)

// Monitor sends heartbeats to the peers that it watches, and acts as a witness for others.
type Monitor struct {
	// IsSaturated and Region are sent in each heartbeat.
	IsSaturated bool
	Region      string
	// Responder follows the ticks. A node also reports the probes of its workers to it.
	Responder Responder

	loop    *eventloop.Loop
	network wire.Network
	peers   sorted.Map[string, *Peer]
	// probes is by the address that is probed.
	probes     map[string][]*witnessProbe
	handleTick func()
	timer      *eventloop.Timer
	nextTick   eventloop.Time
	// stalledTime is the total lateness of ticks.
	stalledTime  time.Duration
	maxRoundTrip time.Duration
	stallHistory
	// exits is by address, and exitIncarnation is set by AnnounceExit.
	exits           map[string]announcedExit
	exitIncarnation uint64
}

// Peer is the state of one watched node.
type Peer struct {
	Address string
	// Interval is the time between heartbeats; the caller may change it.
	Interval time.Duration
	// LinkID is sent in each heartbeat; the caller may change it.
	LinkID uint64
	// DataShare is sent in each heartbeat; the caller may change it.
	DataShare wire.DataShare
	// RelayProbe, if the caller sets it, accompanies the next heartbeat.
	RelayProbe *wire.RelayProbe
	// Incarnation and Load are from the latest reply, whose heartbeat was sent at
	// AnsweredTime. All are zero before the first reply.
	Incarnation  uint64
	Load         wire.Load
	AnsweredTime eventloop.Time
	// RoundTrip is the time that a reply takes when nothing delays it. Before the first reply it is an estimate that includes a new connection.
	RoundTrip time.Duration
	// ReplyDelay is how much longer than RoundTrip the latest reply has taken.
	ReplyDelay time.Duration
	// InputTime is when any message last arrived from the peer. The caller sets it.
	InputTime eventloop.Time
	// IsClosed means that the connection has failed since the latest reply.
	IsClosed bool

	monitor             *Monitor
	sendTime, closeTime eventloop.Time
	slowUntil           eventloop.Time
	roundTrips          roundTripFilter
	// unanswered holds the outstanding heartbeats, oldest first.
	unanswered []heartbeat
	// progress is the instant of the latest RecordProgress.
	progress heartbeat
}

type heartbeat struct {
	sendTime    eventloop.Time
	runningTime eventloop.RunningTime
}

// New returns a Monitor that calls handleTick every TickInterval.
func New(loop *eventloop.Loop, network wire.Network, handleTick func()) *Monitor {
	monitor := &Monitor{loop: loop, network: network, handleTick: handleTick, nextTick: loop.Now().Add(TickInterval)}
	monitor.exits, monitor.probes = map[string]announcedExit{}, map[string][]*witnessProbe{}
	monitor.Responder.setTickTime(monitor.nextTick)
	monitor.timer = loop.RunAfter(TickInterval, monitor.runTick)
	return monitor
}

// Watch returns the peer at address, and starts its heartbeats if it is new.
func (m *Monitor) Watch(address string, interval time.Duration, linkID uint64) *Peer {
	peer := m.peers.Get(address)
	if peer == nil {
		peer = &Peer{Address: address, Interval: interval, LinkID: linkID, RoundTrip: m.GetRoundTrip(address), monitor: m}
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

// GetRunningTime returns a clock that stops while this process is stalled. A
// timeout measured on it cannot blame a peer for the process's own pause.
func (m *Monitor) GetRunningTime() eventloop.RunningTime {
	return eventloop.RunningTime(min(m.loop.Now(), m.nextTick).Add(-m.stalledTime))
}

// HandleReply takes a HeartbeatReply from address.
func (m *Monitor) HandleReply(address string, reply *wire.HeartbeatReply) {
	m.RecordIncarnation(address, reply.Incarnation)
	m.finishAnsweredProbes(address, reply.SendTime)
	peer := m.peers.Get(address)
	if peer == nil {
		return
	}
	peer.recordDelay()
	peer.ReplyDelay = peer.GetDelay()
	peer.measureRoundTrip(reply)
	peer.Incarnation, peer.Load, peer.AnsweredTime, peer.IsClosed = reply.Incarnation, reply.Load, reply.SendTime, false
	peer.removeAnswered(reply.SendTime)
}

// HandleInterimReply ends the delay of the node at address. Its AnsweredTime waits for the HeartbeatReply.
func (m *Monitor) HandleInterimReply(address string, reply *wire.InterimReply) {
	m.finishAnsweredProbes(address, reply.SendTime)
	peer := m.peers.Get(address)
	if peer == nil || peer.IsClosed {
		return
	}
	peer.recordDelay()
	// The node's own report waits behind its backlog.
	peer.Load.IsStalling = peer.Load.IsStalling || time.Duration(reply.LagMillis)*time.Millisecond > stallThreshold
	peer.removeAnswered(reply.SendTime)
}

func (p *Peer) recordDelay() {
	if delay := p.GetDelay(); delay >= slowDelay && delay < backoffDelay && !p.IsClosed {
		p.slowUntil = p.monitor.loop.Now().Add(slowMemory)
	}
}

func (p *Peer) removeAnswered(sendTime eventloop.Time) {
	for len(p.unanswered) > 0 && p.unanswered[0].sendTime <= sendTime {
		p.unanswered = p.unanswered[1:]
	}
}

// HandleDisconnect takes the failure of the connection to address.
func (m *Monitor) HandleDisconnect(address string) {
	m.finishProbes(address, func(*witnessProbe) bool { return true }, wire.VerdictClosed)
	if peer := m.peers.Get(address); peer != nil && !peer.IsClosed {
		peer.IsClosed, peer.closeTime = true, m.loop.Now()
		peer.SendHeartbeat()
	}
}

func (m *Monitor) runTick() {
	now := m.loop.Now()
	lateness := now.Sub(m.nextTick)
	m.stalledTime += lateness
	m.recordLateness(lateness)
	// On a grid, the heartbeats of a node's peers arrive together and share a wake-up.
	m.nextTick = now.Add(TickInterval / 2).RoundUp(TickInterval)
	m.timer.SetAt(m.nextTick)
	m.Responder.setTickTime(m.nextTick)
	for _, peer := range m.peers.ListValues() {
		interval := peer.Interval
		if peer.GetDelay() > backoffDelay {
			interval = max(interval, backoffInterval)
		}
		if now.Sub(peer.sendTime) >= interval-TickInterval/2 {
			peer.SendHeartbeat()
		}
	}
	m.updateMaxRoundTrip()
	m.handleTick()
}

// SendHeartbeat sends a heartbeat now, ahead of the interval.
func (p *Peer) SendHeartbeat() {
	p.sendTime = p.monitor.loop.Now()
	sent := heartbeat{p.sendTime, p.monitor.GetRunningTime()}
	if p.GetDelay() > backoffDelay {
		// The oldest and the newest heartbeat describe a long silence.
		p.unanswered = p.unanswered[:1]
	}
	p.unanswered = append(p.unanswered, sent)
	p.monitor.network.Send(p.Address, &wire.Envelope{Heartbeat: &wire.Heartbeat{
		SendTime: p.sendTime, LinkID: p.LinkID, DataShare: p.DataShare, IsSaturated: p.monitor.IsSaturated,
		ExitIncarnation: p.monitor.exitIncarnation, Region: p.monitor.Region,
	}, RelayProbe: p.RelayProbe})
	p.RelayProbe = nil
}

// GetDelay returns the running time for which the reply to the oldest unanswered heartbeat has been overdue, or 0.
func (p *Peer) GetDelay() time.Duration {
	if len(p.unanswered) == 0 {
		return 0
	}
	now := p.monitor.GetRunningTime()
	return max(0, min(now.Sub(p.unanswered[0].runningTime)-p.RoundTrip, now.Sub(p.progress.runningTime)))
}

// RecordProgress takes a piece of a long message, behind which the peer's replies wait. None of them is due before now.
func (p *Peer) RecordProgress() {
	p.progress = heartbeat{p.monitor.loop.Now(), p.monitor.GetRunningTime()}
}

// GetSilenceStart returns when the reply to the oldest unanswered heartbeat is due, or eventloop.Never.
func (p *Peer) GetSilenceStart() eventloop.Time {
	if len(p.unanswered) == 0 {
		return eventloop.Never
	}
	return max(p.unanswered[0].sendTime.Add(p.RoundTrip), p.progress.sendTime)
}

// IsSlow reports whether a recent reply was late, as those of a loaded node are.
func (p *Peer) IsSlow() bool { return p.monitor.loop.Now() < p.slowUntil }

// IsDown reports whether the connection has failed or a reply is timeout late.
func (p *Peer) IsDown(timeout time.Duration) bool { return p.IsClosed || p.GetDelay() >= timeout }

// HasFailed is IsDown for a caller that would replace the peer. It waits longer while this process is starved too.
func (p *Peer) HasFailed(timeout time.Duration) bool {
	return p.IsDown(timeout) && p.IsDown(timeout+p.monitor.GetStarvationDelay())
}

// HasExited reports whether the connection has closed sooner than a silence would have closed it.
func (p *Peer) HasExited() bool {
	return p.IsClosed && p.closeTime.Sub(p.GetContactTime()) < maxExitDelay
}

// IsUp reports whether the peer has ever replied and is not down.
func (p *Peer) IsUp(timeout time.Duration) bool { return p.Incarnation != 0 && !p.IsDown(timeout) }
