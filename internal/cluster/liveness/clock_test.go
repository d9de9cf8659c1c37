package liveness

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestClockOffsetIgnoresQueuesAndFollowsSteps(t *testing.T) {
	var offset ClockOffset
	now := eventloop.Time(1000 * time.Hour)
	for index, sample := range []struct{ outboundDelay, inboundDelay, expected time.Duration }{
		{40 * time.Millisecond, 40 * time.Millisecond, time.Hour},
		{40 * time.Millisecond, 900 * time.Millisecond, time.Hour},
		{900 * time.Millisecond, 40 * time.Millisecond, time.Hour},
		{40 * time.Millisecond, 40 * time.Millisecond, -time.Minute},
	} {
		now = now.Add(time.Second)
		replyTime := now.Add(sample.outboundDelay)
		offset.addSample(now, replyTime.Add(-sample.expected), replyTime.Add(sample.inboundDelay))
		if offset.Value != sample.expected {
			t.Errorf("offset after sample %d: expected %s, actual %s", index, sample.expected, offset.Value)
		}
	}
}
