package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// countMoves returns the number of later owners of each room from now on, by the room's name.
func countMoves(c *cluster) map[string]int {
	counts, epochs := map[string]int{}, map[string]uint32{}
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		if message := envelope.Replication; message != nil && message.IsHandover && uint32(message.Standby.Epoch) > epochs[message.Room] {
			epochs[message.Room] = uint32(message.Standby.Epoch)
			counts[message.Room]++
		}
	}
	return counts
}

// The clients seem to reach the standbys better, at whichever node owns their room.
func TestFaultThatMovesWithItsClientsCostsEachNodeTwoTrials(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	unaffected := startPairs(c, "call-", 28)
	startPairs(c, "affected-", 12)
	c.Loop.RunFor(3 * time.Second)
	moveCounts := countMoves(c)
	for index := range 24 {
		member := c.NewClient(fmt.Sprint("affected-", index%12))
		member.IgnoresOwner, member.SilenceTimeout = true, 4*time.Second
		c.Loop.RunAfter(5*time.Second, member.RequestRejoin)
		member.Start()
	}
	checkReadinessHolds(t, c, 20*time.Second, true, c.Nodes...)
	if len(moveCounts) == 0 || len(moveCounts) > 2*len(c.Nodes) {
		t.Errorf("moved rooms after 20 s: %v, expected 1 to %d", moveCounts, 2*len(c.Nodes))
	}
	checkReadinessHolds(t, c, 2*time.Minute, true, c.Nodes...)
	for name := range moveCounts {
		if strings.HasPrefix(name, "call-") {
			t.Errorf("room %s has no affected client, and has moved", name)
		}
	}
	checkSessionCount(t, unaffected, 1)
}

func TestNodeWithARealFaultMovesOneRoomFirstAndThenAll(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, MaxParticipants: 1000})
	clients := startSurge(c, "", slices.Repeat([]int{2}, 240), 2*time.Second, false)
	c.Loop.RunFor(6 * time.Second)
	moveCounts, faulty := countMoves(c), c.Nodes[0]
	faulty.MediaLoss = 0.25
	c.WaitUntil(6*time.Second, "a room moves", func() bool { return len(moveCounts) > 0 })
	if c.Loop.RunFor(500 * time.Millisecond); len(moveCounts) != 1 {
		t.Fatalf("%d rooms have moved before the first has recovered, expected 1", len(moveCounts))
	}
	waitForMedia(t, c, 5*time.Second, clients, faulty)
	checkSessionCount(t, clients, 1)
}

func TestSlowStoreMovesNoCall(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6})
	clients := startPairs(c, "call-", 30)
	c.Loop.RunFor(3 * time.Second)
	moveCounts, random := countMoves(c), rand.New(rand.NewPCG(1, 1))
	// Seven of eight transactions time out.
	c.GetStoreDelay = func(*process, store.Transaction) time.Duration {
		return time.Duration(random.Int64N(int64(4 * time.Second)))
	}
	for index := range 120 {
		c.NewClient(fmt.Sprint("meeting-", index)).Start()
		checkMediaHolds(t, c, 500*time.Millisecond, clients, nil)
	}
	for name := range moveCounts {
		if strings.HasPrefix(name, "call-") {
			t.Errorf("room %s has moved, expected no move", name)
		}
	}
	checkSessionCount(t, clients, 1)
}

func TestNodeWithoutStoreGivesUpItsRoomsWhileTheStoreStallsBriefly(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	// The store stalls for 1.2 s in every 8 s.
	c.GetStoreDelay = func(*process, store.Transaction) time.Duration {
		return max(0, 1200*time.Millisecond-time.Duration(c.Loop.Now())%(8*time.Second))
	}
	index := 0
	c.Loop.RunEvery(200*time.Millisecond, func() {
		index++
		c.NewClient(fmt.Sprint("meeting-", index)).Start()
	})
	c.Loop.RunFor(10 * time.Second)
	owner.IsStoreBlocked = true
	latecomer := c.NewClient(room).Start()
	c.WaitUntil(10*time.Second, "the join commits", func() bool { return latecomer.MemberID != 0 })
}

func TestOneRoomThatDoesNotRecoverRefutesNoRealFault(t *testing.T) {
	t.Parallel()
	c, _ := startThreeZonesWithPairs(t)
	faulty := c.Nodes[0]
	for index, owned := range faulty.Node.GetStatus().OwnedRooms {
		member := c.NewClient(owned.Name)
		member.IgnoresOwner = index == 0
		faulty.BlockedClients = append(faulty.BlockedClients, member.Start())
		c.Loop.RunAfter(5*time.Second, member.RequestRejoin)
	}
	waitForMedia(t, c, 12*time.Second, faulty.BlockedClients[1:])
}
