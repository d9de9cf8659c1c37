package ice

import (
	"slices"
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

// A client that has had one response sends a standby its next request only after 25 s.
func TestStandbyChecksANewAddressOftenAndOnceLate(t *testing.T) {
	f := newFixture(t, firstGeneration)
	f.isUnreachable[firstAddress] = true
	f.sendRequest(firstAddress, firstGeneration)
	for _, step := range []struct {
		duration      time.Duration
		expectedCount int
	}{{6 * time.Second, 6}, {3 * time.Second, 6}, {20 * time.Second, 7}} {
		if f.loop.RunFor(step.duration); f.checkCount != step.expectedCount {
			t.Errorf("after a further %s: expected %d checks, actual %d", step.duration, step.expectedCount, f.checkCount)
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

func TestRepeatedChecksOfAVanishedClientSlowDown(t *testing.T) {
	for _, test := range []struct {
		isOwner       bool
		expectedCount int
	}{{true, 26}, {false, 6}} {
		f := newFixture(t, firstGeneration)
		if test.isOwner {
			f.agent.StartNominating()
		}
		f.sendRequest(firstAddress, firstGeneration)
		f.loop.RunFor(time.Second)
		f.isUnreachable[firstAddress] = true
		countChecksInOneSecond := func() int {
			f.checkCount = 0
			for range 2 {
				f.agent.CheckNow()
				f.loop.RunFor(500*time.Millisecond - 1)
			}
			return f.checkCount
		}
		actual := []int{countChecksInOneSecond(), countChecksInOneSecond()}
		countChecksInOneSecond()
		actual = append(actual, countChecksInOneSecond())
		f.agent.HandleMedia(firstAddress)
		actual = append(actual, countChecksInOneSecond())
		if expected := []int{50, 50, test.expectedCount, 50}; !slices.Equal(expected, actual) {
			t.Errorf("isOwner=%t: checks in seconds 1, 2 and 4 of a silence, and after it: expected %v, actual %v", test.isOwner, expected, actual)
		}
	}
}

func TestStandbyRepeatsARenewedCheckOnlyWhenItsResponseIsOverdue(t *testing.T) {
	f := newFixture(t, firstGeneration)
	f.extraDelay = 150*time.Millisecond - testRoundTrip
	f.sendRequest(firstAddress, firstGeneration)
	f.loop.RunFor(time.Second)
	countChecks := func(duration time.Duration) int {
		f.checkCount = 0
		f.agent.CheckNow()
		f.loop.RunFor(duration)
		return f.checkCount
	}
	actual := []int{countChecks(500 * time.Millisecond), countChecks(500 * time.Millisecond)}
	f.isUnreachable[firstAddress] = true
	actual = append(actual, countChecks(200*time.Millisecond))
	f.isUnreachable[firstAddress] = false
	f.loop.RunFor(1500 * time.Millisecond)
	actual = append(actual, countChecks(500*time.Millisecond))
	if expected := []int{8, 1, 2, 8}; !slices.Equal(expected, actual) {
		t.Errorf("requests of a first check, a renewal, a lost renewal and a check after a pause: expected %v, actual %v", expected, actual)
	}
}
