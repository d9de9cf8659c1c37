package keyframe

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const startTime = eventloop.Time(time.Hour)

// requestContinuously returns the times of the requests that a minute of unending demand produces.
func requestContinuously(scheduler *Scheduler, urgency Urgency, isAnswered bool) (times []eventloop.Time) {
	var limiter Limiter
	for now := startTime; now < startTime.Add(time.Minute); now = now.Add(10 * time.Millisecond) {
		if now >= max(scheduler.GetRequestTime(urgency), limiter.GetRequestTime(urgency)) {
			times = append(times, now)
			limiter.HandleRequestSent(now)
			scheduler.HandleRequestSent(now, 50*time.Millisecond)
			if isAnswered {
				scheduler.HandleKeyframeStart(now, 0)
			}
		}
	}
	return times
}

func TestSchedulerLimitsRequests(t *testing.T) {
	for _, test := range []struct {
		urgency       Urgency
		isAnswered    bool
		expectedCount int
	}{{Recovery, true, 32}, {Upgrade, true, 30}, {Recovery, false, 60}, {Outage, true, 60}, {None, true, 0}} {
		times := requestContinuously(&Scheduler{Interval: 2 * time.Second}, test.urgency, test.isAnswered)
		if len(times) != test.expectedCount {
			t.Errorf("%+v: actual count %d", test, len(times))
		}
		for index := 1; index < len(times); index++ {
			if times[index].Sub(times[index-1]) <= 300*time.Millisecond || index >= 3 && times[index].Sub(times[index-3]) <= 3*time.Second {
				t.Errorf("%+v: request %d at %v follows too closely", test, index, times[index].Sub(startTime))
			}
		}
	}
}

func TestUpgradesLeaveBudgetForRecovery(t *testing.T) {
	scheduler := Scheduler{Interval: 2 * time.Second}
	times := requestContinuously(&scheduler, Upgrade, true)
	if wait := scheduler.GetRequestTime(Recovery).Sub(times[len(times)-1]); wait != minSpacing {
		t.Errorf("wait for recovery: expected %v, actual %v", minSpacing, wait)
	}
}

func TestLongOutageRetriesAfterThreeFailedRequests(t *testing.T) {
	times := requestContinuously(&Scheduler{Interval: 2 * time.Second}, LongOutage, false)
	if wait := times[3].Sub(times[2]); wait != longOutageSpacing {
		t.Errorf("wait for the fourth request: expected %v, actual %v", longOutageSpacing, wait)
	}
}

func TestTakeoverReservesOneRequestForPreviousOwner(t *testing.T) {
	for urgency, expected := range map[Urgency]int{Upgrade: 1, Recovery: 2, Outage: 3} {
		var limiter Limiter
		limiter.HandleTakeover(startTime)
		actual := 0
		for now := startTime; now < startTime.Add(3*time.Second); now = now.Add(10 * time.Millisecond) {
			if now >= limiter.GetRequestTime(urgency) {
				limiter.HandleRequestSent(now)
				actual++
			}
		}
		if actual != expected {
			t.Errorf("requests of urgency %d in 3 s: expected %d, actual %d", urgency, expected, actual)
		}
	}
}

func TestStalledNodeSendsOneRequestInWindow(t *testing.T) {
	var limiter Limiter
	limiter.HandleStall(startTime)
	if actual := limiter.GetRequestTime(Recovery); actual > startTime {
		t.Errorf("first request: expected no wait, actual %v", actual.Sub(startTime))
	}
	limiter.HandleRequestSent(startTime)
	if actual := limiter.GetRequestTime(Outage).Sub(startTime); actual != stallMemory {
		t.Errorf("second request: expected a wait of %v, actual %v", stallMemory, actual)
	}
}
