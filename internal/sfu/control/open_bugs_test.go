package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestClientThatReachesOnlyAStandbyGetsMediaWithoutTheStore(t *testing.T) {
	expectedfailure.Mark(t, "a move without the store would use up one of the room's two failovers")
	c, clients, _ := startRoomWithBlockedNewcomer(t)
	c.IsStoreDown = true
	c.Loop.RunFor(7 * time.Second)
	clients[3].RequestRejoin()
	waitForMedia(t, c, 10*time.Second, clients)
}

// checkPauseBesideUnknownStandbys replaces both standbys while one client has no signalling, and then pauses the owner.
func checkPauseBesideUnknownStandbys(t *testing.T, clientCount int, pause time.Duration) {
	c := controltest.New(t, controltest.Options{NodeCount: 5, GatewayCount: 2})
	clients := c.StartRoom(room, clientCount)
	clients[0].OnlyGateway = clients[0].GetGateway()
	owner := c.ListOwners(room)[0]
	for _, failed := range append(c.ListStandbys(room), clients[0].OnlyGateway) {
		failed.Kill()
	}
	c.Loop.RunFor(8 * time.Second)
	pauseNode(c, owner, pause)
	c.Loop.RunFor(2 * time.Second)
	waitForMedia(t, c, 0, clients)
}

func TestClientWithoutSignallingKeepsItsMediaThroughAPauseOfTheOwner(t *testing.T) {
	t.Run("control", func(t *testing.T) { checkPauseBesideUnknownStandbys(t, 1, time.Second) })
	t.Run("pause of 2 s", func(t *testing.T) {
		expectedfailure.Mark(t, "a standby cannot tell a slow owner from a hung one")
		checkPauseBesideUnknownStandbys(t, 1, 2*time.Second)
	})
	t.Run("another client can follow", func(t *testing.T) {
		expectedfailure.Mark(t, "promise 3 requires the takeover for the other client")
		checkPauseBesideUnknownStandbys(t, 2, time.Second)
	})
}

// The standbys miss the unmute, and the member's gateway cannot pass its repetition to the new owner.
func checkUnmuteBeforeTakeover(t *testing.T, isStoreDown bool) {
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 2})
	member := c.StartRoom(room, 3)[0]
	member.Publish(protocol.Publishing{})
	c.Loop.RunFor(time.Second)
	owner, standbys := c.ListOwners(room)[0], c.ListStandbys(room)
	owner.SetBlockedPeers(standbys...)
	member.Publish(protocol.Publishing{Microphone: true})
	c.WaitUntil(100*time.Millisecond, "the unmute is acknowledged", func() bool { return member.GetPendingCount() == 0 })
	member.GetGateway().SetBlockedPeers(standbys...)
	c.IsStoreDown = isStoreDown
	owner.Kill()
	c.WaitUntil(time.Second, "the new owner forwards the microphone", func() bool {
		node := member.GetMediaNode()
		return slices.Contains(standbys, node) && node.Workers.GetForwardedSources(member).Microphone
	})
}

func TestUnmuteJustBeforeATakeoverIsHeardWithinOneSecond(t *testing.T) {
	t.Run("control", func(t *testing.T) { checkUnmuteBeforeTakeover(t, false) })
	t.Run("without the store", func(t *testing.T) {
		expectedfailure.Mark(t, "a new owner forwards by its replica until the store or the member's gateway reaches it")
		checkUnmuteBeforeTakeover(t, true)
	})
}
