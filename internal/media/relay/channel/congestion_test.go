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

// The delays are those of five rooms on a link that barely carries them without their lowest layers.
func TestLimitStaysCertainIfASmallQueueDrainsAndRefills(t *testing.T) {
	const datagramCount, datagramSize, lostCount, fullDelay = 50, 200, 15, 27 * time.Millisecond
	for _, drainedDelay := range []time.Duration{5 * time.Millisecond, 15 * time.Millisecond} {
		var estimator congestionEstimator
		var counts deliveryCounts
		for index := range 100 {
			now, queueDelay := testStart.Add(time.Duration(index)*minInterval), time.Duration(0)
			counts.highestSequence += datagramCount
			counts.byteCount += datagramCount * datagramSize
			if index >= 10 {
				queueDelay = fullDelay
				counts.lostCount += lostCount
				counts.gapCount += lostCount / 2
			}
			if index == 28 || index == 58 || index == 88 {
				queueDelay = drainedDelay
			}
			estimator.addReport(now, now, now.Add(queueDelay), counts)
			if index > 20 && !estimator.limit.IsCertain {
				t.Fatalf("drainedDelay %v: expected a certain limit in interval %d, actual %+v", drainedDelay, index, estimator.limit)
			}
		}
	}
}

func TestLongerRouteAfterADrainedQueueEndsTheCertainLimit(t *testing.T) {
	var estimator congestionEstimator
	for index, counts := 0, (deliveryCounts{}); index < 90; index++ {
		now, extraDelay := testStart.Add(time.Duration(index)*minInterval), time.Duration(0)
		counts.highestSequence += 50
		counts.byteCount += 10_000
		if index >= 10 && index != 28 {
			extraDelay = 40 * time.Millisecond
			counts.lostCount += 15
			counts.gapCount += 7
		}
		estimator.addReport(now, now, now.Add(extraDelay), counts)
	}
	if estimator.limit.IsCertain {
		t.Errorf("expected no certain limit after 12 s of a steady delay, actual %+v", estimator.limit)
	}
}
