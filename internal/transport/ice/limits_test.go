package ice

import (
	"testing"
	"time"
)

func TestAddressThatNeverAnswersGetsFewChecks(t *testing.T) {
	for _, requestCount := range []int{1, 10} {
		f := newFixture(t, firstGeneration)
		f.isUnreachable[firstAddress] = true
		f.agent.StartNominating()
		for index := range 600 {
			if index%10 == 0 && index/10 < requestCount {
				f.sendRequest(firstAddress, firstGeneration)
			}
			f.agent.CheckNow()
			f.loop.RunFor(100 * time.Millisecond)
		}
		if maxCount := 6 + requestCount; f.checkCount == 0 || f.checkCount > maxCount {
			t.Errorf("%d requests drew %d checks, expected 1 to %d", requestCount, f.checkCount, maxCount)
		}
	}
}

func TestConsentEndsThirtySecondsAfterLastResponse(t *testing.T) {
	f := newConnectedOwner(t)
	f.isUnreachable[firstAddress] = true
	responseTime := f.loop.Now()
	for f.path.HasSelected && f.loop.Now().Sub(responseTime) < time.Minute {
		f.agent.HandleMedia(firstAddress)
		f.loop.RunFor(20 * time.Millisecond)
	}
	if actual := f.loop.Now().Sub(responseTime); actual != 30*time.Second {
		t.Errorf("consent lasted %s, expected 30s", actual)
	}
}
