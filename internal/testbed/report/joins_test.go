package report

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

func TestJoinPeriodsSeparateTheSurge(t *testing.T) {
	early, surge := newTestRun(), newTestRun()
	surge.Plan.Rooms[0].JoinPeriod = scenario.Interval{Start: 100 * time.Second, End: 110 * time.Second}
	for _, record := range surge.Records {
		record.History.JoinAckAt = 500 * time.Millisecond
	}
	var subjects []*checker.Subject
	for _, run := range []*checker.Run{surge, early} {
		subjects = append(subjects, run.Check().Subjects...)
	}
	periods := summarizeJoinPeriods(subjects)
	if len(periods) != 2 || *periods[0].AckP99Millis != 80 || *periods[1].AckP99Millis != 500 || periods[1].StartSeconds != 100 || periods[1].Admitted != 4 {
		t.Errorf("expected acknowledgements after 80 ms, then 4 after 500 ms from 100 s, actual %+v", periods)
	}
}
