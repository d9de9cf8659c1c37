package client

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/protocol"
)

// Event is one of the event types below. Ignore any other type.
type Event = sdk.Event

// The events of a Room. Each comment lists the fields, which go doc does not show for an alias.
type (
	// Joined carries the roster at the join. It precedes every other event of the call.
	// Fields: Room string, MemberID protocol.MemberID, Rights protocol.Rights, Members []protocol.Member, RosterVersion uint64.
	Joined = sdk.Joined
	// RosterChanged carries one join, update or leave. Every member sees the same order.
	// Fields: Change protocol.RosterChange.
	RosterChanged = sdk.RosterChanged
	// RosterReplaced carries a new roster, after an absence too long to replay or a loss of the room's changes.
	// Fields: Members []protocol.Member, RosterVersion uint64.
	RosterReplaced = sdk.RosterReplaced
	// RoomStateChanged carries the lock, the waiting room's switch, the blocked sources, the room's attributes, and
	// whether a recording is on. That recording is interrupted while Room.IsRecording is false or State.IsRecorderStalled.
	// Fields: State protocol.RoomState.
	RoomStateChanged = sdk.RoomStateChanged
	// RecordingChanged reports that the room's recorder has joined or left. It also follows Joined in a recorded room.
	// Fields: IsRecording bool.
	RecordingChanged = sdk.RecordingChanged
	// AudioInterrupted follows a period of over 250 ms in which a failure, of any node or of the own link, may have cost audio.
	// Fields: StartTime Time, EndTime Time.
	AudioInterrupted = sdk.AudioInterrupted
	// AudienceChanged carries the counts of the audience, whose members are in no roster but their own.
	// Fields: Audience protocol.Audience.
	AudienceChanged = sdk.AudienceChanged
	// RightsChanged reports a promotion, demotion or admission of the Room's own member.
	// Fields: Rights protocol.Rights.
	RightsChanged = sdk.RightsChanged
	// ReactionsReceived carries the latest reactions, the Room's own included.
	// Fields: Counts []protocol.ReactionCount.
	ReactionsReceived = sdk.ReactionsReceived
	// Acknowledged reports that a SetPublishing or Leave is committed.
	// Fields: Ack protocol.Ack.
	Acknowledged = sdk.Acknowledged
	// DataReceived carries a data message of another member, or with From 0 of the server API.
	// Fields: Data protocol.Data.
	DataReceived = sdk.DataReceived
	// DataLost reports that data messages may be missing, and cannot be replayed.
	DataLost = sdk.DataLost
	// DataUnconfirmed carries the Room's own data messages that were unacknowledged when it ended or lost the data right.
	// Fields: Messages []protocol.Data.
	DataUnconfirmed = sdk.DataUnconfirmed
	// DataRefused carries an own data message that has exceeded the limit of a large room. Nobody receives it.
	// Fields: Data protocol.Data, Error protocol.Error.
	DataRefused = sdk.DataRefused
	// SlotsChanged says which tiles play, and why others are paused.
	// Fields: Slots protocol.Slots.
	SlotsChanged = sdk.SlotsChanged
	// SpeakersChanged says who is speaking.
	// Fields: Speakers protocol.Speakers.
	SpeakersChanged = sdk.SpeakersChanged
	// Refused carries an error message of the server.
	// Fields: Error protocol.Error, WillRetry bool.
	Refused = sdk.Refused
	// SignallingChanged reports the loss and resumption of the connection to a gateway.
	// Fields: IsConnected bool.
	SignallingChanged = sdk.SignallingChanged
	// MembershipChanged reports that a resume awaits the store's confirmation, or has got it.
	// Fields: IsConfirmed bool.
	MembershipChanged = sdk.MembershipChanged
	// StoreChanged reports the start and end of a store outage, in which the roster shows no change.
	// Fields: IsAvailable bool.
	StoreChanged = sdk.StoreChanged
	// SessionConnected reports that media can flow, at the start and after each rejoin.
	// Fields: SessionID uint64, SRTPProfile uint16, KeyingMaterial []byte (always nil).
	SessionConnected = sdk.SessionConnected
	// ProtectionChanged says whether a standby is ready to continue the media session.
	// Fields: IsProtected bool, StandbyAddress netip.AddrPort.
	ProtectionChanged = sdk.ProtectionChanged
	// TakenOver reports that the media session has moved to another node.
	// Fields: Epoch, an integer.
	TakenOver = sdk.TakenOver
	// NodeDrained reports that such a move was planned by an operator.
	// Fields: Epoch, an integer.
	NodeDrained = sdk.NodeDrained
	// Rejoining reports that the media session is being tested, and restarted or replaced if necessary, and why. SessionConnected follows.
	// Fields: SessionID uint64, Cause (a string type), Reason string.
	Rejoining = sdk.Rejoining
	// RejoinCancelled never occurs.
	//
	// Deprecated: every rejoin ends with SessionConnected.
	RejoinCancelled = sdk.RejoinCancelled
	// Closed is the last event.
	// Fields: Error *protocol.Error, which is nil after Leave or Close.
	Closed = sdk.Closed
)

