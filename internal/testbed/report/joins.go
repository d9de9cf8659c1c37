package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Joins summarizes admission. A participant who is refused and later admitted counts as both.
type Joins struct {
	Admitted int `json:"admitted"`
	Refused  int `json:"refused"`
	// RefusedForCapacity is the part of Refused whose cause was a lack of capacity.
	RefusedForCapacity  int      `json:"refused_for_capacity"`
	NeverAdmitted       int      `json:"never_admitted"`
	AckP50Millis        *float64 `json:"ack_p50_ms"`
	AckP99Millis        *float64 `json:"ack_p99_ms"`
	AckMaxMillis        *float64 `json:"ack_max_ms"`
	FirstAudioP99Millis *float64 `json:"first_audio_p99_ms"`
	FirstVideoP50Millis *float64 `json:"first_video_p50_ms"`
	FirstVideoP99Millis *float64 `json:"first_video_p99_ms"`
	// Phases are in the order of a join.
	Phases []JoinPhase `json:"phases"`
}

// JoinPeriod summarizes the joins of the rooms whose groups have the same "join" setting, such as a surge.
type JoinPeriod struct {
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	Joins
}

func summarizeJoinPeriods(subjects []*checker.Subject) []JoinPeriod {
	subjectsByPeriod := map[scenario.Interval][]*checker.Subject{}
	for _, subject := range subjects {
		subjectsByPeriod[subject.Room.JoinPeriod] = append(subjectsByPeriod[subject.Room.JoinPeriod], subject)
	}
	periods := []JoinPeriod{}
	for _, period := range slices.SortedFunc(maps.Keys(subjectsByPeriod), func(a, b scenario.Interval) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End))
	}) {
		periods = append(periods, JoinPeriod{period.Start.Seconds(), period.End.Seconds(), summarizeJoins(subjectsByPeriod[period])})
	}
	return periods
}

func (j *Joins) formatSummary() string {
	return fmt.Sprintf("%d admitted, %d refused, %d never admitted; p99: ack %s, first audio %s, first video %s",
		j.Admitted, j.Refused, j.NeverAdmitted, formatMillis(j.AckP99Millis), formatMillis(j.FirstAudioP99Millis), formatMillis(j.FirstVideoP99Millis))
}

func summarizeJoins(subjects []*checker.Subject) (joins Joins) {
	var acks, firstAudio, firstVideo samples
	for _, subject := range subjects {
		history := &subject.Record.History
		if history.RefusalCount > 0 {
			joins.Refused++
		}
		if history.WasRefusedForCapacity {
			joins.RefusedForCapacity++
		}
		if !subject.IsAdmitted() {
			joins.NeverAdmitted++
			continue
		}
		joins.Admitted++
		acks.addMillis(history.JoinAckAt - history.AdmissionRequestAt)
		firstAudio.addMillis(subject.GetAudioGap(history.AdmissionRequestAt))
		firstVideo.addMillis(getFirstVideoDelay(subject))
	}
	joins.AckP50Millis, joins.AckP99Millis, joins.AckMaxMillis = acks.getQuantile(0.5), acks.getQuantile(0.99), acks.getQuantile(1)
	joins.Phases = summarizeJoinPhases(subjects)
	joins.FirstVideoP50Millis = firstVideo.getQuantile(0.5)
	joins.FirstAudioP99Millis, joins.FirstVideoP99Millis = firstAudio.getQuantile(0.99), firstVideo.getQuantile(0.99)
	return joins
}

// getFirstVideoDelay returns the time from the join request to the first decoded
// frame, or to the end of the wait if none came. It is checker.NoGap unless the
// sender of some tile was already a member at the request.
func getFirstVideoDelay(subject *checker.Subject) time.Duration {
	requestAt := subject.Record.History.AdmissionRequestAt
	firstAt, waitEnd := scenario.Forever, time.Duration(0)
	for _, tile := range subject.Tiles {
		firstAt = min(firstAt, tile.Arrivals.FindFirstAfter(0).At)
		if sender := tile.Sender.Record; sender.History.JoinAckAt <= requestAt {
			waitEnd = max(waitEnd, min(sender.EndAt, subject.Record.EndAt))
		}
	}
	if firstAt > waitEnd && waitEnd-requestAt <= checker.JoinGracePeriod {
		return checker.NoGap
	}
	return min(firstAt, waitEnd) - requestAt
}
