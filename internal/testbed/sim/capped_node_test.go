package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// The limits drop media, and usually too few heartbeats for a takeover. A takeover of some rooms can relieve the others.
func TestCappedNodeLosesItsRoomsWithinTheDeadlineOfARejoin(t *testing.T) {
	const faultTime, deadline = 8 * time.Second, 4500 * time.Millisecond
	for _, test := range []struct {
		rate           string
		seed           int
		allowsTakeover bool
	}{{"7Mbps", 0, true}, {"7Mbps", 1, false}, {"9Mbps", 0, false}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			verdict := runScenario(t, fmt.Sprintf(`{seed: %d, duration: 15s, links: {good: %s},
rooms: [{count: 15, size: 4, max_tile_height: 180, links: good, join: {over: 2s}}],
faults: [{at: %s, action: rate-limit, rate: %s, target: "sfu:busiest"}]}`, test.seed, goodLink, faultTime, test.rate), Options{}).Check()
			for _, violation := range slices.Concat(verdict.Listed[:]...) {
				t.Error(violation)
			}
			hasTakeover := test.allowsTakeover && slices.ContainsFunc(verdict.Failovers, func(failover checker.Failover) bool {
				return failover.MovedAt != scenario.Forever && len(failover.Subject.Record.PlannedEpochs) == 0
			})
			var lastMoveDelay time.Duration
			for _, failover := range verdict.Failovers {
				if hasTakeover && failover.MovedAt == scenario.Forever {
					checkMediaIsWhole(t, verdict, failover.Subject, checker.Span{Start: faultTime + deadline, End: 14500 * time.Millisecond})
				} else {
					lastMoveDelay = max(lastMoveDelay, failover.MovedAt-faultTime)
				}
			}
			checkRange(t, "delay of the last move, s", lastMoveDelay.Seconds(), 0.1, deadline.Seconds())
		})
	}
}

// checkMediaIsWhole requires every spoken frame on time during span, and no stall of any tile.
func checkMediaIsWhole(t *testing.T, verdict *checker.Verdict, subject *checker.Subject, span checker.Span) {
	t.Helper()
	for _, tile := range subject.Record.Tiles {
		sender := verdict.Subjects[tile.Sender]
		stalls, lostSpeech := checker.Spans{span}.Subtract(tile.Playing), sender.Record.Spoken.Clip(span).Subtract(subject.Record.FindVoice(tile.Sender).OnTime)
		if stalls.GetDuration()+lostSpeech.GetDuration() > 0 {
			t.Errorf("%s on the capped node: expected all media of %s, actual stalls %v and lost speech %v", subject.Identity, sender.Identity, stalls, lostSpeech)
		}
	}
}
