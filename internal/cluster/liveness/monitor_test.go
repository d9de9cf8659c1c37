package liveness

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

type recordingNetwork struct{ verdicts []wire.Verdict }

func (n *recordingNetwork) Send(_ string, envelope *wire.Envelope) {
	if envelope.WitnessReply != nil {
		n.verdicts = append(n.verdicts, envelope.WitnessReply.Verdict)
	}
}

func TestDelayIgnoresOwnStallAndLateReplies(t *testing.T) {
	loop := eventloop.New(1)
	monitor := New(loop, &recordingNetwork{}, func() {})
	peer := monitor.Watch("node", TickInterval, 0)
	loop.RunDue(loop.Now().Add(5 * time.Second))
	if delay := peer.GetDelay(); delay != TickInterval || !monitor.IsStalling() {
		t.Fatalf("after a stall: delay %s, stalling %t; expected %s and true", delay, monitor.IsStalling(), TickInterval)
	}
	loop.RunFor(300 * time.Millisecond)
	monitor.HandleReply("node", &wire.HeartbeatReply{SendTime: 1, Incarnation: 1})
	if delay := peer.GetDelay(); delay != 300*time.Millisecond {
		t.Fatalf("after a reply to the oldest heartbeat: delay %s, expected 300ms", delay)
	}
	monitor.HandleReply("node", &wire.HeartbeatReply{SendTime: loop.Now(), Incarnation: 1})
	if !peer.IsUp(time.Millisecond) {
		t.Fatalf("after a reply to the newest heartbeat: delay %s, expected 0", peer.GetDelay())
	}
}

func TestWitnessVerdicts(t *testing.T) {
	for expected, act := range map[wire.Verdict]func(*Monitor){
		wire.VerdictSilent: func(*Monitor) {},
		wire.VerdictClosed: func(m *Monitor) { m.HandleDisconnect("node") },
		wire.VerdictAlive: func(m *Monitor) {
			// The reply is read after the witness's own stall, which outlasts the timeout.
			m.loop.RunDue(m.loop.Now().Add(time.Second))
			m.HandleReply("node", &wire.HeartbeatReply{SendTime: 1})
		},
	} {
		network := &recordingNetwork{}
		monitor := New(eventloop.New(1), network, func() {})
		monitor.HandleWitnessRequest("standby", &wire.WitnessRequest{Address: "node"})
		act(monitor)
		monitor.loop.RunFor(time.Second)
		if len(network.verdicts) != 1 || network.verdicts[0] != expected {
			t.Errorf("verdicts are %v, expected only %d", network.verdicts, expected)
		}
	}
}
