package transmit

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/twcc"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// HandleFeedback passes one transport feedback packet to the estimator, and returns its results until the next call for any link of the worker.
func (l *Link) HandleFeedback(now eventloop.Time, body []byte) (results []bwe.PacketResult, isValid bool) {
	worker := l.client.Worker
	results, err := l.History.HandleFeedbackInto(worker.PacketResults, body)
	if err != nil {
		worker.Counters.MalformedPackets++
		return nil, false
	}
	worker.PacketResults = results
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

// ResendAudio repeats the exact bytes of the audio packet with transportSequence. Feedback reports whichever copy arrives first.
func (l *Link) ResendAudio(now eventloop.Time, transportSequence uint16, data []byte) {
	if record := l.FindPacket(transportSequence); record != nil && record.Kind == KindAudio && record.SendTime == 0 {
		record.SendTime = now
	}
	l.ChargeUntracked(now, len(data)+l.client.Config.PacketOverhead)
	l.Output.SendRTP(data, nil)
}

// isArrivalOfResend reports whether an audio packet has arrived about as late as its first resend could, so that the original is lost.
// On a short path a NACK and its answer precede the feedback. A packet that was only reordered arrives earlier.
func (l *Link) isArrivalOfResend(result *bwe.PacketResult, record *Record) bool {
	if record == nil || record.Kind != KindAudio || record.SendTime == 0 {
		return false
	}
	lateness := result.ArrivalTime - time.Duration(result.SendTime) - l.transitTime
	return lateness > record.SendTime.Sub(result.SendTime)*4/5
}

func (l *Link) countResult(now eventloop.Time, result *bwe.PacketResult) {
	counters, record := l.client.Worker.Counters, l.FindPacket(uint16(result.Sequence))
	if counters.ReportedPackets++; result.IsReceived && !l.isArrivalOfResend(result, record) {
		l.Meter.AddArrival(1, result.Size)
		l.transitTime = result.ArrivalTime - time.Duration(result.SendTime)
	} else {
		counters.LostPackets++
		l.Meter.AddLoss()
	}
	if record != nil {
		l.client.SizeLimits.Downlink.RecordResult(now, int(record.size), result.IsReceived)
	}
}
