package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const worstMachineCount = 3

// table formats where the time of one run went, as Markdown. README.md defines its figures.
type table struct {
	plan        *scenario.Plan
	layout      *layout
	machines    []*machineResult
	startTime   time.Time
	records     []*checker.Record
	joinPeriods []report.JoinPeriod

	text strings.Builder
}

// completion is the end of one node's work in a phase.
type completion struct {
	machine *machineResult
	// delay counts from the phase's start, and workCount is the number of newcomers or inherited rooms.
	delay     time.Duration
	workCount int
}

func (t *table) addRow(cells ...any) {
	for _, cell := range cells {
		fmt.Fprintf(&t.text, "| %v ", cell)
	}
	t.text.WriteString("|\n")
}

func (t *table) addHeader(cells ...any) {
	t.text.WriteString("\n")
	t.addRow(cells...)
	t.text.WriteString(strings.Repeat("|---", len(cells)) + "|\n")
}

func formatQuantiles(durations []time.Duration, quantiles ...float64) string {
	if len(durations) == 0 {
		return "-"
	}
	var texts []string
	for _, quantile := range quantiles {
		texts = append(texts, fmt.Sprintf("%.2f", getQuantile(durations, quantile).Seconds()))
	}
	return strings.Join(texts, " / ")
}

func (t *table) printTables(writer io.Writer) (err error) {
	takeovers, phases := groupTakeovers(t.layout, t.machines), listPhases(t.plan, t.layout)
	t.addHeader("Phase", "Limit, s", "Nodes", "Half / 90% / the last have finished, s",
		"The last tenth: work; stolen CPU; idle CPU; speed", "The others")
	for index, phase := range phases {
		if end, hasEnd := t.addCompletions(phase, takeovers[phase.faultIndex]); hasEnd {
			phases[index].End = end
		}
	}
	t.addHeader("Phase", "Role", "Computing, %", "Sending", "Other kernel time", "Other programs and interrupts", "Disk", "Stolen", "Idle", "Participants a core")
	for _, phase := range phases {
		for _, role := range roles {
			err = errors.Join(err, t.addUsage(phase, role))
		}
	}
	t.addJoinPhases()
	t.addTakeovers(takeovers)
	t.addWorstMachines()
	t.addLogCounts()
	_, writeError := fmt.Fprintln(writer, t.text.String())
	return errors.Join(err, writeError)
}

// listSurgeCompletions returns when each node finished the last DTLS handshake of the surge's newcomers.
func (t *table) listSurgeCompletions(surge phase) (completions []completion) {
	nodes := map[netip.AddrPort]*machineResult{}
	for _, machine := range t.machines {
		nodes[machine.getMediaAddress()] = machine
	}
	for _, record := range t.records {
		if t.plan.Participants[record.Index].Room.JoinPeriod == surge.Interval && len(record.Paths) > 0 && record.Setup.HandshakeAt != scenario.Forever {
			completions = append(completions, completion{nodes[record.Paths[0].Address], record.Setup.HandshakeAt - surge.Start, 1})
		}
	}
	return completions
}

// mergeCompletions returns one completion for each machine, in order of their delays.
func mergeCompletions(completions []completion) []completion {
	merged := map[*machineResult]completion{}
	for _, next := range completions {
		merged[next.machine] = completion{next.machine, max(merged[next.machine].delay, next.delay), merged[next.machine].workCount + next.workCount}
	}
	delete(merged, nil)
	return slices.SortedFunc(maps.Values(merged), func(a, b completion) int { return cmp.Compare(a.delay, b.delay) })
}

