package report

import (
	"testing"

	"github.com/curvato/steadycall/internal/testbed/checker"
)

func TestMessageDelayLeavesOutFaults(t *testing.T) {
	run := newTestRun()
	run.Faults = []checker.Fault{{At: convertSeconds(50), RecoverAt: convertSeconds(60)}}
	for index, times := range []checker.Span{buildSpan(10, 10.3), buildSpan(49, 52), buildSpan(64, 66), buildSpan(70, 70.2)} {
		sender := run.Records[1]
		sender.SentMessages = append(sender.SentMessages, checker.SentMessage{At: times.Start, EchoAt: times.End})
		for receiver, extraDelay := range map[int]float64{0: 0.1, 2: 0} {
			record := run.Records[receiver]
			record.Deliveries = append(record.Deliveries,
				checker.Delivery{At: times.End + convertSeconds(extraDelay), Sender: "m1", Sequence: uint32(index + 1)})
		}
	}
	links := Build(run, Driver{}).Links
	expectFigure(t, "delay to the receiver's profile", 400, links["receiver"].MessageDelayP99Millis)
	expectFigure(t, "delay within the sender's profile", 300, links["sender"].MessageDelayP99MillisFromSameLink)
	if actual := links["receiver"].MessageDelayP99MillisFromSameLink; actual != nil {
		t.Errorf("delay within the receiver's profile: expected no sample, actual %g", *actual)
	}
}
