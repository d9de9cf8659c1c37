package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/secure"
)

// runModifiedScenario applies modify to the simulation before it runs.
func runModifiedScenario(t *testing.T, text string, modify func(s *simulation)) *checker.Verdict {
	t.Helper()
	s, err := newSimulation(buildPlan(t, text), Options{})
	if err != nil {
		t.Fatal(err)
	}
	modify(s)
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return run.Check()
}

const takeoverFault = `{at: 6s, action: kill, target: "sfu:busiest"}`

var audioKinds, videoKinds = []profile.StreamKind{profile.StreamAudio}, []profile.StreamKind{profile.StreamVideo, profile.StreamRTX}

// Beacons and RTCP still arrive, so only the client's own reception shows that a medium is missing.
func TestMissingMediumCausesRejoinByItsDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		fault              string
		droppedKinds       []profile.StreamKind
		minDelay, maxDelay time.Duration
	}{
		"inaudible speaker after a takeover":      {takeoverFault, audioKinds, 700 * time.Millisecond, time.Second},
		"tile without a picture after a takeover": {takeoverFault, videoKinds, 2 * time.Second, 3 * time.Second},
		"inaudible speaker of a degraded owner":   {"", audioKinds, 700 * time.Millisecond, time.Second},
		"tile of a degraded owner":                {"", videoKinds, 2 * time.Second, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkRejoinDelay(t, test.fault, test.droppedKinds, test.minDelay, test.maxDelay)
		})
	}
}

func TestMissingVideoCausesNoRejoinLongBeforeItsDeadline(t *testing.T) {
	expectedfailure.Mark(t, "the video watermark is 0.3 to 0.5 s older than the last picture")
	checkRejoinDelay(t, takeoverFault, videoKinds, 2550*time.Millisecond, 3*time.Second)
}

// checkRejoinDelay drops the droppedKinds on every downlink from 6 s on, and bounds the delay of each listener's first rejoin.
func checkRejoinDelay(t *testing.T, fault string, droppedKinds []profile.StreamKind, minDelay, maxDelay time.Duration) {
	t.Helper()
	const faultTime = 6 * time.Second
	verdict := runModifiedScenario(t, `{duration: 10s, links: {good: `+goodLink+`}, faults: [`+fault+`],
rooms: [{size: 3, max_tile_height: 180, speaker_turn: [15s, 20s], links: good, join: {over: 1s}}]}`, func(s *simulation) {
		s.dropsDownlinkDatagram = func(at time.Duration, _ *process, _ int, packet []byte) bool {
			if at < faultTime || secure.ClassifyPacket(packet) != secure.PacketRTP {
				return false
			}
			_, kind, _ := profile.ParseSSRC(binary.BigEndian.Uint32(packet[8:]))
			return slices.Contains(droppedKinds, kind)
		}
	})
	listeners := slices.DeleteFunc(slices.Clone(verdict.Subjects), func(subject *checker.Subject) bool { return subject.Record.Spoken.Contains(faultTime) })
	if len(listeners) != 2 {
		t.Fatalf("expected 2 listeners, actual %d", len(listeners))
	}
	expected := checker.Span{Start: faultTime + minDelay, End: faultTime + maxDelay}
	for _, listener := range listeners {
		if rejoins := listener.Record.Rejoins; len(rejoins) == 0 || !rejoins[0].IsImmediate || !expected.Contains(rejoins[0].At) {
			t.Errorf("%s: expected the first rejoin request in %v, actual %+v", listener.Identity, expected, rejoins)
		}
	}
}

// checkHarmlessRejoins expects at most maxCount rejoins of each subject, each without an ICE restart and over within 300 ms.
func checkHarmlessRejoins(t *testing.T, subjects []*checker.Subject, maxCount int) {
	t.Helper()
	isHarmful := func(rejoin checker.Rejoin) bool {
		return rejoin.HasNewSession || rejoin.EndAt-rejoin.At > 300*time.Millisecond
	}
	for _, subject := range subjects {
		if record := subject.Record; len(record.Rejoins) > maxCount || slices.ContainsFunc(record.Rejoins, isHarmful) || len(record.RecoveryOffers) > 0 {
			t.Errorf("%s: expected at most %d brief rejoins and no ICE restart, actual %+v and restarts at %v",
				subject.Identity, maxCount, record.Rejoins, record.RecoveryOffers)
		}
	}
}

