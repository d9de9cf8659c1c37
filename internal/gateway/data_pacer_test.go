package gateway

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestOnlyALinkThatStaysSlowIsPaced(t *testing.T) {
	for name, test := range map[string]struct {
		waitMillis []int
		isPaced    bool
	}{
		"300 kbps":              {[]int{0, 440, 440, 440}, true},
		"300 kbps, uneven":      {[]int{0, 800, 0, 700}, true},
		"300 kbps, in 64 KB":    {[]int{0, 0, 0, 1750, 0, 0, 0, 1750}, true},
		"outage of a fast link": {[]int{5, 5, 3000, 5, 5, 5, 5}, false},
		"slow start at 300 ms":  {[]int{0, 300, 0, 300, 0, 0, 0, 300, 0, 0, 0, 0, 0, 0, 0, 300, 0}, false},
		"2 Mbps":                {[]int{65, 65, 65, 65, 65, 65, 65, 65, 65, 65, 65, 65, 65, 65, 65, 65, 65, 65}, false},
	} {
		var pacer dataPacer
		now := eventloop.Time(time.Hour)
		for _, millis := range test.waitMillis {
			waitTime := time.Duration(millis) * time.Millisecond
			now = now.Add(waitTime)
			pacer.handleDrain(now, dataBatchBytes, waitTime, true)
		}
		if pacer.handleSend(now, dataBatchBytes); pacer.nextTime > now != test.isPaced {
			t.Errorf("%s: expected isPaced %t, actual %+v", name, test.isPaced, pacer)
		}
		now = now.Add(pacingTime)
		if pacer.handleSend(now, dataBatchBytes); pacer.nextTime > now {
			t.Errorf("%s: expected no pacing after %v, actual %+v", name, pacingTime, pacer)
		}
	}
}

func TestPacingPeriodGrowsOnlyWhileTheLinkStaysSlow(t *testing.T) {
	var pacer dataPacer
	now := eventloop.Time(time.Hour)
	sendBatch := func(waitTime time.Duration) {
		now = max(now, pacer.nextTime)
		pacer.handleSend(now, dataBatchBytes)
		now = now.Add(waitTime)
		pacer.handleDrain(now, dataBatchBytes, waitTime, true)
	}
	for range 2 {
		for _, expectedSeconds := range []float64{4, 8, 8} {
			for now >= pacer.endTime {
				sendBatch(440 * time.Millisecond)
			}
			if actual := pacer.endTime.Sub(now); actual.Seconds() != expectedSeconds {
				t.Fatalf("expected a pacing period of %v s, actual %v", expectedSeconds, actual)
			}
			for now < pacer.endTime {
				sendBatch(0)
			}
		}
		for range 100 {
			if sendBatch(440 * time.Millisecond); now < pacer.endTime {
				t.Fatalf("expected no pacing after %v of it, actual %+v", maxBacklogPacingTime, pacer)
			}
		}
		pacer.handleEmptyQueue(now)
	}
	for range 2 {
		for now >= pacer.endTime {
			sendBatch(440 * time.Millisecond)
		}
		if actual := pacer.endTime.Sub(now); actual != firstPacingTime {
			t.Fatalf("expected a pacing period of %v on a link that was fast, actual %v", firstPacingTime, actual)
		}
		for range 100 {
			sendBatch(26 * time.Millisecond)
		}
	}
}