// copyEvent returns an event that shares no memory with the state of the Room, so that a handler may modify it.
func copyEvent(event Event) Event {
	switch event := event.(type) {
	case Joined:
		event.Members = slices.Clone(event.Members)
		return event
	case RosterReplaced:
		event.Members = slices.Clone(event.Members)
		return event
	case SlotsChanged:
		event.Slots.Tiles = slices.Clone(event.Slots.Tiles)
		event.Slots.AudioDelaysMillis = slices.Clone(event.Slots.AudioDelaysMillis)
		return event
	case SessionConnected:
		event.KeyingMaterial = nil // The keys stay inside the SDK.
		return event
	case Closed:
		if event.Error != nil {
			event.Error = new(*event.Error)
		}
		return event
	default:
		return event
	}
}

// maxPendingFrames bounds the memory that a slow frame handler can hold.
const maxPendingFrames = 1024

// keyframeRequestInterval separates the requests for a suspended slot. One can be lost, or ignored by the node.
const keyframeRequestInterval = 500 * time.Millisecond

// delivery runs the application's handlers off the Room's loop, so that they may block.
type delivery struct {
	room          *Room
	options       Options
	runner        *eventloop.Runner
	stop          context.CancelFunc
	pendingFrames atomic.Int32

	// The remaining fields belong to the Room's loop.
	// suspendedSlots holds the video slots that have had a frame dropped since their last queued keyframe.
	suspendedSlots  map[int]bool
	keyframeTimer   *eventloop.Timer
	requestKeyframe func(slot int)
	audioTimelines  [profile.MaxAudioSlotCount]slotTimeline
	videoTimelines  [protocol.MaxVideoSlots + profile.MaxFallbackSlots]slotTimeline
}

func startDelivery(room *Room, options Options, loop *eventloop.Loop, requestKeyframe func(slot int)) *delivery {
	ctx, stop := context.WithCancel(context.Background())
	d := &delivery{
		room: room, options: options, runner: eventloop.NewRunner(), stop: stop,
		suspendedSlots: map[int]bool{}, requestKeyframe: requestKeyframe,
	}
	d.keyframeTimer = loop.NewTimer(d.requestMissingKeyframes)
	go d.runner.Run(ctx)
	return d
}

// finish ends the goroutine after the calls that are queued.
func (d *delivery) finish() { d.runner.Post(d.stop) }

func (d *delivery) queueEvent(event Event) {
	if d.options.HandleEvent != nil {
		d.runner.Post(func() { d.options.HandleEvent(d.room, event) })
	}
}

func (d *delivery) isQueueFull() bool { return d.pendingFrames.Load() >= maxPendingFrames }

// queueFrame returns false if it drops the frame.
func (d *delivery) queueFrame(handle func()) bool {
	if d.isQueueFull() {
		return false
	}
	d.pendingFrames.Add(1)
	d.runner.Post(func() {
		handle()
		d.pendingFrames.Add(-1)
	})
	return true
}

func (d *delivery) queueAudio(frame *ReceivedAudio) {
	handle := d.options.HandleAudioFrame
	if frame.IsScreen {
		handle = d.options.HandleScreenAudioFrame
	}
	if handle != nil {
		owned := *frame
		owned.Data = bytes.Clone(frame.Data)
		owned.Timestamp = d.audioTimelines[frame.Slot].mapTimestamp(frame.Timestamp, frame.CaptureTime, profile.AudioClockRate)
		d.queueFrame(func() { handle(d.room, &owned) })
	}
}

func (d *delivery) queueVideo(frame *ReceivedVideo) {
	if d.options.HandleVideoFrame == nil || d.suspendedSlots[frame.Slot] && !frame.IsKeyframe {
		return
	}
	owned := *frame
	owned.Data, owned.References = bytes.Clone(frame.Data), slices.Clone(frame.References)
	owned.Timestamp = d.videoTimelines[frame.Slot].mapTimestamp(frame.Timestamp, frame.CaptureTime, profile.VideoClockRate)
	if d.queueFrame(func() { d.options.HandleVideoFrame(d.room, &owned) }) {
		delete(d.suspendedSlots, frame.Slot)
		return
	}
	d.suspendedSlots[frame.Slot] = true
	if !d.keyframeTimer.IsSet() {
		d.keyframeTimer.SetAfter(keyframeRequestInterval)
	}
}

// queueShownVideo may drop a frame, because the application has decoded it already.
func (d *delivery) queueShownVideo(frame *ReceivedVideo) {
	if d.suspendedSlots[frame.Slot] {
		return
	}
	owned := *frame
	owned.Data, owned.Timestamp = bytes.Clone(frame.Data), frame.Timestamp+d.videoTimelines[frame.Slot].offset
	d.queueFrame(func() { d.options.HandleShownFrame(d.room, &owned) })
}

// requestMissingKeyframes repeats while a slot is suspended. It sends nothing while the queue would drop the keyframe.
func (d *delivery) requestMissingKeyframes() {
	if len(d.suspendedSlots) == 0 {
		return
	}
	d.keyframeTimer.SetAfter(keyframeRequestInterval)
	if !d.isQueueFull() {
		for slot := range d.suspendedSlots {
			d.requestKeyframe(slot)
		}
	}
}
