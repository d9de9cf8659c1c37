package ingest

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// SetPublishing declares which sources the member has turned on. Others are not forwarded.
func (u *Uplink) SetPublishing(publishing protocol.Publishing) {
	canPublish, presence := u.client.Config.Rights.CanPublish, &u.client.Presence
	u.Microphone.IsPublished = canPublish && publishing.Microphone
	u.setPublished([...]bool{canPublish && publishing.Camera, canPublish && publishing.Screen})
	if u.ScreenAudio != nil {
		u.ScreenAudio.IsPublished = u.tracks[1].isPublished
	}
	if presence.WasCameraSilent {
		u.tracks[0].PacketTime, u.tracks[fallbackTrack].PacketTime, presence.WasCameraSilent = 0, 0, false
	}
}

// HandleStrayAudio takes one decrypted RTP packet that the client has sent to a standby, and reports whether it is the
// microphone's. It ignores any other.
func (u *Uplink) HandleStrayAudio(now eventloop.Time, data []byte) bool {
	packet := &u.engine.packet
	if packet.Parse(data) != nil || !u.client.Config.Rights.CanPublish || u.getStream(u.findBinding(packet.SSRC)) != &u.Microphone.incomingStream {
		return false
	}
	if u.Microphone.handlePacket(now, packet) != nil {
		u.engine.Counters.MalformedPackets++
	}
	return true
}

// HandleStall takes a pause of the loop in which a standby may have taken over.
func (u *Uplink) HandleStall(now eventloop.Time) { u.requests.HandleStall(now) }

// IsLossy reports whether the uplink loses enough packets to need redundancy.
func (u *Uplink) IsLossy() bool { return u.steering.isLossy() }

// GetRTT returns the round trip to the sender with empty queues.
func (u *Uplink) GetRTT() time.Duration { return u.downlink.Estimator.GetMinRTT() }

// GetPresence returns the state of the sender's link, for reading.
func (u *Uplink) GetPresence() *connection.Presence { return &u.client.Presence }

// HasRemoteTiles reports whether another partition shows the camera or the screen.
func (u *Uplink) HasRemoteTiles() bool {
	return u.tracks[0].RemoteDemand.TileCount+u.tracks[1].RemoteDemand.TileCount > 0
}

// UpdateSizeLimit tells the uplink's detector whether video waits for lost packets. It reports whether a queue or a
// lack of video explains the losses.
func (u *Uplink) UpdateSizeLimit(now eventloop.Time) (isExplained bool) {
	if detector := &u.client.SizeLimits.Uplink; detector.LacksStall() && (u.tracks[0].awaitsPackets(now) || u.tracks[1].awaitsPackets(now)) {
		detector.RecordStall()
	}
	return !u.tracks[0].isPublished && !u.tracks[1].isPublished || u.steering.getQueueDelay() > standingQueueDelay
}

// FillReplica sets the uplink's fields of replica.
func (u *Uplink) FillReplica(now eventloop.Time, replica *connection.Replica) {
	camera := u.tracks[0]
	replica.Encodings = u.encodings.encodings
	replica.IsCameraSilent = camera.isPublished && camera.IsSilent(now) && !camera.HasFallback(now) && !u.client.Presence.HasJustReturned(now)
	replica.LayerTimestamps, replica.SendTime = u.listLayerTimestamps(now), u.sendClock.getSendTime(now)
	replica.LatestSendTime, replica.LatestArrivalTime = u.sendClock.absoluteSendTime, u.sendClock.arrivalTime
	replica.AudioArrivals = u.listAudioArrivals(now)
	if u.steering.isActive {
		replica.UplinkEstimate, replica.UplinkLossRate = u.steering.estimator.GetEstimate(), u.steering.estimator.GetLossRate()
	}
	for index := range u.bindings {
		if stream := u.bindings[index].UplinkStream; stream.MediaIndex == fallbackMediaIndex {
			replica.FallbackUplinks = append(replica.FallbackUplinks, stream)
		} else if stream.MediaIndex != screenAudioMediaIndex {
			replica.Uplinks = append(replica.Uplinks, stream)
		}
	}
	if replica.Clocks = u.listClockAnchors(); replica.Clocks != nil {
		replica.ClockCorrection = u.clock.Correction
	}
}

// GetEstimate returns the estimate of the uplink, and whether that keeps off a camera layer that a tile needs.
func (u *Uplink) GetEstimate(now eventloop.Time) (estimate bwe.Bitrate, isLimited bool) {
	return u.steering.estimator.GetEstimate(), u.encodings.lacksNeededCameraLayer(now)
}

// IsCameraLayerUnaffordable reports whether the camera's layer is turned off, and the uplink's estimate is too low to start it. A mirror knows that too.
func (u *Uplink) IsCameraLayerUnaffordable(layer int) bool {
	cost := profile.UplinkAudioBitrate
	for _, defaults := range u.tracks[0].getDefaults()[:layer+1] {
		cost += defaults.Bitrate
	}
	return !u.encodings.isCameraLayerActive(layer) && u.steering.estimator.GetEstimate() < cost && u.mayHaveCameraLayer(layer)
}

// mayHaveCameraLayer reports whether the camera has sent layer, or the layer below leaves it possible. No client
// declares its layers, and a slow uplink may never carry an upper one.
func (u *Uplink) mayHaveCameraLayer(layer int) bool {
	layers := &u.tracks[0].Layers
	if layer == 0 || layers[layer].stream != nil {
		return true
	}
	if layers[layer-1].stream == nil {
		return !u.encodings.isCameraLayerActive(layer-1) && u.mayHaveCameraLayer(layer-1)
	}
	// The JavaScript SDK sends a capture under minThreeLayerHeight as its middle layer. A Go application's layers can have any size.
	const minThreeLayerHeight = 540
	height := layers[layer-1].Height
	return !u.isBrowser() || height <= profile.CameraDefaults[1].Height || height >= minThreeLayerHeight
}

// isBrowser reports whether the client is not the Go SDK, which asks for the capture extension or declines the playout delay.
func (u *Uplink) isBrowser() bool {
	capabilities := &u.client.Config.Capabilities
	return capabilities.HasPlayoutDelay && !capabilities.HasCapture
}

// GetMeter returns the meter of the uplink's packets.
func (u *Uplink) GetMeter() *connection.Meter { return &u.meter.Meter }
