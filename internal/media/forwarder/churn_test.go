package forwarder_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

// Random subscriptions, mutes and disconnections on a swinging link must keep
// every delivered frame decodable, which handleVideoFrame checks, and leave no state behind.
func TestRandomControlKeepsFramesDecodable(t *testing.T) {
	const churnTime = 20 * time.Second
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			call, random := newTestCall(t), rand.New(rand.NewPCG(seed, 9))
			down := newLink(0, 0.03)
			down.Rate = nil
			for at := time.Duration(0); at < churnTime; at += 2 * time.Second {
				down.Rate = append(down.Rate, scenario.RateStep{At: at, Rate: 150 * bwe.Kbps << random.IntN(6)})
			}
			down.Rate = append(down.Rate, scenario.RateStep{At: churnTime, Rate: 5 * bwe.Mbps})
			senders := []*testEncoder{call.addSender(uplink.Config{}, goodLink), call.addSender(uplink.Config{}, newLink(2*bwe.Mbps, 0.05))}
			receiver := call.addReceiver(senders[0].testClient, 360, down, allCapabilities)
			for call.loop.Now() < testStartTime.Add(churnTime) {
				switch sender := senders[random.IntN(len(senders))]; random.IntN(6) {
				case 0:
					sender.participant.SetPublishing(protocol.Publishing{Camera: random.IntN(3) > 0, Microphone: random.IntN(2) > 0})
				case 1:
					receiver.participant.SetConnected(random.IntN(4) > 0)
				case 2:
					receiver.participant.SetSubscription(protocol.Subscription{})
				default:
					receiver.subscribe(sender.testClient, 90<<random.IntN(5))
				}
				call.loop.RunFor(time.Duration(random.IntN(600)) * time.Millisecond)
			}
			senders[0].participant.SetPublishing(protocol.Publishing{Camera: true})
			receiver.participant.SetConnected(true)
			receiver.subscribe(senders[0].testClient, 360)
			call.loop.RunFor(8 * time.Second)
			receiver.expectLayer(2*time.Second, 1, 20)
		})
	}
}

func TestEgressLimitIsSharedFairly(t *testing.T) {
	call := newTestCall(t)
	sender := call.addSender(uplink.Config{}, goodLink)
	small := call.addReceiver(sender.testClient, 180, goodLink, allCapabilities)
	large := []*testClient{
		call.addReceiver(sender.testClient, 720, goodLink, allCapabilities),
		call.addReceiver(sender.testClient, 720, goodLink, allCapabilities),
	}
	limit := 2400 * bwe.Kbps
	call.loop.RunEvery(50*time.Millisecond, func() { call.setEgressLimit(limit) })
	call.loop.RunFor(5 * time.Second)
	small.expectLayer(time.Second, 0, 28)
	for _, receiver := range large {
		receiver.expectLayer(time.Second, 1, 28)
	}
	limit = 0
	call.loop.RunFor(8 * time.Second)
	for _, receiver := range large {
		receiver.expectLayer(time.Second, 2, 28)
	}
}
