package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	phaseSurge, phaseSteady, phaseFault = "Surge", "Steady calls", "Largest fault"

	// Steady calls are measured from settleTime after the surge.
	settleTime, maxSteadyLength = 10 * time.Second, 14 * time.Second
	faultLength                 = 6 * time.Second
)

// phase is a part of the run for which the table has the machines' use of time.
type phase struct {
	name string
	scenario.Interval
	// faultIndex is set for phaseFault.
	faultIndex int
}

// listPhases returns the join period with the highest rate, the calls after it, and the fault with the most machines, in order of time.
func listPhases(plan *scenario.Plan, l *layout) []phase {
	rates, surge := map[scenario.Interval]float64{}, plan.Rooms[0].JoinPeriod
	for _, room := range plan.Rooms {
		period := room.JoinPeriod
		if rates[period] += float64(room.Size) / max(time.Second, period.End-period.Start).Seconds(); rates[period] > rates[surge] {
			surge = period
		}
	}
	phases := []phase{{name: phaseSurge, Interval: surge}}
	steady := scenario.Interval{Start: surge.End + settleTime, End: min(surge.End+settleTime+maxSteadyLength, plan.Duration)}
	largestIndex := 0
	for index, fault := range l.Faults {
		if fault.At >= steady.Start {
			steady.End = min(steady.End, fault.At-time.Second)
		}
		if len(fault.Hosts) >= len(l.Faults[largestIndex].Hosts) {
			largestIndex = index
		}
	}
	if steady.Start < steady.End {
		phases = append(phases, phase{name: phaseSteady, Interval: steady})
	}
	if len(l.Faults) > 0 {
		at := l.Faults[largestIndex].At
		phases = append(phases, phase{phaseFault, scenario.Interval{Start: at, End: min(at+faultLength, plan.Duration)}, largestIndex})
	}
	slices.SortFunc(phases, func(a, b phase) int { return cmp.Compare(a.Start, b.Start) })
	return phases
}
