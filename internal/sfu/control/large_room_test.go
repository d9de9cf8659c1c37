package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// steppedMemberCount makes each job on all members take three steps.
const steppedMemberCount = 2*eventloop.StepSize + 20

// startSteppedRoom returns members with media, of whom the first and the last follow the roster.
func startSteppedRoom(t *testing.T) (c *cluster, clients, observers []*client) {
	c = controltest.New(t, controltest.Options{NodeCount: 4, WorkerCount: 8, MaxParticipants: 8 * steppedMemberCount})
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		if message := envelope.Replication; message != nil && len(message.Members)+len(message.RemovedIDs) > eventloop.StepSize {
			t.Fatalf("a replication has %d members and %d removals, expected at most %d in all",
				len(message.Members), len(message.RemovedIDs), eventloop.StepSize)
		}
	}
	for index := range steppedMemberCount {
		member := c.NewClient(room)
		member.IgnoresRoster = index > 0 && index < steppedMemberCount-1
		clients = append(clients, member.Start())
	}
	c.WaitUntilProtected(10*time.Second, room, steppedMemberCount)
	c.Loop.RunFor(3 * time.Second)
	return c, clients, []*client{clients[0], clients[steppedMemberCount-1]}
}

func waitForConfirmations(c *cluster, clients []*client) {
	c.WaitUntil(10*time.Second, "every member is confirmed", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return !member.IsConfirmed() })
	})
}

func TestLargeRoomKeepsItsSessionsThroughSuccessiveTakeovers(t *testing.T) {
	t.Parallel()
	c, clients, observers := startSteppedRoom(t)
	// The second and third owners have the room from a snapshot in parts, as an adopted and as a new standby.
	for range 3 {
		owner, _ := c.GetRoles(room)
		owner.Kill()
		waitForMedia(t, c, time.Second, clients, owner)
		owner.Restart()
		c.WaitUntilProtected(10*time.Second, room, steppedMemberCount)
		c.Loop.RunFor(3 * time.Second)
	}
	checkSessionCount(t, clients, 1)
	waitForConfirmations(c, clients)
	checkRoomWorks(t, c, observers)
}

func TestLargeRoomIsRecoveredFromTheStore(t *testing.T) {
	t.Parallel()
	c, clients, observers := startSteppedRoom(t)
	restartAllNodes(c)
	waitForMedia(t, c, 10*time.Second, clients)
	waitForConfirmations(c, clients)
	checkSessionCount(t, clients, 2)
	checkRoomWorks(t, c, observers)
}

func TestLargeRoomIsWrittenBackAfterALossOfTheStore(t *testing.T) {
	t.Parallel()
	c, clients, observers := startSteppedRoom(t)
	loseStore(c, memstore.New())
	c.Loop.RunFor(10 * time.Second)
	c.CheckRosters(observers...)
	checkSessionCount(t, clients, 1)
	checkRoomWorks(t, c, observers)
}

func TestLargeRoomTimesOutEveryAbsentMember(t *testing.T) {
	t.Parallel()
	c, clients, observers := startSteppedRoom(t)
	for _, member := range clients[1 : steppedMemberCount-1] {
		member.IsOffline = true
		member.Disconnect()
	}
	c.Loop.RunFor(29 * time.Second)
	if count := len(c.ReadRoster(room).Members); count != steppedMemberCount {
		t.Fatalf("the room has %d members before their timeout, expected %d", count, steppedMemberCount)
	}
	c.WaitUntil(10*time.Second, "only the observers remain", func() bool { return len(observers[0].Members) == len(observers) })
	checkRoomWorks(t, c, observers)
	for _, standby := range c.ListStandbys(room) {
		if status, _ := standby.FindStandbyRoom(room); status.ParticipantCount != len(observers) {
			t.Fatalf("%s has %d members, expected %d", standby.Address, status.ParticipantCount, len(observers))
		}
	}
}
