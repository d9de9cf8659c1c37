package ice

import (
	"testing"
	"time"
)

func TestStandbyLosesPathWhoseChecksAreUnansweredAlthoughRequestsArrive(t *testing.T) {
	f := newFixture(t, firstGeneration)
	f.sendRequest(firstAddress, firstGeneration)
	f.expectPathAfter(time.Second, Path{Generation: 1, State: StateChecked})
	f.isUnreachable[firstAddress] = true
	f.loop.RunEvery(2500*time.Millisecond, func() { f.sendRequest(firstAddress, firstGeneration) })
	f.expectPathAfter(silenceTimeout+slowRetryInterval, Path{Generation: 1, State: StateLost})
	f.isUnreachable[firstAddress] = false
	f.expectPathAfter(slowRetryInterval+testRoundTrip, Path{Generation: 1, State: StateChecked})
}
