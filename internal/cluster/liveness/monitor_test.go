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
	monitor.HandleReply("node", &wire.HeartbeatReply{SendTime: 1, Incarnation: 1})
	peer.SendHeartbeat()
	loop.RunDue(loop.Now().Add(5 * time.Second))
	if delay := peer.GetDelay(); delay != TickInterval || !monitor.IsStalling() {
		t.Fatalf("after a stall: delay %s, stalling %t; expected %s and true", delay, monitor.IsStalling(), TickInterval)
	}
	loop.RunFor(300 * time.Millisecond)
	monitor.HandleReply("node", &wire.HeartbeatReply{SendTime: 1, Incarnation: 1})
	if delay := peer.GetDelay(); delay != 300*time.Millisecond-maxRoundTripStep {
		t.Fatalf("after a reply to the oldest heartbeat: delay %s, expected 300ms less maxRoundTripStep", delay)
	}
	monitor.HandleReply("node", &wire.HeartbeatReply{SendTime: loop.Now(), Incarnation: 1})
	if !peer.IsUp(time.Millisecond) {
		t.Fatalf("after a reply to the newest heartbeat: delay %s, expected 0", peer.GetDelay())
	}
}

func TestWitnessVerdicts(t *testing.T) {
	for expected, act := range map[wire.Verdict]func(*Monitor){
		wire.VerdictUnknown: func(*Monitor) {},
		wire.VerdictSilent:  func(*Monitor) {},
		wire.VerdictClosed:  func(m *Monitor) { m.HandleDisconnect("node") },
		wire.VerdictAlive: func(m *Monitor) {
			// The reply is read after the witness's own stall, which outlasts the timeout.
			m.loop.RunDue(m.loop.Now().Add(time.Second))
			m.HandleReply("node", &wire.HeartbeatReply{SendTime: 1})
		},
	} {
		network := &recordingNetwork{}
		monitor := New(eventloop.New(1), network, func() {})
		if expected != wire.VerdictUnknown {
			monitor.Watch("node", time.Second, 0)
		}
		monitor.HandleWitnessRequest("standby", &wire.WitnessRequest{Address: "node"})
		act(monitor)
		monitor.loop.RunFor(time.Second)
		if len(network.verdicts) != 1 || network.verdicts[0] != expected {
			t.Errorf("verdicts are %v, expected only %d", network.verdicts, expected)
		}
	}
}

// echoNetwork answers each heartbeat after roundTrip, and not before resumeTime.
type echoNetwork struct {
	monitor    *Monitor
	roundTrip  time.Duration
	resumeTime eventloop.Time
	isOnLoop   bool
}

func (n *echoNetwork) Send(address string, envelope *wire.Envelope) {
	loop := n.monitor.loop
	reply := &wire.HeartbeatReply{SendTime: envelope.Heartbeat.SendTime, Incarnation: 1, IsOffLoop: !n.isOnLoop}
	loop.NewTimer(func() { n.monitor.HandleReply(address, reply) }).SetAt(max(loop.Now().Add(n.roundTrip), n.resumeTime))
}

func watchEchoingPeer(roundTrip time.Duration) (*eventloop.Loop, *echoNetwork, *Peer) {
	loop, network := eventloop.New(eventloop.Time(time.Hour)), &echoNetwork{roundTrip: roundTrip}
	network.monitor = New(loop, network, func() {})
	peer := network.monitor.Watch("node", TickInterval, 0)
	loop.RunFor(time.Second)
	return loop, network, peer
}

func TestDistanceIsNotDelay(t *testing.T) {
	loop, network, peer := watchEchoingPeer(time.Millisecond)
	for _, roundTrip := range []time.Duration{250 * time.Millisecond, 80 * time.Millisecond} {
		network.roundTrip = roundTrip
		loop.RunFor(2 * time.Second)
		if peer.RoundTrip != roundTrip || peer.GetDelay() != 0 {
			t.Errorf("round trip %s and delay %s, expected %s and 0", peer.RoundTrip, peer.GetDelay(), roundTrip)
		}
		if actual := network.monitor.GetResponseTime("unconnected"); actual != 3*roundTrip {
			t.Errorf("response time of a new connection: expected %s, actual %s", 3*roundTrip, actual)
		}
	}
}

func TestLatenessRemembersShortStallsOnly(t *testing.T) {
	for stall, expected := range map[time.Duration]time.Duration{
		300 * time.Millisecond: 240 * time.Millisecond, 5 * time.Second: 0,
	} {
		loop, network, peer := watchEchoingPeer(time.Millisecond)
		network.resumeTime = loop.Now().Add(stall)
		loop.RunFor(stall + time.Second)
		if actual := peer.GetLateness().Truncate(noiseFloor); actual != expected || peer.RoundTrip != 0 {
			t.Errorf("after %s: lateness %s and round trip %s, expected %s and 0", stall, actual, peer.RoundTrip, expected)
		}
		loop.RunFor(3 * time.Minute)
		if actual := peer.GetLateness(); actual > noiseFloor {
			t.Errorf("lateness is %s three minutes later, expected at most %s", actual, noiseFloor)
		}
	}
}

func TestOlderProgramIsAssumedToAnswerLate(t *testing.T) {
	loop, network, peer := watchEchoingPeer(time.Millisecond)
	network.isOnLoop = true
	loop.RunFor(time.Second)
	if actual := peer.GetLateness().Round(noiseFloor); actual != onLoopLateness {
		t.Errorf("lateness: expected %s, actual %s", onLoopLateness, actual)
	}
}
