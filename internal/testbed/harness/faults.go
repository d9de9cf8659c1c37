package harness

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Cluster is the servers of a run, as faults see them. Its methods run on the
// FaultInjector's loop, and may block if that loop runs nothing else.
type Cluster interface {
	// ListProcesses returns every process, always in the same order.
	ListProcesses() []Process
	// ApplyFault starts a fault on a process that has none. It never receives
	// scenario.ActionThrottle, which the FaultInjector makes of pauses.
	// It receives a region's scenario.ActionIsolatePeers as scenario.ActionPartition.
	ApplyFault(name string, fault scenario.Fault) error
	// UndoFault ends the fault: it restarts, resumes or reconnects the process.
	UndoFault(name string, fault scenario.Fault) error
}

// FaultConfig configures a FaultInjector.
type FaultConfig struct {
	Loop *eventloop.Loop
	// Start is time 0 of the plan.
	Start   eventloop.Time
	Plan    *scenario.Plan
	Cluster Cluster
	// ReadClock times each fault: Loop.Now in virtual time, eventloop.ReadClock in real time.
	ReadClock func() eventloop.Time
}

// FaultInjector applies a plan's server faults on schedule and records them.
// A fault selects only among the processes that have no other fault, except
// that a fault on a whole region, zone or store replaces those that leave a process running.
type FaultInjector struct {
	config  FaultConfig
	random  *rand.Rand
	active  map[string]*activeFault
	records []checker.Fault
	err     error
}

type activeFault struct {
	scenario.Fault
	// isApplied is false while a throttled process runs.
	isApplied     bool
	throttleTimer *eventloop.Timer
}

// StartFaults schedules the faults of config.Plan.
func StartFaults(config FaultConfig) *FaultInjector {
	injector := &FaultInjector{
		config: config, random: config.Plan.Scenario.NewRandom(scenario.StreamFaultTargets, 0), active: map[string]*activeFault{},
	}
	for _, fault := range config.Plan.Faults {
		config.Loop.NewTimer(func() {
			// A second timer lets the recoveries that are due at the same instant go first.
			config.Loop.RunAfter(0, func() { injector.injectFault(fault) })
		}).SetAt(config.Start.Add(fault.At))
	}
	return injector
}

// GetFaults returns the faults so far, and the first error of one that could not be applied or undone.
func (i *FaultInjector) GetFaults() ([]checker.Fault, error) { return i.records, i.err }

// HasPermanentFault reports whether the process with name has a fault from which the plan does not recover it.
func (i *FaultInjector) HasPermanentFault(name string) bool {
	return i.active[name] != nil && i.active[name].RecoverAfter == 0
}

func (i *FaultInjector) injectFault(fault scenario.Fault) {
	_, isRegion := fault.Target.GetRegion()
	isGroup := isRegion || fault.Target == scenario.TargetAllStores || fault.Target == scenario.TargetRandomZone
	candidates := slices.DeleteFunc(i.config.Cluster.ListProcesses(), func(process Process) bool {
		active := i.active[process.Name]
		return active != nil && (!isGroup || active.Action.EndsProcess())
	})
	record := checker.Fault{Action: string(fault.Action), Target: string(fault.Target), RecoverAt: scenario.Forever}
	if isRegion && fault.Action == scenario.ActionIsolatePeers {
		fault.Action = scenario.ActionPartition
	}
	var started []*activeFault
	for _, process := range selectTargets(candidates, fault, i.random) {
		i.endFault(process.Name, i.active[process.Name])
		started = append(started, i.startFault(process.Name, fault))
		record.Nodes = append(record.Nodes, process.Name)
		if process.Role == RoleStore {
			record.StoreMembers = append(record.StoreMembers, process.Name)
		}
		record.MediaAddresses = append(record.MediaAddresses, process.MediaAddresses...)
	}
	record.At = i.config.ReadClock().Sub(i.config.Start)
	index := len(i.records)
	i.records = append(i.records, record)
	if fault.RecoverAfter == 0 {
		return
	}
	i.config.Loop.NewTimer(func() {
		for position, name := range record.Nodes {
			i.endFault(name, started[position])
		}
		i.records[index].RecoverAt = i.config.ReadClock().Sub(i.config.Start)
	}).SetAt(i.config.Start.Add(fault.At + fault.RecoverAfter))
}

func (i *FaultInjector) startFault(name string, fault scenario.Fault) *activeFault {
	active := &activeFault{Fault: fault}
	i.active[name] = active
	if fault.Action == scenario.ActionThrottle {
		active.Action = scenario.ActionPause
		active.throttleTimer = i.config.Loop.NewTimer(func() { i.toggleFault(name, active) })
	}
	i.toggleFault(name, active)
	return active
}

// endFault does nothing unless active is the current fault of the process.
func (i *FaultInjector) endFault(name string, active *activeFault) {
	if active == nil || i.active[name] != active {
		return
	}
	delete(i.active, name)
	if active.isApplied {
		i.toggleFault(name, active)
	}
	if active.throttleTimer != nil {
		active.throttleTimer.Stop()
	}
}

func (i *FaultInjector) toggleFault(name string, active *activeFault) {
	change, verb, phaseLength := i.config.Cluster.ApplyFault, "apply", scenario.ThrottlePeriod-scenario.ThrottleRunTime
	if active.isApplied {
		change, verb, phaseLength = i.config.Cluster.UndoFault, "undo", scenario.ThrottleRunTime
	}
	active.isApplied = !active.isApplied
	if err := change(name, active.Fault); err != nil {
		i.err = cmp.Or(i.err, fmt.Errorf("%s fault %s on %s: %w", verb, active.Action, name, err))
	}
	if active.throttleTimer != nil {
		active.throttleTimer.SetAfter(phaseLength)
	}
}
