package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/protocol"
)

const (
	tickInterval = 100 * time.Millisecond
	// keyframeInterval bounds the video that a player decodes for a seek. A shorter one costs every viewer more keyframes.
	keyframeInterval = 10 * time.Second
	// requestTimeout bounds the join and the leave.
	requestTimeout = 10 * time.Second
	// After mediaTimeout without a packet from its node, the recorder leaves the room to another.
	mediaTimeout = 30 * time.Second
	// maxStartDelay bounds the wait for the media session and for the members' notices. Only what is still missing
	// then is a gap, and the recording begins that much later.
	maxStartDelay = 500 * time.Millisecond
	// maxQueuedInputs covers a stall of the disk for about 20 s, in a room at both limits.
	maxQueuedInputs = 1 << 15
)

var errSlowDisk = fmt.Errorf("the disk is too slow: %d frames wait to be written", maxQueuedInputs)

// endReasons has the leaves that complete a recording.
var endReasons = map[protocol.LeaveReason]string{
	protocol.LeaveRemoved:   "the recording was stopped",
	protocol.LeaveRoomEnded: "the meeting was ended",
	protocol.LeaveReplaced:  "another recorder has taken over",
	protocol.LeaveTimeout:   "the recorder was cut off from the room",
}

// input is an argument of session.handleInput, with its arrival time.
type input struct {
	value       any
	arrivalTime client.Time
}

// recorder connects a Room to a session.
type recorder struct {
	room    *client.Room
	session *session
	// inputs keeps a slow disk from blocking the Room's handlers, which would drop frames unnoticed.
	inputs   chan input
	overflow chan struct{}
	// inputTime is the arrival of the latest handled input, on the session's clock.
	inputTime time.Duration
	// closeTime is the arrival of client.Closed on that clock, or 0.
	closeTime time.Duration
	// isStopped means that the recorder's leave has ended the recording, so that no recorder continues it.
	isStopped bool
}

// startRecorder joins the room of request. After an error it leaves no file.
func startRecorder(ctx context.Context, config Config, request protocol.RecordingRequest) (*recorder, error) {
	startTime := client.ReadClock()
	directory, err := createDirectory(config.OutputDirectory, time.Unix(0, int64(startTime)))
	if err != nil {
		return nil, err
	}
	r := &recorder{session: newSession(directory, request.Room, startTime), inputs: make(chan input, maxQueuedInputs), overflow: make(chan struct{}, 1)}
	queueAudio := func(_ *client.Room, frame *client.ReceivedAudio) { r.queueInput(frame) }
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	r.room, err = client.Connect(ctx, client.Options{
		URLs: config.URLs, Token: request.Token, VideoSlots: protocol.MaxVideoSlots, ReceivesAllAudio: true,
		GetWriteDelay:    func() time.Duration { return r.session.getWriteDelay(client.ReadClock()) },
		HandleEvent:      func(_ *client.Room, event client.Event) { r.queueInput(event) },
		HandleVideoFrame: func(_ *client.Room, frame *client.ReceivedVideo) { r.queueInput(frame) },
		HandleAudioFrame: queueAudio, HandleScreenAudioFrame: queueAudio,
	})
	if err != nil {
		directory.discard()
		return nil, err
	}
	return r, nil
}

func (r *recorder) queueInput(value any) {
	select {
	case r.inputs <- input{value, client.ReadClock()}:
	default:
		select {
		case r.overflow <- struct{}{}:
		default:
		}
	}
}

func (r *recorder) getElapsedTime() time.Duration { return client.ReadClock().Sub(r.session.startTime) }

// getEndTime returns the arrival of the stop, if any. A slow disk delays its handling, and no report arrives meanwhile.
func (r *recorder) getEndTime() time.Duration { return cmp.Or(r.closeTime, r.getElapsedTime()) }

// run records until the recording is stopped, fails, or ctx ends. The recorder has then left the room.
func (r *recorder) run(ctx context.Context) error {
	endReason, err := r.writeInputs(ctx)
	endTime := r.getEndTime()
	finished := make(chan error)
	go func() { finished <- r.session.finish(endTime, endReason, err) }()
	leaveContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	// If the leave fails, the member has been removed, or times out.
	_ = r.room.Leave(leaveContext)
	return <-finished
}

