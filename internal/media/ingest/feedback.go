package ingest

import (
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// reportTicks separates receiver reports.
	reportTicks = 10
	// feedbackTicks is the usual interval of transport feedback.
	feedbackTicks = 2
	// For rampTicks a new sender gets prompt feedback, on which its estimate rises.
	rampTicks = 100
	// More frequent or longer probes find a recovered uplink sooner, and take more of one that has not recovered.
	probeRequestTicks   = 10
	probeRequestPackets = 6
)

// AppendReports appends the feedback on the uplink that is due at this tick.
func (u *Uplink) AppendReports(compound []byte, now eventloop.Time) []byte {
	client := u.client
	ssrc := client.Config.Epoch.GetRTCPSSRC()
	if client.TickCount%reportTicks == 0 {
		var storage [2 + len(u.tracks)*profile.CameraLayerCount]rtppacket.ReportBlock
		blocks := storage[:0]
		for index := range u.bindings {
			if stream := u.getStream(&u.bindings[index]); stream != nil && now >= u.bindings[index].reportTime && stream.stats.HasNewPackets() {
				blocks = append(blocks, u.buildReportBlock(now, stream))
			}
		}
		if len(blocks) > 0 {
			compound = rtppacket.AppendReceiverReport(compound, ssrc, blocks)
		}
	}
	if u.IsFeedbackDue(now, client.TickCount) {
		if u.encodings.preservesSenderEstimate(now) {
			u.recorder.SkipToLatest()
		}
		for u.recorder.HasFeedback() {
			compound = u.recorder.AppendFeedback(compound, ssrc, u.feedbackSSRC)
			// libwebrtc reads only the last transport feedback packet of a datagram.
			if u.recorder.HasFeedback() {
				u.downlink.SendRTCP(compound)
				compound = compound[:0]
			}
		}
	}
	// Most losses are then overflows of the node's own socket, and their retransmissions would sustain the backlog.
	if u.engine.Load.GetBacklog() > overflowDelay {
		return u.steering.appendLimit(compound)
	}
	if client.TickCount%probeRequestTicks == 0 {
		compound = u.appendTailRequests(u.appendProbeRequest(compound, now), now)
	}
	return u.steering.appendLimit(u.appendNACKs(compound, now))
}

// buildReportBlock shows loss only to a sender that has room for FEC, since a
// browser answers any reported loss with FEC on up to half of its uplink. A
// voice without RED always sees its loss, which turns on Opus's own redundancy.
func (u *Uplink) buildReportBlock(now eventloop.Time, stream *incomingStream) rtppacket.ReportBlock {
	block := stream.stats.BuildReportBlock(now, stream.ssrc)
	needsOpusFEC := stream == &u.Microphone.incomingStream && !u.client.Config.Capabilities.HasAudioRED ||
		u.ScreenAudio != nil && stream == &u.ScreenAudio.incomingStream
	if needsOpusFEC || u.encodings.hasRoomForFEC(now) {
		stream.reportedLostCount += block.TotalLost - stream.lostCount
	} else {
		block.FractionLost = 0
	}
	stream.lostCount, block.TotalLost = block.TotalLost, stream.reportedLostCount
	return block
}

// IsFeedbackDue reports whether the tick numbered tickCount sends transport feedback.
func (u *Uplink) IsFeedbackDue(now eventloop.Time, tickCount int) bool {
	switch link := u.downlink; {
	case now < u.steering.rawUntil:
		// The sender must follow a lossy or congested uplink by itself.
		return true
	case u.encodings.isHeldToLowestLayer(now):
		// Chromium forgets acknowledged packets, and appendProbeRequest needs it to hold several.
		return tickCount%(probeRequestTicks/2) == 0
	case !u.steering.isActive && !link.IsLossy() && tickCount > rampTicks:
		// The node itself reacts to the first loss or queue, so this feedback only acknowledges. The client's watchdog
		// needs more only while no media arrives. The bytes in flight can change with each tick, so they only add feedback.
		return tickCount%(reportTicks/2) == 0 || tickCount%feedbackTicks == 0 && link.History.GetBytesInFlight() == 0
	default:
		return tickCount%feedbackTicks == 0
	}
}

// appendNACKs requests the missing packets that a receiver can still use.
func (u *Uplink) appendNACKs(compound []byte, now eventloop.Time) []byte {
	engine := u.engine
	u.nackTime = eventloop.Never
	for index := range u.bindings {
		bound := &u.bindings[index]
		stream := u.getStream(bound)
		if stream == nil || stream.missing.GetMissingCount() == 0 {
			continue
		}
		// The sender's round trip excludes a new queue, so it would resend a packet several times into that.
		if u.client.Config.Capabilities.HasFallback {
			stream.missing.RetryInterval = max(minNACKInterval, u.steering.getQueueDelay()/2)
		}
		engine.Sequences = stream.missing.AppendDue(now, engine.Sequences[:0])
		u.nackTime = min(u.nackTime, stream.missing.GetDeadline())
		// Retransmissions of an upper layer would crowd the lowest one off a collapsed uplink.
		if len(engine.Sequences) > 0 && (bound.MediaIndex != profile.CameraIndex || u.encodings.isCameraLayerActive(bound.Layer)) {
			compound = rtppacket.AppendNACK(compound, u.client.Config.Epoch.GetRTCPSSRC(), stream.ssrc, engine.Sequences)
		}
	}
	return compound
}

// appendProbeRequest asks a sender that is held to its lowest layer to repeat
// its latest packets. They leave as one burst, which measures the uplink; that
// layer's frames are single packets and measure nothing.
func (u *Uplink) appendProbeRequest(compound []byte, now eventloop.Time) []byte {
	engine, stream, canProbe := u.engine, u.streams[0][0], u.encodings.isUncongested(now)
	if !u.encodings.isCameraLayerActive(0) {
		// Without these bursts, classifyQueue could not tell a competing flow from a slow link.
		stream, canProbe = u.streams[fallbackTrack][0], canProbe || u.steering.standing.windowCount > 0
	}
	if stream == nil || !u.encodings.isHeldToLowestLayer(now) || !canProbe {
		return compound
	}
	engine.Sequences = engine.Sequences[:0]
	for age := int64(probeRequestPackets - 1); age >= 0; age-- {
		engine.Sequences = append(engine.Sequences, uint16(stream.sequences.GetHighest()-age))
	}
	return rtppacket.AppendNACK(compound, u.client.Config.Epoch.GetRTCPSSRC(), stream.ssrc, engine.Sequences)
}

// appendTailRequests requests the packets after the latest one of each layer of an idle screen, since no later packet would
// reveal their loss. A sender ignores the numbers that it has not used.
func (u *Uplink) appendTailRequests(compound []byte, now eventloop.Time) []byte {
	const tailPacketCount = 34
	engine, screen := u.engine, u.tracks[1]
	if !screen.isPublished || now.Sub(screen.PacketTime) < screenStopTime {
		return compound
	}
	for _, stream := range u.streams[1] {
		if stream == nil || stream.firstOriginalSequence == 0 || u.encodings.isLayerStopped(screen, stream.layer) {
			continue
		}
		engine.Sequences = engine.Sequences[:0]
		for offset := range int64(tailPacketCount) {
			engine.Sequences = append(engine.Sequences, uint16(stream.sequences.GetHighest()+1+offset))
		}
		compound = rtppacket.AppendNACK(compound, u.client.Config.Epoch.GetRTCPSSRC(), stream.ssrc, engine.Sequences)
	}
	return compound
}