// addCompletions returns when 90% of the nodes had finished, for a phase that has an end.
func (t *table) addCompletions(phase phase, takeovers []takeover) (end time.Duration, hasEnd bool) {
	var completions []completion
	var roundTrips []time.Duration
	for index, region := range t.plan.Scenario.Cluster.Regions {
		roundTrips = append(roundTrips, region.RoundTrips[:index]...)
	}
	name, limit := phase.name, ""
	switch phase.name {
	case phaseSurge:
		completions = t.listSurgeCompletions(phase)
		limit = fmt.Sprintf("%.2f", (phase.End - phase.Start + getQuantile(roundTrips, 1)).Seconds())
	case phaseFault:
		for _, takeover := range takeovers {
			completions = append(completions, completion{takeover.newOwner, takeover.delay, 1})
		}
		name, limit = t.layout.Faults[phase.faultIndex].GetName(), strings.Replace(formatQuantiles(roundTrips, 0, 1), "/", "to", 1)
	}
	if completions = mergeCompletions(completions); len(completions) == 0 {
		return 0, false
	}
	var delays []time.Duration
	for _, completion := range completions {
		delays = append(delays, completion.delay)
	}
	tailIndex := len(completions) - max(1, len(completions)/10)
	t.addRow(name, limit, len(delays), formatQuantiles(delays, 0.5, 0.9, 1),
		t.describeNodes(phase, completions[tailIndex:]), t.describeNodes(phase, completions[:tailIndex]))
	return phase.Start + getQuantile(delays, 0.9), true
}

// describeNodes returns the medians of what can make a node late.
func (t *table) describeNodes(phase phase, completions []completion) string {
	if len(completions) == 0 {
		return "-"
	}
	var workCounts, stolenShares, idleShares, speeds []float64
	for _, completion := range completions {
		var usage sample
		startTime := t.startTime.Add(phase.Start)
		usage.addUsage(completion.machine, startTime, startTime.Add(max(completion.delay, sampleInterval)))
		workCounts, speeds = append(workCounts, float64(completion.workCount)), append(speeds, completion.machine.Speed)
		stolenShares, idleShares = append(stolenShares, usage.Stolen/usage.Total), append(idleShares, usage.Idle/usage.Total)
	}
	return fmt.Sprintf("%.0f; %.0f%%; %.0f%%; %.0f",
		getQuantile(workCounts, 0.5), 100*getQuantile(stolenShares, 0.5), 100*getQuantile(idleShares, 0.5), getQuantile(speeds, 0.5))
}

// addUsage sums over the machines of role that have no fault at the phase's end.
func (t *table) addUsage(phase phase, role string) error {
	var usage sample
	var sendingCount, profileCount int64
	var participantSeconds float64
	startTime, endTime := t.startTime.Add(phase.Start), t.startTime.Add(phase.End)
	for _, machine := range t.machines {
		if machine.Role != role || machine.findFault(t.layout, endTime).Index != noFault {
			continue
		}
		usage.addUsage(machine, startTime, endTime)
		if index := int((phase.Start + phase.End) / 2 / metricsInterval); index < len(machine.Metrics) {
			participantSeconds += machine.Metrics[index]["steadycall_sfu_participants"] * (phase.End - phase.Start).Seconds()
		}
		if encoded := machine.Profiles[phase.name]; encoded != nil {
			sending, total, err := countSendingSamples(encoded)
			if err != nil {
				return fmt.Errorf("the profile of %s: %w", machine.Host, err)
			}
			sendingCount, profileCount = sendingCount+sending, profileCount+total
		}
	}
	if usage.Total == 0 {
		return nil
	}
	formatShare := func(seconds float64) string { return fmt.Sprintf("%.1f", 100*max(0, seconds)/usage.Total) }
	processTime, sendingTime, sendingText, densityText := usage.ProcessUser+usage.ProcessKernel, 0.0, "-", ""
	if profileCount > 0 {
		sendingTime = min(usage.ProcessKernel, processTime*float64(sendingCount)/float64(profileCount))
		sendingText = formatShare(sendingTime)
	}
	if role == roleNode && phase.name == phaseSteady {
		densityText = fmt.Sprintf("%.0f", participantSeconds/processTime)
	}
	t.addRow(fmt.Sprintf("%s, %.0f to %.1f s", phase.name, phase.Start.Seconds(), phase.End.Seconds()), role,
		formatShare(usage.ProcessUser), sendingText, formatShare(usage.ProcessKernel-sendingTime),
		formatShare(usage.Total-processTime-usage.Disk-usage.Stolen-usage.Idle), formatShare(usage.Disk), formatShare(usage.Stolen), formatShare(usage.Idle), densityText)
	return nil
}

