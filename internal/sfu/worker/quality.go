package worker

import (
	"github.com/curvato/steadycall/internal/ops/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// qualitySampler holds the samples that the next replica carries to the control loop.
type qualitySampler struct {
	timer      *eventloop.Timer
	samples    quality.Samples
	sampleTime eventloop.Time
}

// scheduleSample sets the timer so that many sessions share one wake-up of the loop.
func (q *qualitySampler) scheduleSample(now eventloop.Time) {
	q.sampleTime = now
	q.timer.SetAt(now.Add(quality.SampleInterval - replicaResolution + 1).RoundUp(replicaResolution))
}

func (s *session) sampleQuality() {
	samples, now := &s.sampler.samples, s.worker.config.Loop.Now()
	duration, sentBytes, receivedBytes := now.Sub(s.sampler.sampleTime), s.sentBytes, s.receivedBytes
	s.sentBytes, s.receivedBytes = 0, 0
	s.sampler.scheduleSample(now)
	stats, publishing := s.participant.GetStats(), s.description.Publishing
	if !s.isConnected || receivedBytes == 0 && stats.IsUnreachable {
		samples.DisconnectedCount++
		return
	}
	if !publishing.Camera && !publishing.Screen {
		stats.UplinkBitrate = 0
	}
	samples.Count++
	samples.Duration += duration
	samples.RTTMillisSum += stats.RTTMillis
	samples.Downlink.AddSample(int64(sentBytes), stats.DownlinkLossRate, stats.DownlinkEstimate)
	samples.Uplink.AddSample(int64(receivedBytes), stats.UplinkLossRate, stats.UplinkBitrate)
	for _, tile := range stats.Tiles {
		samples.AddTile(tile.Paused, tile.StallReason)
	}
}

func (q *qualitySampler) takeSamples() quality.Samples {
	samples := q.samples
	q.samples = quality.Samples{}
	return samples
}
