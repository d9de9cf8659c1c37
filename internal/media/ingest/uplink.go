package ingest

import (
	"errors"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	videocodec "github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/twcc"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

var errUnknownPayloadType = errors.New("payload type was not offered")

// acknowledgementDelay precedes the first report on a video SSRC, which makes the sender stop
// naming it. By then a standby has the binding, or has replaced an owner that could not replicate it.
const acknowledgementDelay = time.Second

// The indexes of a sender's video tracks.
const (
	cameraTrack = iota
	screenTrack
	fallbackTrack
	TrackCount
)

// Sources names a sender's video tracks.
var Sources = [TrackCount]protocol.Source{protocol.SourceCamera, protocol.SourceScreen, protocol.SourceFallback}

// FallbackMediaIndex is the Stream.MediaIndex of the fallback stream, whatever its MID.
const FallbackMediaIndex = profile.CameraIndex + fallbackTrack

// Uplink receives one participant's media and sends the feedback on it.
type Uplink struct {
	engine *Engine
	config Config
	// IsConnected means that the client receives what the session sends.
	IsConnected bool
	Presence    presence
	tickCount   int
	tickTime    eventloop.Time
	// takeoverTime is 0 unless the uplink continues that of a previous owner.
	takeoverTime eventloop.Time
	// isTakeoverPostponed means that takeoverTime is the end of a pause of this node.
	isTakeoverPostponed bool
	hasReceivedRTP      bool
	// firstVideoTime is when the first video packet arrived after the takeover.
	firstVideoTime eventloop.Time
	bindings       []binding
	// Tracks and streams are indexed like Sources, and streams then by simulcast layer.
	Tracks  [TrackCount]*Track
	streams [TrackCount][profile.CameraLayerCount]*VideoStream
	clock   senderClock
	// feedbackSSRC is any SSRC that the client sends on.
	feedbackSSRC uint32
	// unidentifiedCount counts the media packets with neither a known SSRC nor a MID.
	unidentifiedCount int
	// overdueTime is when an overdue packet of the fallback stream was last requested.
	overdueTime eventloop.Time
	hasNewLoss  bool
	// nackTime is the earliest request of the packets that were missing before hasNewLoss.
	nackTime   eventloop.Time
	encodings  encodingControl
	steering   steering
	Microphone Microphone
	recorder   twcc.Recorder
	// Requests limits the keyframe requests for both tracks, and firSequence numbers those that name both.
	Requests    keyframe.Limiter
	firSequence uint8
}

// binding assigns an SSRC to a stream. An RTX SSRC shares the state of the stream that it repairs.
type binding struct {
	Stream

	// reportTime is the earliest receiver report on the SSRC.
	reportTime eventloop.Time
}

// Initialize makes u the sender of tracks, the member's camera and screen. replica is nil for a new session.
func (u *Uplink) Initialize(engine *Engine, config Config, tracks [TrackCount]*Track, replica *Replica) {
	u.engine, u.config, u.Tracks, u.tickTime = engine, config, tracks, engine.Loop.Now()
	u.Microphone.uplink, u.Microphone.MemberID = u, config.MemberID
	for _, source := range tracks {
		source.Sender = u
	}
	u.steering.initialize(u, replica)
	u.encodings.initialize(u, replica)
	if replica == nil {
		return
	}
	u.takeoverTime = u.tickTime
	u.Requests.HandleTakeover(u.tickTime)
	for _, stream := range replica.Streams {
		u.bindStream(stream)
	}
	for _, anchor := range replica.Clocks {
		if stream := u.getStream(u.findBinding(anchor.SSRC)); stream != nil {
			stream.Clock.setAnchor(anchor)
		}
	}
	u.Presence = presence{
		isOffline: replica.IsOffline, IsUnreachable: replica.IsUnreachable, wasCameraSilent: replica.IsCameraSilent,
	}
}

// GetReplica returns a copy of the state that a standby needs.
func (u *Uplink) GetReplica() Replica {
	replica := Replica{
		Encodings: u.encodings.encodings, IsOffline: u.Presence.isOffline, IsUnreachable: u.Presence.IsUnreachable,
		IsCameraSilent: u.Tracks[cameraTrack].isPublished && u.Tracks[cameraTrack].IsSilent(u.engine.Loop.Now()),
	}
	if u.steering.isActive {
		replica.Estimate, replica.LossRate = u.GetEstimate(), u.GetLossRate()
	}
	for index := range u.bindings {
		replica.Streams = append(replica.Streams, u.bindings[index].Stream)
		if stream := u.getStream(&u.bindings[index]); stream != nil && stream.Clock.HasReport {
			replica.Clocks = append(replica.Clocks, stream.Clock.replicated)
		}
	}
	return replica
}

// SetPublishing declares which sources are forwarded.
func (u *Uplink) SetPublishing(publishing protocol.Publishing) {
	u.Microphone.isPublished = publishing.HasAudio()
	u.Tracks[cameraTrack].setPublished(publishing.Camera)
	u.Tracks[screenTrack].setPublished(publishing.Screen)
	u.Tracks[fallbackTrack].setPublished(publishing.Camera && u.encodings.encodings.Fallback.IsActive)
	if u.Presence.wasCameraSilent {
		u.Tracks[fallbackTrack].packetTime = 0
		u.Tracks[cameraTrack].packetTime, u.Presence.wasCameraSilent = 0, false
	}
}

// GetEstimate returns the estimated capacity of the uplink.
func (u *Uplink) GetEstimate() bwe.Bitrate { return u.steering.estimator.GetEstimate() }

// GetLossRate returns the share of packets that the uplink loses at random.
func (u *Uplink) GetLossRate() float64 { return u.steering.estimator.GetLossRate() }

// IsLossy reports whether the sender's frames often wait for repairs.
func (u *Uplink) IsLossy() bool { return u.GetLossRate() > MinRepairedLoss }

// GetMinRTT returns the round-trip time to the sender with empty queues.
func (u *Uplink) GetMinRTT() time.Duration { return u.config.Downlink.GetMinRTT() }

// sendRTCP sends compound, which is built in the engine's scratch buffer.
func (u *Uplink) sendRTCP(compound []byte) {
	u.engine.rtcp = compound
	u.config.Session.SendRTCP(compound)
}

// Close ends the sender's tracks and its audio.
func (u *Uplink) Close() {
	for index, source := range u.Tracks {
		for _, stream := range u.streams[index] {
			if stream != nil {
				stream.close()
			}
		}
		source.setPublished(false)
		source.Sender = nil
	}
	u.Microphone.close()
}

// getSendTime returns when a packet that arrives at now was sent, if it met no queue.
func (u *Uplink) getSendTime(now eventloop.Time) eventloop.Time {
	return now.Add(-u.GetMinRTT() / 2)
}

// isPrimaryMedia excludes padding and retransmissions, which a browser may send on SSRCs that it never names.
func isPrimaryMedia(packet *rtppacket.Packet) bool {
	switch packet.PayloadType {
	case profile.PayloadTypeVP8RTX, profile.PayloadTypeVP9RTX, profile.PayloadTypeH264RTX, profile.PayloadTypeREDRTX:
		return false
	}
	return len(packet.Payload) > 0
}

// HasUnidentifiedMedia reports that the client sends a stream that it named only to an
// earlier owner, which failed before replicating that. Only a new session names it again.
func (u *Uplink) HasUnidentifiedMedia() bool {
	const minPackets = 10
	return u.unidentifiedCount >= minPackets
}

// HandlePacket takes one RTP packet, and reports whether it belongs to a known stream.
func (u *Uplink) HandlePacket(data []byte, canPublish bool) (isKnown bool) {
	now, packet, counters := u.engine.Loop.Now(), &u.engine.packet, u.engine.Counters
	if packet.Parse(data) != nil {
		counters.MalformedPackets++
		return false
	}
	if !canPublish {
		counters.UnauthorizedPackets++
		return false
	}
	u.handleLateSender(now)
	u.postponeTakeover(now)
	if packet.HasExtension(profile.ExtensionTransportSequence) {
		u.steering.handlePacket(now, &packet.Header, len(data)+u.config.PacketOverhead)
	}
	bound := u.findBinding(packet.SSRC)
	if bound == nil {
		bound = u.learnBinding(&packet.Header)
		if bound == nil {
			counters.UnknownSSRCPackets++
			if isPrimaryMedia(packet) && !packet.HasExtension(profile.ExtensionMID) {
				u.unidentifiedCount++
			}
			return false
		}
	}
	if u.dispatchPacket(now, bound, packet, data) != nil {
		counters.MalformedPackets++
	}
	// During a backlog most losses are the node's own, and their requests wait to share the next tick's datagram.
	if (u.hasNewLoss || u.steering.isActive) && !u.config.Session.GetLoad().HasBacklog {
		compound := u.engine.rtcp[:0]
		if u.hasNewLoss || now >= u.nackTime {
			u.hasNewLoss, compound = false, u.appendNACKs(compound, now)
		}
		if u.pollOverdueFallback(now) {
			compound = u.appendOverdueNACK(compound)
		}
		u.sendRTCP(u.appendDuplicateNACKs(compound, now))
	}
	return true
}

func (u *Uplink) dispatchPacket(now eventloop.Time, bound *binding, packet *rtppacket.Packet, data []byte) error {
	if bound.MediaIndex == profile.MicrophoneIndex {
		return u.Microphone.handlePacket(now, packet)
	}
	stream := u.streams[bound.MediaIndex-profile.CameraIndex][bound.Layer]
	if !bound.IsRTX {
		stream.stats.HandlePacket(now, packet.Sequence, packet.Timestamp, profile.VideoClockRate)
		return stream.handlePacket(now, packet, data)
	}
	// Before the first original packet, a retransmission answers a previous owner and may be seconds old.
	if stream == nil || stream.sequences.GetHighest() == 0 || !packet.UnwrapRTX() {
		return nil
	}
	packet.PayloadType = videocodec.GetOriginalPayloadType(packet.PayloadType)
	return stream.handlePacket(now, packet, nil)
}

func (u *Uplink) findBinding(ssrc uint32) *binding {
	for index := range u.bindings {
		if u.bindings[index].SSRC == ssrc {
			return &u.bindings[index]
		}
	}
	return nil
}

// learnBinding reads the MID and RID that a sender attaches until it receives a report.
func (u *Uplink) learnBinding(header *rtppacket.Header) *binding {
	stream := Stream{SSRC: header.SSRC, MediaIndex: int(header.MID)}
	switch header.PayloadType {
	case profile.PayloadTypeOpus, profile.PayloadTypeAudioRED:
		stream.MediaIndex = profile.MicrophoneIndex
	default:
		switch {
		case !header.HasExtension(profile.ExtensionMID) || header.MID == profile.MicrophoneIndex:
			return nil
		case int(header.MID) == u.config.FallbackMID:
			stream.MediaIndex = FallbackMediaIndex
		case header.MID != profile.CameraIndex && header.MID != profile.ScreenIndex:
			return nil
		}
		stream.IsRTX = isRTXPayloadType(header.PayloadType)
		if header.HasExtension(profile.ExtensionRepairedRID) {
			stream.Layer = int(header.RepairedRID)
		} else if header.HasExtension(profile.ExtensionRID) {
			stream.Layer = int(header.RID)
		}
		if stream.Layer >= profile.CameraLayerCount || stream.MediaIndex == FallbackMediaIndex && stream.Layer > 0 {
			return nil
		}
	}
	u.bindStream(stream)
	u.config.Session.HandleStreamChange()
	bound := &u.bindings[len(u.bindings)-1]
	if stream.MediaIndex != profile.MicrophoneIndex {
		bound.reportTime = u.engine.Loop.Now().Add(acknowledgementDelay)
	}
	return bound
}

// bindStream replaces any earlier SSRC of the same stream.
func (u *Uplink) bindStream(stream Stream) {
	u.bindings = slices.DeleteFunc(u.bindings, func(other binding) bool {
		return other.MediaIndex == stream.MediaIndex && other.Layer == stream.Layer && other.IsRTX == stream.IsRTX
	})
	u.bindings = append(u.bindings, binding{Stream: stream})
	if stream.IsRTX {
		return
	}
	u.feedbackSSRC = stream.SSRC
	if stream.MediaIndex == profile.MicrophoneIndex {
		u.Microphone.bindSSRC(stream.SSRC)
		return
	}
	source := u.Tracks[stream.MediaIndex-profile.CameraIndex]
	current := &u.streams[stream.MediaIndex-profile.CameraIndex][stream.Layer]
	if *current != nil {
		(*current).close()
		source.resetLayers()
	}
	*current = newVideoStream(u, source, stream.Layer, stream.SSRC)
}

// getStream returns the RTP state of a media SSRC, or nil for an RTX SSRC.
func (u *Uplink) getStream(bound *binding) *incomingStream {
	switch {
	case bound == nil || bound.IsRTX:
		return nil
	case bound.MediaIndex == profile.MicrophoneIndex:
		return &u.Microphone.incomingStream
	default:
		return &u.streams[bound.MediaIndex-profile.CameraIndex][bound.Layer].incomingStream
	}
}

// HandleSenderReport relates the timestamps of ssrc to the sender's clock.
func (u *Uplink) HandleSenderReport(ssrc uint32, info rtppacket.SenderInfo) {
	if stream := u.getStream(u.findBinding(ssrc)); stream != nil {
		now := u.engine.Loop.Now()
		stream.stats.HandleSenderReport(now, info.NTPTime)
		hasChanged := stream.Clock.handleReport(u.getSendTime(now), ClockAnchor{ssrc, info.Timestamp, info.NTPTime.ToTime()})
		if hasChanged {
			u.config.Session.HandleStreamChange()
		}
	}
}

// HandleTick steers the encoders and requests keyframes. Call it every TickInterval.
func (u *Uplink) HandleTick(now eventloop.Time) {
	u.tickTime = now
	u.tickCount++
	for _, source := range u.Tracks {
		source.handleTick(now)
	}
	if u.tickCount%6 == 0 || u.tickCount == 1 || u.encodings.isFallbackAwaited() ||
		u.Tracks[screenTrack].HasKeyframeRequest ||
		u.config.Session.GetLoad().IsCritical && u.encodings.isCameraLayerActive(1) {
		u.encodings.updateDemand(now)
	}
	u.PollKeyframeRequest(now)
}