func (t *table) addJoinPhases() {
	formatMillis := func(millis *float64) string {
		if millis == nil {
			return "-"
		}
		return fmt.Sprintf("%.0f", *millis)
	}
	for index, period := range t.joinPeriods {
		names, cells := []any{"Joins: p50 / p99, ms"}, []any{fmt.Sprintf("%d from %g to %g s", period.Admitted, period.StartSeconds, period.EndSeconds)}
		for _, phase := range period.Phases {
			names, cells = append(names, phase.Name), append(cells, formatMillis(phase.P50Millis)+" / "+formatMillis(phase.P99Millis))
		}
		if index == 0 {
			t.addHeader(append(names, "Until first audio, p99")...)
		}
		t.addRow(append(cells, formatMillis(period.FirstAudioP99Millis))...)
	}
}

func (t *table) addTakeovers(groups map[int][]takeover) {
	t.addHeader("Fault", "Takeovers", "Takeover: p50 / p99 / last, s", "Claim: p50 / p99 / last, s", "Never claimed", "Recovered without a standby")
	for _, index := range slices.Sorted(maps.Keys(groups)) {
		var delays, claimDelays []time.Duration
		recoveryCount := 0
		for _, takeover := range groups[index] {
			delays = append(delays, takeover.delay)
			if takeover.isClaimed {
				claimDelays = append(claimDelays, takeover.claimDelay)
			}
			if takeover.wasRecovery {
				recoveryCount++
			}
		}
		name := "None; the times count from the takeover"
		if index != noFault {
			name = fmt.Sprintf("%s at %g s", t.layout.Faults[index].GetName(), t.layout.Faults[index].At.Seconds())
		}
		t.addRow(name, len(delays), formatQuantiles(delays, 0.5, 0.99, 1), formatQuantiles(claimDelays, 0.5, 0.99, 1), len(delays)-len(claimDelays), recoveryCount)
	}
}

func (t *table) addWorstMachines() {
	t.addHeader("Role", "Machines", "The worst in the run: stolen CPU, echo delay")
	for _, role := range roles {
		var observed []probe
		for _, machine := range t.machines {
			if machine.Role == role {
				var usage sample
				usage.addUsage(machine, t.startTime, t.startTime.Add(t.plan.Duration))
				observed = append(observed, probe{Host: machine.Host, StolenShare: usage.Stolen / usage.Total, EchoDelay: machine.measurements.EchoDelay})
			}
		}
		slices.SortFunc(observed, func(a, b probe) int { return cmp.Compare(b.getPenalty(), a.getPenalty()) })
		var texts []string
		for _, machine := range observed[:min(len(observed), worstMachineCount)] {
			texts = append(texts, fmt.Sprintf("%s %.0f%%, %s", machine.Host, 100*machine.StolenShare, machine.EchoDelay.Round(time.Millisecond)))
		}
		t.addRow(role, len(observed), strings.Join(texts, "; "))
	}
}

// addLogCounts shows the servers' most frequent messages in each sixth of the run, so that a loop that does not end stands out.
func (t *table) addLogCounts() {
	const partCount, messageCount = 6, 12
	counts, totalCounts := map[string][partCount]int{}, map[string]int{}
	for _, machine := range t.machines {
		for _, line := range machine.log {
			parts := counts[line.Message]
			parts[line.Time.Sub(machine.StartTime)*partCount/t.plan.Duration]++
			counts[line.Message] = parts
			totalCounts[line.Message]++
		}
	}
	t.addHeader("Log message", "Lines in each sixth of the run")
	messages := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(totalCounts[b]-totalCounts[a], cmp.Compare(a, b)) })
	for _, message := range messages[:min(len(messages), messageCount)] {
		t.addRow(message, strings.Trim(fmt.Sprint(counts[message]), "[]"))
	}
}
