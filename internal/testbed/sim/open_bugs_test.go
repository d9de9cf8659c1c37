package sim

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
	"github.com/curvato/steadycall/internal/transport/secure"
)

const (
	openBugSeedCount = 30
	regionalCluster  = `cluster: {regions: {us: 2, eu: 2, in: 2}, zones: 2, region_rtt: {us-eu: 90ms, eu-in: 140ms, us-in: 200ms}}`
)

// openBug is a scenario that passes its check with the value control, and fails it with the value trigger.
type openBug struct {
	reason string
	// scenario holds the keys other than the seed, with one %s for the value.
	scenario, control, trigger string
	check                      func(t *testing.T, run *checker.Run)
	// modifyPlan is optional.
	modifyPlan func(plan *scenario.Plan)
}

// runOpenBug tries the trigger until a seed fails, since an unrelated change can move a failure to another seed.
func runOpenBug(t *testing.T, bug openBug) {
	t.Parallel()
	runSeed := func(t *testing.T, seed int, value string) {
		plan := buildPlan(t, fmt.Sprintf("{seed: %d, "+bug.scenario+"}", seed, value))
		if bug.modifyPlan != nil {
			bug.modifyPlan(plan)
		}
		run, err := Run(t.Context(), plan, Options{ThreadCount: 1})
		if err != nil {
			t.Fatal(err)
		}
		bug.check(t, run)
	}
	t.Run("control", func(t *testing.T) { runSeed(t, 0, bug.control) })
	t.Run("trigger", func(t *testing.T) {
		expectedfailure.Mark(t, bug.reason)
		for seed := 0; seed < openBugSeedCount && !t.Failed(); seed++ {
			runSeed(t, seed, bug.trigger)
		}
	})
}

func checkFailoverPromise(t *testing.T, run *checker.Run) {
	for _, violation := range run.Check().Listed[checker.PromiseFailover] {
		t.Error(violation)
	}
}

// newFailoverCheck bounds the delay that measure returns for each receiver whose node a fault has hit.
func newFailoverCheck(name string, limit time.Duration, measure func(checker.Failover) time.Duration) func(*testing.T, *checker.Run) {
	return func(t *testing.T, run *checker.Run) {
		failovers := run.Check().Failovers
		if len(failovers) == 0 {
			t.Fatal("expected a fault that affects a receiver, actual none")
		}
		for _, failover := range failovers {
			if actual := measure(failover); actual > limit {
				t.Errorf("%s: %s is %s, expected at most %s", failover.Subject.Identity, name, actual, limit)
			}
		}
	}
}

// measureSharpGap returns the longest time after the fault in which a tile showed the fallback stream or no new picture.
func measureSharpGap(failover checker.Failover) (gap time.Duration) {
	window := checker.Spans{{Start: failover.Fault.At, End: failover.Subject.Record.EndAt}}
	for _, tile := range failover.Subject.Tiles {
		sharp := checker.FindStepSpans(tile.Layers, func(layer int) bool { return layer != testmedia.FallbackLayer })
		for _, span := range window.Subtract(sharp.Intersect(tile.PlayingShown)) {
			gap = max(gap, span.GetDuration())
		}
	}
	return gap
}

var checkSharpGap = newFailoverCheck("the gap of the sharp stream", 3*time.Second, measureSharpGap)

func TestSharpStreamKeepsTheVideoDeadline(t *testing.T) {
	for _, action := range []string{"kill", "crash", "pause", "drain", "isolate", "isolate-clients"} {
		t.Run(action, func(t *testing.T) {
			t.Parallel()
			checkSharpGap(t, runScenario(t, `{duration: 9s, links: {good: `+goodLink+`}, rooms: [{size: 3, links: good, join: {over: 1s}}],
faults: [{at: 5s, action: `+action+`, target: "sfu:busiest"}]}`, Options{}))
		})
	}
}

func TestSharpStreamKeepsTheVideoDeadlineAfterABriefCollapse(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "a tile that falls back just after a takeover stays on the fallback stream for 3 s",
		scenario: `duration: 13s, links: {link: {rtt: 40ms, down: {steps: [[0s, 5Mbps], [8030ms, %s], [8600ms, 5Mbps]]}, up: {rate: 5Mbps}}},
rooms: [{size: 2, links: link, join: {over: 1s}}], faults: [{at: 8s, action: kill, target: "sfu:busiest"}]`,
		control: "5Mbps", trigger: "100kbps", check: checkSharpGap,
	})
}

