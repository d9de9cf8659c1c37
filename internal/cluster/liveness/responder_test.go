package liveness

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const testStartTime = eventloop.Time(time.Hour)

func TestInterimReplyIsSentWhileALoopIsBehindAndNoneHangs(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		tickLag, probeLag, workerStall time.Duration
		// expectedLagMillis is 0 for no reply.
		expectedLagMillis int
	}{
		"on time":                {tickLag: 10 * ms, probeLag: 10 * ms},
		"control loop is behind": {tickLag: 600 * ms, expectedLagMillis: 600},
		"worker is behind":       {probeLag: 300 * ms, workerStall: 20 * ms, expectedLagMillis: 300},
		"control loop hangs":     {tickLag: 2100 * ms},
		"worker hangs in a pass": {probeLag: 110 * ms, workerStall: 110 * ms},
		"worker runs no pass":    {probeLag: 2100 * ms},
	} {
		responder := &New(eventloop.New(testStartTime), &recordingNetwork{}, func() {}).Responder
		now := testStartTime.Add(TickInterval + test.tickLag)
		if test.probeLag > 0 {
			responder.SetProbeTime(now.Add(-test.probeLag))
		}
		actualLagMillis := 0
		if reply := responder.AnswerHeartbeat(now, &wire.Heartbeat{}, test.workerStall); reply != nil {
			actualLagMillis = reply.LagMillis
		}
		if actualLagMillis != test.expectedLagMillis {
			t.Errorf("%s: expected a lag of %d ms, actual %d ms", name, test.expectedLagMillis, actualLagMillis)
		}
	}
}

func TestInterimReplyEndsTheDelayAndProvesNoState(t *testing.T) {
	loop, network := eventloop.New(testStartTime), &recordingNetwork{}
	monitor := New(loop, network, func() {})
	peer := monitor.Watch("node", TickInterval, 0)
	loop.RunFor(120 * time.Millisecond)
	monitor.HandleWitnessRequest("standby", &wire.WitnessRequest{Address: "node"})
	monitor.HandleInterimReply("node", &wire.InterimReply{SendTime: loop.Now(), LagMillis: 200})
	if peer.GetDelay() != 0 || !peer.IsSlow() || !peer.Load.IsStalling || peer.AnsweredTime != 0 {
		t.Errorf("expected a slow and stalling peer with no delay and no AnsweredTime, actual %t, %t, %s and %d",
			peer.IsSlow(), peer.Load.IsStalling, peer.GetDelay(), peer.AnsweredTime)
	}
	if len(network.verdicts) != 1 || network.verdicts[0] != wire.VerdictAlive {
		t.Errorf("verdicts are %v, expected only VerdictAlive", network.verdicts)
	}
}

func TestOnlyTimeWithoutRepliesLengthensTimeouts(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		// The control loop is late lagCount times by 300 ms. Meanwhile a heartbeat is read each readInterval.
		lagCount                     int
		readInterval                 time.Duration
		expectedStall, expectedDelay time.Duration
	}{
		"backlogs":               {lagCount: 3, readInterval: 50 * ms},
		"one pause":              {lagCount: 1, readInterval: 300 * ms, expectedStall: 300 * ms},
		"three pauses":           {lagCount: 3, readInterval: 300 * ms, expectedStall: 300 * ms, expectedDelay: 600 * ms},
		"starvation":             {lagCount: 9, readInterval: time.Hour, expectedStall: 300 * ms, expectedDelay: 1500 * ms},
		"backlogs on a slow CPU": {lagCount: 2, readInterval: 100 * ms, expectedStall: 100 * ms, expectedDelay: 100 * ms},
	} {
		loop := eventloop.New(testStartTime)
		monitor := New(loop, &recordingNetwork{}, func() {})
		for range test.lagCount {
			for lag := test.readInterval; lag <= 300*ms; lag += test.readInterval {
				monitor.Responder.AnswerHeartbeat(monitor.nextTick.Add(lag), &wire.Heartbeat{}, 0)
			}
			loop.RunDue(monitor.nextTick.Add(300 * ms))
		}
		stall, delay := monitor.GetLongestStall(), monitor.GetStarvationDelay()
		if stall != test.expectedStall || delay != test.expectedDelay {
			t.Errorf("%s: expected a longest stall of %s and a starvation delay of %s, actual %s and %s",
				name, test.expectedStall, test.expectedDelay, stall, delay)
		}
	}
}
