package forwarder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// A receiver cannot always use seconds of repaired frames, and would then wait 3 s before it asked for a keyframe.
func TestTileRestartsAfterItsReceiversOutage(t *testing.T) {
	const startTime, endTime = 3500 * time.Millisecond, 6 * time.Second
	down := newLink(0, 0)
	down.Rate = scenario.RateSchedule{{Rate: bwe.Mbps}, {At: startTime}, {At: endTime, Rate: bwe.Mbps}}
	sender, _ := startSteeredCall(t, goodLink, 180)
	receiver := sender.call.addReceiver(sender.testClient, 180, down, allCapabilities)
	receiver.call.loop.RunUntil(testStartTime.Add(endTime))
	pictures := receiver.collectPictures(time.Second)
	if !slices.ContainsFunc(pictures, func(picture receivedPicture) bool { return picture.IsKeyframe }) {
		t.Errorf("expected a keyframe within 1 s of the outage, actual %d other pictures", len(pictures))
	}
}
