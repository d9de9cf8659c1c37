package ingest

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A keyframe that was still in the sender's pacer at a takeover can be older than frames of other layers that the
// previous owner has forwarded. It would rewind those tiles, so the new owner waits for the next one.
const (
	// Every running stream sends a packet within firstPacketWindow of the first.
	firstPacketWindow = 150 * time.Millisecond
	// These are one frame interval and a margin, of a camera and of its fallback stream.
	maxFirstFrameLead         = 45 * time.Millisecond
	maxFirstFallbackFrameLead = 80 * time.Millisecond
)

// handleLateSender advances takeoverTime to at most maxDelay before the sender's first RTP packet. Until then the
// sender may have sent to the previous owner, so precedesTakeover must still apply to its first frames.
func (u *Uplink) handleLateSender(now eventloop.Time) {
	const maxDelay = RestorationTime - time.Second
	if !u.hasReceivedRTP && u.takeoverTime != 0 {
		u.takeoverTime = max(u.takeoverTime, now.Add(-maxDelay))
	}
	u.hasReceivedRTP = true
}

// postponeTakeover moves takeoverTime to the end of a pause that closely followed it. The previous owner may have
// gone on forwarding, so the keyframes that waited in the socket are stale. It acts once, since an overloaded node
// would otherwise refuse every keyframe.
func (u *Uplink) postponeTakeover(now eventloop.Time) {
	const minPause = 500 * time.Millisecond
	arrivalTime := u.engine.Loop.GetArrivalTime()
	if now.Sub(arrivalTime) > minPause && !u.isTakeoverPostponed && arrivalTime.Sub(u.takeoverTime) < RestorationTime {
		u.takeoverTime, u.isTakeoverPostponed = now, true
	}
}

func (s *VideoStream) recordFirstPacket(now eventloop.Time, timestamp int64) {
	s.sender.firstVideoTime = cmp.Or(s.sender.firstVideoTime, now)
	if now.Sub(s.sender.firstVideoTime) <= firstPacketWindow {
		s.firstTimestamp = timestamp
	}
}

// precedesTakeover reports whether the previous owner may have forwarded a newer frame than the one with this
// timestamp.
func (s *VideoStream) precedesTakeover(timestamp int64) bool {
	u, captureTime := s.sender, s.Clock.GetCaptureTime(timestamp)
	if captureTime > u.takeoverTime.Add(RestorationTime) {
		return false
	}
	for index, streams := range u.streams {
		maxLead := maxFirstFrameLead
		if index == fallbackTrack {
			maxLead = maxFirstFallbackFrameLead
		}
		for _, other := range streams {
			if other != nil && other.firstTimestamp != 0 && other.Track.IsScreen() == s.Track.IsScreen() &&
				other.Clock.HasReport && s.Clock.HasReport &&
				other.Clock.GetCaptureTime(other.firstTimestamp).Sub(captureTime) > maxLead {
				return true
			}
		}
	}
	return captureTime < u.takeoverTime || timestamp < s.firstTimestamp
}

// isStaleKeyframe reports whether f must not start its layer. The frames of a fallback stream can be hidden,
// so that stream also starts from a keyframe that was lost just after the takeover and has been repaired.
func (s *VideoStream) isStaleKeyframe(f *Frame) bool {
	return f.IsKey && f.PrecedesTakeover &&
		(!s.isFallback() || s.Clock.GetCaptureTime(f.Timestamp) < s.sender.takeoverTime)
}
