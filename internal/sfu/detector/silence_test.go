package detector

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
)

func TestOutboundSilenceIgnoresOnlyInfrequentAcknowledgementsOfOlderPackets(t *testing.T) {
	const usualCount, changeTime = 12, 2 * time.Second
	for name, test := range map[string]struct {
		count                 uint64
		isAdvancing, expected bool
	}{
		"distant clients after a fault": {2, false, true},
		"every queue grows":             {usualCount, false, false},
		"most clients have an outage":   {1, true, false},
	} {
		var silence OutboundSilence
		var totalCount, sentCount uint64
		acknowledgedTime := startTime
		for elapsed := time.Duration(0); elapsed <= changeTime+minSilence; elapsed += liveness.TickInterval {
			now, count := startTime.Add(elapsed), uint64(usualCount)
			if elapsed > changeTime {
				count = test.count
			}
			if elapsed <= changeTime || test.isAdvancing {
				acknowledgedTime = now
			}
			totalCount, sentCount = totalCount+count, sentCount+1
			silence.HandleAcknowledgements(now, acknowledgedTime, totalCount, sentCount, func() bool { return true })
		}
		if actual := silence.IsSilent(); actual != test.expected {
			t.Errorf("%s: expected IsSilent %t, actual %t", name, test.expected, actual)
		}
	}
}
