package liveness

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// WitnessTimeout is how long a witness waits for an overdue reply. It runs inside the
// requester's own timeout, so up to that length it adds nothing to a gap.
const WitnessTimeout = 140 * time.Millisecond

// witnessProbe is a heartbeat sent on behalf of a WitnessRequest. Probing on
// demand lets any process be a witness without steady traffic.
type witnessProbe struct {
	requester string
	request   wire.WitnessRequest
	sendTime  eventloop.Time
	// deadline is on the monitor's running clock.
	deadline eventloop.RunningTime
	timer    *eventloop.Timer
}

// HandleWitnessRequest probes the node that request names, and replies to requester.
func (m *Monitor) HandleWitnessRequest(requester string, request *wire.WitnessRequest) {
	peer, requesterRoundTrip := m.peers.Get(request.Address), time.Duration(0)
	if source := m.peers.Get(requester); source != nil && source.AnsweredTime != 0 {
		requesterRoundTrip = source.RoundTrip
	}
	// Both ends have just lost their connection. A new dial would only be refused, one redial interval later.
	if peer != nil && peer.IsClosed && m.loop.Now().Sub(peer.closeTime) < TickInterval+requesterRoundTrip {
		m.network.Send(requester, &wire.Envelope{WitnessReply: &wire.WitnessReply{Request: *request, Verdict: wire.VerdictClosed}})
		return
	}
	probe := &witnessProbe{requester: requester, request: *request, sendTime: m.loop.Now()}
	probe.deadline = m.GetRunningTime().Add(WitnessTimeout + m.GetRoundTrip(request.Address))
	// The requester relies on WitnessTimeout passing between its request and VerdictSilent.
	probe.timer = m.RunAfter(max(0, WitnessTimeout-requesterRoundTrip), func() { m.checkProbe(probe) })
	m.probes[request.Address] = append(m.probes[request.Address], probe)
	m.network.Send(request.Address, &wire.Envelope{Heartbeat: &wire.Heartbeat{SendTime: probe.sendTime}})
}

// checkProbe gives VerdictSilent once the probe, or an earlier heartbeat, is WitnessTimeout overdue.
func (m *Monitor) checkProbe(probe *witnessProbe) {
	remaining := probe.deadline.Sub(m.GetRunningTime())
	if peer := m.peers.Get(probe.request.Address); peer != nil {
		remaining = min(remaining, WitnessTimeout-peer.GetDelay())
	}
	if remaining > 0 {
		probe.timer = m.RunAfter(remaining, func() { m.checkProbe(probe) })
		return
	}
	m.finishProbes(probe.request.Address, func(other *witnessProbe) bool { return other == probe }, wire.VerdictSilent)
}

// RunAfter calls callback once delay has passed on the clock of GetRunningTime.
func (m *Monitor) RunAfter(delay time.Duration, callback func()) *eventloop.Timer {
	deadline := m.GetRunningTime().Add(delay)
	var timer *eventloop.Timer
	timer = m.loop.RunAfter(delay, func() {
		if remaining := deadline.Sub(m.GetRunningTime()); remaining > 0 {
			timer.SetAfter(remaining)
			return
		}
		callback()
	})
	return timer
}

func (m *Monitor) finishAnsweredProbes(address string, sendTime eventloop.Time) {
	m.finishProbes(address, func(probe *witnessProbe) bool { return sendTime >= probe.sendTime }, wire.VerdictAlive)
}

func (m *Monitor) finishProbes(address string, isFinished func(*witnessProbe) bool, verdict wire.Verdict) {
	remaining := slices.DeleteFunc(m.probes[address], func(probe *witnessProbe) bool {
		if !isFinished(probe) {
			return false
		}
		probe.timer.Stop()
		m.network.Send(probe.requester, &wire.Envelope{WitnessReply: &wire.WitnessReply{Request: probe.request, Verdict: verdict}})
		return true
	})
	if len(remaining) > 0 {
		m.probes[address] = remaining
	} else {
		delete(m.probes, address)
	}
}
