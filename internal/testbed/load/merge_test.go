package load

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestMergeRefusesOtherParameters(t *testing.T) {
	const text = `{duration: 10s, links: {a: {rtt: 40ms, loss: 0%, down: {rate: 20Mbps}, up: {rate: 8Mbps}}},
rooms: [{size: 3, links: a, codec: vp8, view: grid, cameras: 3, join: {over: 1s}}],
faults: [{at: 2s, action: rebind, target: "client:random"}, {at: 3s, action: kill, target: "sfu:random"}]}`
	buildPlan := func(text string) *scenario.Plan {
		parsed, err := scenario.Parse([]byte(text), "")
		if err != nil {
			t.Fatal(err)
		}
		plan, err := parsed.BuildPlan()
		if err != nil {
			t.Fatal(err)
		}
		return plan
	}
	plan, path := buildPlan(text), filepath.Join(t.TempDir(), "records")
	result := &Result{PlanDigest: computePlanDigest(plan), ParameterDigest: computeParameterDigest(plan), Parts: []Part{{}}}
	if err := harness.WriteFile(path, result.Encode); err != nil {
		t.Fatal(err)
	}
	for original, replacement := range map[string]string{
		"40ms": "200ms", "0%": "8%", "20Mbps": "200kbps", "8Mbps": "1Mbps", "vp8": "vp9-svc", "grid": "speaker", "cameras: 3": "cameras: 0", "at: 2s": "at: 4s",
	} {
		if _, err := MergeFiles(buildPlan(strings.Replace(text, original, replacement, 1)), []string{path}); err == nil || !strings.Contains(err.Error(), "another plan") {
			t.Errorf("%s in place of %s: expected a refusal, actual %v", replacement, original, err)
		}
	}
	if _, err := MergeFiles(buildPlan(strings.Replace(text, "kill", "pause", 1)), []string{path}); err != nil {
		t.Errorf("another server fault, which no shard injects: expected no error, actual %v", err)
	}
}
