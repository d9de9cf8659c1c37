package ingest

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// SenderState is what a mirror cannot learn from the sender's packets.
type SenderState struct {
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
}

// GetSenderState returns a copy that any thread may read.
func (u *Uplink) GetSenderState() *SenderState {
	state := &SenderState{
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
		}
	}
	return state
}

// Mirror stands for a sender of another partition. It assembles that sender's
// packets again, so that tiles and audio slots read only their own thread's
// memory. It is never connected, and so sends no feedback and no keyframe request.
type Mirror struct {
	client   connection.State
	downlink transmit.Link
	uplink   Uplink
}

// NewMirror returns the sender of tracks, whose audio goes to sink.
func NewMirror(engine *Engine, tracks [len(TrackSources)]*Track, sink AudioSink) *Mirror {
	m := &Mirror{}
	config := connection.Config{MemberID: tracks[0].ID.MemberID, Rights: protocol.Rights{CanPublish: true}}
	m.client = connection.NewState(engine.Worker, config, nil)
	m.downlink.Estimator = *bwe.NewBacklogEstimator(transmit.InitialEstimate, 0)
	m.uplink.isMirror = true
	m.uplink.Initialize(Config{Engine: engine, Client: &m.client, Downlink: &m.downlink, Audio: sink, Tracks: tracks}, nil)
	return m
}

// Close detaches the mirror from its tracks and from the audio sink.
func (m *Mirror) Close() { m.uplink.Close() }

// SetState takes the sender's latest state.
func (m *Mirror) SetState(state *SenderState) {
	u := &m.uplink
	u.encodings.encodings, u.clock, m.client.Presence = state.encodings, state.clock, state.presence
	u.isInherited, u.inheritedClocks, m.client.TakeoverTime = state.takeoverTime != 0, state.inheritedClocks, state.takeoverTime
	u.steering.steadiness = state.steadiness
	u.steering.estimator.SetSummary(state.uplink)
	m.downlink.Estimator.SetSummary(state.downlink)
	for _, copied := range state.streams {
		if !slices.ContainsFunc(u.bindings, func(bound binding) bool { return bound.UplinkStream == copied.UplinkStream }) {
			u.bindStream(copied.UplinkStream)
		}
		if stream := u.getStream(u.findBinding(copied.SSRC)); stream != nil {
			stream.Clock = copied.clock
			stream.Clock.Sender = &u.clock
			if stream.firstPacketTime == 0 {
				stream.firstTimestamp, stream.firstPacketTime = copied.firstTimestamp, copied.firstPacketTime
			}
		}
	}
	u.SetPublishing(state.publishing)
	u.tracks[0].updateLayers(u.engine.Loop.Now())
}

// HandlePacket takes one decrypted RTP packet. It ignores errors, which the sender's own partition has counted.
func (m *Mirror) HandlePacket(data []byte) {
	m.client.RecordInput()
	u := &m.uplink
	packet := &u.engine.packet
	if packet.Parse(data) != nil {
		return
	}
	if bound := u.findBinding(packet.SSRC); bound != nil {
		_ = u.dispatchPacket(u.engine.Loop.Now(), bound, packet, data)
	}
}

// HandleTick expires frames and missing packets. Call it every connection.TickInterval.
func (m *Mirror) HandleTick(now eventloop.Time) {
	u := &m.uplink
	for _, source := range u.tracks {
		source.handleTick(now)
	}
	// Building the NACKs expires the missing packets.
	u.engine.Rtcp = u.appendNACKs(u.engine.Rtcp[:0], now)
}
