package sim

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/report"
)

const lossyLink = `{rtt: [60ms, 160ms], jitter: 10ms, loss: [2%, 8%], down: {rate: 700kbps}, up: {rate: 500kbps}}`

// runLoggedScenario returns the report and the servers' log of a run that must keep every promise.
func runLoggedScenario(t *testing.T, text string) (*report.Report, string) {
	t.Helper()
	var log strings.Builder
	run := runScenario(t, text, Options{Log: &log})
	for _, violations := range run.Check().Listed {
		for _, violation := range violations {
			t.Error(violation)
		}
	}
	return report.Build(run, report.Driver{Name: "sim"}), log.String()
}

// listLogTimes returns the times, in seconds, of the lines that match pattern.
func listLogTimes(log, pattern string) (times []float64) {
	for _, match := range regexp.MustCompile(`time=(\S+) .*`+pattern).FindAllStringSubmatch(log, -1) {
		seconds, _ := strconv.ParseFloat(match[1], 64)
		times = append(times, seconds)
	}
	return times
}

func TestNodeWithGrayFailureIsEmptiedAndReturns(t *testing.T) {
	for fault, cause := range map[string]string{
		"packet-loss, share: 25%": "packet-loss", "rate-limit, rate: 400kbps": "packet-loss",
		"isolate-clients": "unreachable",
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			result, log := runLoggedScenario(t, fmt.Sprintf(`{duration: 80s, cluster: {sfu_nodes: 3},
links: {good: %s, lossy: %s}, rooms: [{count: 36, size: 4, cameras: 0, links: {good: 2, lossy: 1}, stay: 20s}],
faults: [{at: 12s, action: %s, target: "sfu:busiest", recover_after: 20s}]}`, goodLink, lossyLink, fault))
			moves := listLogTimes(log, "room taken over")
			if len(moves)*4 != result.Failover.Affected || moves[len(moves)-1] > 17 {
				t.Errorf("expected the rooms of %d members to move by 17 s, actual times %v", result.Failover.Affected, moves)
			}
			for _, pattern := range []string{"is in quarantine", "is in quarantine.*cause=" + cause, "quarantine ended"} {
				if times := listLogTimes(log, pattern); len(times) != 1 {
					t.Errorf("expected one log line with %q, actual times %v", pattern, times)
				}
			}
		})
	}
}

func TestNodeThatNoClientHasEverReachedGivesUpItsRooms(t *testing.T) {
	t.Parallel()
	result, log := runLoggedScenario(t, `{duration: 20s, cluster: {sfu_nodes: 3}, links: {good: `+goodLink+`},
rooms: [{count: 9, size: 2, cameras: 0, speaker_turn: [1s, 1s], links: good, join: {start: 1s, over: 0s}}],
faults: [{at: 0s, action: isolate-clients, target: "sfu:random"}]}`)
	moves, quarantines := listLogTimes(log, "room taken over"), listLogTimes(log, "is in quarantine.*cause=unreachable")
	if len(moves) == 0 || moves[len(moves)-1] > 5 || len(quarantines) != 1 || *result.AudioLoss.Mean > 0.03 {
		t.Errorf("expected moves by 5 s, one quarantine and under 3%% of audio loss, actual %v, %v and %.3f",
			moves, quarantines, *result.AudioLoss.Mean)
	}
}

// All the clients of one node share a link, so only the standbys can show that the node is not at fault.
func TestTroubleAtTheClientsMovesNoRoom(t *testing.T) {
	const steps = "synchronized: true, rtt: 40ms, up: {rate: 1Mbps}, down: {steps: [[0s, 1Mbps], [%s, %s]], repeat: %s}"
	for name, link := range map[string]string{
		"loss":     "rtt: 40ms, loss: 15%, up: {rate: 1Mbps}, down: {rate: 1Mbps}",
		"collapse": fmt.Sprintf(steps, "5s", "60kbps", "9s"),
		"outages":  fmt.Sprintf(steps, "1700ms", "0kbps", "2300ms"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, log := runLoggedScenario(t, `{duration: 30s, cluster: {sfu_nodes: 3}, links: {venue: {`+link+`}},
rooms: [{size: 24, cameras: 1, links: venue, join: {over: 1s}}]}`)
			if times := listLogTimes(log, "(room taken over|quarantine)"); len(times) > 0 {
				t.Errorf("expected no move and no quarantine, actual times %v", times)
			}
		})
	}
}

