package ingest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/assembly"
	"github.com/curvato/steadycall/internal/media/capture"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/frames"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A sender's layers can overtake each other in its pacer. A new owner does not know which pictures the previous one
// forwarded, but they may include all that precede the first packet of any layer here. The replica relates the layers' clocks.

// overtakingTolerance, in RTP ticks, is between one and two frames, so that the loss of a layer's first frame refuses no keyframe.
const overtakingTolerance = profile.VideoClockRate / 20

// fallbackOvertakingTolerance is overtakingTolerance against the first packet of a fallback stream, which has every second picture.
const fallbackOvertakingTolerance = profile.VideoClockRate / 12

// sendClock relates a sender's absolute send times to the node's clock. It is sampled with each
// sender report, so that its offset contains the same queue delay as that of the capture times.
type sendClock struct {
	capture.SenderClock

	// absoluteSendTime and arrivalTime are those of the latest packet.
	absoluteSendTime uint32
	arrivalTime      eventloop.Time
}

func (c *sendClock) getLatestSendTime() time.Duration {
	return rtppacket.ConvertToDuration(int64(c.absoluteSendTime), sendTimeRate)
}

// updateOffset takes the send time of the latest packet on the node's clock. A wrap of the extension restarts the offset.
func (c *sendClock) updateOffset(sendTime eventloop.Time) {
	if c.arrivalTime != 0 {
		c.HandleReport(sendTime, eventloop.Time(c.getLatestSendTime()))
	}
}

// GetSendTime returns the absolute send time of a packet that leaves the sender at now, or 0 if unknown.
func (c *sendClock) getSendTime(now eventloop.Time) time.Duration {
	if !c.IsOffset {
		return 0
	}
	return time.Duration(now.Add(-c.Offset))
}

// sendDelayStep is how far one sender report can raise a sendDelay, so that a brief queue in the sender's pacer does not count.
const sendDelayStep = 5 * time.Millisecond

// sendDelay is the shortest recent time from the capture of a track's picture until its first packet left the sender.
type sendDelay struct {
	duration time.Duration
	isKnown  bool
}

// measureSendDelay samples the track's sendDelay on the stream's latest picture. It follows a sender report of the stream.
func (s *VideoStream) measureSendDelay() {
	if s.latestSendTime == 0 {
		return
	}
	timestamp := s.Clock.AnchorTimestamp + int64(int32(s.latestTimestamp-uint32(s.Clock.AnchorTimestamp)))
	sample := rtppacket.ConvertToDuration(int64(s.latestSendTime), sendTimeRate) - s.sender.sendClock.getSendTime(s.Clock.GetCaptureTime(timestamp))
	sample = max(sample-sample.Round(sendTimePeriod), 0)
	if previous := s.track.sendDelay; previous.isKnown {
		sample = min(sample, previous.duration+sendDelayStep)
	}
	s.track.sendDelay = sendDelay{duration: sample, isKnown: true}
}

// inheritedClocks holds the instant of the replica on each clock of a sender.
type inheritedClocks struct {
	// timestamps is Replica.LayerTimestamps. sendTime is Replica.SendTime until the first packet, and then 0.
	timestamps []connection.LayerTimestamp
	sendTime   time.Duration
	// switchTicks is the RTP ticks from that instant until the sender switched to this node, or 0 if unknown.
	switchTicks uint32
}

// recordSendTime takes the absolute send time of a packet. The first one after a takeover shows the age of the replica.
func (u *Uplink) recordSendTime(now eventloop.Time, absoluteSendTime uint32) {
	u.sendClock.absoluteSendTime, u.sendClock.arrivalTime = absoluteSendTime, now
	if inherited, client := &u.inheritedClocks, u.client; inherited.sendTime != 0 && client.ConnectionTime != 0 {
		age := u.sendClock.getLatestSendTime() - now.Sub(client.ConnectionTime) - inherited.sendTime
		age = max(age-age.Round(sendTimePeriod), 0)
		inherited.sendTime, inherited.switchTicks = 0, uint32(rtppacket.ConvertToTicks(age, profile.VideoClockRate))
		u.observer.HandleClockChange()
	}
}

// isStopped reports whether the node has turned the stream off, and its last packet is too old to have overtaken a keyframe.
func (s *VideoStream) isStopped(now eventloop.Time) bool {
	return s.sender.encodings.isLayerStopped(s.track, s.layer) && now.Sub(s.track.Layers[s.layer].PacketTime) > frames.FrameLifetime
}

