package sim

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/report"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/synthetic"
)

func TestSpeakerIsHeardThroughAnOutageOfOnlyItsDownlink(t *testing.T) {
	plan := buildPlan(t, `{duration: 30s, links: {good: `+goodLink+`}, rooms: [{size: 2, cameras: 0, links: good, join: {over: 0s}}]}`)
	speaker, listener := plan.Participants[0], plan.Participants[1]
	rate := speaker.Down.Rate[0].Rate
	speaker.Down.Rate = scenario.RateSchedule{{Rate: rate}, {At: 6 * time.Second}, {At: 20 * time.Second, Rate: rate}}
	speaker.Speech, listener.Speech = []scenario.Interval{{End: 30 * time.Second}}, nil
	run, err := Run(t.Context(), plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if audioLoss := *report.Build(run, report.Driver{Name: "sim"}).AudioLoss.Mean; audioLoss > 0.05 {
		t.Errorf("expected at most 5%% audio loss, actual %.3f", audioLoss)
	}
}

func TestSpeakerThatReceivesOnlySignallingKeepsItsSession(t *testing.T) {
	for _, outageDuration := range []time.Duration{4500 * time.Millisecond, 7 * time.Second, 16 * time.Second} {
		t.Run(outageDuration.String(), func(t *testing.T) {
			t.Parallel()
			outage := checker.Span{Start: 6 * time.Second, End: 6*time.Second + outageDuration}
			endTime := outage.End + 6*time.Second
			plan := buildPlan(t, fmt.Sprintf(`{duration: %s, links: {good: %s}, rooms: [{size: 2, cameras: 0, links: good, join: {over: 0s}}]}`, endTime, goodLink))
			plan.Participants[0].Speech, plan.Participants[1].Speech = []scenario.Interval{{End: endTime}}, nil
			s, err := newSimulation(plan, Options{})
			if err != nil {
				t.Fatal(err)
			}
			s.dropsDownlinkDatagram = func(at time.Duration, _ *process, memberIndex int, _ []byte) bool {
				return memberIndex == 0 && outage.Contains(at)
			}
			run, err := s.runPlan(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			subjects := run.Check().Subjects
			speaker, listener := subjects[0].Record, subjects[1].Record
			spoken := speaker.Spoken.Clip(checker.Span{Start: outage.Start, End: endTime - time.Second})
			if lost := spoken.Subtract(listener.Voices[0].OnTime); lost.GetDuration() > 100*time.Millisecond {
				t.Errorf("expected at most 100ms of lost speech, actual %v", lost)
			}
			if rejoins := speaker.Rejoins; len(rejoins) != 1 || rejoins[0].HasNewSession || rejoins[0].EndAt > outage.End+3*time.Second {
				t.Errorf("expected 1 rejoin that keeps the session and ends within 3s of %s, actual %+v", outage.End, rejoins)
			}
			checkNoRejoin(t, &checker.Verdict{Subjects: subjects[1:]})
		})
	}
}

func TestMemberWhoseOutgoingDatagramsAreDroppedRejoins(t *testing.T) {
	t.Parallel()
	subjects := runWithUplinkFault(t, `{duration: 10s, `+smallCall+`}`, uplinkFaultTime,
		func(memberIndex int, _ netip.AddrPort, _ []byte) bool { return memberIndex == 0 })
	if rejoins := subjects[0].Record.Rejoins; len(rejoins) != 1 || rejoins[0].At > uplinkFaultTime+2*time.Second || !rejoins[0].HasNewSession {
		t.Errorf("expected 1 rejoin within 2s of %s, with a new session within 5s; actual %+v", uplinkFaultTime, rejoins)
	}
	checkNoRejoin(t, &checker.Verdict{Subjects: subjects[1:]})
}

// Only sessions that fail to connect show this fault, so the owner must not keep the old ones.
func TestRoomLeavesOwnerWhosePacketsDoNotReachTwoOfItsClients(t *testing.T) {
	t.Parallel()
	verdict := runModifiedScenario(t, `{duration: 25s, links: {good: `+goodLink+`}, rooms: [{size: 6, cameras: 0, links: good, join: {over: 1s}}]}`, func(s *simulation) {
		var owner atomic.Pointer[process]
		s.dropsDownlinkDatagram = func(at time.Duration, source *process, memberIndex int, _ []byte) bool {
			owner.CompareAndSwap(nil, source)
			return at >= 5*time.Second && source == owner.Load() && memberIndex < 2
		}
	})
	for _, subject := range verdict.Subjects[:2] {
		if rejoins := subject.Record.Rejoins; len(rejoins) == 0 || rejoins[len(rejoins)-1].EndAt > 20*time.Second {
			t.Errorf("%s: expected its last rejoin to end by 20s, actual %+v", subject.Identity, rejoins)
		}
	}
}

func TestSessionIsReplacedIfItsRestartReachesOnlyTheStandbys(t *testing.T) {
	t.Parallel()
	text := fmt.Sprintf(`{duration: %s, %s}`, uplinkFaultTime+3*time.Second, smallCall)
	ownerPath, _ := runScenario(t, text, Options{}).Check().Subjects[0].FindPath(uplinkFaultTime)
	subjects := runWithUplinkFault(t, text, uplinkFaultTime, func(memberIndex int, destination netip.AddrPort, _ []byte) bool {
		return memberIndex == 0 && destination == ownerPath.Address
	})
	if rejoins := subjects[0].Record.Rejoins; len(rejoins) != 1 || !rejoins[0].HasNewSession {
		t.Errorf("expected 1 rejoin with a new session within 3s, actual %+v", rejoins)
	}
	checkNoRejoin(t, &checker.Verdict{Subjects: subjects[1:]})
}

func TestMemberWhoseOutgoingDatagramsAreDroppedRejoinsWithinOneSecond(t *testing.T) {
	t.Parallel()
	subjects := runWithUplinkFault(t, `{duration: 6s, `+smallCall+`}`, uplinkFaultTime,
		func(memberIndex int, _ netip.AddrPort, _ []byte) bool { return memberIndex == 0 })
	if len(subjects[0].Record.Rejoins) == 0 {
		t.Errorf("expected a rejoin within 1s of %s, actual none", uplinkFaultTime)
	}
}

func TestCameraIsSeenThroughAnOutageOfOnlyItsDownlink(t *testing.T) {
	t.Parallel()
	checkCameraDuringDownlinkOutage(t, 15*time.Second, Options{})
}

func TestCameraIsSeenThroughALongOutageOfOnlyItsDownlink(t *testing.T) {
	expectedfailure.Mark(t, "the video of a sender with libwebrtc's backoff that gets no feedback freezes after about 19 s")
	checkCameraDuringDownlinkOutage(t, 25*time.Second, Options{})
}

func TestGoCameraIsSeenThroughALongOutageOfOnlyItsDownlink(t *testing.T) {
	t.Parallel()
	checkCameraDuringDownlinkOutage(t, 25*time.Second, Options{newClient: func(environment sdk.Environment, config sdk.Config) synthetic.Client {
		config.Uplink.HasCustomLayers = true
		return sdk.New(environment, config)
	}})
}

func checkCameraDuringDownlinkOutage(t *testing.T, outageDuration time.Duration, options Options) {
	const startTime = 5 * time.Second
	endTime := startTime + outageDuration
	for seed := range 8 {
		plan := buildPlan(t, fmt.Sprintf(`{seed: %d, duration: %s, links: {good: %s}, rooms: [{size: 2, max_tile_height: 180, links: good, join: {over: 0s}}]}`, seed, endTime, goodLink))
		sender := plan.Participants[0]
		sender.Down.Rate = scenario.RateSchedule{sender.Down.Rate[0], {At: startTime}}
		run, err := Run(t.Context(), plan, options)
		if err != nil {
			t.Fatal(err)
		}
		expected := checker.Spans{{Start: startTime, End: endTime - time.Second}}
		if stalled := expected.Subtract(run.Check().Subjects[1].Tiles[0].Playing); len(stalled) > 0 {
			t.Errorf("seed %d: expected no stall, actual %v", seed, stalled)
		}
	}
}
