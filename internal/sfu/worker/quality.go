package worker

import (
	"github.com/curvato/steadycall/internal/media/quality"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// emitSamplesIfDue sends the samples of all sessions in one event. Their order has no effect on any output.
func (w *Worker) emitSamplesIfDue() {
	now := w.config.Loop.Now()
	if now.Sub(w.sampleTime) < quality.LinkInterval {
		return
	}
	samples := make([]mediaplane.SessionSample, 0, w.sampleCount)
	for _, r := range w.rooms {
		for _, s := range r.sessions {
			if s.participant != nil {
				sample, isSilent := s.participant.TakeSample(getTransport(s.path.Selected))
				samples = append(samples, mediaplane.SessionSample{Key: s.description.Key, Sample: sample, IsSilent: isSilent})
			}
		}
	}
	if w.sampleTime, w.sampleCount = now, len(samples); len(samples) > 0 {
		w.config.Emit(mediaplane.QualitySampled{Samples: samples})
	}
}

func getTransport(endpoint ice.Endpoint) quality.Transport {
	switch {
	case endpoint.TunnelHeaderSize != 0:
		return quality.TransportTLS
	case endpoint.ConnectionID != 0:
		return quality.TransportTCP
	default:
		return quality.TransportUDP
	}
}
