package liveness

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// roundTripResolution makes the round trip of a local network 0.
	roundTripResolution = 10 * time.Millisecond
	// roundTripLimit allows for zones 250 ms apart. A later reply counts as delayed, however long that lasts.
	roundTripLimit = 300 * time.Millisecond
	// The round trip is the least sample of the last one or two roundTripPeriod. A longer
	// period follows a change of route later, and a shorter one takes a backlog for distance.
	roundTripPeriod = 2 * time.Second
	// connectionRoundTrips is the time to the first reply on a new connection: TCP, TLS and the request.
	connectionRoundTrips = 3
)

// roundTripFilter is a windowed minimum.
type roundTripFilter struct {
	previous, current time.Duration
	periodEndTime     eventloop.Time
	// isSettled means that the samples span a whole period, so that they exclude the handshakes.
	isSettled bool
}

// addSample returns the new minimum.
func (f *roundTripFilter) addSample(now eventloop.Time, sample time.Duration) time.Duration {
	sample = min(sample.Truncate(roundTripResolution), roundTripLimit)
	switch {
	case f.periodEndTime == 0:
		*f = roundTripFilter{previous: sample, current: sample, periodEndTime: now.Add(roundTripPeriod)}
	case now >= f.periodEndTime:
		*f = roundTripFilter{previous: f.current, current: sample, periodEndTime: now.Add(roundTripPeriod), isSettled: true}
	default:
		f.current = min(f.current, sample)
	}
	return min(f.previous, f.current)
}

func (p *Peer) measureRoundTrip(reply *wire.HeartbeatReply) {
	index := slices.IndexFunc(p.unanswered, func(sent heartbeat) bool { return sent.sendTime == reply.SendTime })
	if index < 0 {
		return
	}
	sample := p.monitor.GetRunningTime().Sub(p.unanswered[index].runningTime)
	// A first reply has waited for a connection, and that of a stalling peer for its CPU.
	if p.AnsweredTime == 0 || reply.Load.IsStalling {
		sample = min(sample, p.RoundTrip)
	}
	p.RoundTrip = p.roundTrips.addSample(p.monitor.loop.Now(), sample)
}

// GetMaxRoundTrip returns the round trip to the most distant peer. It is 0 on a local network.
func (m *Monitor) GetMaxRoundTrip() time.Duration { return m.maxRoundTrip }

// updateMaxRoundTrip keeps the previous value while no peer has a measurement.
func (m *Monitor) updateMaxRoundTrip() {
	var longest time.Duration
	hasMeasurement := false
	for _, peer := range m.peers.ListValues() {
		if peer.roundTrips.isSettled {
			longest, hasMeasurement = max(longest, peer.RoundTrip), true
		}
	}
	if hasMeasurement {
		m.maxRoundTrip = longest
	}
}

// GetRoundTrip returns the time that a reply from address takes. That includes a new connection unless it is a peer that has replied.
func (m *Monitor) GetRoundTrip(address string) time.Duration {
	if peer := m.peers.Get(address); peer != nil {
		return peer.RoundTrip
	}
	return connectionRoundTrips * m.maxRoundTrip
}

// GetContactTime returns when the latest reply was due, or 0 before the first. Only a request after that can have followed the peer's failure.
func (p *Peer) GetContactTime() eventloop.Time {
	if p.AnsweredTime == 0 {
		return 0
	}
	return p.AnsweredTime.Add(p.RoundTrip)
}
