package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// maxStateAge exceeds two intervals of a sender's states. A mirror with an older one is cut off from its sender.
const maxStateAge = 700 * time.Millisecond

// SenderState is what a mirror cannot learn from the sender's packets.
type SenderState struct {
	// sessionID changes when the member's streams start anew.
	sessionID        uint64
	copyTime         eventloop.Time
	publishing       protocol.Publishing
	encodings        protocol.Encodings
	uplink, downlink bwe.Summary
	clock            capture.SenderClock
	streams          []streamState
	presence         connection.Presence
	steadiness       steadiness
	// takeoverTime is 0 unless the uplink is inherited.
	takeoverTime    eventloop.Time
	inheritedClocks inheritedClocks
}

type streamState struct {
	connection.UplinkStream

	// clock has no sender, which belongs to another thread.
	clock capture.Clock
	// firstTimestamp and firstPacketTime are those of a video stream, whose first packet can precede its relaying.
	firstTimestamp  uint32
	firstPacketTime eventloop.Time
	// latestTimestamp is that of a screen's latest picture, or 0 if that is unknown.
	latestTimestamp uint32
}

// GetSenderState returns a copy that any thread may read.
func (u *Uplink) GetSenderState(sessionID uint64) *SenderState {
	state := &SenderState{
		sessionID: sessionID, copyTime: u.engine.Loop.Now(),
		publishing: protocol.Publishing{Microphone: u.Microphone.IsPublished, Camera: u.tracks[0].isPublished, Screen: u.tracks[1].isPublished},
		encodings:  u.encodings.encodings, uplink: u.steering.estimator.GetSummary(), downlink: u.downlink.Estimator.GetSummary(),
		clock: u.clock, streams: make([]streamState, len(u.bindings)), presence: u.client.Presence,
		takeoverTime: u.client.TakeoverTime, inheritedClocks: u.inheritedClocks, steadiness: u.steering.steadiness,
	}
	for index := range u.bindings {
		copied := &state.streams[index]
		copied.UplinkStream = u.bindings[index].UplinkStream
		if stream := u.getStream(&u.bindings[index]); stream != nil {
			copied.clock = stream.Clock
			copied.clock.Sender = nil
			copied.firstTimestamp, copied.firstPacketTime = stream.firstTimestamp, stream.firstPacketTime
			if copied.MediaIndex == profile.ScreenIndex {
				copied.latestTimestamp = u.streams[1][copied.Layer].latestTimestamp
			}
		}
	}
	return state
}

// LimitLayers returns a copy in which only the lowest cameraCount and screenCount layers can be active.
func (s *SenderState) LimitLayers(cameraCount, screenCount int) *SenderState {
	limitEncodings := func(encodings []protocol.Encoding, count int) []protocol.Encoding {
		encodings = slices.Clone(encodings)
		clear(encodings[min(count, len(encodings)):])
		return encodings
	}
	limited := *s
	limited.encodings.Camera, limited.encodings.Screen = limitEncodings(s.encodings.Camera, cameraCount), limitEncodings(s.encodings.Screen, screenCount)
	if cameraCount == 0 {
		// Its tiles then ask for the fallback stream at once.
		limited.steadiness.isConfirmed, limited.steadiness.queueTime = true, s.copyTime
	}
	return &limited
}

// Mirror stands for a sender of another partition. It assembles that sender's
// packets again, so that tiles and audio slots read only their own thread's
// memory. It is never connected, and so sends no feedback and no keyframe request.
type Mirror struct {
	client   connection.State
	downlink transmit.Link
	uplink   Uplink
	// isRemote means that the sender is on another node. Such a mirror outlasts a takeover of the sender.
	isRemote  bool
	sessionID uint64
	// firstTakeoverTime and takeoverTime are those of the first and the latest state.
	firstTakeoverTime, takeoverTime eventloop.Time
	// copyTime is that of the latest state.
	copyTime eventloop.Time
}

