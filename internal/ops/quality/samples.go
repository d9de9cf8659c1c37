// Package quality records how each member's call went. A media worker samples the session once a second,
// the room's owner adds the samples to the member's Record, and the Record is replicated with the member.
package quality

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/ops/diagnosis"
	"github.com/curvato/steadycall/protocol"
)

// SampleInterval is the time between two samples of a session.
const SampleInterval = time.Second

// tileCauses are the reasons for which a tile has no current picture.
var tileCauses = [...]protocol.PauseReason{
	protocol.PauseDownlink, protocol.PauseSender, protocol.PauseOverload, protocol.PauseNoSlot, protocol.PauseCodec,
}

// Samples holds sums over the samples of a session.
type Samples struct {
	// DisconnectedCount counts the samples without a media path, which the other fields leave out.
	DisconnectedCount int64
	Duration          time.Duration
	Count             int64
	RTTMillisSum      int64
	Downlink, Uplink  LinkSamples
	// TileCount counts each tile of each sample. The other counts are parts of it.
	TileCount, PausedCount, StalledCount int64
	// CauseCounts divides the paused and stalled tiles by tileCauses.
	CauseCounts [len(tileCauses)]int64
}

// LinkSamples holds the sums of one direction.
type LinkSamples struct {
	ByteCount     int64
	LossRateSum   float64
	EstimateSum   bwe.Bitrate
	EstimateCount int64
	// SlowCount counts the estimates that are too low for video, which a mean would hide.
	SlowCount int64
}

// AddSample adds the present state of the link. estimate is 0 if it is unknown.
func (l *LinkSamples) AddSample(byteCount int64, lossRate float64, estimate bwe.Bitrate) {
	l.addSums(LinkSamples{byteCount, lossRate, estimate, int64(min(estimate, 1)), 0})
	if estimate > 0 && estimate < diagnosis.MinVideoBitrate {
		l.SlowCount++
	}
}

func (l *LinkSamples) addSums(other LinkSamples) {
	l.ByteCount += other.ByteCount
	l.LossRateSum += other.LossRateSum
	l.EstimateSum += other.EstimateSum
	l.EstimateCount += other.EstimateCount
	l.SlowCount += other.SlowCount
}

// AddTile counts one tile. Each reason is empty unless the tile is paused, or stalled.
func (s *Samples) AddTile(pauseReason, stallReason protocol.PauseReason) {
	s.TileCount++
	reason := pauseReason
	if pauseReason != "" {
		s.PausedCount++
	} else if stallReason != "" {
		s.StalledCount++
		reason = stallReason
	}
	if index := slices.Index(tileCauses[:], reason); index >= 0 {
		s.CauseCounts[index]++
	}
}

func (s *Samples) addSums(other *Samples) {
	s.DisconnectedCount += other.DisconnectedCount
	s.Duration += other.Duration
	s.Count += other.Count
	s.RTTMillisSum += other.RTTMillisSum
	s.Downlink.addSums(other.Downlink)
	s.Uplink.addSums(other.Uplink)
	s.TileCount += other.TileCount
	s.PausedCount += other.PausedCount
	s.StalledCount += other.StalledCount
	for index, count := range other.CauseCounts {
		s.CauseCounts[index] += count
	}
}
