package checker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

const faultAt = 20 * second

// newFailoverRun kills the node of member 0, who hears member 1 and sees members 1 and 2. Media resumes after 500 ms.
func newFailoverRun() *Run {
	run := newRosterRun(3)
	run.Plan.Scenario = &scenario.Scenario{Cluster: scenario.Cluster{SFUNodes: 3, Gateways: 2}}
	run.Faults = []Fault{{At: faultAt, RecoverAt: scenario.Forever, Action: "kill", MediaAddresses: []netip.AddrPort{ownerAddress}}}
	receiver := run.Records[0]
	receiver.Paths = []Path{{At: second, Address: ownerAddress, Epoch: 1}}
	receiver.AudioArrivals = buildArrivals(500 * millisecond)
	run.Records[1].Spoken = Spans{{5 * second, time.Minute}}
	for sender := 1; sender <= 2; sender++ {
		run.Records[sender].Paths, run.Records[sender].AudioArrivals = []Path{{At: 4 * second}}, buildArrivals(0)
		receiver.Tiles = append(receiver.Tiles, &Tile{
			Sender: sender, Source: protocol.SourceCamera, Heights: []Step{{4 * second, 360}}, Arrivals: buildArrivals(500 * millisecond),
		})
	}
	return run
}

// addRejoin gives member 0 a rejoin that is answered 10 s after the fault.
func (r *Run) addRejoin(at time.Duration) *Rejoin {
	record := r.Records[0]
	record.Rejoins = append(record.Rejoins, Rejoin{At: at, IsImmediate: true, OfferAt: faultAt + 10*second, EndAt: faultAt + 11*second})
	return &record.Rejoins[len(record.Rejoins)-1]
}

// buildArrivals returns a flow with a delay of 50 ms that stops at the fault and resumes after gap.
func buildArrivals(gap time.Duration) (arrivals Arrivals) {
	const delay = 50 * millisecond
	for at := 5 * second; at < time.Minute; at += 10 * millisecond {
		if at < faultAt-delay || at >= faultAt+gap-delay {
			arrivals.add(at, at+delay, nil)
		}
	}
	return arrivals
}