// NewMirror returns the sender of tracks, whose audio goes to sink. isRemote means that state is from another node.
func NewMirror(engine *Engine, tracks [len(TrackSources)]*Track, sink AudioSink, state *SenderState, isRemote bool) *Mirror {
	m := &Mirror{isRemote: isRemote, sessionID: state.sessionID, firstTakeoverTime: state.takeoverTime, takeoverTime: state.takeoverTime}
	config := connection.Config{MemberID: tracks[0].ID.MemberID, Rights: protocol.Rights{CanPublish: true}}
	m.client = connection.NewState(engine.Worker, config, nil)
	m.downlink.Estimator = *bwe.NewBacklogEstimator(transmit.InitialEstimate, 0)
	m.uplink.isMirror = true
	m.uplink.Initialize(Config{Engine: engine, Client: &m.client, Downlink: &m.downlink, Audio: sink, Tracks: tracks}, nil)
	m.SetState(state)
	return m
}

// Close detaches the mirror from its tracks and from the audio sink.
func (m *Mirror) Close() { m.uplink.Close() }

// IsSameSession reports whether state continues the streams of the mirror.
func (m *Mirror) IsSameSession(state *SenderState) bool { return state.sessionID == m.sessionID }

// GetRelayDelay returns how long the sender's packets need from its node to this one, or 0 if that is the same.
func (u *Uplink) GetRelayDelay() time.Duration { return u.relayDelay }

// GetInputTime returns when the sender's node last heard the client, as far as is known here.
func (m *Mirror) GetInputTime() eventloop.Time { return m.client.Presence.InputTime }

// SetState takes the sender's latest state.
func (m *Mirror) SetState(state *SenderState) {
	u := &m.uplink
	u.encodings.encodings, m.client.Presence, m.copyTime = state.encodings, state.presence, state.copyTime
	if m.isRemote {
		u.clock.Follow(state.clock)
		// A first state may have waited for its subscriber, and any other for a repair.
		const maxRise = 10 * time.Millisecond
		delay := max(u.engine.Loop.Now().Sub(state.copyTime), 1)
		u.relayDelay = min(delay, cmp.Or(u.relayDelay, delay)+maxRise)
	} else {
		u.clock = state.clock
	}
	if state.takeoverTime.Sub(m.takeoverTime).Abs() >= connection.TickInterval {
		m.takeoverTime = state.takeoverTime
		m.dropCaches()
	}
	// A mirror that precedes the takeover knows which pictures it has passed on.
	if state.takeoverTime.Sub(m.firstTakeoverTime).Abs() < connection.TickInterval {
		u.isInherited, u.inheritedClocks, m.client.TakeoverTime = state.takeoverTime != 0, state.inheritedClocks, state.takeoverTime
	}
	u.steering.steadiness = state.steadiness
	u.steering.estimator.SetSummary(state.uplink)
	m.downlink.Estimator.SetSummary(state.downlink)
	for _, copied := range state.streams {
		if !slices.ContainsFunc(u.bindings, func(bound binding) bool { return bound.UplinkStream == copied.UplinkStream }) {
			u.bindStream(copied.UplinkStream)
		}
		if stream := u.getStream(u.findBinding(copied.SSRC)); stream != nil {
			stream.Clock.Follow(copied.clock)
			if copied.MediaIndex == profile.ScreenIndex && copied.Layer == 0 && !copied.IsRTX {
				u.tracks[1].originTimestamp = copied.latestTimestamp
			}
			if stream.firstPacketTime == 0 && copied.firstPacketTime != 0 && !isAudioIndex(copied.MediaIndex) {
				u.streams[copied.MediaIndex-profile.CameraIndex][copied.Layer].recordFirstPacket(copied.firstPacketTime, copied.firstTimestamp)
			}
		}
	}
	u.SetPublishing(state.publishing)
	u.tracks[0].updateLayers(u.engine.Loop.Now())
}

// HandlePacket takes one decrypted RTP packet. It ignores errors, which the sender's own partition has counted.
func (m *Mirror) HandlePacket(data []byte) {
	u := &m.uplink
	if now := u.engine.Loop.Now(); m.isRemote {
		// Another node's packets do not show that clients reach this one.
		u.engine.RelayInputTime = now
	} else {
		m.client.RecordInput()
	}
	packet := &u.engine.packet
	if packet.Parse(data) != nil {
		return
	}
	if bound := u.findBinding(packet.SSRC); bound != nil {
		if stream := u.getStream(bound); stream != nil && m.isRemote {
			stream.skipGap(packet)
		}
		if bound.MediaIndex == profile.CameraIndex && m.isRemote {
			u.tracks[0].skipSilence(u.engine.Loop.Now())
		}
		_ = u.dispatchPacket(u.engine.Loop.Now(), bound, packet, data)
	}
}

