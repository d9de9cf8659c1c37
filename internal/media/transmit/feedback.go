package transmit

import (
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/twcc"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// HandleFeedback passes one transport feedback packet to the estimator, and returns its results until the next call.
func (l *Link) HandleFeedback(now eventloop.Time, body []byte) (results []bwe.PacketResult, isValid bool) {
	results, err := l.History.HandleFeedback(body)
	if err != nil {
		l.client.Worker.Counters.MalformedPackets++
		return nil, false
	}
	l.feedbackTime, l.client.Presence.UnacknowledgedTicks = now, 0
	l.Estimator.DiscardInvalidBaseline(now, results)
	l.Estimator.HandleFeedback(now, results)
	l.Estimator.CorrectPrediction(now, l.History.GetPacketInFlight)
	l.UpdateEstimate()
	if l.Estimator.GetDrainTime() > now {
		l.Probe.ID = 0
	}
	l.client.SizeLimits.RecordFeedback(now, twcc.GetFeedbackCount(body))
	for index := range results {
		l.countResult(now, &results[index])
	}
	return results, true
}

func (l *Link) countResult(now eventloop.Time, result *bwe.PacketResult) {
	counters := l.client.Worker.Counters
	if counters.ReportedPackets++; result.IsReceived {
		l.Meter.AddArrival(1, result.Size)
	} else {
		counters.LostPackets++
		l.Meter.AddLoss()
	}
	if record := l.FindPacket(uint16(result.Sequence)); record != nil {
		l.client.SizeLimits.Downlink.RecordResult(now, int(record.size), result.IsReceived)
	}
}