func TestDistantZonesRefuseNobodyAndMoveOnlyTheRoomsOfFaultyNodes(t *testing.T) {
	t.Parallel()
	result, log := runLoggedScenario(t, `{duration: 50s, cluster: {sfu_nodes: 6, zones: 3, zone_rtt: 250ms},
links: {good: `+goodLink+`}, rooms: [{count: 12, size: 3, cameras: 0, links: good}],
faults: [{at: 15s, action: drain, target: "sfu:busiest", recover_after: 5s},
  {at: 28s, action: kill, target: "sfu:busiest", recover_after: 3s},
  {at: 40s, action: pause, target: "sfu:busiest", recover_after: 3s}]}`)
	if failover := result.Failover; result.Joins.Refused != 0 || failover.SpuriousTakeovers != 0 {
		t.Errorf("%d refusals and %d spurious takeovers, expected none",
			result.Joins.Refused, failover.SpuriousTakeovers)
	}
	if actual := result.Failover.NewSessions; actual != 0 {
		t.Errorf("%d clients needed a new session, expected none", actual)
	}
	if len(listLogTimes(log, "drain finished.*remainingRooms=0")) != 1 {
		t.Error("expected the drain to hand over every room")
	}
}

// The clients' own checks still reach that standby.
func TestStandbyThatCannotSendToClientsIsPassedOverByADrain(t *testing.T) {
	t.Parallel()
	result, log := runLoggedScenario(t, `{duration: 20s, cluster: {sfu_nodes: 3}, links: {good: `+goodLink+`},
rooms: [{size: 3, cameras: 0, links: good, join: {over: 0s}}],
faults: [{at: 4s, action: isolate-clients-outbound, target: "sfu:standby-of-busiest"},
  {at: 12s, action: drain, target: "sfu:busiest"}]}`)
	if moves := listLogTimes(log, "room taken over"); len(moves) != 1 || result.Failover.AllRejoins != 0 {
		t.Errorf("expected one move and no rejoin, actual %v and %d", moves, result.Failover.AllRejoins)
	}
}

// The only node cannot give its room away, and each receiver takes the limit for a collapse of its own link.
func TestTilesThatANodesRateLimitPausesCauseARejoin(t *testing.T) {
	t.Parallel()
	pauseCount := 0
	for _, seed := range []int{0, 95, 103, 108} {
		run := runScenario(t, fmt.Sprintf(`{seed: %d, duration: 12s, cluster: {sfu_nodes: 1}, links: {good: %s},
rooms: [{size: 12, links: good, join: {over: 1s}}],
faults: [{at: 6s, action: rate-limit, rate: 4Mbps, target: "sfu:busiest"}]}`, seed, goodLink), Options{})
		for _, subject := range run.Check().Subjects {
			for _, pause := range listLongPauses(subject, checker.Span{Start: 6 * time.Second, End: 12 * time.Second}) {
				pauseCount++
				if rejoins := subject.Record.Rejoins; len(rejoins) == 0 || rejoins[0].At > pause.Start+3*time.Second {
					t.Errorf("seed %d, %s: pause %v, expected a rejoin within 3s, actual %v",
						seed, subject.Identity, pause, rejoins)
				}
			}
		}
	}
	if pauseCount == 0 {
		t.Error("expected the limit to pause a tile for 3s")
	}
}

// listLongPauses returns the spans of at least 3 s in window in which a tile of subject was paused and did not play.
// A rate limit also delays signalling, so a tile may play for seconds before the client is told that it has resumed.
func listLongPauses(subject *checker.Subject, window checker.Span) (pauses []checker.Span) {
	for _, tile := range subject.Tiles {
		for _, pause := range tile.Paused.Subtract(tile.PlayingByArrival).Clip(window) {
			if pause.GetDuration() >= 3*time.Second {
				pauses = append(pauses, pause)
			}
		}
	}
	return pauses
}

func TestLossyNodeWithFourClientsMovesTheirRoomOnTrial(t *testing.T) {
	t.Parallel()
	_, log := runLoggedScenario(t, `{duration: 15s, cluster: {sfu_nodes: 3}, links: {good: `+goodLink+`},
rooms: [{size: 4, links: good, join: {over: 1s}}],
faults: [{at: 6s, action: packet-loss, share: 25%, target: "sfu:busiest"}]}`)
	if moves := listLogTimes(log, "room taken over.*planned=true"); len(moves) != 1 || moves[0] > 11 {
		t.Errorf("expected one planned move by 11 s, actual times %v", moves)
	}
}

func TestNodeThatReturnsFromACleanIsolationIsNotQuarantined(t *testing.T) {
	t.Parallel()
	for seed, duration := range []string{"8s", "2s", "2s", "2s", "2s"} {
		_, log := runLoggedScenario(t, `{duration: 20s, cluster: {sfu_nodes: 3}, links: {good: `+goodLink+`},
rooms: [{count: 3, size: 4, cameras: 0, links: good, join: {over: 1s}}],
faults: [{at: 4s, action: isolate, target: "sfu:busiest", recover_after: `+duration+`}], seed: `+strconv.Itoa(seed)+`}`)
		if len(listLogTimes(log, "room yielded")) == 0 || len(listLogTimes(log, "quarantine")) > 0 {
			t.Errorf("expected a takeover and no quarantine, actual log:\n%s", log)
		}
	}
}
