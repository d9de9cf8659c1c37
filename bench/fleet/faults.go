package main

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// filterRules drop the traffic of the servers' ports, but not the monitoring on loopback. A rule for each direction is needed
// on both hooks, since a server also opens connections.
const filterRules = `table inet %s {
	chain input {
		type filter hook input priority 0
		iif != lo meta l4proto { tcp, udp } th dport 7870-7899 drop
		iif != lo meta l4proto { tcp, udp } th sport 7870-7899 drop
	}
	chain output {
		type filter hook output priority 0
		oif != lo meta l4proto { tcp, udp } th dport 7870-7899 drop
		oif != lo meta l4proto { tcp, udp } th sport 7870-7899 drop
	}
}`

// faultEffect is how a machine injects an action. A signal of 0 has no effect.
type faultEffect struct {
	hasFilter bool
	signal    syscall.Signal
}

var faultEffects = map[scenario.Action]faultEffect{
	scenario.ActionKill:    {signal: syscall.SIGKILL},
	scenario.ActionCrash:   {signal: syscall.SIGKILL, hasFilter: true},
	scenario.ActionDrain:   {signal: syscall.SIGTERM},
	scenario.ActionPause:   {signal: syscall.SIGSTOP},
	scenario.ActionIsolate: {hasFilter: true},
}

// fault is one of the plan's, with its targets. For store:leader those are all members, of which only the leader acts.
type fault struct {
	scenario.Fault
	Hosts []string
}

// appliedFault says when a machine injected Faults[Index] into its running server.
type appliedFault struct {
	Index int
	Time  time.Time
	// HadParticipants is false for a server whose failure no client can observe in its media.
	HadParticipants bool
}

func (f *fault) isActiveAt(at time.Duration) bool {
	return f.At <= at && (f.RecoverAfter == 0 || at < f.At+f.RecoverAfter)
}

// assignFaults fixes the targets before the run. The busiest server is taken to be the largest, which no random fault hits.
func assignFaults(plan *scenario.Plan, machines []probe) (faults []fault, err error) {
	random := plan.Scenario.NewRandom(scenario.StreamFaultTargets, 0)
	for _, planned := range plan.Faults {
		role, selector, _ := strings.Cut(string(planned.Target), ":")
		targets := filterRole(machines, role)
		slices.SortStableFunc(targets, func(a, b probe) int { return b.Cores - a.Cores })
		if selector == "random" && role != roleStore && len(targets) > 0 {
			targets = targets[1:]
			random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
		}
		_, hasEffect := faultEffects[planned.Action]
		region, isRegion := planned.Target.GetRegion()
		switch {
		case !hasEffect || planned.Target == scenario.TargetStandbyOfBusiest || planned.Target == scenario.TargetRandomZone:
			return nil, fmt.Errorf("the fault %s is not supported on separate machines", planned.GetName())
		case isRegion:
			targets = slices.DeleteFunc(slices.Clone(machines), func(machine probe) bool { return machine.Role == roleGenerator || machine.Region != region })
		case selector == "random" || selector == "busiest":
			targets = slices.DeleteFunc(targets, func(machine probe) bool {
				return slices.ContainsFunc(faults, func(earlier fault) bool {
					return earlier.isActiveAt(planned.At) && slices.Contains(earlier.Hosts, machine.Host)
				})
			})
			targets = targets[:min(len(targets), planned.Count)]
		}
		if len(targets) == 0 {
			return nil, fmt.Errorf("the fault %s at %s has no target", planned.GetName(), planned.At)
		}
		assigned := fault{Fault: planned}
		for _, machine := range machines {
			// A packet filter cannot separate the outgoing connections of two nodes with one address.
			if slices.ContainsFunc(targets, func(target probe) bool {
				return target == machine || faultEffects[planned.Action].hasFilter && target.Host == getSiblingHost(machine.Host)
			}) {
				assigned.Hosts = append(assigned.Hosts, machine.Host)
			}
		}
		faults = append(faults, assigned)
	}
	return faults, nil
}

func formatTableName(faultIndex int) string { return fmt.Sprint("steadycall_fault_", faultIndex) }

func runNft(script string, options ...string) error {
	command := exec.Command("nft", append(options, "--file", "-")...)
	command.Stdin = strings.NewReader(script + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, output)
	}
	return nil
}

// removeFilter also succeeds if the fault has no filter at present.
func removeFilter(faultIndex int) error {
	return runNft(fmt.Sprintf("add table inet %[1]s\ndelete table inet %[1]s", formatTableName(faultIndex)))
}

// listFilterFaults returns the indexes of the faults that filter this machine's packets.
func (m *machine) listFilterFaults() (indexes []int) {
	for index, fault := range m.layout.Faults {
		if faultEffects[fault.Action].hasFilter && slices.Contains(fault.Hosts, m.Host) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// runFault injects a fault at its time, and ends it. The result is nil if this machine has no running target.
func (m *machine) runFault(index int, startTime time.Time) (applied *appliedFault, err error) {
	fault := m.layout.Faults[index]
	if !slices.Contains(fault.Hosts, m.Host) {
		return nil, nil
	}
	time.Sleep(time.Until(startTime.Add(fault.At - metricsTimeout)))
	metrics := m.readMetrics()
	time.Sleep(time.Until(startTime.Add(fault.At)))
	if m.findProcess() == 0 || fault.Target == scenario.TargetStoreLeader && metrics["steadycall_store_leader"] != 1 {
		return nil, nil
	}
	effect := faultEffects[fault.Action]
	// nft installs the rules soon after its start, and then waits for the kernel, so the time is read first.
	applied = &appliedFault{index, time.Now(), m.Role == roleNode && (len(metrics) == 0 || metrics["steadycall_sfu_media_participants"] > 0)}
	if effect.hasFilter {
		if err := runNft(fmt.Sprintf(filterRules, formatTableName(index))); err != nil {
			return nil, err
		}
	}
	if err := m.signalProcess(effect.signal); err != nil || fault.RecoverAfter == 0 {
		return applied, err
	}
	time.Sleep(time.Until(startTime.Add(fault.At + fault.RecoverAfter)))
	if effect.hasFilter {
		err = removeFilter(index)
	}
	if fault.Action.EndsProcess() {
		return applied, errors.Join(err, m.killProcess(), m.startServer("--store.expects-data=true"))
	}
	return applied, errors.Join(err, m.signalProcess(syscall.SIGCONT))
}
