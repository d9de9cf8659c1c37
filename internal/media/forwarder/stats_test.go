package forwarder_test

import (
	"math"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

func TestStatsMeasureTheLossOfEachDirection(t *testing.T) {
	for _, loss := range []float64{0, 0.05, 0.31, 0.41} {
		call := newTestCall(t)
		lossySender, sender := call.addSender(uplink.Config{}, newLink(20*bwe.Mbps, loss)), call.addSender(uplink.Config{}, goodLink)
		receiver := call.addReceiver(sender.testClient, 360, newLink(20*bwe.Mbps, loss), allCapabilities)
		call.loop.RunFor(17 * time.Second)
		for direction, actual := range map[string]float64{
			"uplink": lossySender.participant.GetStats().UplinkLossRate, "downlink": receiver.participant.GetStats().DownlinkLossRate,
		} {
			if math.Abs(actual-loss) > 0.01+loss/8 {
				t.Errorf("%s: expected a loss rate of %.2f, actual %.3f", direction, loss, actual)
			}
		}
	}
}

func TestStatsShowWhichDirectionIsOut(t *testing.T) {
	call := newTestCall(t)
	member := call.addSender(uplink.Config{}, goodLink)
	call.addSender(uplink.Config{}, goodLink)
	call.loop.RunFor(5 * time.Second)
	expectState := func(isDownlinkOut, isOffline bool) {
		t.Helper()
		call.loop.RunFor(time.Second)
		if stats := member.participant.GetStats(); stats.IsDownlinkOut != isDownlinkOut || stats.IsOffline != isOffline {
			t.Errorf("expected IsDownlinkOut %t and IsOffline %t, actual %+v", isDownlinkOut, isOffline, stats)
		}
	}
	expectState(false, false)
	member.dropsDownlink = func([]byte) bool { return true }
	expectState(true, false)
	member.dropsRTCP, member.interceptRTP = true, func([]byte) []byte { return nil }
	expectState(false, true)
}

func TestStatsTellASlowViewerFromASlowSender(t *testing.T) {
	slowLink := newLink(500*bwe.Kbps, 0)
	for _, test := range []struct {
		up, down scenario.Link
		expected protocol.PauseReason
	}{{goodLink, goodLink, ""}, {slowLink, goodLink, protocol.PauseSender}, {goodLink, slowLink, protocol.PauseDownlink}} {
		call := newTestCall(t)
		sender := call.addSender(uplink.Config{}, test.up)
		receiver := call.addReceiver(sender.testClient, 720, test.down, allCapabilities)
		call.loop.RunFor(20 * time.Second)
		actual, isUplinkLimited := receiver.participant.GetStats().Tiles[0].Limit, sender.participant.GetStats().IsUplinkLimited
		if actual != test.expected || isUplinkLimited != (test.expected == protocol.PauseSender) {
			t.Errorf("expected limit %q, actual %q with IsUplinkLimited %t", test.expected, actual, isUplinkLimited)
		}
	}
}

func TestUplinkIsNotBlamedForALayerThatTheCameraLacks(t *testing.T) {
	for name, test := range map[string]struct {
		layers    []uplink.Layer
		isLimited bool
	}{"one layer": {cameraLayers[:1], false}, "three layers": {cameraLayers, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The slow start activates the steering, and keeps the top layer off.
			up := newLink(200*bwe.Kbps, 0)
			up.Rate = append(up.Rate, scenario.RateStep{At: 2 * time.Second, Rate: 1400 * bwe.Kbps})
			sender, receiver := startCustomLayerCall(t, protocol.SourceCamera, test.layers, up)
			receiver.participant.TakeSample(quality.TransportUDP)
			receiver.collectPictures(5 * time.Second)
			sample, _ := receiver.participant.TakeSample(quality.TransportUDP)
			if actual := sender.participant.GetStats().IsUplinkLimited; actual != test.isLimited || !test.isLimited && sample.ReducedTime > 0 {
				t.Errorf("expected IsUplinkLimited %t, actual %t with a ReducedTime of %d ms", test.isLimited, actual, sample.ReducedTime)
			}
		})
	}
}

func TestConstantLatencyOfACameraLowersNoLayer(t *testing.T) {
	t.Parallel()
	sender, receiver := startCustomLayerCall(t, protocol.SourceCamera, cameraLayers, goodLink)
	sender.getVideoDelay = func() time.Duration { return 600 * time.Millisecond }
	receiver.collectPictures(10 * time.Second)
	if actual := receiver.participant.GetStats().Tiles[0]; actual.ForwardedHeight != 720 {
		t.Errorf("expected a ForwardedHeight of 720, actual %+v", actual)
	}
}
