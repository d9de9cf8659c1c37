package sim

import (
	"fmt"
	"strings"
	"testing"
)

func TestOutageOfOwnLinkCostsOneRestartAndNoSession(t *testing.T) {
	for _, length := range []string{"1500ms", "4s", "12s"} {
		t.Run(length, func(t *testing.T) {
			t.Parallel()
			verdict, result := runHealthyScenario(t, `{duration: 24s, links: {good: `+goodLink+`}, rooms: [{size: 3, cameras: 1, links: good, join: {over: 1s}}],
faults: [{at: 5s, action: isolate, target: "client:random", recover_after: `+length+`}]}`)
			if result.Failover.AllRejoins != 1 {
				t.Errorf("expected 1 rejoin in the room, actual %d", result.Failover.AllRejoins)
			}
			for _, subject := range verdict.Subjects {
				if len(subject.Record.Paths) != 1 {
					t.Errorf("%s: expected one session on one node, actual %+v", subject.Identity, subject.Record.Paths)
				}
			}
		})
	}
}

// slowLinkScenario takes a seed and an action.
const slowLinkScenario = `{seed: %d, duration: 15s, rooms: [{size: 8, max_tile_height: 180, links: slow, join: {over: 1s}}],
links: {slow: {rtt: [60ms, 160ms], loss: 2%%, down: {rate: [400kbps, 700kbps]}, up: {rate: 2Mbps}}},
faults: [{at: 9s, action: %s, target: "sfu:busiest", recover_after: 2s}]}`

func TestDrainCausesNoRejoinOnSlowLinks(t *testing.T) {
	for seed := range 12 {
		verdict, _ := runHealthyScenario(t, fmt.Sprintf(slowLinkScenario, seed, "drain"))
		checkNoRejoin(t, verdict)
	}
}

func TestTilesThatASlowLinkCannotCarryCauseNoRejoinAfterATakeover(t *testing.T) {
	for _, action := range []string{"kill", "drain"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			verdict, _ := runHealthyScenario(t, fmt.Sprintf(slowLinkScenario, 0, action))
			checkNoRejoin(t, verdict)
		})
	}
}

// Standbys and the store's leader fall silent, and every member is still heard by its owner.
func TestShortPartitionCausesNoRejoinInRoomsThatStay(t *testing.T) {
	for seed := range 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := fmt.Sprintf(zoneScenario, seed, 4, 2, "partition")
			text = strings.NewReplacer("at: 3s", "at: 6s", "recover_after: 18s", "recover_after: 2s", "duration: 24s", "duration: 16s").Replace(text)
			verdict, _ := runHealthyScenario(t, text)
			for _, subject := range verdict.Subjects {
				if record := subject.Record; len(record.Paths) == 1 && len(record.Rejoins) > 0 {
					t.Errorf("%s stayed on its node and rejoined: %+v", subject.Identity, record.Rejoins)
				}
			}
		})
	}
}

func TestLongRoundTripReplacesNoSession(t *testing.T) {
	t.Parallel()
	verdict, _ := runHealthyScenario(t, `{duration: 40s, rooms: [{size: 3, cameras: 0, links: distant, join: {over: 1s}}],
links: {distant: {rtt: 1400ms, down: {rate: 2Mbps}, up: {rate: 1Mbps}}}}`)
	for _, subject := range verdict.Subjects {
		// The first beacon can take a round trip.
		if rejoins := subject.Record.Rejoins; len(rejoins) > 1 || len(rejoins) == 1 && rejoins[0].HasNewSession {
			t.Errorf("%s: expected at most one ICE restart, actual %+v", subject.Identity, rejoins)
		}
	}
}