// listHealthySubjects leaves out the members whose own links fail.
func listHealthySubjects(verdict *checker.Verdict) []*checker.Subject {
	return slices.DeleteFunc(slices.Clone(verdict.Subjects), func(subject *checker.Subject) bool { return len(subject.SlowDown) > 0 })
}

func TestTakeoverDuringClientOutageRestartsNoPathOfTheOthers(t *testing.T) {
	verdict, _ := runHealthyScenario(t, `{duration: 20s, links: {good: `+goodLink+`}, rooms: [{size: 3, cameras: 1, links: good}],
faults: [{at: 9s, action: isolate, target: "client:random", recover_after: 4s}, {at: 10s, action: kill, target: "sfu:busiest", recover_after: 2s}]}`)
	checkHarmlessRejoins(t, listHealthySubjects(verdict), 1)
}

func TestTileOfUnreachableSenderRestartsNoPath(t *testing.T) {
	verdict, _ := runHealthyScenario(t, `{duration: 20s, links: {good: `+goodLink+`}, rooms: [{size: 3, max_tile_height: 180, speaker_turn: [15s, 20s], links: good, join: {over: 1s}}],
faults: [{at: 5s, action: isolate, target: "client:random", recover_after: 11s}, {at: 8s, action: kill, target: "sfu:busiest", recover_after: 2s}]}`)
	checkHarmlessRejoins(t, listHealthySubjects(verdict), 1)
}

func TestInterruptionWithinTheDeadlineCausesNoRejoin(t *testing.T) {
	for name, fault := range map[string]string{
		"outage of the client's link": `action: isolate, target: "client:random", recover_after: 600ms`,
		"stall of the only node":      `action: pause, target: "sfu:busiest", recover_after: 400ms`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			verdict := runScenario(t, fmt.Sprintf(`{duration: 12s, cluster: {sfu_nodes: 1}, links: {good: %s},
rooms: [{size: 3, max_tile_height: 180, links: good, join: {over: 1s}}], faults: [{at: 6s, %s}]}`, goodLink, fault), Options{}).Check()
			checkNoRejoin(t, verdict)
		})
	}
}