// listLayerTimestamps returns the RTP timestamp that each running video stream gives to the newest picture that its track can send at now.
func (u *Uplink) listLayerTimestamps(now eventloop.Time) (timestamps []connection.LayerTimestamp) {
	for index := range u.streams {
		for _, stream := range u.streams[index] {
			if stream != nil && stream.Clock.HasReport && u.clock.IsOffset && !stream.isStopped(now) {
				timestamps = append(timestamps, connection.LayerTimestamp{SSRC: stream.ssrc, Timestamp: uint32(stream.Clock.GetTimestamp(now.Add(-stream.track.sendDelay.duration)))})
			}
		}
	}
	return timestamps
}

// alignTimestamp converts a timestamp of the stream to ticks since the replica, which are comparable between streams.
func (s *VideoStream) alignTimestamp(timestamp uint32) (ticks uint32, isKnown bool) {
	inherited := s.sender.inheritedClocks.timestamps
	index := slices.IndexFunc(inherited, func(other connection.LayerTimestamp) bool { return other.SSRC == s.ssrc })
	if index < 0 {
		return 0, false
	}
	return timestamp - inherited[index].Timestamp, true
}

// wasOvertakenBeforeTakeover reports whether the previous owner may have forwarded later pictures of another layer than keyframe.
// A layer that began after the keyframe did may only have been paused.
func (s *VideoStream) wasOvertakenBeforeTakeover(keyframe *assembly.PendingFrame) bool {
	keyframeTicks, isKnown := s.alignTimestamp(uint32(keyframe.Frame.Timestamp))
	if !isKnown || keyframe.StartTime.Sub(s.sender.client.TakeoverTime) > connection.RestorationTime {
		return false
	}
	// Once the sender has switched to this node, its later pictures cannot reach the previous owner.
	if switchTicks := s.sender.inheritedClocks.switchTicks; switchTicks != 0 && int32(keyframeTicks-switchTicks) >= 0 {
		return false
	}
	return slices.ContainsFunc(s.listSiblingStreams(), func(other *VideoStream) bool {
		if other == nil || other == s || other.track.Layers[other.layer].stream != other || other.firstPacketTime == 0 || other.firstPacketTime > keyframe.StartTime {
			return false
		}
		firstTicks, isKnown := other.alignTimestamp(other.firstTimestamp)
		return isKnown && int32(firstTicks-keyframeTicks) > other.getOvertakingTolerance()
	})
}

func (s *VideoStream) getOvertakingTolerance() int32 {
	if s.track.IsFallback() {
		return fallbackOvertakingTolerance
	}
	return overtakingTolerance
}

// getKeyframeHoldDeadline returns until when keyframe waits, or 0. One that was encoded before the sender switched to this node waits until
// the first packet of every other layer shows that it was not overtaken, or a later keyframe replaces it. An idle screen may send neither.
func (s *VideoStream) getKeyframeHoldDeadline(keyframe *assembly.PendingFrame) eventloop.Time {
	keyframeTicks, isKnown := s.alignTimestamp(uint32(keyframe.Frame.Timestamp))
	if !isKnown || int32(s.sender.inheritedClocks.switchTicks-keyframeTicks) <= overtakingTolerance {
		return 0
	}
	for _, other := range s.listSiblingStreams() {
		if other == nil || other == s {
			continue
		}
		firstTicks, wasRunning := other.alignTimestamp(other.firstTimestamp)
		if wasRunning && (other.firstPacketTime == 0 || int32(firstTicks-keyframeTicks) > other.getOvertakingTolerance()) {
			return s.sender.client.TakeoverTime.Add(connection.RestorationTime)
		}
	}
	return 0
}

// listSiblingStreams returns the streams that can appear in one tile with s, s included, with nil for an unbound layer.
func (s *VideoStream) listSiblingStreams() []*VideoStream {
	streams := &s.sender.streams
	if s.track.IsScreen() {
		return streams[1][:]
	}
	return slices.Concat(streams[0][:], streams[fallbackTrack][:1])
}

// recordFirstPacket takes the stream's first original packet, for which another layer's keyframe may be waiting.
func (s *VideoStream) recordFirstPacket(now eventloop.Time, timestamp uint32) {
	s.firstTimestamp, s.firstPacketTime = timestamp, now
	// A mirror on another node may get no packet of this layer.
	if s.sender.isInherited && !s.sender.isMirror {
		s.sender.observer.HandleClockChange()
	}
	for _, other := range s.listSiblingStreams() {
		if other != nil && other != s && s.sender.isInherited {
			other.holdTimer.SetNoLaterThan(now)
		}
	}
}
