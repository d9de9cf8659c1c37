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
	for index := range roundTrip / requestInterval {
		if f.sendRequest(firstAddress, firstGeneration); index*requestInterval >= time.Second {
			f.sendRequest(secondAddress, firstGeneration)
		}
		f.loop.RunFor(requestInterval)
	}
	if f.path.State != StateChecked && f.path.State != StateNominated {
		t.Fatalf("path after one round trip: expected a checked one, actual %+v", f.path)
	}
	f.loop.RunFor(2 * roundTrip)
	if f.path.State != StateNominated {
		t.Fatalf("path after three round trips: expected a nominated one, actual %+v", f.path)
	}
}
