package cpu

import (
	"math"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func newTestMachine(coreCount float64) (*eventloop.Loop, *Machine) {
	const window = 10 * time.Millisecond
	loop := eventloop.New(0)
	machine := NewMachine(loop, coreCount, 0)
	loop.RunEvery(window, func() { machine.ShareCores(window) })
	return loop, machine
}

func TestThreadsShareTheCoresFairly(t *testing.T) {
	for name, test := range map[string]struct{ demands, expected [3]float64 }{
		"a machine with idle time":        {[3]float64{0.1, 0.3, 0.7}, [3]float64{0.1, 0.3, 0.7}},
		"no thread exceeds one core":      {[3]float64{0, 0.1, 3}, [3]float64{0, 0.1, 1}},
		"busy threads divide the rest":    {[3]float64{0.2, 1, 3}, [3]float64{0.2, 0.6, 0.6}},
		"no busy thread takes precedence": {[3]float64{0.6, 1, 3}, [3]float64{0.467, 0.467, 0.467}},
	} {
		const interval, duration = 7 * time.Millisecond, 10 * time.Second
		loop, machine := newTestMachine(1.4)
		var actual [3]float64
		for index, demand := range test.demands {
			queue, cost := machine.NewJobQueue(), time.Duration(demand*float64(interval))
			loop.RunEvery(interval, func() { queue.AddJob(cost, func() { actual[index] += cost.Seconds() / duration.Seconds() }) })
		}
		loop.RunFor(duration)
		for index, expected := range test.expected {
			if math.Abs(actual[index]-expected) > 0.02 {
				t.Errorf("%s: expected %.2f cores, actual %.2f", name, test.expected, actual)
			}
		}
	}
}

func TestStoppedMachineFinishesNoJob(t *testing.T) {
	loop, machine := newTestMachine(0.5)
	queue := machine.NewJobQueue()
	var finishTimes [2]time.Duration
	for index := range finishTimes {
		queue.AddJob(100*time.Millisecond, func() { finishTimes[index] = time.Duration(loop.Now()) })
	}
	machine.SetStopped(true)
	loop.RunAfter(time.Second, func() { machine.SetStopped(false) })
	loop.RunFor(2 * time.Second)
	if expected := [...]time.Duration{time.Second, 1200 * time.Millisecond}; finishTimes != expected {
		t.Errorf("finishTimes: expected %v, actual %v", expected, finishTimes)
	}
}
