// Package quality measures what one session's client is likely to have seen. It adds no work to a packet or a frame:
// the tiles are sampled every TileInterval, and the links every LinkInterval. journal/call-records.md has its errors.
package quality

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// The sampling intervals. A TileInterval above half of MaxFrameGap would miss short stalls.
const (
	TileInterval = 100 * time.Millisecond
	LinkInterval = time.Second
)

// Cause is why a tile has no current picture.
type Cause uint8

// The causes.
const (
	// CauseUnknown is for a tile that waits for a keyframe while both links look healthy.
	CauseUnknown Cause = iota
	CauseDownlink
	CauseSender
	CauseOverload
	CauseFailover
	// CauseClient is for a client that lacks a video slot or the codec.
	CauseClient
	CauseCount
)

// Transport is the protocol of a media path.
type Transport uint8

// The transports.
const (
	TransportUDP Transport = iota
	TransportTCP
	TransportTLS
	TransportCount
)

// Millis is a duration in milliseconds, which gob encodes in fewer bytes than a time.Duration.
type Millis int64

// ToMillis truncates duration.
func ToMillis(duration time.Duration) Millis { return Millis(duration.Milliseconds()) }

// Sample holds sums over a period of one member's sessions. Its field names are part of the mesh's wire format.
type Sample struct {
	// TransportTimes divides the measured time, and OutageTime is its part in which either direction was out.
	TransportTimes [TransportCount]Millis
	OutageTime     Millis
	// RTTSum adds RTTCount round trips.
	RTTSum           Millis
	RTTCount         int64
	Downlink, Uplink LinkSample
	// TileTime sums the time of the camera tiles. StalledTime and PausedTime are disjoint parts of it.
	TileTime, StalledTime, PausedTime Millis
	// CauseTimes divides StalledTime and PausedTime.
	CauseTimes [CauseCount]Millis
	// ReducedTime is the tile time in which a sender's uplink has kept the picture below the requested height.
	// CoarseTime is its part in which the picture had at most a quarter of that height, or was the fallback stream's.
	ReducedTime, CoarseTime Millis
	// Sender has the largest part of the sum of CauseTimes[CauseSender] and ReducedTime, if that part is a majority.
	Sender SenderVote
	// SheddingTime is the time in which the node has lowered the video quality for lack of CPU or egress.
	SheddingTime Millis
	// SessionlessTimes has the time of the paused tiles whose senders have no session, until ResolveSessionlessTiles.
	SessionlessTimes map[protocol.MemberID]Millis
}

// LinkSample holds the sums of one direction.
type LinkSample struct {
	// SentCount counts the packets whose outcome is known.
	SentCount, ReceivedCount, ReceivedBytes int64
	// LimitedTime is the time in which the estimated capacity has limited the video, and
	// LimitedBits that estimate's integral over LimitedTime.
	LimitedTime Millis
	LimitedBits int64
}

// GetMeasuredTime returns the length of the period.
func (s *Sample) GetMeasuredTime() (total Millis) {
	for _, duration := range s.TransportTimes {
		total += duration
	}
	return total
}

// GetMainTransport returns the one with the longest time.
func (s *Sample) GetMainTransport() Transport {
	return Transport(slices.Index(s.TransportTimes[:], slices.Max(s.TransportTimes[:])))
}

// AddSample adds the sums of other.
func (s *Sample) AddSample(other *Sample) {
	for transport, duration := range other.TransportTimes {
		s.TransportTimes[transport] += duration
	}
	for cause, duration := range other.CauseTimes {
		s.CauseTimes[cause] += duration
	}
	s.OutageTime += other.OutageTime
	s.RTTSum += other.RTTSum
	s.RTTCount += other.RTTCount
	s.Downlink.addSample(&other.Downlink)
	s.Uplink.addSample(&other.Uplink)
	s.TileTime += other.TileTime
	s.StalledTime += other.StalledTime
	s.PausedTime += other.PausedTime
	s.ReducedTime += other.ReducedTime
	s.CoarseTime += other.CoarseTime
	s.SheddingTime += other.SheddingTime
	s.Sender.addVote(other.Sender)
}

func (l *LinkSample) addSample(other *LinkSample) {
	l.SentCount += other.SentCount
	l.ReceivedCount += other.ReceivedCount
	l.ReceivedBytes += other.ReceivedBytes
	l.LimitedTime += other.LimitedTime
	l.LimitedBits += other.LimitedBits
}

// AddLimit counts duration in which estimate, in bits per second, has limited the video.
func (l *LinkSample) AddLimit(duration Millis, estimate int64) {
	l.LimitedTime += duration
	l.LimitedBits += estimate * int64(duration) / 1000
}
