package netem

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

func TestDelayLineKeepsOrderAndArrivalTimes(t *testing.T) {
	loop := eventloop.New(0)
	var actual []string
	line := NewDelayLine(loop, &BufferPool{}, func(packet []byte, isDropped bool) {
		actual = append(actual, fmt.Sprint(string(packet), " ", time.Duration(loop.GetArrivalTime()), " ", isDropped))
	})
	line.Send([]byte("a"), 0, false)
	line.Send([]byte("b"), eventloop.Time(50*time.Millisecond), true)
	line.Send([]byte("c"), 0, false)
	line.Send([]byte("d"), eventloop.Time(2*time.Second), false)
	loop.RunDue(eventloop.Time(time.Second))
	if expected := []string{"a 0s false", "b 50ms true", "c 50ms false"}; !slices.Equal(actual, expected) {
		t.Errorf("deliveries: expected %q, actual %q", expected, actual)
	}
}