// From returnTime the sender's ICE checks arrive again, and its media does not.
func TestSenderThatReturnsWithoutMediaAfterATakeoverCausesRejoinByTheDeadline(t *testing.T) {
	t.Parallel()
	const returnTime = 10 * time.Second
	plan := buildPlan(t, `{duration: 12s, links: {good: `+goodLink+`}, rooms: [{size: 2, cameras: 0, links: good, join: {over: 1s}}],
faults: [{at: 7s, action: kill, target: "sfu:busiest"}]}`)
	s, err := newSimulation(plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	sender := s.clients[0]
	sender.dropsUplinkDatagram = func(_ netip.AddrPort, payload []byte) bool {
		at := sender.loop.Now().Sub(startTime)
		return at >= uplinkFaultTime && (at < returnTime || secure.ClassifyPacket(payload) != secure.PacketSTUN)
	}
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	expected, subjects := checker.Span{Start: 7 * time.Second, End: 8 * time.Second}, run.Check().Subjects
	if rejoins := subjects[1].Record.Rejoins; len(rejoins) == 0 || !expected.Contains(rejoins[0].At) {
		t.Errorf("expected the listener's first rejoin in %v, actual %+v", expected, rejoins)
	}
	if rejoins := subjects[0].Record.Rejoins; len(rejoins) == 0 || rejoins[len(rejoins)-1].EndAt < returnTime {
		t.Errorf("expected a rejoin of the sender that outlasts %s, actual %+v", returnTime, rejoins)
	}
}

func TestOutageThatBeginsJustBeforeATakeoverRestartsNoPathOfTheOthers(t *testing.T) {
	verdict, _ := runHealthyScenario(t, `{duration: 15s, links: {good: `+goodLink+`}, rooms: [{size: 3, max_tile_height: 180, links: good, join: {over: 1s}}],
faults: [{at: 6s, action: isolate, target: "client:random", recover_after: 5s}, {at: 6200ms, action: kill, target: "sfu:busiest", recover_after: 2s}]}`)
	checkHarmlessRejoins(t, listHealthySubjects(verdict), 1)
}

func TestOutageThatBeginsJustBeforeATakeoverCostsTheOthersAtMostOneRejoin(t *testing.T) {
	const outageTime, returnTime = 6 * time.Second, 16 * time.Second
	for _, action := range []string{"kill", "pause", "crash", "drain", "isolate-clients"} {
		for _, isUplinkOut := range []bool{true, false} {
			for _, faultDelay := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second} {
				t.Run(fmt.Sprintf("%s,isUplinkOut=%t,faultDelay=%s", action, isUplinkOut, faultDelay), func(t *testing.T) {
					t.Parallel()
					plan := buildPlan(t, fmt.Sprintf(`{duration: 20s, %s, faults: [{at: %s, action: %s, target: "sfu:busiest", recover_after: 2s}]}`,
						smallCall, outageTime+faultDelay, action))
					for _, member := range plan.Participants {
						member.Speech = nil
					}
					speaker := plan.Participants[0]
					speaker.Speech = []scenario.Interval{{End: 20 * time.Second}}
					rate := speaker.Down.Rate[0].Rate
					if speaker.Down.Rate = (scenario.RateSchedule{{Rate: rate}, {At: outageTime}, {At: returnTime, Rate: rate}}); isUplinkOut {
						speaker.Up.Rate = speaker.Down.Rate
					}
					run, err := Run(t.Context(), plan, Options{})
					if err != nil {
						t.Fatal(err)
					}
					verdict := run.Check()
					for _, violation := range slices.Concat(verdict.Listed[:]...) {
						t.Error(violation)
					}
					for _, listener := range verdict.Subjects[1:] {
						if rejoins := listener.Record.Rejoins; len(rejoins) > 1 || len(rejoins) == 1 && rejoins[0].HasNewSession {
							t.Errorf("%s: expected at most 1 rejoin and no new session, actual %d: %+v", listener.Identity, len(rejoins), rejoins)
						}
					}
				})
			}
		}
	}
}

func TestSenderWithoutAGatewayOrAPathCostsTheOthersAtMostOneRejoin(t *testing.T) {
	const outageTime, endTime = 6 * time.Second, 30 * time.Second
	for name, faults := range map[string]string{
		"no gateway": `{at: 6200ms, action: kill, target: "sfu:busiest"}, {at: 6100ms, action: kill, target: "gateway:random", count: 2, recover_after: 100ms}`,
		"no path":    `{at: 6200ms, action: kill, target: "sfu:busiest"}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := buildPlan(t, fmt.Sprintf(`{duration: %s, links: {good: %s}, rooms: [{size: 3, cameras: 0, links: good, join: {over: 1s}}],
faults: [%s]}`, endTime, goodLink, faults))
			for _, member := range plan.Participants {
				member.Speech = nil
			}
			speaker := plan.Participants[2]
			speaker.Speech = []scenario.Interval{{End: endTime}}
			speaker.Down.Rate = scenario.RateSchedule{speaker.Down.Rate[0], {At: outageTime}}
			speaker.Up.Rate = speaker.Down.Rate
			s, err := newSimulation(plan, Options{})
			if err != nil {
				t.Fatal(err)
			}
			var firstOwner netip.AddrPort
			s.clients[speaker.Index].dropsUplinkDatagram = func(destination netip.AddrPort, _ []byte) bool {
				firstOwner = cmp.Or(firstOwner, destination)
				return name == "no path" && destination != firstOwner
			}
			run, err := s.runPlan(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			verdict := run.Check()
			for _, violation := range slices.Concat(verdict.Listed[:]...) {
				t.Error(violation)
			}
			for _, listener := range verdict.Subjects[:2] {
				if rejoinCount := len(listener.Record.Rejoins); rejoinCount > 1 {
					t.Errorf("%s: expected at most 1 rejoin, actual %d", listener.Identity, rejoinCount)
				}
			}
		})
	}
}
