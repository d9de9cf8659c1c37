package servers

import (
	"math"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const testWindow = 10 * time.Millisecond

func TestThreadsShareTheCoresFairly(t *testing.T) {
	for name, test := range map[string]struct{ demands, expected [3]float64 }{
		"a machine with idle time":        {[3]float64{0.1, 0.3, 0.7}, [3]float64{0.1, 0.3, 0.7}},
		"no thread exceeds one core":      {[3]float64{0, 0.1, 3}, [3]float64{0, 0.1, 1}},
		"busy threads divide the rest":    {[3]float64{0.2, 1, 3}, [3]float64{0.2, 0.6, 0.6}},
		"no busy thread takes precedence": {[3]float64{0.6, 1, 3}, [3]float64{0.467, 0.467, 0.467}},
	} {
		c := newTestCluster(t)
		c.gateways[0].CoreCount = 1.4
		c.EndWindow(testWindow)
		c.Loop.RunEvery(testWindow, func() { c.EndWindow(testWindow) })
		var actual [3]float64
		for index, demand := range test.demands {
			const interval, duration = 7 * time.Millisecond, 10.0
			queue, cost := newJobQueue(c.gateways[0].Instance), time.Duration(demand*float64(interval))
			c.Loop.RunEvery(
				interval,
				func() { queue.addJob(cost, func() { actual[index] += cost.Seconds() / duration }) },
			)
		}
		c.Loop.RunFor(10 * time.Second)
		for index, expected := range test.expected {
			if math.Abs(actual[index]-expected) > 0.02 {
				t.Errorf("%s: expected %.2f cores, actual %.2f", name, test.expected, actual)
			}
		}
	}
}

func TestOutputLeavesAfterItsPassHasBeenPaidFor(t *testing.T) {
	c := newTestCluster(t)
	sender, events := c.gateways[0], []string(nil)
	c.gateways[1].Instance.handler = meshRecorder{c, &events}
	sender.CoreCount, c.Costs.Envelope = 0.5, 600*time.Millisecond
	c.EndWindow(testWindow)
	sender.Run(func() { sender.Instance.Send("gateway-1", &wire.Envelope{}) })
	c.Loop.RunFor(1190 * time.Millisecond)
	earlyCount := len(events)
	c.Loop.RunFor(20 * time.Millisecond)
	if earlyCount != 0 || len(events) != 1 {
		t.Errorf("expected the message after 1.2s, actual %d events before that and %q after it", earlyCount, events)
	}
}

func TestOnlyWallClocksAgreeAndFollowASteppedClock(t *testing.T) {
	c := newTestCluster(t)
	if err := c.ApplyFault(
		"gateway-1",
		scenario.Fault{Action: scenario.ActionClockStep, Offset: -time.Minute},
	); err != nil {
		t.Fatal(err)
	}
	for index, expected := range []time.Duration{0, -time.Minute} {
		loop := c.gateways[index].Instance.Loop
		c.gateways[index].Run(func() {})
		if actual := loop.GetWallTime().Sub(c.Loop.Now()); actual != expected || loop.Now() == c.Loop.Now() {
			t.Errorf("gateway %d: expected a wall clock error of %s and an offset, actual %s and %s",
				index, expected, actual, loop.Now().Sub(c.Loop.Now()))
		}
	}
}
