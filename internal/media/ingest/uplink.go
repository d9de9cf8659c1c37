package ingest

import (
	"errors"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/capture"
	videocodec "github.com/curvato/steadycall/internal/media/codec"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/keyframe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/media/transmit"
	"github.com/curvato/steadycall/internal/media/twcc"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

var errUnknownPayloadType = errors.New("payload type was not offered")

// acknowledgementDelay precedes the first report on a video SSRC, which makes the sender stop
// naming it. By then a standby has the binding, or has replaced an owner that could not replicate it.
const acknowledgementDelay = time.Second

// Uplink receives one participant's media and sends the feedback on it.
type Uplink struct {
	engine *Engine
	client *connection.State
	// downlink carries the feedback, and measures the round trip.
	downlink *transmit.Link
	observer Observer
	bindings []binding
	// tracks and streams are indexed by camera, screen and fallbackTrack, then by simulcast layer.
	tracks  [3]*Track
	streams [3][profile.CameraLayerCount]*VideoStream
	clock   capture.SenderClock
	// feedbackSSRC is any SSRC that the client sends on.
	feedbackSSRC uint32
	// unidentifiedCount counts the media packets with neither a known SSRC nor a MID.
	unidentifiedCount int
	// isInherited means that an earlier owner has received this uplink.
	isInherited bool
	hasNewLoss  bool
	// nackTime is the earliest request of the packets that were missing before hasNewLoss.
	nackTime eventloop.Time
	// overdueTime is when an overdue packet of the fallback stream was last requested.
	overdueTime eventloop.Time

	sendClock sendClock
	// isMirror marks the copy of an uplink in another partition of its room.
	isMirror   bool
	relayDelay time.Duration
	meter      connection.UplinkMeter

	inheritedClocks inheritedClocks
	replayRange     replayRange
	encodings       encodingControl
	steering        steering
	Microphone      Microphone
	// ScreenAudio is nil until its first packet.
	ScreenAudio *Microphone
	// activity is nil unless the room has a recorder.
	activity *uplinkActivity
	recorder twcc.Recorder
	// requests limits the keyframe requests for both tracks, and firSequence numbers those that name both.
	requests    keyframe.Limiter
	firSequence uint8
}

// binding assigns an SSRC to a stream. An RTX SSRC shares the state of the stream that it repairs.
type binding struct {
	connection.UplinkStream

	// reportTime is the earliest receiver report on the SSRC.
	reportTime eventloop.Time
}

// Initialize makes the uplink the sender of config.tracks. replica is nil for a new session.
func (u *Uplink) Initialize(config Config, replica *connection.Replica) {
	u.engine, u.client, u.downlink, u.observer, u.tracks = config.Engine, config.Client, config.Downlink, config.Observer, config.Tracks
	u.isInherited, u.Microphone.uplink, u.Microphone.sink = replica != nil, u, config.Audio
	u.meter.HandleTick(u.engine.Loop.Now())
	for _, source := range u.tracks {
		source.Sender = u
	}
	u.steering.initialize(u, replica)
	u.encodings.initialize(u, replica)
	if replica != nil {
		u.requests.HandleTakeover(u.engine.Loop.Now())
		u.replayRange = newReplayRange(u.engine.Loop.Now(), replica)
		u.sendClock.absoluteSendTime, u.sendClock.arrivalTime = replica.LatestSendTime, replica.LatestArrivalTime
		u.inheritedClocks = inheritedClocks{timestamps: replica.LayerTimestamps, sendTime: replica.SendTime}
		for _, stream := range slices.Concat(replica.Uplinks, replica.FallbackUplinks) {
			u.bindStream(stream)
		}
		u.inheritClockAnchors(replica)
	}
}

// setPublished sets all tracks before it resets any. A reset reallocates the viewers' tiles, and would pause those of the other tracks.
// The fallback track follows the camera and the encodings.
func (u *Uplink) setPublished(isSourcePublished [2]bool) {
	isPublished := [...]bool{isSourcePublished[0], isSourcePublished[1], isSourcePublished[0] && u.encodings.encodings.Fallback.IsActive}
	var hasChanged [len(isPublished)]bool
	for index, source := range u.tracks {
		hasChanged[index], source.isPublished = source.isPublished != isPublished[index], isPublished[index]
	}
	for index, source := range u.tracks {
		if hasChanged[index] {
			source.resetLayers()
		}
	}
}

// Close detaches the uplink from its tracks and from the audio sink.
func (u *Uplink) Close() {
	u.setPublished([2]bool{})
	for index, source := range u.tracks {
		for _, stream := range u.streams[index] {
			if stream != nil {
				stream.close()
			}
		}
		source.Sender = nil
	}
	u.Microphone.close()
	if u.ScreenAudio != nil {
		u.ScreenAudio.close()
	}
}

// GetSendTime returns when a packet that arrives at now was sent, if it met no queue.
func (u *Uplink) GetSendTime(now eventloop.Time) eventloop.Time {
	return now.Add(-u.downlink.Estimator.GetMinRTT() / 2)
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

// HandlePacket takes one decrypted RTP packet, and reports whether it belongs to a known stream. If so,
// RequestRepairs must follow.
func (u *Uplink) HandlePacket(data []byte) (isBound bool) {
	client := u.client
	now, packet, counters := u.engine.Loop.Now(), &u.engine.packet, u.engine.Counters
	if packet.Parse(data) != nil {
		counters.MalformedPackets++
		return false
	}
	if !client.Config.Rights.CanPublish {
		counters.UnauthorizedPackets++
		return false
	}
	if packet.HasExtension(profile.ExtensionTransportSequence) {
		u.steering.handlePacket(now, &packet.Header, len(data)+client.Config.PacketOverhead)
	}
	if packet.HasExtension(profile.ExtensionAbsoluteSendTime) {
		u.recordSendTime(now, packet.AbsoluteSendTime)
	}
	// Only the Go SDK asks for the capture extension.
	u.meter.AddPacket(now, &packet.Header, len(data)+client.Config.PacketOverhead, now.Sub(u.engine.Loop.GetArrivalTime()) > overflowDelay,
		client.Config.Capabilities.HasCapture, u.GetRTT)
	client.SizeLimits.Uplink.RecordDeliveredSize(now, len(data))
	bound := u.findBinding(packet.SSRC)
	if bound == nil {
		if bound = u.learnBinding(&packet.Header); bound == nil {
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
	return true
}

// RequestRepairs sends the NACKs that the latest packet has made due.
func (u *Uplink) RequestRepairs(now eventloop.Time) {
	client := u.client
	// During a backlog most losses are the node's own, and their requests wait to share the next tick's datagram.
	if (u.hasNewLoss || u.steering.isActive && client.Config.Capabilities.HasFallback) && !u.engine.Load.HasBacklog() {
		compound := u.engine.Rtcp[:0]
		if u.hasNewLoss || now >= u.nackTime {
			u.hasNewLoss, compound = false, u.appendNACKs(compound, now)
		}
		if u.pollOverdueFallback(now) {
			compound = u.appendOverdueNACK(compound)
		}
		u.downlink.SendRTCP(u.appendDuplicateNACKs(compound, now))
	}
}

func (u *Uplink) dispatchPacket(now eventloop.Time, bound *binding, packet *rtppacket.Packet, data []byte) error {
	if isAudioIndex(bound.MediaIndex) {
		return u.getAudioSource(bound.MediaIndex).handlePacket(now, packet)
	}
	stream := u.streams[bound.MediaIndex-profile.CameraIndex][bound.Layer]
	if !bound.IsRTX {
		stream.stats.HandlePacket(now, packet.Sequence, packet.Timestamp, profile.VideoClockRate)
		return stream.handlePacket(now, packet, data)
	}
	if stream == nil || !packet.UnwrapRTX() {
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

// learnBinding reads the MID and RID that a sender attaches until it receives a report. Without a MID, the answer may have declared the SSRC.
func (u *Uplink) learnBinding(header *rtppacket.Header) *binding {
	stream := connection.UplinkStream{SSRC: header.SSRC, MediaIndex: int(header.MID)}
	switch header.PayloadType {
	case profile.PayloadTypeOpus, profile.PayloadTypeAudioRED:
		stream.MediaIndex = profile.MicrophoneIndex
	case profile.PayloadTypeScreenAudio:
		stream.MediaIndex = screenAudioMediaIndex
	default:
		if !header.HasExtension(profile.ExtensionMID) {
			stream.MediaIndex = profile.CameraIndex + slices.IndexFunc(u.client.Config.Capabilities.DeclaredSSRCs[:], func(pair profile.SSRCPair) bool {
				return header.SSRC != 0 && (header.SSRC == pair.Media || header.SSRC == pair.RTX)
			})
		}
		config := &u.client.Config
		if config.Capabilities.HasFallback && stream.MediaIndex == config.Capabilities.GetLayout(config.VideoSlots).GetFallbackCameraIndex() {
			stream.MediaIndex = fallbackMediaIndex
		} else if stream.MediaIndex != profile.CameraIndex && stream.MediaIndex != profile.ScreenIndex {
			return nil
		}
		stream.IsRTX = videocodec.IsRTXPayloadType(header.PayloadType)
		if header.HasExtension(profile.ExtensionRepairedRID) {
			stream.Layer = int(header.RepairedRID)
		} else if header.HasExtension(profile.ExtensionRID) {
			stream.Layer = int(header.RID)
		}
		if stream.Layer >= profile.CameraLayerCount || stream.MediaIndex == fallbackMediaIndex && stream.Layer > 0 {
			return nil
		}
	}
	u.bindStream(stream)
	u.observer.HandleNewStream()
	bound := &u.bindings[len(u.bindings)-1]
	if !isAudioIndex(stream.MediaIndex) {
		bound.reportTime = u.engine.Loop.Now().Add(acknowledgementDelay)
	}
	return bound
}

// bindStream replaces any earlier SSRC of the same stream.
func (u *Uplink) bindStream(stream connection.UplinkStream) {
	u.bindings = slices.DeleteFunc(u.bindings, func(other binding) bool {
		return other.MediaIndex == stream.MediaIndex && other.Layer == stream.Layer && other.IsRTX == stream.IsRTX
	})
	u.bindings = append(u.bindings, binding{UplinkStream: stream})
	if stream.IsRTX {
		return
	}
	u.feedbackSSRC = stream.SSRC
	if isAudioIndex(stream.MediaIndex) {
		u.getAudioSource(stream.MediaIndex).bindSSRC(stream.SSRC)
		return
	}
	source := u.tracks[stream.MediaIndex-profile.CameraIndex]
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
	case isAudioIndex(bound.MediaIndex):
		return &u.getAudioSource(bound.MediaIndex).incomingStream
	default:
		return &u.streams[bound.MediaIndex-profile.CameraIndex][bound.Layer].incomingStream
	}
}

// HandleSenderReport ignores a report on an unknown SSRC.
func (u *Uplink) HandleSenderReport(ssrc uint32, info rtppacket.SenderInfo) {
	bound := u.findBinding(ssrc)
	if stream := u.getStream(bound); stream != nil {
		now := u.engine.Loop.Now()
		stream.stats.HandleSenderReport(now, info.NTPTime)
		if isAudioIndex(bound.MediaIndex) && !u.getAudioSource(bound.MediaIndex).isConsistentReport(info.Timestamp) {
			return
		}
		stream.Clock.HandleReport(u.GetSendTime(now), info)
		u.sendClock.updateOffset(u.GetSendTime(u.sendClock.arrivalTime))
		if !isAudioIndex(bound.MediaIndex) {
			u.streams[bound.MediaIndex-profile.CameraIndex][bound.Layer].measureSendDelay()
		}
	}
}

// HandleTick updates the layers, the encodings and the keyframe requests. Call it every connection.TickInterval.
func (u *Uplink) HandleTick(now eventloop.Time) {
	for _, source := range u.tracks {
		source.handleTick(now)
	}
	if u.client.TickCount%6 == 0 || u.client.TickCount == 1 || u.tracks[1].HasKeyframeRequest || u.encodings.isFallbackAwaited() ||
		u.client.Shedding.IsCritical() && u.encodings.isCameraLayerActive(1) {
		u.encodings.updateDemand(now)
	}
	u.pollChainRequest(now)
	u.PollKeyframeRequest(now)
}

func (c *encodingControl) lacksNeededCameraLayer(now eventloop.Time) bool {
	for layer, neededTime := range c.neededTimes[0] {
		if now.Sub(neededTime) < c.uplink.getLayerIdleTime() && !c.isCameraLayerActive(layer) {
			return c.uplink.tracks[0].isPublished && c.uplink.steering.isActive && c.uplink.mayHaveCameraLayer(layer)
		}
	}
	return false
}
