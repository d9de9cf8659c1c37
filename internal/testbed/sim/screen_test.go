package sim

import "testing"

func TestFallbackStreamsLeaveSlowLinkRoomForScreen(t *testing.T) {
	t.Parallel()
	_, result := runHealthyScenario(t, `{duration: 30s,
rooms: [{count: 2, size: 7, screen_shares: 1, links: slow, join: {over: 100ms}}],
links: {slow: {rtt: 100ms, loss: 6%, burst_length: 2, down: {rate: [360kbps, 440kbps]}, up: {rate: 8Mbps}}}}`)
	if actual := *result.VideoStall.Mean; actual > 0.016 {
		t.Errorf("expected a stall of at most 0.016, actual %.4f", actual)
	}
}
