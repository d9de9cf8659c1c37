package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// Joins to other rooms come in between, and the bases expire before the last round.
func TestJoinsToALargeRoomSendEachGatewayItsRosterOnce(t *testing.T) {
	t.Parallel()
	c, sockets := startLargeRoom(t, 400)
	for _, socket := range sockets {
		socket.IsClosed = true
	}
	wholeCount, editBytes, releaseCount := 0, 0, 0
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		releaseCount += len(envelope.ReleasedSnapshots)
		if attached := envelope.Attached; attached != nil && attached.Snapshot != nil && attached.Joined.Room == room {
			if attached.Snapshot.Members != nil {
				wholeCount++
			}
			for _, edit := range attached.Snapshot.Edits {
				editBytes += len(edit.Text) + edit.PartBytes
			}
		}
	}
	const joinCount = 20
	for round, maxWholeCount := range []int{0, len(c.Gateways)} {
		var clients []*controltest.Client
		for index := range joinCount {
			clients = append(clients, c.NewClient(room).Start())
			c.NewClient(fmt.Sprint("small-", index)).Start()
			c.Loop.RunFor(50 * time.Millisecond)
		}
		c.Loop.RunFor(time.Second)
		c.CheckRosters(clients...)
		if wholeCount > maxWholeCount || editBytes > (round+1)*joinCount*1000 {
			t.Fatalf("round %d: %d whole rosters and %d bytes of edits, expected at most %d and 1000 for each join", round, wholeCount, editBytes, maxWholeCount)
		}
		if round == 0 {
			c.WaitUntil(3*time.Minute, "every gateway has been told to release its base", func() bool { return releaseCount == len(c.Gateways) })
		}
	}
}
