package forwarder

import (
	"slices"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/profile"
)

// A sender's layers can overtake each other in its pacer. A new owner does not know which pictures the previous one
// forwarded, but they may include all that precede the first packet of any layer here. The replica relates the layers' clocks.

// overtakingTolerance, in RTP ticks, is between one and two frames, so that the loss of a layer's first frame refuses no keyframe.
const overtakingTolerance = profile.VideoClockRate / 20

// listLayerTimestamps returns the RTP timestamp that each video stream gives to a picture captured at now.
func (u *uplink) listLayerTimestamps(now eventloop.Time) (timestamps []LayerTimestamp) {
	for index := range u.streams {
		for _, stream := range u.streams[index] {
			if stream != nil && stream.clock.hasReport {
				timestamps = append(timestamps, LayerTimestamp{stream.ssrc, uint32(stream.clock.getTimestamp(now))})
			}
		}
	}
	return timestamps
}

// alignTimestamp converts a timestamp of the stream to ticks since the replica, which are comparable between streams.
func (s *videoStream) alignTimestamp(timestamp uint32) (ticks uint32, isKnown bool) {
	inherited := s.sender.inheritedTimestamps
	index := slices.IndexFunc(inherited, func(other LayerTimestamp) bool { return other.SSRC == s.ssrc })
	if index < 0 {
		return 0, false
	}
	return timestamp - inherited[index].Timestamp, true
}

// wasOvertakenBeforeTakeover reports whether the previous owner may have forwarded later pictures of another layer than keyframe.
// A layer that began after the keyframe did may only have been paused.
func (s *videoStream) wasOvertakenBeforeTakeover(keyframe *assembly) bool {
	keyframeTicks, isKnown := s.alignTimestamp(uint32(keyframe.frame.timestamp))
	if !isKnown || keyframe.startTime.Sub(s.sender.participant.view.takeoverTime) > restorationTime {
		return false
	}
	return slices.ContainsFunc(s.track.layers[:], func(other layer) bool {
		if other.stream == nil || other.stream == s || other.stream.firstPacketTime == 0 || other.stream.firstPacketTime > keyframe.startTime {
			return false
		}
		firstTicks, isKnown := other.stream.alignTimestamp(other.stream.firstTimestamp)
		return isKnown && int32(firstTicks-keyframeTicks) > overtakingTolerance
	})
}