func TestFailover(t *testing.T) {
	delayAudio := func(r *Run, gap time.Duration) { r.Records[0].AudioArrivals = buildArrivals(gap) }
	delayTile := func(r *Run, gap time.Duration) { r.Records[0].Tiles[1].Arrivals = buildArrivals(gap) }
	pauseTile := func(r *Run) {
		delayTile(r, time.Hour)
		r.Records[0].Tiles[1].Pauses = []Pause{{Span{faultAt + second, scenario.Forever}, protocol.PauseDownlink}}
	}
	showStillPicture := func(r *Run, pauseDuration time.Duration) {
		r.Records[0].Tiles[1].Pauses = []Pause{{Span{faultAt, faultAt + pauseDuration}, protocol.PauseOverload}}
	}
	halving := scenario.RateSchedule{{Rate: 4 * bwe.Mbps}, {At: faultAt + 500*millisecond, Rate: 2 * bwe.Mbps}}
	showLaterTile := func(r *Run, delay time.Duration) {
		pauseTile(r)
		r.Plan.Participants[0].Down.Rate = scenario.RateSchedule{{Rate: 300 * bwe.Kbps}}
		later := r.Records[0].Tiles[0]
		later.Heights, later.Arrivals = []Step{{faultAt + second, 360}}, buildArrivals(delay)
	}
	checkRuns(t, PromiseFailover, newFailoverRun, map[string]runTest{
		"at the limits":       {func(r *Run) { delayAudio(r, second); delayTile(r, 3*second) }, ""},
		"late audio":          {func(r *Run) { delayAudio(r, 1010*millisecond) }, "audio resumed at 21.010s"},
		"audio never resumes": {func(r *Run) { delayAudio(r, time.Hour) }, "audio resumed at never"},
		"one late tile":       {func(r *Run) { delayTile(r, 3010*millisecond) }, "camera of 2 (paused false, resumed at 23.010s)"},
		"media fails some time after the fault": {func(r *Run) {
			delayAudio(r, 1500*millisecond)
			r.Faults[0].At = faultAt - 4*second
			r.Records[0].Paths = append(r.Records[0].Paths, Path{faultAt + 1400*millisecond, standbyAddress, 2, faultAt})
		}, "whose last packet came at 20.000s, audio resumed at 21.500s"},
		"another node failed": {func(r *Run) { delayAudio(r, 2*second); r.Faults[0].MediaAddresses[0] = standbyAddress }, ""},
		"a sender's node failed": {func(r *Run) {
			delayAudio(r, 2*second)
			r.Faults[0].MediaAddresses[0], r.Records[1].Paths[0].Address = standbyAddress, standbyAddress
		}, "which served another member, audio resumed at 22.000s"},
		"nobody else speaks": {func(r *Run) {
			delayAudio(r, 5*second)
			r.Records[0].Spoken, r.Records[1].Spoken = r.Records[1].Spoken, nil
		}, ""},
		"rejoin in time": {func(r *Run) {
			delayAudio(r, 4*second)
			delayTile(r, 4*second)
			r.addRejoin(faultAt + 900*millisecond)
		}, ""},
		"rejoin too late for audio": {func(r *Run) {
			delayAudio(r, 4*second)
			r.addRejoin(faultAt + 2*second)
		}, "a rejoin came at 22.000s"},
		"rejoin in time for video": {func(r *Run) {
			delayTile(r, 6*second)
			r.addRejoin(faultAt + 2*second)
		}, ""},
		"notice whose request waits": {func(r *Run) {
			delayAudio(r, 2*second)
			r.addRejoin(faultAt + 800*millisecond).IsImmediate = false
		}, "a rejoin came at never"},
		"rejoin that ends without an offer": {func(r *Run) {
			delayAudio(r, 2*second)
			r.addRejoin(faultAt + 800*millisecond).OfferAt = 0
		}, "a rejoin came at never"},
		"rejoin pending since before the fault": {func(r *Run) {
			delayAudio(r, 2*second)
			r.addRejoin(faultAt - 8*second)
		}, ""},
		"rejoin answered before the fault": {func(r *Run) {
			delayAudio(r, 2*second)
			r.addRejoin(faultAt - 2*second).OfferAt = faultAt - millisecond
		}, "a rejoin came at never"},
		"rejoin at its limit": {func(r *Run) { delayAudio(r, 6*second); r.addRejoin(faultAt + second) }, ""},
		"slow rejoin":         {func(r *Run) { delayAudio(r, 6010*millisecond); r.addRejoin(faultAt + second) }, "missing for 5.010s"},
		"slow rejoin while two processes have failed": {func(r *Run) {
			delayAudio(r, 9*second)
			r.addRejoin(faultAt + second)
			r.Faults = append(r.Faults, Fault{At: faultAt, RecoverAt: faultAt + 3*second})
		}, ""},
		"slow rejoin after the second process has returned": {func(r *Run) {
			delayAudio(r, 9010*millisecond)
			r.addRejoin(faultAt + second)
			r.Faults = append(r.Faults, Fault{At: faultAt, RecoverAt: faultAt + 3*second})
		}, "missing for 5.010s"},
		"slow rejoin after a wipe of the store, with a node that never returns": {func(r *Run) {
			delayAudio(r, 9010*millisecond)
			r.addRejoin(faultAt + second)
			r.Faults = append(r.Faults, Fault{At: faultAt, RecoverAt: faultAt + 3*second, Action: string(scenario.ActionWipe), Nodes: []string{"a", "b", "c"}})
		}, "missing for 5.010s"},
		"picture in a tile that resumes in time": {func(r *Run) { showStillPicture(r, 3*second) }, ""},
		"picture in a tile that stays paused":    {func(r *Run) { showStillPicture(r, 3010*millisecond) }, "2 of 2 tiles were owed"},
		"tile that plays while it is listed as paused": {func(r *Run) {
			showStillPicture(r, 6*second)
			r.Records[0].Tiles[1].PlayingByArrival = Spans{{faultAt + 2*second, faultAt + 4*second}}
		}, "2 of 2 tiles were owed"},
		"three frames of a paused screen": {func(r *Run) {
			showStillPicture(r, 6*second)
			tile := r.Records[0].Tiles[1]
			tile.Source = protocol.SourceScreen
			for _, delay := range []time.Duration{500 * millisecond, 1100 * millisecond, 1700 * millisecond} {
				tile.PlayingByArrival.addFrame(faultAt+delay, GetStallThreshold(tile.Source))
			}
		}, "2 of 2 tiles were owed"},
		"brief motion in a paused tile": {func(r *Run) {
			showStillPicture(r, 6*second)
			r.Records[0].Tiles[1].PlayingByArrival = Spans{{faultAt + 500*millisecond, faultAt + 1400*millisecond}}
		}, "2 of 2 tiles were owed"},
		"a rejoining speaker is no excuse": {func(r *Run) {
			delayAudio(r, 2*second)
			r.Records[1].Rejoins = []Rejoin{{At: faultAt + 800*millisecond, HasNewSession: true}}
			r.Records[1].Paths = append(r.Records[1].Paths, Path{At: faultAt + 1900*millisecond, PreviousAt: faultAt})
		}, "a sender who was rejoining"},
		"senders that never connected": {func(r *Run) {
			delayAudio(r, time.Hour)
			delayTile(r, time.Hour)
			r.Records[1].Paths, r.Records[2].Paths = nil, nil
		}, ""},
		"halving of the speaker's link stops the clock": {func(r *Run) { delayAudio(r, 1900*millisecond); r.Plan.Participants[1].Up.Rate = halving }, ""},
		"halving stops the clock for only a second": {func(r *Run) {
			delayAudio(r, 2100*millisecond)
			r.Plan.Participants[0].Down.Rate = halving
		}, "the clock ran for 1.100s"},
		"another member's halving stops nothing": {func(r *Run) { delayAudio(r, 1900*millisecond); r.Plan.Participants[2].Up.Rate = halving }, "audio resumed"},
		"slow link of a tile's sender stops the clock": {func(r *Run) {
			delayTile(r, 20*second)
			r.Plan.Participants[2].Up.Rate = scenario.RateSchedule{{Rate: 299 * bwe.Kbps}}
		}, ""},
		"paused tile that is owed":   {pauseTile, "2 of 2 tiles were owed"},
		"later tile is the owed one": {func(r *Run) { showLaterTile(r, 2*second) }, ""},
		"later tile is late too":     {func(r *Run) { showLaterTile(r, 4*second) }, "1 of 2 tiles were owed"},
		"paused tile that is not owed": {func(r *Run) {
			pauseTile(r)
			r.Plan.Participants[0].Down.Rate = scenario.RateSchedule{{Rate: 400 * bwe.Kbps}}
		}, ""},
	})
}

