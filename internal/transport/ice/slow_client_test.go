package ice

import (
	"testing"
	"time"
)

// Each change of the preferred pair replaces a pending nomination.
func TestSlowClientWithTwoAddressesReachesAnOwnerAsSoonAsAStandby(t *testing.T) {
	const roundTrip, requestInterval = 4 * time.Second, 50 * time.Millisecond
	f := newFixture(t, firstGeneration)
	f.extraDelay = roundTrip - testRoundTrip
	f.agent.StartNominating()
	for elapsed := time.Duration(0); elapsed < 3*roundTrip; elapsed += requestInterval {
		if f.sendRequest(firstAddress, firstGeneration); elapsed >= time.Second {
			f.sendRequest(secondAddress, firstGeneration)
		}
		if elapsed > roundTrip && f.path.State == StateNew {
			t.Fatalf("path after %s: expected a checked one, actual %+v", elapsed, f.path)
		}
		f.loop.RunFor(requestInterval)
	}
	if f.path.State != StateNominated {
		t.Fatalf("path after three round trips: expected a nominated one, actual %+v", f.path)
	}
}
