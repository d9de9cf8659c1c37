package forwarder

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestLateTickKeepsItsPhase(t *testing.T) {
	deadline := eventloop.Time(time.Hour + 15*time.Millisecond)
	for _, test := range []struct{ delayMillis, expectedMillis time.Duration }{{0, 50}, {4, 50}, {19, 50}, {21, 100}, {130, 200}} {
		actual := getNextTickTime(deadline, deadline.Add(test.delayMillis*time.Millisecond)).Sub(deadline)
		if expected := test.expectedMillis * time.Millisecond; actual != expected {
			t.Errorf("tick %d ms late: expected the next one %v after its deadline, actual %v", test.delayMillis, expected, actual)
		}
	}
}
