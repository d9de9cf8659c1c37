package sim

import "testing"

func TestJoinPhasesCountTheRoundTrips(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{seed: 1, duration: 8s, links: {far: {rtt: 100ms, down: {rate: 20Mbps}, up: {rate: 8Mbps}}},
rooms: [{count: 4, size: 6, cameras: 0, links: far, join: {over: 5s}}]}`)
	for index, roundTripCount := range []float64{2, 0, 0, 1, 1} {
		phase, expected := result.Joins.Phases[index], 100*roundTripCount
		if phase.Count != 24 || *phase.P50Millis < expected || *phase.P50Millis > expected+40 {
			t.Errorf("%s: expected 24 joins with a median of about %.0f ms, actual %d with %.0f ms", phase.Name, expected, phase.Count, *phase.P50Millis)
		}
	}
	if audio := result.Joins.Phases[5]; audio.Count == 0 || *audio.P50Millis > 40 {
		t.Errorf("audio: expected a median of at most 40 ms, actual %+v", audio)
	}
}

func TestJoinOverASatelliteLinkCausesNoRejoin(t *testing.T) {
	t.Parallel()
	verdict, _ := runHealthyScenario(t, `{duration: 12s, links: {satellite: {rtt: 800ms, down: {rate: 2Mbps}, up: {rate: 1Mbps}}},
rooms: [{size: 3, cameras: 0, links: satellite, join: {over: 1s}}]}`)
	checkNoRejoin(t, verdict)
}
