package client

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/downlink"
)

// maxPendingFrames bounds the memory that a slow frame handler can hold.
const maxPendingFrames = 1024

// delivery runs the application's handlers off the Room's loop, so that they may block.
type delivery struct {
	room          *Room
	options       Options
	runner        *eventloop.Runner
	stop          context.CancelFunc
	pendingFrames atomic.Int32
}

func startDelivery(room *Room, options Options) *delivery {
	ctx, stop := context.WithCancel(context.Background())
	d := &delivery{room: room, options: options, runner: eventloop.NewRunner(), stop: stop}
	go d.runner.Run(ctx)
	return d
}

// finish ends the goroutine after the calls that are queued.
func (d *delivery) finish() { d.runner.Post(d.stop) }

func (d *delivery) queueEvent(event Event) {
	if event != nil && d.options.HandleEvent != nil {
		d.runner.Post(func() { d.options.HandleEvent(d.room, event) })
	}
}

func (d *delivery) queueFrame(handle func()) {
	if d.pendingFrames.Load() < maxPendingFrames {
		d.pendingFrames.Add(1)
		d.runner.Post(func() {
			handle()
			d.pendingFrames.Add(-1)
		})
	}
}

func (d *delivery) queueAudio(frame *downlink.AudioFrame) {
	if d.options.HandleAudioFrame != nil {
		owned := ReceivedAudio(*frame)
		owned.Data = bytes.Clone(frame.Data)
		d.queueFrame(func() { d.options.HandleAudioFrame(d.room, &owned) })
	}
}

// wrapVideoHandler returns a function that queues a copy of its frame for handler, which may be nil.
func (d *delivery) wrapVideoHandler(handler func(*Room, *ReceivedVideo)) func(*downlink.VideoFrame) {
	return func(frame *downlink.VideoFrame) {
		if handler != nil {
			owned := ReceivedVideo(*frame)
			owned.Data, owned.References = bytes.Clone(frame.Data), slices.Clone(frame.References)
			d.queueFrame(func() { handler(d.room, &owned) })
		}
	}
}
