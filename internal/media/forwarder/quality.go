package forwarder

import (
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// qualitySampler holds the sums since the latest TakeSample.
type qualitySampler struct {
	sample quality.Sample
	// tileTime and linkTime are when the tiles and the links were last sampled, or 0.
	tileTime, linkTime eventloop.Time
}

func (p *Participant) sampleTiles(now eventloop.Time) {
	s := &p.sampler
	if s.tileTime == 0 {
		s.tileTime, s.linkTime = now, now
	} else if p.getClient().TickCount%int(quality.TileInterval/connection.TickInterval) == 0 {
		p.receiver.SampleTiles(&s.sample, now, now.Sub(s.tileTime))
		s.tileTime = now
	}
}

// TakeSample returns the sums since the previous call, for a path with transport.
// isSilent means that the client may have gone, so that they may describe no call.
func (p *Participant) TakeSample(transport quality.Transport) (sample quality.Sample, isSilent bool) {
	s, client, link, now := &p.sampler, p.getClient(), p.receiver.GetLink(), p.engine.worker.Loop.Now()
	if s.linkTime == 0 {
		return sample, false
	}
	elapsed := quality.ToMillis(now.Sub(s.linkTime))
	sample, s.sample, s.linkTime = s.sample, quality.Sample{}, now
	sample.TransportTimes[transport] = elapsed
	sample.Downlink, sample.Uplink = link.Meter.TakeSample(), p.uplink.GetMeter().TakeSample()
	if client.Presence.IsUnreachable || !client.IsConnected {
		sample.OutageTime = elapsed
		return sample, true
	}
	if sample.Downlink.ReceivedCount > 0 {
		sample.RTTSum, sample.RTTCount = quality.ToMillis(link.Estimator.GetRTT()), 1
	}
	switch {
	case client.GetShedding().DroppedTemporalCount > 0 || link.IsLimited() && link.WasCappedRecently():
		sample.SheddingTime = elapsed
	case link.IsLimited() && !link.Estimator.IsInStartup():
		sample.Downlink.AddLimit(elapsed, int64(link.Estimator.GetEstimate()))
	}
	if estimate, isLimited := p.uplink.GetEstimate(now); isLimited {
		sample.Uplink.AddLimit(elapsed, int64(estimate))
	}
	return sample, client.Presence.IsFeedbackOverdue()
}
