package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/protocol"
)

func TestFramesAreHeldOnlyWithCapacityToSpare(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink)
	// Without audio, every batch waits for its deadline.
	sender.participant.SetPublishing(protocol.Publishing{Camera: true})
	clean := call.addReceiver(sender.testClient, 720, goodLink, allCapabilities)
	lossy := call.addReceiver(sender.testClient, 720, newLink(20*bwe.Mbps, 0.05), allCapabilities)
	measureMedianDelay := func(receiver *testClient) time.Duration {
		call.loop.RunFor(6 * time.Second)
		var delays []time.Duration
		for _, picture := range receiver.collectPictures(3 * time.Second) {
			delays = append(delays, picture.receiveTime.Sub(picture.CaptureTime))
		}
		slices.Sort(delays)
		return delays[len(delays)/2]
	}
	batched, unbatched := measureMedianDelay(clean), measureMedianDelay(lossy)
	if added := batched - unbatched; added < 15*time.Millisecond || added > 30*time.Millisecond {
		t.Errorf("delay %v on the clean link and %v on the lossy one, expected 15 to 30 ms more", batched, unbatched)
	}
	call.loop.RunEvery(100*time.Millisecond, func() { call.setEgressLimit(call.sumEgressDemands().Scale(1.2)) })
	if actual := measureMedianDelay(clean); actual > batched-15*time.Millisecond {
		t.Errorf("delay %v near the egress limit, expected less than the batched %v", actual, batched)
	}
}

func TestBatchesOfUnequalFramesSurviveRepair(t *testing.T) {
	call := newTestCall(t)
	large, small := call.addSender(uplink.Config{}, goodLink), call.addSender(uplink.Config{}, goodLink)
	// This loss needs retransmissions, and is too low to end the batching.
	receiver := call.addClient(clientConfig{capabilities: allCapabilities, up: goodLink, down: newLink(20*bwe.Mbps, 0.003)})
	receiver.participant.SetSubscription(protocol.Subscription{Tiles: []protocol.Tile{
		{Track: protocol.Track{MemberID: large.id, Source: protocol.SourceCamera}, Height: 720},
		{Track: protocol.Track{MemberID: small.id, Source: protocol.SourceCamera}, Height: 360},
	}})
	receiver.ignoresReferences = true
	call.loop.RunFor(6 * time.Second)
	if actual := len(receiver.collectPictures(20 * time.Second)); actual < 1180 || call.engine.Counters.Retransmissions == 0 {
		t.Errorf("expected about 1,200 intact pictures, actual %d with %d retransmissions", actual, call.engine.Counters.Retransmissions)
	}
}
