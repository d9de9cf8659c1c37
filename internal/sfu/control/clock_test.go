package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestEmptyRoomIsKeptForRetentionWhateverTheClockSkew(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		c := controltest.New(t, controltest.Options{NodeCount: 1})
		c.NewClient(room).Start().Leave()
		c.Loop.RunFor(10 * time.Second)
		c.Nodes[0].StepClock(skew)
		c.Nodes[0].Restart()
		if c.Loop.RunFor(roster.Retention - time.Minute); c.ReadRoster(room).Version == 0 {
			t.Fatalf("with a skew of %s, the room was deleted early", skew)
		}
		c.WaitUntil(4*time.Minute, "the room is deleted", func() bool { return c.ReadRoster(room).Version == 0 })
	}
}

// startClockFaults gives each host a skew, and then steps a clock every second. It draws from a stream of its own, so that a seed keeps its other faults.
func startClockFaults(c *cluster, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 3))
	drawStep := func() time.Duration { return time.Duration(random.Int64N(int64(2*time.Hour))) - time.Hour }
	stepClock := func(p *process) {
		// A gateway whose clock is ahead rightly refuses the clients' tokens.
		if p.Gateway != nil {
			p.StepClock(-drawStep().Abs())
		} else {
			p.StepClock(drawStep())
		}
	}
	processes := slices.Concat(c.Nodes, c.Gateways)
	for _, p := range processes {
		stepClock(p)
		p.Restart()
	}
	c.Loop.RunFor(2 * time.Second)
	c.Loop.RunEvery(time.Second, func() { stepClock(processes[random.IntN(len(processes))]) })
}

func TestRandomFaultSchedulesConvergeWithClockFaults(t *testing.T) {
	t.Parallel()
	for seed := range *scheduleCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaultSchedule(t, seed, func(c *cluster) { startClockFaults(c, seed) })
		})
	}
}