// waitForStart sets the recording's start time. It discards the media before it, and returns an event that has ended the wait.
func (r *recorder) waitForStart() (pending []input) {
	defer func() { r.session.setStartTime(client.ReadClock()) }()
	timeout, isConnected := time.After(maxStartDelay), false
	for !isConnected || r.session.awaitsNotices() {
		select {
		case <-timeout:
			return pending
		case next := <-r.inputs:
			switch next.value.(type) {
			case *client.ReceivedAudio, *client.ReceivedVideo, sdk.ActivityReported:
				isConnected = true
				continue
			case client.Closed:
				return append(pending, next)
			case sdk.RecorderStatusReceived:
				// The age of the predecessor refers to its arrival.
				pending = append(pending[:0], next)
			}
			// An event at time 0 writes no file.
			_ = r.session.handleInput(0, next.value)
		}
	}
	return pending
}

// explainEnd returns the results of writeInputs for a Room that has ended.
func (r *recorder) explainEnd(event client.Closed) (endReason string, err error) {
	r.isStopped = event.Error != nil && (event.Error.LeaveReason == protocol.LeaveRemoved || event.Error.LeaveReason == protocol.LeaveRoomEnded)
	switch {
	case event.Error == nil || endReasons[event.Error.LeaveReason] == "":
		return "", fmt.Errorf("the recorder has lost the room: %w", r.room.GetError())
	case event.Error.LeaveReason == protocol.LeaveRemoved && r.session.isRoomEmpty():
		return "everyone has left", nil
	default:
		return endReasons[event.Error.LeaveReason], nil
	}
}

func (r *recorder) writeInputs(ctx context.Context) (endReason string, err error) {
	for _, next := range r.waitForStart() {
		if event, isClosed := next.value.(client.Closed); isClosed {
			return r.explainEnd(event)
		}
		_ = r.session.handleInput(1, next.value)
	}
	ticks, keyframeTicks := time.Tick(tickInterval), time.Tick(keyframeInterval)
	var requestTime time.Duration
	for err = r.updateSubscription(0); err == nil; {
		select {
		case <-ctx.Done():
			return "the recorder was shut down", r.drainInputs()
		case <-r.overflow:
			return "", errSlowDisk
		case next := <-r.inputs:
			if event, isClosed := next.value.(client.Closed); isClosed {
				r.closeTime = max(next.arrivalTime.Sub(r.session.startTime), r.session.tickTime)
				return r.explainEnd(event)
			}
			err = r.handleInput(next)
		case <-keyframeTicks:
			r.room.RequestKeyframes()
		case <-ticks:
			// After a stall of the disk, the session's time follows the inputs that have waited.
			now := r.inputTime
			if len(r.inputs) == 0 {
				now = r.getElapsedTime()
			}
			if now-r.session.coverage.reportTime > mediaTimeout {
				return "", fmt.Errorf("no media for %s; the recorder must reach the nodes by UDP", mediaTimeout)
			}
			// A node ignores a request that closely follows a keyframe.
			if r.session.needsKeyframes && now-requestTime >= time.Second {
				r.session.needsKeyframes, requestTime = false, now
				r.room.RequestKeyframes()
			}
			err = errors.Join(r.updateSubscription(now), r.session.handleTick(now))
		}
	}
	return "", err
}

func (r *recorder) handleInput(next input) error {
	r.inputTime = max(next.arrivalTime.Sub(r.session.startTime), 1)
	return r.session.handleInput(r.inputTime, next.value)
}

func (r *recorder) drainInputs() error {
	for range len(r.inputs) {
		if err := r.handleInput(<-r.inputs); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) updateSubscription(now time.Duration) error {
	if tiles, hasChanged := r.session.chooseTiles(now); hasChanged {
		// A Closed event follows ErrClosed.
		if err := r.room.Subscribe(tiles...); !errors.Is(err, client.ErrClosed) {
			return err
		}
	}
	return nil
}
