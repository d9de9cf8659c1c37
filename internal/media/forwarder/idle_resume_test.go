package forwarder_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestIdleScreenKeepsItsUpperLayerAfterItsPresentersOutage(t *testing.T) {
	const startTime, endTime = 12 * time.Second, 14 * time.Second
	up := newLink(0, 0)
	up.Rate = scenario.RateSchedule{{Rate: 20 * bwe.Mbps}, {At: startTime}, {At: endTime, Rate: 20 * bwe.Mbps}}
	screen := newTestCall(t).addStillScreen(up, [2]uint32{10_000, 20_000})
	viewer := screen.addViewer(goodLink)
	screen.call.loop.RunFor(5 * time.Second)
	viewer.expectLayer(5*time.Second, 1, screenFrameRate-0.5)
	screen.isIdle = true

	screen.call.loop.RunUntil(testStartTime.Add(endTime + 10*time.Second))
	if layer := viewer.pictures[len(viewer.pictures)-1].Layer; layer != 1 {
		t.Errorf("expected layer 1 in the last picture, actual %d", layer)
	}
}
