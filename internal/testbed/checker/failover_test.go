package checker

import (
	"net/netip"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

const faultAt = 20 * second

// newFailoverRun kills the node of member 0, who hears member 1 and sees members 1 and 2. Media resumes after 500 ms.
func newFailoverRun() *Run {
	run := newRosterRun(3)
	run.Faults = []Fault{
		{At: faultAt, RecoverAt: scenario.Forever, Action: "kill", MediaAddresses: []netip.AddrPort{ownerAddress}},
	}
	receiver := run.Records[0]
	receiver.Paths = []Path{{At: second, Address: ownerAddress, Epoch: 1}}
	receiver.AudioArrivals = buildArrivals(500 * millisecond)
	run.Records[1].Spoken = Spans{{5 * second, time.Minute}}
	for sender := 1; sender <= 2; sender++ {
		run.Records[sender].Paths = []Path{{At: 4 * second}}
		receiver.Tiles = append(receiver.Tiles, &Tile{
			Sender: sender, Source: protocol.SourceCamera, Heights: []Step{{4 * second, 360}},
			Arrivals: buildArrivals(500 * millisecond),
		})
	}
	return run
}

// addRejoin gives member 0 a rejoin that is requested at once, and whose offer comes just before its end.
func (r *Run) addRejoin(at, endAt time.Duration) *Rejoin {
	record := r.Records[0]
	record.Rejoins = append(record.Rejoins, Rejoin{
		At: at, IsImmediate: true, OfferAt: endAt - 100*millisecond, EndAt: endAt,
	})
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
	halving := scenario.RateSchedule{{Rate: 4 * bwe.Mbps}, {At: faultAt + 500*millisecond, Rate: 2 * bwe.Mbps}}
	outage := scenario.RateSchedule{{Rate: bwe.Mbps}, {At: 24 * second}, {At: 25 * second, Rate: bwe.Mbps}}
	showLaterTile := func(r *Run, delay time.Duration) {
		pauseTile(r)
		r.Plan.Participants[0].Down.Rate = scenario.RateSchedule{{Rate: 300 * bwe.Kbps}}
		later := r.Records[0].Tiles[0]
		later.Heights, later.Arrivals = []Step{{faultAt + second, 360}}, buildArrivals(delay)
	}
	rejoinSlowly := func(r *Run, gap time.Duration, failedNodes ...string) {
		delayAudio(r, gap)
		r.addRejoin(faultAt+900*millisecond, faultAt+gap)
		r.Faults = append(r.Faults, Fault{At: faultAt, RecoverAt: faultAt + 3*second, Nodes: failedNodes})
	}
	speakAroundPause := func(r *Run) {
		delayAudio(r, 2700*millisecond)
		r.Records[1].Spoken = Spans{{5 * second, faultAt + 700*millisecond}, {faultAt + 2*second, time.Minute}}
	}
	failAgain := func(r *Run, at time.Duration) {
		r.Faults = append(r.Faults, r.Faults[0])
		r.Faults[1].At = at
	}
	checkRuns(t, PromiseFailover, newFailoverRun, map[string]runTest{
		"at the limits":       {func(r *Run) { delayAudio(r, second); delayTile(r, 3*second) }, ""},
		"late audio":          {func(r *Run) { delayAudio(r, 1010*millisecond) }, "audio resumed at 21.010s"},
		"audio never resumes": {func(r *Run) { delayAudio(r, time.Hour) }, "audio resumed at never"},
		"one late tile": {func(r *Run) { delayTile(r, 3010*millisecond) },
			"camera of 2 (paused false, resumed at 23.010s)"},
		"media fails some time after the fault": {func(r *Run) {
			delayAudio(r, 1500*millisecond)
			r.Faults[0].At = faultAt - 4*second
			r.Records[0].Paths = append(r.Records[0].Paths, Path{faultAt + 1400*millisecond, standbyAddress, 2, faultAt})
		}, "whose last packet came at 20.000s, audio resumed at 21.500s"},
		"audio fails some time after the fault, in a room without video": {func(r *Run) {
			delayAudio(r, 1500*millisecond)
			r.Faults[0].At, r.Records[0].Tiles = faultAt-4*second, nil
			r.Records[0].Paths = append(r.Records[0].Paths, Path{At: faultAt + second, PreviousAt: faultAt})
		}, "whose last packet came at 20.000s"},
		"a move long after the recovery is not the fault's": {func(r *Run) {
			delayAudio(r, 1500*millisecond)
			r.Faults[0].At, r.Faults[0].RecoverAt = faultAt-6*second, faultAt-5*second
			r.Records[0].Paths = append(r.Records[0].Paths, Path{At: faultAt + second, PreviousAt: faultAt})
		}, ""},
		"a tile that leaves the layout is not awaited": {func(r *Run) {
			delayTile(r, time.Hour)
			r.Records[0].Tiles[1].Heights = []Step{{4 * second, 360}, {faultAt + second, 0}}
		}, ""},
		"an outage of the receiver's uplink restarts the limit of a rejoin": {func(r *Run) {
			rejoinSlowly(r, 9*second)
			r.Plan.Participants[0].Up.Rate = outage
		}, ""},
		"another node failed": {func(r *Run) { delayAudio(r, 2*second); r.Faults[0].MediaAddresses[0] = standbyAddress }, ""},
		"nobody else speaks": {func(r *Run) {
			delayAudio(r, 5*second)
			r.Records[0].Spoken, r.Records[1].Spoken = r.Records[1].Spoken, nil
		}, ""},
		"rejoin in time": {func(r *Run) {
			delayAudio(r, 4*second)
			delayTile(r, 4*second)
			r.addRejoin(faultAt+900*millisecond, faultAt+4*second)
		}, ""},
		"rejoin too late for audio": {func(r *Run) {
			delayAudio(r, 4*second)
			r.addRejoin(faultAt+2*second, faultAt+4*second)
		}, "a rejoin came at 22.000s"},
		"rejoin in time for video": {func(r *Run) {
			delayTile(r, 6*second)
			r.addRejoin(faultAt+2*second, faultAt+4*second)
		}, ""},
		"notice whose request waits": {func(r *Run) {
			delayAudio(r, 2*second)
			r.addRejoin(faultAt+800*millisecond, faultAt+2*second).IsImmediate = false
		}, "a rejoin came at never"},
		"notice that is cancelled": {func(r *Run) {
			delayAudio(r, 2*second)
			r.addRejoin(faultAt+800*millisecond, faultAt+2*second).OfferAt = 0
		}, "a rejoin came at never"},
		"rejoin pending since before the fault": {func(r *Run) {
			delayAudio(r, 2*second)
			r.addRejoin(faultAt-8*second, faultAt+2*second)
		}, ""},
		"rejoin complete before the fault": {func(r *Run) {
			delayAudio(r, 2*second)
			r.addRejoin(faultAt-2*second, faultAt-second)
		}, "a rejoin came at never"},
		"rejoin answered before the fault": {func(r *Run) {
			delayAudio(r, 2*second)
			r.addRejoin(faultAt-2*second, faultAt+50*millisecond)
		}, "the clock ran for 2.000s"},
		"rejoin restores audio at the limit": {func(r *Run) { rejoinSlowly(r, 5900*millisecond) }, ""},
		"rejoin restores audio late": {func(r *Run) { rejoinSlowly(r, 5910*millisecond) },
			"a rejoin restored audio at 25.910s"},
		"rejoin restores video late": {func(r *Run) {
			delayTile(r, 8*second)
			r.addRejoin(faultAt+2800*millisecond, faultAt+3*second)
		}, "a rejoin restored video at 28.000s"},
		"rejoin waits for any gateway": {func(r *Run) { rejoinSlowly(r, 8*second, "gateway-0", "gateway-1") }, ""},
		"one failed gateway is no excuse": {func(r *Run) { rejoinSlowly(r, 8*second, "gateway-0") },
			"a rejoin restored audio"},
		"cluster that never serves again": {func(r *Run) {
			rejoinSlowly(r, 14*second, "gateway-0", "gateway-1")
		}, "from 24.000s the clock ran for 10.000s"},
		"rejoin waits for any node":  {func(r *Run) { rejoinSlowly(r, 8*second, "sfu-0", "sfu-1", "sfu-2") }, ""},
		"rejoin waits for the store": {func(r *Run) { rejoinSlowly(r, 13*second, "store-0", "store-1") }, ""},
		"a store outage is no excuse while a standby holds the room": {func(r *Run) {
			rejoinSlowly(r, 8*second, "store-0", "store-1")
			r.Records[0].Standbys = []Standby{{Span{2 * second, scenario.Forever}, standbyAddress}}
		}, "from 20.900s the clock ran"},
		"rejoin waits for the store after the standby has failed too": {func(r *Run) {
			rejoinSlowly(r, 8*second, "store-0", "store-1")
			r.Records[0].Standbys = []Standby{{Span{2 * second, scenario.Forever}, standbyAddress}}
			r.Faults[0].MediaAddresses = []netip.AddrPort{ownerAddress, standbyAddress}
		}, ""},
		"an observed store outage has no allowance for the start": {func(r *Run) {
			rejoinSlowly(r, 9*second, "store-0", "store-1")
			r.StoreOutages = Spans{{faultAt, faultAt + 3*second}}
		}, "from 23.000s the clock ran"},
		"one failed store member is no outage": {
			func(r *Run) { rejoinSlowly(r, 8*second, "store-0") }, "from 20.900s the clock ran",
		},
		"store that never serves again": {
			func(r *Run) { rejoinSlowly(r, 14*second, "store-0", "store-1") }, "from 28.000s the clock ran",
		},
		"store waits for its last member": {func(r *Run) {
			rejoinSlowly(r, 14*second, "store-0", "store-1")
			r.Faults = append(r.Faults, Fault{At: faultAt, RecoverAt: faultAt + 6*second, Nodes: []string{"store-2"}})
		}, ""},
		"another client's offer ends an outage": {func(r *Run) {
			rejoinSlowly(r, 13*second, "store-0", "store-1")
			r.Records[1].Rejoins = []Rejoin{{OfferAt: faultAt + 4*second}}
		}, "from 24.000s the clock ran"},
		"it does not while a restarted store member waits for another": {func(r *Run) {
			rejoinSlowly(r, 13*second, "store-0")
			r.Faults[1].Action, r.Records[1].Rejoins = "kill", []Rejoin{{OfferAt: faultAt + 4*second}}
			r.Faults = append(r.Faults, Fault{At: faultAt, RecoverAt: faultAt + 6*second, Nodes: []string{"store-2"}})
		}, ""},
		"clock steps are no outage": {func(r *Run) {
			rejoinSlowly(r, 8*second, "gateway-0", "gateway-1")
			r.Faults[1].Action, r.Faults[1].At = "clock-step", faultAt+2*second
		}, "from 20.900s the clock ran"},
		"a gateway's fault restarts the limit of a rejoin": {func(r *Run) {
			rejoinSlowly(r, 7*second, "gateway-0")
			r.Faults[1].At = faultAt + 2*second
		}, ""},
		"a store member's fault does not": {func(r *Run) {
			rejoinSlowly(r, 7*second, "store-0")
			r.Faults[1].Target, r.Faults[1].At = "store:leader", faultAt+2*second
		}, "from 20.900s the clock ran"},
		"an outage of the receiver's link restarts the limit of a rejoin": {func(r *Run) {
			rejoinSlowly(r, 9*second)
			r.Plan.Participants[0].Down.Rate = outage
		}, ""},
		"video after a rejoin is paused for the downlink": {func(r *Run) {
			pauseTile(r)
			r.addRejoin(faultAt+2800*millisecond, faultAt+3*second)
		}, "a rejoin restored video at never"},
		"video after a rejoin is paused for overload": {func(r *Run) {
			pauseTile(r)
			r.Records[0].Tiles[1].Pauses[0].Reason = protocol.PauseOverload
			r.addRejoin(faultAt+2800*millisecond, faultAt+3*second)
		}, "a rejoin restored video at never"},
		"video is paused for overload without a rejoin": {func(r *Run) {
			pauseTile(r)
			r.Records[0].Tiles[1].Pauses[0].Reason = protocol.PauseOverload
		}, "video resumed at never"},
		"rejoin too late for video": {func(r *Run) {
			delayTile(r, 4*second)
			r.addRejoin(faultAt+3010*millisecond, faultAt+4*second)
		}, "a rejoin came at 23.010s"},
		"rejoin that is never answered": {func(r *Run) {
			delayAudio(r, time.Hour)
			r.addRejoin(faultAt+900*millisecond, scenario.Forever).OfferAt = 0
			r.Records[0].EndAt = faultAt + 10*second
		}, "a rejoin restored audio at never"},
		"speech after a pause counts against the first fault until the second": {func(r *Run) {
			speakAroundPause(r)
			failAgain(r, faultAt+2310*millisecond)
		}, "the clock ran for 1.010s"},
		"and no longer": {func(r *Run) {
			speakAroundPause(r)
			delayAudio(r, 3*second)
			failAgain(r, faultAt+2300*millisecond)
		}, ""},
		"the spell of speech that spans the second fault counts whole": {func(r *Run) {
			speakAroundPause(r)
			delayAudio(r, 3010*millisecond)
			failAgain(r, faultAt+2300*millisecond)
		}, "the clock ran for 1.010s"},
		"one fault's gaps add up across a pause": {speakAroundPause, "the clock ran for 1.400s"},
		"two faults' gaps do not": {func(r *Run) {
			speakAroundPause(r)
			failAgain(r, faultAt+1500*millisecond)
		}, ""},
		"nor do those of a fault and a change of the receiver's address": {func(r *Run) {
			speakAroundPause(r)
			r.Plan.Participants[0].AddressChanges = []time.Duration{faultAt + 1500*millisecond}
		}, ""},
		"a second fault during speech restarts nothing": {func(r *Run) {
			delayAudio(r, 1400*millisecond)
			failAgain(r, faultAt+700*millisecond)
		}, "the clock ran for 1.400s"},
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
		"halving of the speaker's link stops the clock": {func(r *Run) {
			delayAudio(r, 1900*millisecond)
			r.Plan.Participants[1].Up.Rate = halving
		}, ""},
		"halving stops the clock for only a second": {func(r *Run) {
			delayAudio(r, 2100*millisecond)
			r.Plan.Participants[0].Down.Rate = halving
		}, "the clock ran for 1.100s"},
		"another member's halving stops nothing": {func(r *Run) {
			delayAudio(r, 1900*millisecond)
			r.Plan.Participants[2].Up.Rate = halving
		}, "audio resumed"},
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

func TestRecorderJudgesRejoinsByTheirSignalling(t *testing.T) {
	recorder, loop := newTestRecorder()
	request, offer := &protocol.ClientMessage{Rejoin: &protocol.Rejoin{}}, &protocol.ServerMessage{
		Offer: &protocol.Offer{},
	}
	for _, test := range []struct{ isRequested, isAnswered bool }{{true, true}, {false, true}, {true, false}} {
		loop.RunFor(second)
		if test.isRequested {
			recorder.HandleClientMessage(request)
		}
		recorder.HandleEvent(sdk.Rejoining{})
		loop.RunFor(millisecond)
		recorder.HandleClientMessage(request)
		if test.isAnswered {
			recorder.HandleServerMessage(offer)
		}
		recorder.HandleEvent(sdk.Rejoined{})
		rejoin := recorder.record.Rejoins[len(recorder.record.Rejoins)-1]
		if expected := test.isRequested && test.isAnswered; rejoin.isActedOn() != expected {
			t.Errorf("%+v: expected isActedOn %t, actual %+v", test, expected, rejoin)
		}
	}
}

func TestVerdictHasTheLongestClocks(t *testing.T) {
	run := newFailoverRun()
	run.Records[0].Tiles[1].Arrivals = buildArrivals(4 * second)
	run.addRejoin(faultAt+2500*millisecond, faultAt+4*second)
	expected := FailoverClocks{Audio: 500 * millisecond, Video: 2500 * millisecond, Rejoin: 1500 * millisecond}
	if actual := run.Check().LongestClocks; actual != expected {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}

func TestJoinerWithKeysIsJudgedBeforeItsFirstMedia(t *testing.T) {
	run := newFailoverRun()
	receiver := run.Records[0]
	receiver.Paths[0].At, receiver.AudioArrivals = faultAt-millisecond, Arrivals{}
	expectViolation(t, &run.Check().Findings, PromiseFailover, "audio resumed at never")
}

func TestStillPictureInPausedTileEndsNoGap(t *testing.T) {
	recorder, loop := newTestRecorder()
	tile := recorder.getTile(1, protocol.SourceCamera)
	tile.Pauses = []Pause{{Span{0, scenario.Forever}, protocol.PauseOverload}}
	loop.RunFor(second)
	recorder.HandleVideoFrame(buildDecodedFrame(buildTag(1, 0, 0)))
	if actual := tile.Arrivals.FindFirstAfter(0).At; actual != scenario.Forever {
		t.Errorf("the keyframe ended the gap at %s", actual)
	}
	recorder.HandleVideoFrame(buildDecodedFrame(buildTag(1, 0, 4)))
	if actual := tile.Arrivals.FindFirstAfter(0).At; actual != second {
		t.Errorf("end of the gap after a second frame: expected 1s, actual %s", actual)
	}
}

func TestMediaThatNeverResumesHasAGapUntilTheEnd(t *testing.T) {
	run := newFailoverRun()
	receiver := run.Records[0]
	receiver.AudioArrivals, receiver.Tiles[0].Arrivals = buildArrivals(time.Hour), buildArrivals(time.Hour)
	if actual := run.Check().Failovers[0]; actual.AudioGap != 40*second || actual.VideoGap != 40*second {
		t.Errorf("expected gaps of 40s, actual %s and %s", actual.AudioGap, actual.VideoGap)
	}
}

func TestOnlyRejoinsNearAFaultAreAttributedToIt(t *testing.T) {
	for at, expected := range map[time.Duration]bool{18 * second: false, 21 * second: true, 26 * second: false} {
		run := newFailoverRun()
		run.addRejoin(at, at+second).HasNewSession = true
		if actual := run.Check().Failovers[0]; actual.HasRejoined != expected || actual.HasNewSession != expected {
			t.Errorf("rejoin at %s: expected %t, actual %+v", at, expected, actual)
		}
	}
}

func TestServerInstructionStartsARejoinThatOnlyAnOfferAnswers(t *testing.T) {
	recorder, loop := newTestRecorder()
	loop.RunFor(second)
	recorder.HandleServerMessage(&protocol.ServerMessage{Rejoin: &protocol.Rejoin{}})
	recorder.HandleEvent(sdk.Rejoining{})
	recorder.HandleServerMessage(&protocol.ServerMessage{Joined: &protocol.Joined{}})
	if actual := recorder.Finish().Rejoins[0]; !actual.IsImmediate || actual.OfferAt != 0 {
		t.Errorf("expected an immediate rejoin without an offer, actual %+v", actual)
	}
}
