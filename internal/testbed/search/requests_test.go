package search

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/sim"
	"github.com/curvato/steadycall/protocol"
)

func TestRequestsOnlyAddToASchedule(t *testing.T) {
	for seed := range uint64(200) {
		plain, extended := Options{}.DrawSchedule(seed), Options{HasRequests: true}.DrawSchedule(seed)
		if !strings.HasPrefix(extended.Cluster, strings.TrimSuffix(plain.Cluster, "}")) ||
			!slices.Equal(plain.Faults, extended.Faults[:len(plain.Faults)]) ||
			!strings.HasPrefix(extended.Rooms[0], strings.TrimSuffix(plain.Rooms[0], "}")) {
			t.Errorf("seed %d: expected an extension of\n%s\nactual\n%s", seed, plain.FormatYAML(), extended.FormatYAML())
		}
		if _, err := scenario.Parse([]byte(extended.FormatYAML()), ""); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A check of traffic that never occurs would pass too.
func TestSignallingOfAScenarioIsSentAndRecorded(t *testing.T) {
	parsed, err := scenario.Parse([]byte(Schedule{Cluster: "{sfu_nodes: 3}", Rooms: []string{`{size: 3, cameras: 1, links: clean,
      join: {over: 1s}, signalling: {message_interval: 200ms, resume_interval: 2s, requests: [
        {at: 4s, operation: mute, member: 0}, {at: 6s, operation: remove, member: 1}, {at: 8s, operation: end}]}}`},
	}.FormatYAML()), "")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := parsed.BuildPlan()
	if err != nil {
		t.Fatal(err)
	}
	run, divergence, err := sim.RunToConvergence(t.Context(), plan, sim.Options{})
	if err != nil || divergence != nil {
		t.Fatalf("divergence %v, error %v", divergence, err)
	}
	if verdict := run.Check(); verdict.Counts != [checker.PromiseCount]int{} || verdict.Unfinished != nil {
		t.Errorf("expected no violation, actual %v and %v", verdict.Listed, verdict.Unfinished)
	}
	confirmed := slices.DeleteFunc(slices.Clone(run.APICalls), func(call checker.APICall) bool {
		return call.Operation == scenario.OperationRead || call.Status != http.StatusOK
	})
	if len(confirmed) != 3 || len(run.APICalls) < 100 {
		t.Errorf("expected 3 confirmed requests and over 100 calls, actual %d and %d", len(confirmed), len(run.APICalls))
	}
	removed := run.Records[1]
	if history := removed.History; history.CloseReason != protocol.LeaveRemoved || history.LastConfirmation.Start < history.JoinAckAt {
		t.Errorf("expected a resume and a removal, actual %+v", history)
	}
	if len(removed.Deliveries) < 20 || removed.SentMessages[0].EchoAt == scenario.Forever {
		t.Errorf("expected 20 deliveries and an echo, actual %d and %+v", len(removed.Deliveries), removed.SentMessages[0])
	}
	if len(removed.UnreliableSendTimes) != 2 {
		t.Errorf("expected unreliable messages of 2 members, actual %v", removed.UnreliableSendTimes)
	}
	if captureAt := removed.Tiles[0].LastCaptureAt; captureAt < confirmed[0].Start*9/10 || captureAt > confirmed[0].End {
		t.Errorf("last frame of the muted camera: expected just before %s, actual %s", confirmed[0].End, captureAt)
	}
}
