package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// measurements lists the rows of the report. A goal bounds the 99th percentile; 0 means none.
var measurements = []struct {
	name string
	goal time.Duration
}{
	{"chat " + surgePhase, 0},
	{"chat " + healthyPhase, 0},
	{"chat " + failoverPhase, 0},
	{"chat " + nodeDownPhase, 0},
	{"mute " + failoverPhase, 0},
	{"remove " + failoverPhase, 0},
	{"join " + surgePhase, time.Second},
	{"chat " + quietPhase, 100 * time.Millisecond},
	{"mute " + healthyPhase, 100 * time.Millisecond},
	{"remove " + healthyPhase, 100 * time.Millisecond},
	{"mute " + nodeDownPhase, 100 * time.Millisecond},
	{"remove " + nodeDownPhase, 100 * time.Millisecond},
}

type results struct {
	// Latencies is keyed by measurement, and Failures by description.
	Latencies map[string][]time.Duration
	Failures  map[string]int
	// These are keyed by the second in which the message or request was sent, counted from the plan's StartTime.
	MaxChatLatencies, MaxRequestLatencies map[int]time.Duration
}

func newResults() *results {
	return &results{
		Latencies: map[string][]time.Duration{}, Failures: map[string]int{},
		MaxChatLatencies: map[int]time.Duration{}, MaxRequestLatencies: map[int]time.Duration{},
	}
}

func (r *results) addLatency(name string, latency time.Duration) {
	r.Latencies[name] = append(r.Latencies[name], latency)
}

func (r *results) addResults(other results) {
	for name, latencies := range other.Latencies {
		r.Latencies[name] = append(r.Latencies[name], latencies...)
	}
	for description, count := range other.Failures {
		r.Failures[description] += count
	}
	for second, latency := range other.MaxChatLatencies {
		r.addChatLatency(second, latency)
	}
}

func (r *results) addChatLatency(second int, latency time.Duration) {
	r.MaxChatLatencies[second] = max(r.MaxChatLatencies[second], latency)
}

// printTimeline tells periodic work in the servers from the effects of a phase.
func printTimeline(p *plan, name string, maxLatencies map[int]time.Duration) {
	fmt.Printf("maximum %s latency of each second, in milliseconds\n", name)
	for seconds := range slices.Chunk(slices.Sorted(maps.Keys(maxLatencies)), 10) {
		fmt.Printf("%s %3d s", p.getTime(time.Duration(seconds[0])*time.Second).UTC().Format(time.TimeOnly), seconds[0])
		for _, second := range seconds {
			fmt.Printf(" %4d", maxLatencies[second].Milliseconds())
		}
		fmt.Println()
	}
}

// printVerdict returns an error if a goal is missed, or anything has failed.
func (r *results) printVerdict(p *plan) error {
	problemCount := 0
	for _, description := range slices.Sorted(maps.Keys(r.Failures)) {
		if count := r.Failures[description]; count != 0 {
			fmt.Printf("%d %s\n", count, description)
			problemCount++
		}
	}
	fmt.Printf("%-32s %8s %9s %9s %9s\n", "milliseconds", "count", "p50", "p99", "max")
	for _, measurement := range measurements {
		latencies := slices.Sorted(slices.Values(r.Latencies[measurement.name]))
		getMillis := func(fraction float64) float64 {
			if len(latencies) == 0 {
				return 0
			}
			return latencies[min(int(fraction*float64(len(latencies))), len(latencies)-1)].Seconds() * 1000
		}
		verdict := ""
		if goalMillis := measurement.goal.Seconds() * 1000; goalMillis > 0 && len(latencies) > 0 && getMillis(0.99) < goalMillis {
			verdict = fmt.Sprintf("  meets %.0f", goalMillis)
		} else if goalMillis > 0 {
			verdict = fmt.Sprintf("  MISSES %.0f", goalMillis)
			problemCount++
		}
		fmt.Printf("%-32s %8d %9.1f %9.1f %9.1f%s\n",
			measurement.name, len(latencies), getMillis(0.5), getMillis(0.99), getMillis(1), verdict)
	}
	if problemCount > 0 {
		return fmt.Errorf("%d missed goals and kinds of failure", problemCount)
	}
	fmt.Printf("PASS: %d joins, %d messages a second, every delivery made\n", p.JoinCount, p.MessageRate)
	return nil
}
