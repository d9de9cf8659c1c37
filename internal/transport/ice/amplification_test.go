package ice

import (
	"testing"
	"time"
)

func TestAddressThatNeverAnswersGetsFewChecks(t *testing.T) {
	for _, requestCount := range []int{1, 20} {
		f := newFixture(t, firstGeneration)
		f.isUnreachable[firstAddress] = true
		for step := range 200 {
			if step%4 == 0 && step/4 < requestCount {
				f.sendRequest(firstAddress, firstGeneration)
			}
			f.loop.RunFor(250 * time.Millisecond)
			f.agent.StartNominating()
			f.agent.CheckNow()
		}
		if expected := 6 + requestCount; f.checkCount != expected {
			t.Errorf("%d requests drew %d checks, expected %d", requestCount, f.checkCount, expected)
		}
	}
}

func TestLaterRequestConnectsAfterEveryCheckWasLost(t *testing.T) {
	f := newFixture(t, firstGeneration)
	f.agent.StartNominating()
	f.isUnreachable[firstAddress] = true
	f.sendRequest(firstAddress, firstGeneration)
	f.expectPathAfter(20*time.Second, Path{})
	f.isUnreachable[firstAddress] = false
	f.sendRequest(firstAddress, firstGeneration)
	f.expectPathAfter(testRoundTrip, Path{1, StateNominated, firstAddress, true})
}