func TestFailoverGapsAreRaw(t *testing.T) {
	run := newFailoverRun()
	run.Records[0].Tiles[0].Arrivals = buildArrivals(4 * second)
	run.Plan.Participants[0].Down.Rate = scenario.RateSchedule{{Rate: 200 * bwe.Kbps}}
	failovers := run.Check().Failovers
	if len(failovers) != 1 || failovers[0].AudioGap != 500*millisecond || failovers[0].VideoGap != 4*second {
		t.Errorf("expected one failover with gaps 500ms and 4s, actual %+v", failovers)
	}
}

func TestRejoinClockStopsOnlyForAFaultOfASoleProcess(t *testing.T) {
	for _, test := range []struct {
		cluster     scenario.Cluster
		processName string
		isViolation bool
	}{
		{scenario.Cluster{SFUNodes: 1, Gateways: 2}, "sfu-1", false},
		{scenario.Cluster{SFUNodes: 3, Gateways: 1}, "gateway-1", false},
		{scenario.Cluster{SFUNodes: 3, Gateways: 1}, "sfu-1", true},
		{scenario.Cluster{SFUNodes: 1, Gateways: 1}, ownerAddress.String(), true},
	} {
		run := newFailoverRun()
		run.Plan.Scenario.Cluster, run.Faults[0].Nodes = test.cluster, []string{test.processName}
		run.Records[0].AudioArrivals = buildArrivals(11 * second)
		run.addRejoin(faultAt + second)
		if err := run.checkRejoinGap(run.Check().Subjects[0], &run.Faults[0], excuseLink); (err != nil) != test.isViolation {
			t.Errorf("%+v: actual error %v", test, err)
		}
	}
}
