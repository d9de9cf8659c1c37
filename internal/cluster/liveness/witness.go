package liveness

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// WitnessTimeout is how long a witness waits for a reply. It runs inside the
// requester's own timeout, so up to that length it adds nothing to a gap.
const WitnessTimeout = 140 * time.Millisecond

// witnessProbe is a heartbeat sent on behalf of a WitnessRequest.
type witnessProbe struct {
	requester string
	request   wire.WitnessRequest
	sendTime  eventloop.Time
	timer     *eventloop.Timer
}

// HandleWitnessRequest probes the node that request names, and replies to requester.
func (m *Monitor) HandleWitnessRequest(requester string, request *wire.WitnessRequest) {
	probe := &witnessProbe{requester: requester, request: *request, sendTime: m.loop.Now()}
	switch peer := m.peers.Get(request.Address); {
	case peer == nil:
		// The handshakes of many witnesses would turn a busy node's short delay into a long one.
		m.sendVerdict(probe, wire.VerdictUnknown)
	case peer.IsClosed && m.loop.Now().Sub(peer.closeTime) < TickInterval+m.maxRoundTrip:
		// Both ends have just lost their connection. A new dial would only be refused, one redial interval later.
		m.sendVerdict(probe, wire.VerdictClosed)
	default:
		peer.SendHeartbeat()
		// An earlier heartbeat that is still unanswered saves a distant witness the wait for a further round trip.
		probe.timer = m.loop.RunAfter(max(0, WitnessTimeout-peer.GetDelay()), func() { m.checkProbe(probe, peer) })
		m.probes = append(m.probes, probe)
	}
}

func (m *Monitor) checkProbe(probe *witnessProbe, peer *Peer) {
	if remaining := WitnessTimeout + m.GetRecentStall() - peer.GetDelay(); remaining >= noiseFloor {
		probe.timer.SetAfter(remaining)
		return
	}
	m.finishProbes(func(other *witnessProbe) bool { return other == probe }, wire.VerdictSilent)
}

func (m *Monitor) sendVerdict(probe *witnessProbe, verdict wire.Verdict) {
	reply := &wire.WitnessReply{Request: probe.request, Verdict: verdict}
	m.network.Send(probe.requester, &wire.Envelope{WitnessReply: reply})
}

// RunAfter calls callback once delay has passed on the clock of GetRunningTime, and GetRecentStall too.
func (m *Monitor) RunAfter(delay time.Duration, callback func()) *eventloop.Timer {
	deadline := m.GetRunningTime().Add(delay)
	var timer *eventloop.Timer
	timer = m.loop.RunAfter(delay, func() {
		if remaining := deadline.Sub(m.GetRunningTime()) + m.GetRecentStall(); remaining >= noiseFloor {
			timer.SetAfter(remaining)
			return
		}
		callback()
	})
	return timer
}

func (m *Monitor) finishProbes(isFinished func(*witnessProbe) bool, verdict wire.Verdict) {
	m.probes = slices.DeleteFunc(m.probes, func(probe *witnessProbe) bool {
		if !isFinished(probe) {
			return false
		}
		probe.timer.Stop()
		m.sendVerdict(probe, verdict)
		return true
	})
}
