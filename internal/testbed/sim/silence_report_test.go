package sim

import (
	"strings"
	"testing"
)

func TestClientThatHasJustConnectedReportsNoMediaSilence(t *testing.T) {
	t.Parallel()
	var trace strings.Builder
	runScenario(t, `{duration: 6s, links: {distant: {rtt: [100ms, 400ms], down: {rate: 2Mbps}, up: {rate: 1Mbps}}},
rooms: [{name: call, size: 20, cameras: 0, links: distant, join: {over: 2s}}]}`, Options{Log: &trace, TracedRoom: "call-0"})
	if !strings.Contains(trace.String(), `sends {"answer"`) {
		t.Fatal("the trace has no answer, expected the clients' messages")
	}
	if reportCount := strings.Count(trace.String(), `"mediaSilent":true`); reportCount > 0 {
		t.Errorf("expected no report of media silence, actual %d", reportCount)
	}
}
