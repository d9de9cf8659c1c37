package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

// busyClock reports a busy time that grows at a chosen utilization.
type busyClock struct {
	utilization float64
	busyTime    time.Duration
}

func (c *testCall) startBusyClock() *busyClock {
	clock := &busyClock{}
	c.loop.RunEvery(time.Millisecond, func() { clock.busyTime += time.Duration(clock.utilization * float64(time.Millisecond)) })
	c.engine.EnableShedding(func() time.Duration { return clock.busyTime })
	return clock
}

func TestSheddingLowersFrameRateThenLayerThenPausesAndRecovers(t *testing.T) {
	call := newTestCall(t)
	clock := call.startBusyClock()
	receiver := call.addReceiver(call.addSender(uplink.Config{}, goodLink).testClient, 720, goodLink, allCapabilities)
	// saturateUntil then holds the level, with a utilization inside the controller's dead band.
	saturateUntil := func(level float64) {
		for clock.utilization = 1; call.engine.UpdateShedding() < level; {
			call.loop.RunFor(10 * time.Millisecond)
		}
		clock.utilization = 0.87
		call.loop.RunFor(4 * time.Second)
	}
	saturateUntil(0)
	receiver.expectLayer(2*time.Second, 2, 28)
	for _, step := range []struct {
		level            float64
		layer, frameRate int
	}{{2, 2, 15}, {3, 1, 15}, {4, 0, 15}, {5, 0, 7}} {
		saturateUntil(step.level)
		receiver.expectLayer(2*time.Second, step.layer, float64(step.frameRate))
		if actual := len(receiver.collectPictures(time.Second)); actual > step.frameRate+1 {
			t.Errorf("frame rate at level %g: expected %d, actual %d", step.level, step.frameRate, actual)
		}
	}
	saturateUntil(8)
	if count := len(receiver.collectPictures(time.Second)); count != 0 || receiver.slots.Tiles[0].Paused != protocol.PauseOverload {
		t.Errorf("level 8: expected no picture and the pause reason %q, actual %d and %q", protocol.PauseOverload, count, receiver.slots.Tiles[0].Paused)
	}
	clock.utilization = 0.3
	call.loop.RunFor(12 * time.Second)
	receiver.expectLayer(2*time.Second, 2, 28)
}

func TestShortSaturationKeepsTheLayer(t *testing.T) {
	call := newTestCall(t)
	clock := call.startBusyClock()
	receiver := call.addReceiver(call.addSender(uplink.Config{}, goodLink).testClient, 720, goodLink, allCapabilities)
	call.loop.RunFor(5 * time.Second)
	for _, utilization := range []float64{1, 0.5, 0.5, 1, 0.5, 0.5} {
		clock.utilization = utilization
		receiver.expectLayer(400*time.Millisecond, 2, 27)
	}
}

func TestTakeoverRaisesSheddingLevelInAdvance(t *testing.T) {
	for _, testCase := range []struct {
		inheritedCount     int
		minLevel, maxLevel float64
	}{{20, 0, 0}, {200, 3, 5}} {
		call := newTestCall(t)
		call.startBusyClock().utilization = 0.5
		addSessions := func(count int, replica *forwarder.Replica) {
			for range count {
				call.members++
				call.room.AddParticipant(forwarder.ParticipantConfig{MemberID: protocol.MemberID(call.members), Replica: replica}, nodeOutput{})
			}
		}
		addSessions(200, nil)
		call.loop.RunFor(5 * time.Second)
		addSessions(testCase.inheritedCount, &forwarder.Replica{})
		if actual := call.engine.UpdateShedding(); actual < testCase.minLevel || actual > testCase.maxLevel {
			t.Errorf("level after 200 sessions inherit %d: expected %g to %g, actual %.2f", testCase.inheritedCount, testCase.minLevel, testCase.maxLevel, actual)
		}
	}
}

func TestJoinOnBusyLoopStartsSlowly(t *testing.T) {
	call := newTestCall(t)
	clock := call.startBusyClock()
	sender := call.addSender(uplink.Config{}, goodLink).testClient
	running := call.addReceiver(sender, 360, goodLink, allCapabilities)
	clock.utilization = 0.87
	call.loop.RunFor(5 * time.Second)
	newcomer := call.addReceiver(sender, 360, goodLink, allCapabilities)
	if !newcomer.participant.GetStats().IsShedding || running.participant.GetStats().IsShedding {
		t.Error("expected IsShedding only in the newcomer's statistics")
	}
	running.expectLayer(time.Second, 1, 28)
	newcomer.expectLayer(time.Second, 0, 14)
	call.loop.RunFor(9 * time.Second)
	newcomer.expectLayer(time.Second, 1, 28)
}

func TestSocketOverflowIsNotUplinkLoss(t *testing.T) {
	for inputDelay, isLossExpected := range map[time.Duration]bool{0: true, 100 * time.Millisecond: false} {
		call := newTestCall(t)
		sender := call.addSender(uplink.Config{}, newLink(20*bwe.Mbps, 0.1)).testClient
		call.inputDelay = inputDelay
		call.loop.RunFor(5 * time.Second)
		for name, actual := range map[string]float64{
			"measured": sender.participant.GetStats().UplinkLossRate, "estimated": sender.participant.GetReplica().UplinkLossRate,
		} {
			if actual > 0.02 != isLossExpected {
				t.Errorf("input delay %v: expected uplink loss %t, actual %s rate %.3f", inputDelay, isLossExpected, name, actual)
			}
		}
	}
}

func TestSheddingSendsOnlyFallbackStreamsBeforeItPausesATile(t *testing.T) {
	const tileCount = 3
	call := newTestCall(t)
	clock := call.startBusyClock()
	subscription := protocol.Subscription{AcceptsFallback: true, AcceptsParity: true}
	for range tileCount {
		track := protocol.Track{MemberID: call.addFallbackSender(goodLink).id, Source: protocol.SourceCamera}
		subscription.Tiles = append(subscription.Tiles, protocol.Tile{Track: track, Height: 180})
	}
	receiver := call.addClient(clientConfig{capabilities: fallbackCapabilities, up: goodLink, down: goodLink, extraSlotCount: tileCount - testSlotCount})
	receiver.ignoresReferences = true
	receiver.participant.SetSubscription(subscription)
	call.loop.RunFor(3 * time.Second)
	for clock.utilization = 1; call.engine.UpdateShedding() < 6; {
		call.loop.RunFor(10 * time.Millisecond)
	}
	clock.utilization = 0.87
	call.loop.RunFor(2 * time.Second)
	fallbackCount := len(receiver.fallbackPictures)
	sharpCount := len(receiver.collectPictures(2 * time.Second))
	if fallbackCount = len(receiver.fallbackPictures) - fallbackCount; sharpCount != 0 || fallbackCount < tileCount*19 {
		t.Errorf("level 6: expected no sharp picture and %d fallback pictures in 2 s, actual %d and %d", tileCount*19, sharpCount, fallbackCount)
	}
}
