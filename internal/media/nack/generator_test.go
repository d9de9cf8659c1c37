package nack

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func atMillis(millis int) eventloop.Time {
	return eventloop.Time(time.Duration(millis) * time.Millisecond)
}

func newTestGenerator() *Generator {
	return &Generator{Config: Config{RetryInterval: 100 * time.Millisecond, MaxRequestCount: 3, MaxAge: time.Second, MaxMissingCount: 10}}
}

func TestHandlePacketClassifiesArrivals(t *testing.T) {
	generator := newTestGenerator()
	for _, step := range []struct {
		sequence int64
		expected Outcome
	}{{100, InOrder}, {101, InOrder}, {104, AfterGap}, {102, Repaired}, {102, Old}, {115, Overflow}, {103, Old}, {116, InOrder}} {
		if actual := generator.HandlePacket(0, step.sequence); actual != step.expected {
			t.Errorf("HandlePacket(%d): expected %d, actual %d", step.sequence, step.expected, actual)
		}
	}
}

func TestAppendDueRetriesUpToMaxRequestCount(t *testing.T) {
	generator := newTestGenerator()
	generator.HandlePacket(0, 65534)
	generator.HandlePacket(0, 65537)
	for _, step := range []struct {
		millis   int
		expected []uint16
	}{{0, []uint16{65535, 0}}, {99, nil}, {100, []uint16{65535, 0}}, {250, []uint16{65535, 0}}, {350, nil}} {
		if actual := generator.AppendDue(atMillis(step.millis), nil); !slices.Equal(actual, step.expected) {
			t.Errorf("AppendDue(%dms): expected %v, actual %v", step.millis, step.expected, actual)
		}
	}
	if actual := generator.GetDeadline(); actual != eventloop.Never {
		t.Errorf("expected no deadline, actual %d", actual)
	}
}

func TestRequestsEndByAgeAndByDiscard(t *testing.T) {
	generator := newTestGenerator()
	generator.HandlePacket(0, 1)
	generator.HandlePacket(0, 3)
	generator.HandlePacket(atMillis(900), 7)
	if actual := generator.AppendDue(atMillis(1001), nil); !slices.Equal(actual, []uint16{4, 5, 6}) {
		t.Errorf("expected packet 2 to have expired, actual %v", actual)
	}
	generator.DiscardBelow(6)
	if actual := generator.AppendDue(generator.GetDeadline(), nil); !slices.Equal(actual, []uint16{6}) {
		t.Errorf("expected only packet 6, actual %v", actual)
	}
}
