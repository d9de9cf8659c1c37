package sim

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

func TestSenderRecoversAtOnceFromVerySlowUplink(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 30s, rooms: [{count: 2, size: 3, links: slow, join: {over: 1s}}],
links: {slow: {rtt: 80ms, down: {rate: 8Mbps}, up: {steps: [[0s, 600kbps], [6s, 90kbps], [16s, 600kbps]]}}}}`)
	if actual := *result.VideoStall.Mean; actual > 0.02 {
		t.Errorf("expected a stall of at most 0.02, actual %.4f", actual)
	}
}

func TestFallbackStreamCoversPolicedUplink(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 40s, rooms: [{count: 2, size: 3, links: policed, join: {over: 1s}}],
links: {policed: {rtt: 100ms, down: {rate: 20Mbps},
  up: {steps: [[0s, 2Mbps], [6s, 350kbps]], repeat: 8s, policer: 100ms}}}}`)
	if actual := *result.VideoStall.Mean; actual > 0.005 {
		t.Errorf("expected a stall of at most 0.005, actual %.4f", actual)
	}
}

func TestCallClaimsItsShareFromEarlierTCPFlow(t *testing.T) {
	t.Parallel()
	for direction, links := range map[string]string{
		"downlink": "down: {rate: 3Mbps, tcp_flow: {start: 0s}}, up: {rate: 8Mbps}",
		"uplink":   "up: {rate: 3Mbps, tcp_flow: {start: 5s}}, down: {rate: 8Mbps}",
	} {
		_, result := runHealthyScenario(t, `{duration: 40s, rooms: [{count: 2, size: 3, links: shared}],
links: {shared: {rtt: [60ms, 90ms], queue: 200ms, `+links+`}}}`)
		if actual := *result.Links["shared"].QualityMean; actual < 0.6 {
			t.Errorf("%s: expected a quality of at least 0.6, actual %.3f", direction, actual)
		}
	}
}

func TestScreenPlaysOnWhenUplinkLosesItsTopLayer(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 40s,
rooms: [{count: 4, size: 2, cameras: 0, screen_shares: 1, links: falling, join: {over: 1s}}],
links: {falling: {rtt: 80ms, down: {rate: 20Mbps}, up: {steps: [[0s, 4Mbps], [16s, 700kbps]], repeat: 19s}}}}`)
	if actual := *result.VideoStall.Mean; actual > 0.02 {
		t.Errorf("expected a stall of at most 0.02, actual %.4f", actual)
	}
}

func TestMediaSurvivesLossOnTwoLongLinks(t *testing.T) {
	t.Parallel()
	verdict, result := runHealthyScenario(t, `{duration: 40s,
rooms: [{count: 20, size: 3, links: far, join: {over: 100ms}}],
links: {far: {rtt: 200ms, loss: 7%, burst_length: 2, down: {rate: 5Mbps}, up: {rate: 700kbps}}}}`)
	// The joins take up to 4 s, depending on how many signalling segments meet a TCP retransmission timeout.
	window := checker.Spans{{Start: 6 * time.Second, End: 39 * time.Second}}
	var stalledTime, tileTime time.Duration
	for _, subject := range verdict.Subjects {
		for _, tile := range subject.Tiles {
			stalledTime += window.Subtract(tile.Playing).GetDuration()
			tileTime += window.GetDuration()
		}
	}
	if actual := stalledTime.Seconds() / tileTime.Seconds(); actual > 0.002 {
		t.Errorf("expected a stall of at most 0.002 after the joins, actual %.4f", actual)
	}
	if actual := *result.VideoStall.Mean; actual > 0.01 {
		t.Errorf("expected a stall of at most 0.01 with the joins, actual %.4f", actual)
	}
	if actual := *result.AudioLoss.Mean; actual > 0.012 {
		t.Errorf("expected an audio loss of at most 0.012, actual %.4f", actual)
	}
	if actual := *result.Links["far"].PictureChangesPerTileMinute; actual > 35 {
		t.Errorf("expected at most 35 picture changes a tile-minute, actual %.1f", actual)
	}
}

func TestSenderStaysVisibleWhileItsDownlinkIsOut(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 20s,
rooms: [{count: 6, size: 3, links: {good: 2, interrupted: 1}, join: {over: 100ms}}], links: {good: `+goodLink+`,
  interrupted: {rtt: 80ms, loss: 5%, up: {rate: 1Mbps}, down: {steps: [[0s, 2Mbps], [8s, 0kbps], [16s, 2Mbps]]}}}}`)
	if actual := *result.Links["good"].VideoStallMean; actual > 0.06 {
		t.Errorf("expected a stall of at most 0.06, actual %.4f", actual)
	}
}

func TestStoppedSpatialLayersAreNotRepairedOnCollapsedUplink(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 15s,
rooms: [{count: 5, size: 2, codec: vp9-svc, links: falling, join: {over: 100ms}}],
links: {falling: {rtt: 120ms, loss: 2%, down: {rate: 20Mbps}, up: {steps: [[0s, 4Mbps], [9s, 320kbps]]}}}}`)
	if actual := *result.VideoStall.Mean; actual > 0.11 {
		t.Errorf("expected a stall of at most 0.11, actual %.4f", actual)
	}
}

func TestFallbackStreamsSurviveLossWhileFeedbackIsLate(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 25s,
rooms: [{count: 4, size: 3, links: {good: 2, slow: 1}, join: {over: 100ms}}], links: {good: `+goodLink+`,
  slow: {rtt: 80ms, loss: 5%, queue: 500ms, down: {rate: 8Mbps}, up: {steps: [[0s, 1Mbps], [8s, 50kbps]]}}}}`)
	if actual := *result.Links["slow"].VideoStallMean; actual > 0.015 {
		t.Errorf("expected a stall of at most 0.015, actual %.4f", actual)
	}
}
