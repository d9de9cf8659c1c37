package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

func TestOnlyALargeGridIsLimitedAfterRepeatedCollapses(t *testing.T) {
	t.Parallel()
	const maxLimitedKbps = 1000
	for _, testCase := range []struct {
		name, steps       string
		cameraCount       int
		expectedIsLimited bool
	}{
		{"large grid", "[[0s, 4Mbps], [3s, 320kbps]], repeat: 4s", 12, true},
		{"one collapse", "[[0s, 4Mbps], [19s, 320kbps], [20s, 4Mbps]]", 12, false},
		{"few tiles", "[[0s, 4Mbps], [3s, 320kbps]], repeat: 4s", 3, false},
	} {
		run := runScenario(t, fmt.Sprintf(`{duration: 23s,
rooms: [{size: %d, links: collapsing, join: {over: 100ms}}],
links: {collapsing: {rtt: 140ms, loss: 2%%, up: {rate: 4Mbps}, down: {steps: %s}}}}`,
			testCase.cameraCount, testCase.steps), Options{})
		limitedCount, sampleIndex := 0, 22800*time.Millisecond/checker.GetSampleInterval(run.Plan)
		for _, subject := range run.Check().Subjects {
			if subject.Record.Samples[sampleIndex].EstimateKbps <= maxLimitedKbps {
				limitedCount++
			}
		}
		if actual := 2*limitedCount > testCase.cameraCount; actual != testCase.expectedIsLimited {
			t.Errorf("%s: expected a limit for most receivers to be %t, actual %d of %d are limited",
				testCase.name, testCase.expectedIsLimited, limitedCount, testCase.cameraCount)
		}
	}
}