func TestLeaveIsPromptWhileTheRoomsExceedTheDataBudget(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "Leave promises the delivery of its member's messages, which wait for the budget",
		scenario: `duration: 12s, cluster: {data_bytes_per_second: %s}, links: {good: ` + goodLink + `},
rooms: [{size: 4, cameras: 0, links: good, join: {over: 1s}, stay: 4s, signalling: {message_interval: 200ms, message_bytes: 3000}}]`,
		control: "2000000", trigger: "10000",
		check: func(t *testing.T, run *checker.Run) {
			for _, record := range run.Records {
				if history := &record.History; history.LeaveAckAt-history.LeaveRequestAt > 5*time.Second {
					t.Errorf("participant %d: the leave of %s was not acknowledged within 5s", record.Index, history.LeaveRequestAt)
				}
			}
		},
	})
}

func TestDrainInterruptsAScreenForUnderOneSecond(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "the new owner needs a keyframe, which a weak link delivers slowly",
		scenario: `duration: 13s, links: {link: %s}, rooms: [{size: 3, cameras: 0, screen_shares: 1, links: link, join: {over: 1s}}],
faults: [{at: 8s, action: drain, target: "sfu:busiest"}]`,
		control: goodLink, trigger: `{rtt: 160ms, loss: 3%, down: {rate: 600kbps}, up: {rate: 500kbps}}`,
		check: newFailoverCheck("the video gap", time.Second, func(failover checker.Failover) time.Duration { return failover.VideoGap }),
	})
}

func TestRejoinKeepsTheDeadlineWithAVeryLongRoundTrip(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "at most 400 ms of delay counts toward the age of a watermark",
		scenario: `duration: 22s, links: {link: {rtt: %s, down: {rate: 2Mbps}, up: {rate: 2Mbps}}},
rooms: [{size: 3, cameras: 0, links: link, join: {over: 1s}}], faults: [{at: 17s, action: pause, target: "sfu:busiest"}]`,
		control: "800ms", trigger: "1800ms", check: checkFailoverPromise,
	})
}

func TestCrashAmongOverloadedNodesKeepsTheDeadlines(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "the surviving node has admitted more than its CPU carries, and a rejoin restores no video",
		scenario: `duration: 13s, links: {good: ` + goodLink + `}, cluster: {sfu_nodes: 2, node_cores: %s, machine: small-vm, node_max_participants: 200},
rooms: [{count: 4, size: 5, max_tile_height: 180, links: good, join: {over: 2s}}], faults: [{at: 5s, action: kill, target: "sfu:busiest"}]`,
		control: "1", trigger: "0.15", check: checkFailoverPromise,
	})
}

func TestNodeThatIsCappedJustUnderItsTrafficLosesItsRooms(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "the cap drops too few packets for the node to find its fault within 5 s",
		scenario: `duration: 16s, links: {good: ` + goodLink + `}, cluster: {sfu_nodes: 2},
rooms: [{count: 6, size: 3, max_tile_height: 180, links: good, join: {over: 1s}}], faults: [{at: 5s, action: rate-limit, rate: %s, target: "sfu:busiest"}]`,
		control: "1Mbps", trigger: "3150kbps",
		check: newFailoverCheck("the delay of the move", 5*time.Second, func(failover checker.Failover) time.Duration {
			if failover.MovedAt == scenario.Forever {
				return 0 // The cap may be above this seed's traffic.
			}
			return failover.MovedAt - failover.Fault.At
		}),
	})
}

func TestDrainWithoutTheStoreSurvivesATargetThatLosesItsClients(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "without the store, the drained node cannot become a standby and take the room back",
		scenario: `duration: 16s, cluster: {sfu_nodes: 2}, links: {good: ` + goodLink + `}, rooms: [{size: 3, cameras: 0, links: good, join: {over: 1s}}],
faults: [{at: 4s, action: kill, target: "store:all"}, {at: 6s, action: drain, target: "sfu:busiest"}%s]`,
		trigger: `, {at: 6200ms, action: isolate-clients, target: "sfu:random"}`,
		check:   checkSpeechIsHeard,
	})
}

// checkSpeechIsHeard expects that nobody loses over 1 s of the speech that follows the first fault.
func checkSpeechIsHeard(t *testing.T, run *checker.Run) {
	window := checker.Span{Start: run.Faults[0].At, End: run.Plan.Duration - time.Second}
	for _, listener := range run.Check().Subjects {
		for _, speaker := range listener.Roommates {
			lost := speaker.Record.Spoken.Clip(window).Subtract(listener.Record.FindVoice(speaker.Index).OnTime)
			if speaker != listener && lost.GetDuration() > time.Second {
				t.Errorf("%s lost the speech of %s in %v, expected at most 1s", listener.Identity, speaker.Identity, lost)
			}
		}
	}
}

