package channel

import (
	"testing"
	"time"
)

func TestLimitDoesNotStayCertainIfSendingLessDoesNotHelp(t *testing.T) {
	for _, path := range []struct {
		extraDelay time.Duration
		lostCount  int64
	}{{0, 30}, {40 * time.Millisecond, 10}, {40 * time.Millisecond, 30}} {
		const datagramCount, datagramSize = 50, 200
		var estimator congestionEstimator
		var counts deliveryCounts
		for index := range 100 {
			now := testStart.Add(time.Duration(index) * minInterval)
			arrivalTime := now
			counts.highestSequence += datagramCount
			counts.byteCount += datagramCount * datagramSize
			if index >= 10 {
				arrivalTime = now.Add(path.extraDelay)
				counts.lostCount += path.lostCount
				counts.gapCount += path.lostCount / 2
			}
			estimator.addReport(now, now, arrivalTime, counts)
			if estimator.limit.IsCertain && (path.extraDelay == 0 || index > 35) {
				t.Fatalf("%+v: expected no certain limit in interval %d, actual %+v", path, index, estimator.limit)
			}
		}
	}
}
