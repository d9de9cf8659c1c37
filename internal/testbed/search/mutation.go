package search

import (
	"context"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// minScoreGain keeps the noise of a few milliseconds from prolonging the mutation of one schedule.
const minScoreGain = 0.05

var (
	faultStartPattern  = regexp.MustCompile(`(\bat: )([^,}]+)`)
	faultLengthPattern = regexp.MustCompile(`(recover_after: )([^,}]+)`)
)

// scoreClocks returns 0 at the threshold of a near miss, and 1 at a deadline of promise 3.
// The thresholds for audio and video are the watchdog's timeouts, which only a watermark that is too high can exceed.
func scoreClocks(clocks checker.FailoverClocks) float64 {
	scoreClock := func(clock time.Duration, thresholdSeconds, deadlineSeconds float64) float64 {
		return (clock.Seconds() - thresholdSeconds) / (deadlineSeconds - thresholdSeconds)
	}
	return max(scoreClock(clocks.Audio, 0.9, 1), scoreClock(clocks.Video, 2.8, 3), scoreClock(clocks.Rejoin, 3.5, 5))
}

// findFailure checks schedule, and climbs from a near miss to the mutations with higher scores.
// It returns nil after mutationCount consecutive mutations without a gain.
func findFailure(ctx context.Context, schedule Schedule, mutationCount int) (*Finding, error) {
	random := (&scenario.Scenario{Seed: schedule.Seed}).NewRandom(scenario.StreamSearch, 1)
	best, bestScore := schedule, 0.0
	for remainingCount := 1; remainingCount > 0; remainingCount-- {
		failure, clocks, err := runScenario(ctx, schedule.FormatYAML())
		if err != nil {
			return nil, err
		}
		if failure != nil {
			return &Finding{schedule, *failure}, nil
		}
		if score := scoreClocks(clocks); score > bestScore+minScoreGain {
			best, bestScore, remainingCount = schedule, score, mutationCount+1
		}
		schedule = best.drawMutation(random)
	}
	return nil, nil
}

// drawMutation returns a copy of s with other links and speech, a further fault, or another time for one fault.
func (s Schedule) drawMutation(random *rand.Rand) Schedule {
	s.Faults = slices.Clone(s.Faults)
	fault := &s.Faults[random.IntN(len(s.Faults))]
	maxShift := drawOne(random, 100*time.Millisecond, 400*time.Millisecond, 2*time.Second)
	shift := drawDuration(random, 2*maxShift) - maxShift
	start := min(max(parseDuration(faultStartPattern, *fault)+shift, 0), activeTime)
	length := min(max(parseDuration(faultLengthPattern, *fault)+shift, 10*time.Millisecond), maxFaultLength)
	switch choice := random.IntN(8); {
	case choice == 0:
		// The last digits still name the schedule that was drawn.
		const seedStride = 1_000_000_000
		s.Seed += seedStride * (1 + random.Uint64N(1000))
	case choice == 1 && len(s.Faults) < maxFaultCount:
		s.Faults = append(s.Faults, drawFault(random, start))
	case choice == 1:
		*fault = drawFault(random, start)
	case choice < 5:
		*fault = faultStartPattern.ReplaceAllString(*fault, "${1}"+start.String())
	default:
		*fault = faultLengthPattern.ReplaceAllString(*fault, "${1}"+length.String())
	}
	return s
}

// parseDuration returns the value of the field that pattern matches in a result of drawFault.
func parseDuration(pattern *regexp.Regexp, fault string) time.Duration {
	duration, _ := time.ParseDuration(pattern.FindStringSubmatch(fault)[2])
	return duration
}
