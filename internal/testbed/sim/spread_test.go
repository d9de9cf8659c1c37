package sim

import (
	"reflect"
	"testing"
)

// The room is larger than mediaplane.PartitionSize, so its owner and its standby spread it over two workers.
const spreadRoomScenario = `{duration: 20s, cluster: {sfu_nodes: 2}, links: {good: ` + goodLink + `},
rooms: [{size: 44, cameras: 4, view: speaker, speaker_turn: [2s, 4s], links: good, join: {over: 4s}}],
faults: [{at: 12s, action: kill, target: "sfu:busiest", recover_after: 2s}]}`

func TestSpreadRoomKeepsQualityAndSurvivesTakeover(t *testing.T) {
	t.Parallel()
	verdict, result := runHealthyScenario(t, spreadRoomScenario)
	checkNoRejoin(t, verdict)
	if result.Failover.Affected != 44 {
		t.Errorf("participants affected by the fault: expected 44, actual %d", result.Failover.Affected)
	}
	// A partition that got no upper layer, or no keyframe, would be far below this.
	if actual := *result.Links["good"].QualityP5; actual < 0.7 {
		t.Errorf("quality p5: expected at least 0.7, actual %.3f", actual)
	}
	if actual := *result.Failover.KeyframeRequestsPerSenderMax; actual > 3 {
		t.Errorf("keyframe requests to one sender after the fault: expected at most 3, actual %g", actual)
	}
}

func TestSpreadRoomIsDeterministic(t *testing.T) {
	t.Parallel()
	const text = `{duration: 6s, links: {good: ` + goodLink + `}, rooms: [{size: 44, cameras: 3, links: good, join: {over: 2s}}]}`
	if !reflect.DeepEqual(runScenario(t, text, Options{ThreadCount: 1}), runScenario(t, text, Options{ThreadCount: 2})) {
		t.Error("two runs gave different records")
	}
}
