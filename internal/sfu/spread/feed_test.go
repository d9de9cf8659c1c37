package spread_test

import (
	"maps"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestCallOfAFurtherSectionEndsWithTheReasonOfItsLeave(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{})
	actual := map[protocol.MemberID]protocol.LeaveReason{}
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		for _, call := range envelope.EndedCalls {
			actual[call.MemberID] = call.Reason
		}
	}
	clients[2].Leave()
	if _, err := runOperation(c, "remove", clients[3]); err != nil {
		t.Fatal(err)
	}
	clients[4].IsOffline = true
	expected := map[protocol.MemberID]protocol.LeaveReason{
		clients[2].MemberID: protocol.LeaveRequested, clients[3].MemberID: protocol.LeaveRemoved, clients[4].MemberID: protocol.LeaveTimeout,
	}
	c.WaitUntil(time.Minute, "three calls have ended", func() bool { return len(actual) == len(expected) })
	if !maps.Equal(actual, expected) {
		t.Errorf("reasons by member ID: expected %v, actual %v", expected, actual)
	}
}

func TestSectionDropsAJoinThatTheRoomNeverStores(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{})
	const section = sectionCount - 1
	clients[len(clients)-1].Leave()
	clients = clients[:len(clients)-1]
	c.Loop.RunFor(time.Second)

	// The writer gets the join and feeds the section, but reaches no store.
	writer, lost := getOwner(c, 0), c.NewClient(room)
	writer.IsStoreBlocked = true
	lost.Start()
	c.WaitUntil(time.Second, "the section has stored the join", func() bool {
		return c.ReadHeader(getSectionName(section)).MemberCount == sectionSize
	})
	if c.Loop.RunFor(200 * time.Millisecond); lost.MemberID != 0 || lost.SessionCount != 0 {
		t.Fatalf("the client has member ID %d and %d sessions, expected neither", lost.MemberID, lost.SessionCount)
	}
	lost.IsOffline = true
	lost.Disconnect()
	writer.Kill()
	c.WaitUntil(5*time.Second, "the section has dropped the join", func() bool {
		return c.ReadHeader(getSectionName(section)).MemberCount == sectionSize-1
	})

	// The next member gets the same ID.
	clients = append(clients, c.NewClient(room).Start())
	waitForMedia(c, 5*time.Second, clients, writer)
	checkRoomWorks(t, c, clients)
}
