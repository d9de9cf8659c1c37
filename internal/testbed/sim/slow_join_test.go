package sim

import (
	"testing"
	"time"
)

func TestJoinSucceedsWithARoundTripOfOverTwoSeconds(t *testing.T) {
	t.Parallel()
	run := runScenario(t, `{duration: 16s, links: {link: {rtt: 2300ms, down: {rate: 2Mbps}, up: {rate: 2Mbps}}},
rooms: [{size: 2, cameras: 0, links: link, join: {over: 1s}}]}`, Options{ThreadCount: 1})
	for _, record := range run.Records {
		if actual := record.History.JoinAckAt; actual > 15*time.Second {
			t.Errorf("participant %d: joined at %s, expected within 15s", record.Index, actual)
		}
	}
}
