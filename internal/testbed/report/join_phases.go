package report

import (
	"fmt"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

var joinPhaseNames = [...]string{"connection", "commit", "offer", "ice", "dtls", "audio"}

// JoinPhase summarizes the durations of one step of the joins.
type JoinPhase struct {
	Name      string   `json:"name"`
	Count     int      `json:"count"`
	P50Millis *float64 `json:"p50_ms"`
	P99Millis *float64 `json:"p99_ms"`
}

func summarizeJoinPhases(subjects []*checker.Subject) (phases []JoinPhase) {
	var durations [len(joinPhaseNames)]samples
	for _, subject := range subjects {
		if !subject.IsAdmitted() {
			continue
		}
		history, setup := &subject.Record.History, &subject.Record.Setup
		startAt, audioAt := history.AdmissionRequestAt, scenario.Forever
		if gap := subject.GetAudioGap(startAt); gap != checker.NoGap {
			audioAt = startAt + gap
		}
		for index, endAt := range [...]time.Duration{setup.ConnectionAt, history.JoinAckAt, setup.OfferAt, setup.PathAt, setup.HandshakeAt, audioAt} {
			if endAt == scenario.Forever {
				break
			}
			durations[index].addMillis(max(0, endAt-startAt))
			startAt = max(startAt, endAt)
		}
	}
	for index, name := range joinPhaseNames {
		phases = append(phases, JoinPhase{name, len(durations[index]), durations[index].getQuantile(0.5), durations[index].getQuantile(0.99)})
	}
	return phases
}

func (j *Joins) formatPhases() string {
	var texts []string
	for _, phase := range j.Phases {
		texts = append(texts, fmt.Sprintf("%s %s/%s", phase.Name, formatFigure("%.0f", phase.P50Millis, 1), formatFigure("%.0f", phase.P99Millis, 1)))
	}
	return strings.Join(texts, ", ")
}