// dropCaches follows a loss of contact with the sender's node, or a change of that node. The clients may have seen later
// pictures through other owners, and a replay would take them back in capture time.
func (m *Mirror) dropCaches() {
	for _, source := range m.uplink.tracks {
		source.Cache.DropChains(m.uplink.engine.Loop.Now())
		source.HasOldChain = false
	}
}

// HandleTick expires frames and missing packets. Call it every connection.TickInterval.
func (m *Mirror) HandleTick(now eventloop.Time) {
	u := &m.uplink
	if m.isRemote && now.Sub(m.copyTime)-u.relayDelay > maxStateAge {
		m.dropCaches()
	}
	for _, source := range u.tracks {
		source.handleTick(now)
	}
	// Building the NACKs expires the missing packets.
	u.engine.Rtcp = u.appendNACKs(u.engine.Rtcp[:0], now)
}

// skipGap takes a packet of a stream that is relayed only at times. After a long gap its sequence number is ahead,
// even if the 16 bits have wrapped.
func (s *incomingStream) skipGap(packet *rtppacket.Packet) {
	const minGapSeconds = 2
	if len(packet.Payload) == 0 {
		return
	}
	highest, advance := s.sequences.GetHighest(), int64(int32(packet.Timestamp-s.relayedTimestamp))
	if highest != 0 && advance > minGapSeconds*s.Clock.Rate {
		s.sequences.Advance(int64(packet.Sequence - uint16(highest) - 1))
	}
	if highest == 0 || advance > 0 || advance < -maxGapTicks {
		s.relayedTimestamp = packet.Timestamp
	}
}

// skipSilence precedes a packet of a camera. A silence of all its layers, as while a relay is repaired, stops none.
func (t *Track) skipSilence(now eventloop.Time) {
	if silence := now.Sub(t.PacketTime); silence > layerStopTime/2 && silence < SilenceTime && t.isPublished {
		for index := range t.Layers {
			t.Layers[index].PacketTime = t.Layers[index].PacketTime.Add(silence)
		}
		t.PacketTime = now
	}
}

// PacketLabel is what a relay needs to know of a packet.
type PacketLabel struct {
	// The other fields are set only if IsVideo.
	IsVideo, IsKeyframeStart bool
	// TrackIndex is in TrackSources, and Layer is the simulcast layer.
	TrackIndex, Layer uint8
	CaptureTime       eventloop.Time
}

// LabelPacket describes the packet that the uplink has just handled. isNew is false for a source that is off, and for
// video that adds nothing to the earlier packets, such as a probe.
func (u *Uplink) LabelPacket() (label PacketLabel, isNew bool) {
	packet := &u.engine.packet
	bound := u.findBinding(packet.SSRC)
	if bound == nil || isAudioIndex(bound.MediaIndex) {
		return label, bound != nil && u.getAudioSource(bound.MediaIndex).IsPublished
	}
	label = PacketLabel{IsVideo: true, TrackIndex: uint8(bound.MediaIndex - profile.CameraIndex), Layer: uint8(bound.Layer)}
	stream := u.streams[label.TrackIndex][label.Layer]
	if stream == nil {
		return label, false
	}
	if isNew, stream.hasNewPacket = stream.hasNewPacket, false; len(packet.Payload) > 0 {
		highest := stream.Clock.Timestamps.GetHighest()
		label.CaptureTime = stream.Clock.GetCaptureTime(highest + int64(int32(packet.Timestamp-uint32(highest))))
		label.IsKeyframeStart = stream.info.IsKey && stream.info.IsFirst && stream.info.Spatial == 0
	}
	return label, isNew && stream.track.isPublished
}

// GetTrackIndex returns the index of source in TrackSources.
func GetTrackIndex(source protocol.Source) int { return max(slices.Index(TrackSources[:], source), 0) }
