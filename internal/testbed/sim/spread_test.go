package sim

import (
	"reflect"
	"strconv"
	"testing"
	"time"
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
	const text = `{duration: 6s, links: {good: ` + goodLink +
		`}, rooms: [{size: 44, cameras: 3, links: good, join: {over: 2s}}]}`
	if !reflect.DeepEqual(runScenario(t, text, Options{ThreadCount: 1}), runScenario(t, text, Options{ThreadCount: 2})) {
		t.Error("two runs gave different records")
	}
}

// The room needs about twice one node's egress. One seed's quality is 0.93, with a standard deviation of 0.03.
func TestRoomThatSpansNodesKeepsQualityAndSurvivesTakeover(t *testing.T) {
	t.Parallel()
	const seedCount = 12
	meanQuality := 0.0
	for seed := range seedCount {
		verdict, result := runHealthyScenario(t, `{seed: `+strconv.Itoa(seed)+`, duration: 24s,
cluster: {sfu_nodes: 6, node_egress: 42Mbps, node_section_size: 7},
links: {good: `+goodLink+`},
rooms: [{size: 35, cameras: 4, view: speaker, speaker_turn: [4s, 6s], links: good, join: {over: 4s}}],
faults: [{at: 12s, action: kill, target: "sfu:busiest", recover_after: 2s}]}`)
		checkNoRejoin(t, verdict)
		if actual := result.Failover.Affected; actual == 0 || actual > 14 {
			t.Errorf("participants affected by the fault: expected 1 to 14, actual %d", actual)
		}
		meanQuality += *result.Links["good"].QualityMean / seedCount
	}
	// On one node it is 0.43.
	if meanQuality < 0.91 {
		t.Errorf("mean quality: expected at least 0.91, actual %.3f", meanQuality)
	}
}

// The downlinks are too slow for every tile, so some tiles get no picture after the fault.
func TestReceiversWithPausedTilesDoNotRejoinForFailureOfAnotherSection(t *testing.T) {
	t.Parallel()
	verdict, result := runHealthyScenario(t, `{duration: 14s, cluster: {sfu_nodes: 4, node_section_size: 3},
links: {slow: {rtt: 40ms, down: {rate: 300kbps}, up: {rate: 1Mbps}}},
rooms: [{size: 12, links: slow, join: {over: 1s}}],
faults: [{at: 9s, action: kill, target: "sfu:busiest", recover_after: 1s}]}`)
	if actual := *result.VideoStall.PausedShare; actual < 0.1 {
		t.Fatalf("paused share: expected at least 0.1, actual %.3f", actual)
	}
	isAffected := map[int]bool{}
	for _, failover := range verdict.Failovers {
		isAffected[failover.Subject.Index] = true
	}
	for _, subject := range verdict.Subjects {
		for _, rejoin := range subject.Record.Rejoins {
			if !isAffected[subject.Index] && rejoin.At > 9*time.Second {
				t.Errorf("participant %d, whose node is healthy, rejoined at %s", subject.Index, rejoin.At)
			}
		}
	}
}

// One write for each section and pass would take more CPU than these nodes have, and delay their heartbeats.
func TestRelayDoesNotOverloadSmallNodes(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 20s,
cluster: {sfu_nodes: 4, machine: small-vm, node_cores: 0.2, node_section_size: 2},
links: {slow: {rtt: 40ms, down: {rate: 700kbps}, up: {rate: 500kbps}}},
rooms: [{count: 4, size: 5, cameras: 3, links: slow, join: {over: 4s}}]}`)
	if actual := result.Failover.SpuriousTakeovers; actual != 0 {
		t.Errorf("takeovers without a fault: expected 0, actual %d", actual)
	}
	if actual := *result.AudioLoss.Mean; actual > 0.01 {
		t.Errorf("mean audio loss: expected at most 0.01, actual %.3f", actual)
	}
}
