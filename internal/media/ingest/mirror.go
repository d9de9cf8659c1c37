package ingest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// SenderState is what a mirror, the copy of an uplink on another event loop, cannot learn from the sender's packets.
// Its times are on the clock of the sender's node, and its field names are part of the wire format.
type SenderState struct {
	Publishing       protocol.Publishing
	Encodings        protocol.Encodings
	Uplink, Downlink bwe.Summary
	Streams          []StreamState
	// ClockOffset is the node's time less the sender's.
	ClockOffset                               time.Duration
	CongestionTime, TakeoverTime              eventloop.Time
	HasClockOffset, IsSteeringActive          bool
	IsOffline, IsUnreachable, WasCameraSilent bool
}

// StreamState is one stream of a SenderState, with the state of its StreamClock.
type StreamState struct {
	Stream
	HighestTimestamp int64
	AnchorTime       eventloop.Time
	AnchorTimestamp  int64
	HasReport        bool
}

// GetState returns a copy that another thread may read.
func (u *Uplink) GetState() *SenderState {
	state := &SenderState{
		Publishing: protocol.Publishing{
			Microphone: u.Microphone.isPublished, Camera: u.Tracks[cameraTrack].isPublished,
			Screen: u.Tracks[screenTrack].isPublished,
		},
		Encodings: u.encodings.encodings, Uplink: u.steering.estimator.GetSummary(),
		Downlink: u.config.Downlink.GetSummary(), Streams: make([]StreamState, len(u.bindings)),
		ClockOffset: u.clock.offset, HasClockOffset: u.clock.isOffset, TakeoverTime: u.takeoverTime,
		IsSteeringActive: u.steering.isActive, CongestionTime: u.steering.congestionTime,
		IsOffline: u.Presence.isOffline, IsUnreachable: u.Presence.IsUnreachable,
		WasCameraSilent: u.Presence.wasCameraSilent,
	}
	for index := range u.bindings {
		copied := &state.Streams[index]
		copied.Stream = u.bindings[index].Stream
		if stream := u.getStream(&u.bindings[index]); stream != nil {
			clock := &stream.Clock
			copied.HighestTimestamp, copied.HasReport = clock.timestamps.GetHighest(), clock.HasReport
			copied.AnchorTime, copied.AnchorTimestamp = clock.anchorTime, clock.anchorTimestamp
		}
	}
	return state
}

// InheritClock keeps a new mirror's capture times comparable with those of the one that it replaces.
// The sender's next node starts with a later estimate, under which an old keyframe would seem new.
func (u *Uplink) InheritClock(previous *Uplink) { u.clock = previous.clock }

// SetState updates a mirror. clockOffset is this node's time less that of the sender's node.
// takeoverTime is that of the mirror's own section, whose previous owner may have forwarded any earlier frame.
func (u *Uplink) SetState(state *SenderState, clockOffset time.Duration, takeoverTime eventloop.Time) {
	u.encodings.encodings = state.Encodings
	if state.HasClockOffset {
		u.clock.handleOffset(state.ClockOffset + clockOffset)
	}
	u.Presence = presence{
		isOffline: state.IsOffline, IsUnreachable: state.IsUnreachable, wasCameraSilent: state.WasCameraSilent,
	}
	u.takeoverTime = max(takeoverTime, state.TakeoverTime.AddIfSet(clockOffset))
	u.steering.estimator.SetSummary(state.Uplink)
	u.steering.isActive, u.steering.congestionTime = state.IsSteeringActive, state.CongestionTime.AddIfSet(clockOffset)
	u.config.Downlink.SetSummary(state.Downlink)
	for _, copied := range state.Streams {
		if !slices.ContainsFunc(u.bindings, func(bound binding) bool { return bound.Stream == copied.Stream }) {
			u.bindStream(copied.Stream)
		}
		if stream := u.getStream(u.findBinding(copied.SSRC)); stream != nil {
			clock := &stream.Clock
			clock.timestamps, clock.HasReport = rtppacket.NewUnwrapper(copied.HighestTimestamp), copied.HasReport
			clock.anchorTime, clock.anchorTimestamp = copied.AnchorTime, copied.AnchorTimestamp
			if !clock.HasReport {
				clock.anchorTime = clock.anchorTime.AddIfSet(clockOffset)
			}
		}
	}
	u.SetPublishing(state.Publishing)
	u.Tracks[cameraTrack].updateLayers(u.engine.Loop.Now())
}

// HandleMirroredPacket ignores errors, which the original uplink has counted. It drops video unless acceptsVideo.
func (u *Uplink) HandleMirroredPacket(data []byte, acceptsVideo bool) {
	u.Presence.HandleInput()
	packet := &u.engine.packet
	if packet.Parse(data) != nil {
		return
	}
	bound := u.findBinding(packet.SSRC)
	if bound != nil && (acceptsVideo || bound.MediaIndex == profile.MicrophoneIndex) {
		_ = u.dispatchPacket(u.engine.Loop.Now(), bound, packet, data)
	}
}

// HandleMirrorTick is the tick of a mirror, which sends nothing.
func (u *Uplink) HandleMirrorTick(now eventloop.Time) {
	for _, source := range u.Tracks {
		source.handleTick(now)
	}
	// Building the NACKs expires the missing packets.
	u.engine.rtcp = u.appendNACKs(u.engine.rtcp[:0], now)
}
