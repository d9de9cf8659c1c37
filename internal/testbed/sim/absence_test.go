package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestOfflineSenderCausesNoRejoinAtADrain(t *testing.T) {
	t.Parallel()
	for _, drainTime := range []time.Duration{6 * time.Second, 9 * time.Second} {
		t.Run(drainTime.String(), func(t *testing.T) {
			t.Parallel()
			verdict := runScenario(t, fmt.Sprintf(`{duration: 22s, links: {good: %s},
rooms: [{size: 3, links: good, join: {over: 1s}}],
faults: [{at: 4s, action: isolate, target: "client:random"}, {at: %s, action: drain, target: "sfu:busiest"}]}`,
				goodLink, drainTime), Options{}).Check()
			onlineCount := 0
			for _, subject := range verdict.Subjects {
				if subject.Down.Rate.GetRate(drainTime) == 0 {
					continue
				}
				onlineCount++
				if rejoins := subject.Record.Rejoins; len(rejoins) > 0 {
					t.Errorf("%s: expected no rejoin, actual %+v", subject.Identity, rejoins)
				}
			}
			if onlineCount != 2 || len(verdict.Failovers) < 2 {
				t.Errorf("expected 2 online members that moved, actual %d and %d", onlineCount, len(verdict.Failovers))
			}
		})
	}
}
