package sim

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func checkHungOwnerCausesNoRejoin(t *testing.T, roundTrip string) {
	t.Helper()
	verdict, _ := runHealthyScenario(t, `{duration: 15s, links: {clean: {rtt: `+roundTrip+`, down: {rate: 20Mbps}, up: {rate: 8Mbps}}},
rooms: [{size: 3, max_tile_height: 180, links: clean, join: {over: 1s}}],
faults: [{at: 8s, action: pause, target: "sfu:busiest", recover_after: 3s}]}`)
	checkNoRejoin(t, verdict)
}

func TestHungOwnerCausesNoRejoinWithAShortRoundTrip(t *testing.T) {
	checkHungOwnerCausesNoRejoin(t, "40ms")
}

func TestHungOwnerCausesNoRejoinWithALongRoundTrip(t *testing.T) {
	expectedfailure.Mark(t, "with a round trip of 300 ms, the SDK's audio deadline expires during the takeover")
	checkHungOwnerCausesNoRejoin(t, "300ms")
}
