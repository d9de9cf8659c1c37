package client

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestDroppedVideoFrameSuspendsItsSlotUntilAKeyframe(t *testing.T) {
	for name, isKeyframe := range map[string]bool{"delta frame": false, "keyframe": true} {
		t.Run(name, func(t *testing.T) {
			var deliveredIDs []int64
			var requestedSlots []int
			loop, unblock := eventloop.New(ReadClock()), make(chan struct{})
			d := startDelivery(nil, Options{
				HandleAudioFrame: func(*Room, *ReceivedAudio) { <-unblock },
				HandleVideoFrame: func(_ *Room, frame *ReceivedVideo) { deliveredIDs = append(deliveredIDs, frame.ID) },
			}, loop, func(slot int) { requestedSlots = append(requestedSlots, slot) })
			defer d.finish()
			waitForHandlers := func() {
				done := make(chan struct{})
				d.runner.Post(func() { close(done) })
				<-done
			}
			checkRequests := func(duration time.Duration, expected ...int) {
				t.Helper()
				requestedSlots = nil
				if loop.RunFor(duration); !slices.Equal(requestedSlots, expected) {
					t.Errorf("expected keyframe requests for slots %v, actual %v", expected, requestedSlots)
				}
			}

			for range maxPendingFrames {
				d.queueAudio(&ReceivedAudio{})
			}
			d.queueVideo(&ReceivedVideo{Slot: 3, ID: 1, IsKeyframe: isKeyframe})
			checkRequests(10 * keyframeRequestInterval) // A full queue would drop the keyframe.
			close(unblock)
			waitForHandlers()

			d.queueVideo(&ReceivedVideo{Slot: 3, ID: 2, References: []int64{1}})
			d.queueVideo(&ReceivedVideo{Slot: 0, ID: 100, References: []int64{99}})
			checkRequests(2*keyframeRequestInterval, 3, 3)
			d.queueVideo(&ReceivedVideo{Slot: 3, ID: 3, IsKeyframe: true})
			d.queueVideo(&ReceivedVideo{Slot: 3, ID: 4, References: []int64{3}})
			checkRequests(time.Minute)
			waitForHandlers()
			if expected := []int64{100, 3, 4}; !slices.Equal(deliveredIDs, expected) {
				t.Errorf("expected frame IDs %v, actual %v", expected, deliveredIDs)
			}
		})
	}
}
