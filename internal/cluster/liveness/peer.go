package liveness

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// latenessHalfLife spans the intervals between the stalls of a contended virtual
	// machine. A longer one keeps a node's failover slow for longer after a single stall.
	latenessHalfLife = 30 * time.Second
	// onLoopLateness is assumed of a node from before an upgrade, whose replies wait behind its other work.
	onLoopLateness = 150 * time.Millisecond
	// The measured round trip falls at once, and rises by at most maxRoundTripStep for each tick with a reply.
	// So it follows a change of route within seconds, and ignores a stall.
	maxRoundTripStep = 2 * noiseFloor
	// A peer that has been silent for backoffDelay gets a heartbeat only every backoffInterval.
	backoffDelay    = time.Second
	backoffInterval = 500 * time.Millisecond
)

// Peer is the state of one watched node.
type Peer struct {
	Address string
	// Interval is the time between heartbeats; the caller may change it.
	Interval time.Duration
	// LinkID is sent in each heartbeat; the caller may change it.
	LinkID uint64
	// Incarnation and Load are from the latest reply, which arrived at ReplyTime
	// and answers the heartbeat of AnsweredTime. All are zero before the first reply.
	Incarnation             uint64
	Load                    wire.Load
	AnsweredTime, ReplyTime eventloop.Time
	// RoundTrip is the time that a reply takes when nothing delays it.
	RoundTrip   time.Duration
	ClockOffset ClockOffset
	// LateTime is when a reply was last over a tick late, as after a retransmission, and
	// StallTime when one was last late enough for a stall. Both are 0 until then.
	LateTime, StallTime eventloop.Time
	// IsClosed means that the connection has failed since the latest reply.
	IsClosed bool
	// WasClosedPromptly means that no silence preceded that failure, as when a process exits.
	WasClosedPromptly bool

	monitor             *Monitor
	sendTime, closeTime eventloop.Time
	lateness            decayingDuration
	// unanswered holds the outstanding heartbeats, oldest first.
	unanswered []heartbeat
}

type heartbeat struct{ sendTime, runningTime eventloop.Time }

// SendHeartbeat sends a heartbeat now, ahead of the interval.
func (p *Peer) SendHeartbeat() {
	p.sendTime = p.monitor.loop.Now()
	if p.GetDelay() > backoffDelay {
		// The oldest and the newest heartbeat describe a long silence.
		p.unanswered = p.unanswered[:1]
	}
	p.unanswered = append(p.unanswered, heartbeat{p.sendTime, p.monitor.GetRunningTime()})
	p.monitor.network.Send(p.Address, &wire.Envelope{Heartbeat: &wire.Heartbeat{SendTime: p.sendTime, LinkID: p.LinkID}})
}

func (p *Peer) handleReply(reply *wire.HeartbeatReply) {
	now, isFirst := p.monitor.loop.Now(), p.Incarnation == 0
	if reply.Incarnation != p.Incarnation {
		p.lateness, p.StallTime, p.ClockOffset = decayingDuration{}, 0, ClockOffset{}
	} else if !p.IsClosed {
		p.recordLateness(reply.IsOffLoop)
	}
	if reply.ReplyTime != 0 {
		p.ClockOffset.addSample(reply.SendTime, reply.ReplyTime, now)
	}
	roundTrip := now.Sub(reply.SendTime).Truncate(noiseFloor)
	switch {
	case isFirst || roundTrip < p.RoundTrip:
		p.RoundTrip = min(roundTrip, maxShortStall)
	case now.Sub(p.ReplyTime) >= TickInterval/2:
		p.RoundTrip = min(roundTrip, p.RoundTrip+maxRoundTripStep, maxShortStall)
	}
	p.Incarnation, p.Load, p.IsClosed = reply.Incarnation, reply.Load, false
	p.AnsweredTime, p.ReplyTime = max(p.AnsweredTime, reply.SendTime), now
	for len(p.unanswered) > 0 && p.unanswered[0].sendTime <= reply.SendTime {
		p.unanswered = p.unanswered[1:]
	}
	// The first round trip includes the handshakes.
	if isFirst && roundTrip > 0 {
		p.SendHeartbeat()
	}
}

func (p *Peer) recordLateness(isOffLoop bool) {
	now := p.monitor.loop.Now()
	// Of the replies that a stall has queued, only the first shows its length.
	lateness := min(p.GetDelay(), now.Sub(p.ReplyTime))
	if lateness > TickInterval+noiseFloor {
		p.LateTime = now
	}
	if lateness > stallThreshold {
		p.StallTime = now
	}
	if lateness > maxShortStall {
		return
	}
	// The stalls of a node in quarantine say nothing about any other.
	if lateness > stallThreshold && p.Load.Quarantine == "" {
		p.monitor.PeerStallTime = now
	}
	if !isOffLoop {
		lateness = max(lateness, onLoopLateness)
	}
	p.lateness = decayingDuration{max(lateness, p.GetLateness()), now}
}

// GetDelay returns the running time for which the reply to the oldest unanswered heartbeat is overdue, or 0.
func (p *Peer) GetDelay() time.Duration {
	if len(p.unanswered) == 0 {
		return 0
	}
	return max(0, p.monitor.GetRunningTime().Sub(p.unanswered[0].runningTime)-p.RoundTrip)
}

// GetSilenceStart returns when that reply is due, or eventloop.Never.
func (p *Peer) GetSilenceStart() eventloop.Time {
	if len(p.unanswered) == 0 {
		return eventloop.Never
	}
	return p.unanswered[0].sendTime.Add(p.RoundTrip)
}

// GetLateness returns the longest delay of a recent reply, discounted by its age.
func (p *Peer) GetLateness() time.Duration {
	return p.lateness.getValue(p.monitor.loop.Now(), latenessHalfLife)
}

// IsDown reports whether the connection has failed or a reply is timeout late.
func (p *Peer) IsDown(timeout time.Duration) bool { return p.IsClosed || p.GetDelay() >= timeout }

// HasExited reports whether the connection was closed while the peer was still replying, as at the end of a process.
// The connection to a peer that hangs or is cut off also closes, but only after seconds of silence.
func (p *Peer) HasExited() bool {
	return p.IsClosed && (p.Incarnation == 0 || p.closeTime.Sub(p.ReplyTime) <= 2*MaxTurnPeriod)
}

// IsUp reports whether the peer has ever replied and is not down.
func (p *Peer) IsUp(timeout time.Duration) bool { return p.Incarnation != 0 && !p.IsDown(timeout) }
