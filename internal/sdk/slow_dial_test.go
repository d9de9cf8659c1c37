package sdk

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

// listDialIntervals runs f for duration without any message, and returns the intervals between its dials from the latest on.
func (f *fixture) listDialIntervals(duration time.Duration) string {
	startIndex := len(f.connections)
	f.loop.RunFor(duration)
	var intervals []time.Duration
	for index := startIndex; index < len(f.connections); index++ {
		intervals = append(intervals, f.connections[index].dialTime.Sub(f.connections[index-1].dialTime))
	}
	return fmt.Sprint(intervals)
}

func TestJoinExtendsItsDialTimeoutUntilAGatewayAnswersPromptly(t *testing.T) {
	f := newFixture(t)
	expectEqual(t, "dial intervals", "[3s 3s 10s]", f.listDialIntervals(16*time.Second+time.Millisecond))
	f.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
	expectEqual(t, "dial intervals after a prompt message", "[4s 3s]", f.listDialIntervals(8*time.Second))
}

func TestMemberOfAFastLinkNeverExtendsItsDialTimeout(t *testing.T) {
	f := newFixture(t)
	f.loop.RunFor(time.Millisecond)
	f.acknowledgeJoin()
	expectEqual(t, "dial intervals", "[4s 3s 3s 3s 3s]", f.listDialIntervals(17*time.Second))
}
