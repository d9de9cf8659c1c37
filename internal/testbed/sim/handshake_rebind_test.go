package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestAddressChangeDuringHandshakeDelaysAudioByUnderOneSecond(t *testing.T) {
	t.Parallel()
	for rebindTime := time.Second; rebindTime < 1500*time.Millisecond; rebindTime += 10 * time.Millisecond {
		run := runScenario(t, fmt.Sprintf(`{duration: 5s, links: {good: %s},
rooms: [{size: 2, cameras: 0, links: good, join: {start: 1s, over: 0s}}],
faults: [{at: %s, action: rebind, target: "client:random", count: 2}]}`, goodLink, rebindTime), Options{})
		audioTime := min(run.Records[0].AudioArrivals.FindFirstAfter(rebindTime).At,
			run.Records[1].AudioArrivals.FindFirstAfter(rebindTime).At)
		if audioTime-rebindTime > time.Second {
			t.Errorf("address change at %s: expected audio within 1s, actual at %s", rebindTime, audioTime)
		}
	}
}
