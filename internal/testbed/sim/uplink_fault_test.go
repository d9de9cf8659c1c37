package sim

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

const uplinkFaultTime = 5 * time.Second

// runWithUplinkFault drops the clients' datagrams that isDropped selects, from faultTime on. Signalling is unaffected.
func runWithUplinkFault(t *testing.T, text string, faultTime time.Duration, isDropped func(memberIndex int, destination netip.AddrPort, payload []byte) bool) []*checker.Subject {
	t.Helper()
	s, err := newSimulation(buildPlan(t, text), Options{ThreadCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range s.clients {
		c.dropsUplinkDatagram = func(destination netip.AddrPort, payload []byte) bool {
			return c.loop.Now().Sub(startTime) >= faultTime && isDropped(c.member.Index, destination, payload)
		}
	}
	run, err := s.runPlan(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return run.Check().Subjects
}

const smallCall = `links: {good: ` + goodLink + `}, rooms: [{size: 3, max_tile_height: 180, links: good, join: {over: 1s}}]`

func TestMemberWithOnlySignallingRestartsNoPathOfTheOthers(t *testing.T) {
	for name, fault := range map[string]string{
		"paused standby": `action: pause, target: "sfu:standby-of-busiest", recover_after: 450ms`,
		"killed owner":   `action: kill, target: "sfu:busiest", recover_after: 2s`,
		"drained owner":  `action: drain, target: "sfu:busiest", recover_after: 2s`,
	} {
		for _, times := range [][2]time.Duration{{uplinkFaultTime, 7 * time.Second}, {uplinkFaultTime, 12 * time.Second}, {0, 12 * time.Second}} {
			outageTime, faultTime := times[0], times[1].String()
			t.Run(name+" at "+faultTime+", outage from "+outageTime.String(), func(t *testing.T) {
				t.Parallel()
				subjects := runWithUplinkFault(t, `{duration: 22s, `+smallCall+`, faults: [{at: `+faultTime+`, `+fault+`}]}`, outageTime,
					func(memberIndex int, _ netip.AddrPort, _ []byte) bool { return memberIndex == 0 })
				// A drain starts one term on the draining node, and one on its successor.
				maxCount := 1
				if name == "drained owner" {
					maxCount = 2
				}
				checkHarmlessRejoins(t, subjects[1:], maxCount)
			})
		}
	}
}

func TestSessionThatSendsOnlyICEChecksIsReplaced(t *testing.T) {
	t.Parallel()
	hasNewHandshake := false
	subjects := runWithUplinkFault(t, `{duration: 13s, `+smallCall+`}`, uplinkFaultTime,
		func(_ int, _ netip.AddrPort, payload []byte) bool {
			// The first byte is 20 to 63 for DTLS, and 128 to 191 for SRTP and SRTCP (RFC 7983).
			hasNewHandshake = hasNewHandshake || payload[0] >= 20 && payload[0] < 64
			return payload[0] >= 128 && !hasNewHandshake
		})
	for _, subject := range subjects {
		hasRecovered := func(rejoin checker.Rejoin) bool {
			return rejoin.HasNewSession && rejoin.EndAt < uplinkFaultTime+5*time.Second
		}
		if rejoins := subject.Record.Rejoins; !slices.ContainsFunc(rejoins, hasRecovered) {
			t.Errorf("%s: expected a new session within 5 s, actual %+v", subject.Identity, rejoins)
		}
	}
}

func TestOwnerThatReceivesOnlySmallPacketsKeepsTheVideoDeadline(t *testing.T) {
	text := `{duration: 10s, ` + smallCall + `}`
	ownerPath, _ := runScenario(t, text, Options{}).Check().Subjects[0].FindPath(uplinkFaultTime)
	subjects := runWithUplinkFault(t, text, uplinkFaultTime, func(_ int, destination netip.AddrPort, payload []byte) bool {
		return destination == ownerPath.Address && len(payload) > 400
	})
	const deadline = uplinkFaultTime + 3*time.Second
	for _, subject := range subjects {
		hasRejoined := len(subject.Record.Rejoins) > 0 && subject.Record.Rejoins[0].At <= deadline
		isFrozen := func(tile *checker.TileView) bool {
			return tile.Arrivals.FindFirstAfter(uplinkFaultTime+time.Second).At > deadline
		}
		if !hasRejoined && slices.ContainsFunc(subject.Tiles, isFrozen) {
			t.Errorf("%s has neither video nor a rejoin 3 s after the fault", subject.Identity)
		}
	}
}
