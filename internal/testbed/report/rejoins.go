package report

import (
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// RejoinCost describes the rejoins that no fault of the client's forwarding node preceded.
type RejoinCost struct {
	Count              int      `json:"count"`
	NewSessions        int      `json:"new_sessions"`
	PerParticipantHour *float64 `json:"per_participant_hour"`
	// The durations are from the notice to the end of the rejoin. They include any outage of the client's link.
	DurationP50Millis *float64 `json:"duration_p50_ms"`
	DurationP99Millis *float64 `json:"duration_p99_ms"`
	// LostAudioMeanMillis is the speech that was not on time, of that captured in the second after the offer arrived.
	// The link works by then, so it is an upper bound on what the rejoin itself costs.
	LostAudioMeanMillis *float64 `json:"lost_audio_mean_ms"`
}

func summarizeRejoinsWithoutFault(verdict *checker.Verdict) (cost RejoinCost) {
	affected := map[*checker.Subject]checker.Spans{}
	for _, failover := range verdict.Failovers {
		span := checker.Span{Start: failover.Fault.At, End: failover.Fault.At + checker.AttributionPeriod}
		if failover.MovedAt != scenario.Forever {
			span.End = failover.MovedAt + checker.AttributionPeriod
		}
		affected[failover.Subject] = affected[failover.Subject].Unite(checker.Spans{span})
	}
	var rate, lostAudio ratio
	var durations samples
	for _, subject := range verdict.Subjects {
		rate.add(ratio{0, subject.Measured.GetDuration().Hours()})
		for _, rejoin := range subject.Record.Rejoins {
			if affected[subject].Contains(rejoin.At) {
				continue
			}
			cost.Count++
			if rejoin.HasNewSession {
				cost.NewSessions++
			}
			durations.addMillis(min(rejoin.EndAt, subject.Record.EndAt) - rejoin.At)
			if rejoin.OfferAt != 0 {
				lostAudio.add(ratio{measureLostAudio(subject, rejoin.OfferAt), 1})
			}
		}
	}
	rate.add(ratio{float64(cost.Count), 0})
	cost.PerParticipantHour, cost.LostAudioMeanMillis = rate.getValue(), lostAudio.getValue()
	cost.DurationP50Millis, cost.DurationP99Millis = durations.getQuantile(0.5), durations.getQuantile(0.99)
	return cost
}

// measureLostAudio returns the milliseconds of speech that subject missed in the second after startAt.
func measureLostAudio(subject *checker.Subject, startAt time.Duration) float64 {
	window := checker.Span{Start: startAt, End: min(startAt+time.Second, subject.Record.EndAt-checker.MediaDeadline)}
	var lost checker.Spans
	for _, sender := range subject.RoomMembers {
		if sender != subject {
			lost = lost.Unite(sender.Record.Spoken.Clip(window).Subtract(subject.Record.FindVoice(sender.Index).OnTime))
		}
	}
	return convertToMillis(lost.GetDuration())
}