func TestJoinThroughACutOffRegionIsAnsweredAtOnce(t *testing.T) {
	for name, test := range map[string]struct{ reason, rooms string }{
		"new room":            {"the join waits for its gateway's refusal, and then dials another region", `{size: 1, join: {start: 6s, over: 0s}`},
		"room of that region": {"the room's owner cannot commit the join, and keeps the room for its members", `{size: 6, join: {over: 10s}`},
	} {
		t.Run(name, func(t *testing.T) {
			runOpenBug(t, openBug{
				reason: test.reason,
				scenario: `duration: 16s, links: {good: ` + goodLink + `}, ` + regionalCluster + `,
rooms: [` + test.rooms + `, cameras: 0, links: good, regions: {eu: 1}}], faults: [%s]`,
				trigger: `{at: 5s, action: isolate-peers, target: "region:eu"}`,
				check: func(t *testing.T, run *checker.Run) {
					for _, record := range run.Records {
						if history := record.History; history.JoinAckAt-history.JoinRequestAt > 2*time.Second {
							t.Errorf("participant %d: a join at %s was confirmed at %s, expected within 2s", record.Index, history.JoinRequestAt, history.JoinAckAt)
						}
					}
				},
			})
		})
	}
}

func TestPartitionBetweenRegionsInterruptsNoCall(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "the far standbys take over the sections whose relay is cut off",
		scenario: `duration: 9s, links: {good: ` + goodLink + `}, ` + regionalCluster + `,
rooms: [{count: 4, size: 4, cameras: 0, spanning: %s, links: good, join: {over: 1s}}], faults: [{at: 6s, action: isolate-peers, target: "region:eu"}]`,
		control: "0%", trigger: "100%",
		check: func(t *testing.T, run *checker.Run) {
			verdict := run.Check()
			checkNoRejoin(t, verdict)
			checkSinglePaths(t, verdict)
		},
	})
}

func TestBriefPartitionBetweenRegionsMovesNoRoom(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "a partition that ends as the suspicion begins leaves no sign that the far standby was cut off",
		scenario: `duration: 9s, links: {good: ` + goodLink + `}, ` + regionalCluster + `,
rooms: [{count: 4, size: 4, cameras: 0, spanning: 100%%, links: good, join: {over: 1s}}], faults: [{at: 6s, action: isolate-peers, target: "region:eu", recover_after: %s}]`,
		control: "100ms", trigger: "500ms",
		check: func(t *testing.T, run *checker.Run) {
			checkRange(t, "needless takeovers", float64(report.Build(run, report.Driver{Name: "sim"}).Failover.NeedlessTakeovers), 0, 0)
		},
	})
}

func TestTwoFaultsAroundASilenceKeepTheAudioDeadline(t *testing.T) {
	runOpenBug(t, openBug{
		reason: "the watermark rises during a long silence, although the first fault has cost speech",
		scenario: `duration: 16s, links: {good: ` + goodLink + `}, rooms: [{size: 2, cameras: 0, links: good, join: {over: 1s}}],
faults: [{at: 4s, action: isolate-clients, target: "sfu:busiest"}, {at: %s, action: pause, target: "sfu:busiest", count: 2}]`,
		control: "12s", trigger: "11s", check: checkFailoverPromise,
		modifyPlan: func(plan *scenario.Plan) {
			plan.Participants[0].Speech = []scenario.Interval{{End: 4380 * time.Millisecond}, {Start: 11 * time.Second, End: plan.Duration}}
			plan.Participants[1].Speech = nil
		},
	})
}

// As in Chromium with its outgoing UDP blocked, the speaker's ICE checks arrive, and its media only after a new handshake.
func TestSpeakerWhoseSessionSendsOnlyChecksIsHeardWithinOneSecond(t *testing.T) {
	expectedfailure.Mark(t, "an ICE restart leaves the media on the blocked path, and the new session follows it")
	plan := buildPlan(t, `{duration: 10s, links: {good: `+goodLink+`}, rooms: [{size: 2, cameras: 0, links: good, join: {over: 1s}}]}`)
	plan.Participants[0].Speech = []scenario.Interval{{End: plan.Duration}}
	s, err := newSimulation(plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	speaker, hasNewHandshake := s.clients[0], false
	speaker.dropsUplinkDatagram = func(_ netip.AddrPort, payload []byte) bool {
		isBlocked, kind := speaker.loop.Now().Sub(startTime) >= uplinkFaultTime, secure.ClassifyPacket(payload)
		hasNewHandshake = hasNewHandshake || isBlocked && kind == secure.PacketDTLS
		return isBlocked && !hasNewHandshake && kind != secure.PacketSTUN
	}
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	checkRange(t, "audio gap", run.Check().Subjects[1].GetAudioGap(uplinkFaultTime), 0, time.Second)
}
