package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
	"github.com/curvato/steadycall/protocol"
)

const room = "meeting"

type (
	cluster = controltest.Cluster
	process = controltest.Process
	client  = controltest.Client
)

// waitForMedia waits until every client receives media from a node other than those in failed.
func waitForMedia(t *testing.T, c *cluster, timeout time.Duration, clients []*client, failed ...*process) {
	t.Helper()
	c.WaitUntil(timeout, "every client has media", func() bool {
		return !slices.ContainsFunc(clients, func(client *client) bool {
			return client.GetMediaNode() == nil || slices.Contains(failed, client.GetMediaNode())
		})
	})
}

func checkSessionCount(t *testing.T, clients []*client, expected int) {
	t.Helper()
	for _, client := range clients {
		if client.SessionCount != expected || client.HasLeft {
			t.Fatalf("%s had %d sessions (left: %t), expected %d", client.Claims.Identity, client.SessionCount, client.HasLeft, expected)
		}
	}
}

func checkTakeoverCount(t *testing.T, c *cluster, expected uint64) {
	t.Helper()
	if actual := c.CountTakeovers(); actual != expected {
		t.Fatalf("%d takeovers, expected %d", actual, expected)
	}
}

// checkRoomWorks commits one more change, and checks that every client sees it.
func checkRoomWorks(t *testing.T, c *cluster, clients []*client) {
	t.Helper()
	version := c.ReadRoster(room).Version
	clients[0].Publish(protocol.Publishing{Screen: true})
	c.WaitUntil(5*time.Second, "every client has the update", func() bool {
		return !slices.ContainsFunc(clients, func(client *client) bool { return client.RosterVersion <= version })
	})
	c.CheckRosters(clients...)
}

var ownerFaults = []struct {
	name        string
	apply, undo func(*process)
}{
	{"kill", (*process).Kill, (*process).Restart},
	{"restart", (*process).Restart, func(*process) {}},
	{"pause", func(p *process) { p.SetPaused(true) }, func(p *process) { p.SetPaused(false) }},
	{"hung worker", func(p *process) { p.Workers.IsHung = true }, (*process).Restart},
	{"isolate from peers", func(p *process) { p.SetIsolation(true, true) }, func(p *process) { p.SetIsolation(false, false) }},
	{
		"isolate inbound",
		func(p *process) { p.SetIsolation(true, false); p.IsMediaBlocked = true },
		func(p *process) { p.SetIsolation(false, false); p.IsMediaBlocked = false },
	},
}

func TestStandbyContinuesSessionsAfterOwnerFault(t *testing.T) {
	for _, fault := range ownerFaults {
		for _, isStoreDown := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/store down %t", fault.name, isStoreDown), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				clients := c.StartRoom(room, 4)
				owner, standby := c.GetRoles(room)
				c.IsStoreDown = isStoreDown
				fault.apply(owner)
				waitForMedia(t, c, 450*time.Millisecond, clients, owner)
				if actual := clients[0].GetMediaNode(); actual != standby {
					t.Fatalf("media comes from %s, expected standby %s", actual.Address, standby.Address)
				}
				c.Loop.RunFor(8 * time.Second)
				fault.undo(owner)
				c.IsStoreDown = false
				c.WaitUntilProtected(3*time.Second, room, 4)
				checkRoomWorks(t, c, clients)
				checkSessionCount(t, clients, 1)
				checkTakeoverCount(t, c, 1)
			})
		}
	}
}

func TestRoomSurvivesSuccessiveFailures(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	for range 6 {
		owner, _ := c.GetRoles(room)
		owner.Kill()
		waitForMedia(t, c, 200*time.Millisecond, clients, owner)
		c.WaitUntilProtected(3*time.Second, room, 3)
		owner.Restart()
		c.Loop.RunFor(time.Second)
	}
	checkRoomWorks(t, c, clients)
	checkSessionCount(t, clients, 1)
}

// A hung node keeps its sockets open, a newcomer arrives, and the node wakes after 20 s.
func TestWokenOwnerServesNoSecondCopy(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	owner, standby := c.GetRoles(room)
	owner.SetPaused(true)
	clients = append(clients, c.NewClient(room).Start())
	waitForMedia(t, c, time.Second, clients, owner)
	c.Loop.RunFor(20 * time.Second)
	owner.SetPaused(false)
	c.Loop.RunFor(20 * time.Millisecond)
	if actual, _ := c.GetRoles(room); actual != standby || owner.Workers.HasSession(clients[0]) {
		t.Fatalf("owner is %s, expected %s alone", actual.Address, standby.Address)
	}
	checkRoomWorks(t, c, clients)
	checkSessionCount(t, clients, 1)
}

func TestNodeThatWasTakenOverAliveGetsNewWorkLast(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	paused, _ := c.GetRoles(room)
	paused.SetPaused(true)
	waitForMedia(t, c, time.Second, clients, paused)
	paused.SetPaused(false)
	c.Loop.RunFor(10 * time.Second)
	for index := range 6 {
		name := fmt.Sprint("new-", index)
		c.StartRoom(name, 3)
		if owner, standby := c.GetRoles(name); owner == paused || standby == paused {
			t.Fatalf("room %s has owner %s and standby %s, expected neither to be %s", name, owner.Address, standby.Address, paused.Address)
		}
	}
	c.Loop.RunFor(2 * time.Minute)
	c.StartRoom("late", 3)
	if owner, _ := c.GetRoles("late"); owner != paused {
		t.Errorf("owner after the period: expected the empty node %s, actual %s", paused.Address, owner.Address)
	}
}

func TestFaultyStandbyTakesNothing(t *testing.T) {
	for _, fault := range ownerFaults {
		for _, duration := range []time.Duration{400 * time.Millisecond, 2 * time.Second, 8 * time.Second} {
			t.Run(fmt.Sprintf("%s/%s", fault.name, duration), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{})
				clients := c.StartRoom(room, 3)
				owner, standby := c.GetRoles(room)
				fault.apply(standby)
				c.Loop.RunFor(duration)
				fault.undo(standby)
				c.Loop.RunFor(4 * time.Second)
				c.WaitUntilProtected(0, room, 3)
				checkTakeoverCount(t, c, 0)

				owner.Kill()
				waitForMedia(t, c, 200*time.Millisecond, clients, owner)
				checkSessionCount(t, clients, 1)
			})
		}
	}
}

func TestWitnessPreventsTakeoverWhenOnlyTheStandbyLostTheOwner(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	owner, standby := c.GetRoles(room)
	owner.SetBlockedPeers(standby)
	c.Loop.RunFor(time.Second)
	c.WaitUntilProtected(2*time.Second, room, 3)
	if actualOwner, actualStandby := c.GetRoles(room); actualOwner != owner || actualStandby == standby {
		t.Fatalf("roles are %s and %s, expected owner %s and a new standby", actualOwner.Address, actualStandby.Address, owner.Address)
	}
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestStandbyThatCannotReachClientsTakesNothing(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 3)
	owner, _ := c.GetRoles(room)
	for _, standby := range c.ListStandbys(room) {
		standby.IsMediaBlocked = true
	}
	owner.SetPaused(true)
	c.Loop.RunFor(time.Second)
	owner.SetPaused(false)
	c.Loop.RunFor(time.Second)
	checkTakeoverCount(t, c, 0)
}

func TestOwnerThatLosesOnlyItsClientsIsReplacedAndAvoided(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	owner.IsMediaBlocked = true
	waitForMedia(t, c, 600*time.Millisecond, clients, owner)
	c.WaitUntilProtected(3*time.Second, room, 3)
	for index := range 10 {
		c.StartRoom(fmt.Sprint(index), 2)
	}
	checkSessionCount(t, clients, 1)
	checkTakeoverCount(t, c, 1)
}

func TestOwnerWhoseMediaReachesNoClientIsReplaced(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	owner.IsEgressBlocked = true
	waitForMedia(t, c, 600*time.Millisecond, clients, owner)
	c.WaitUntilProtected(3*time.Second, room, 2)
	checkSessionCount(t, clients, 1)
}

func TestOutageOfEveryClientMovesNoRoom(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	for duration := 100 * time.Millisecond; duration < 8*time.Second; duration = duration * 3 / 2 {
		for _, isOffline := range []bool{true, false} {
			for _, member := range clients {
				member.IsOffline = isOffline
			}
			c.Loop.RunFor(duration)
		}
	}
	checkTakeoverCount(t, c, 0)
}

func TestCutOffGatewayMovesNoRoom(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	owner, standby := c.GetRoles(room)
	c.Gateways[0].SetBlockedPeers(owner, standby)
	c.Loop.RunFor(8 * time.Second)
	checkRoomWorks(t, c, clients)
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestLostMessagesAreRepaired(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	owner, standby := c.GetRoles(room)
	for _, peer := range append([]*process{standby}, c.Gateways...) {
		owner.SetBlockedPeers(peer)
		clients = append(clients, c.NewClient(room).Start(), c.NewClient(room).Start())
		c.Loop.RunFor(150 * time.Millisecond)
		owner.ResetConnection(peer)
		owner.SetBlockedPeers()
		c.WaitUntilProtected(3*time.Second, room, len(clients))
	}
	checkTakeoverCount(t, c, 0)
	owner.Kill()
	waitForMedia(t, c, 200*time.Millisecond, clients, owner)
	checkRoomWorks(t, c, clients)
	checkSessionCount(t, clients, 1)
}

func TestClientsRejoinWithinOneSecondWhenEveryHolderFails(t *testing.T) {
	for _, fault := range ownerFaults {
		t.Run(fault.name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 5})
			clients := c.StartRoom(room, 4)
			holders := append(c.ListOwners(room), c.ListStandbys(room)...)
			version := c.ReadRoster(room).Version
			for _, holder := range holders {
				fault.apply(holder)
			}
			c.WaitUntil(time.Second, "every client is told to rejoin", func() bool {
				return !slices.ContainsFunc(clients, func(client *client) bool { return client.RejoinTime == 0 })
			})
			c.Loop.RunFor(5 * time.Second)
			for _, holder := range holders {
				fault.undo(holder)
			}
			c.Loop.RunFor(time.Second)
			c.WaitUntilProtected(time.Second, room, 4)
			if actual := c.ReadRoster(room).Version; actual != version {
				t.Fatalf("roster version is %d, expected the rejoin to keep version %d", actual, version)
			}
			checkRoomWorks(t, c, clients)
			checkSessionCount(t, clients, 2)
		})
	}
}

// The owner dies at each step of a join: commit, offer, answer, ICE restart and standby check.
func TestCrashAtEveryStepOfJoin(t *testing.T) {
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 3 * time.Millisecond {
		c := controltest.New(t, controltest.Options{})
		clients := c.StartRoom(room, 2)
		owner, _ := c.GetRoles(room)
		newcomer := c.NewClient(room).Start()
		c.Loop.RunFor(delay)
		owner.Kill()
		waitForMedia(t, c, 500*time.Millisecond, append(clients, newcomer), owner)
		c.WaitUntilProtected(3*time.Second, room, 3)
		c.CheckRosters(append(clients, newcomer)...)
		checkSessionCount(t, clients, 1)
		if version := c.ReadRoster(room).Version; version != 3 {
			t.Fatalf("crash after %s: roster version is %d, expected 3 joins", delay, version)
		}
	}
}

// The second node dies at each step of the standby's replacement.
func TestCrashAtEveryStepOfReplacingStandby(t *testing.T) {
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 5 * time.Millisecond {
		c := controltest.New(t, controltest.Options{NodeCount: 4})
		clients := c.StartRoom(room, 2)
		owner, standby := c.GetRoles(room)
		standby.Kill()
		c.Loop.RunFor(delay)
		owner.Kill()
		waitForMedia(t, c, 900*time.Millisecond, clients, owner)
		c.WaitUntilProtected(3*time.Second, room, 2)
		checkRoomWorks(t, c, clients)
		// Until the next maintenance, at most 200 ms later, there is no standby.
		if delay > 210*time.Millisecond {
			checkSessionCount(t, clients, 1)
		}
	}
}

// The new owner dies at each step of adding its own standby, for a client that answers slowly.
func TestSecondCrashBeforeProtectionNeedsNoRejoin(t *testing.T) {
	for delay := 20 * time.Millisecond; delay < 900*time.Millisecond; delay += 15 * time.Millisecond {
		c := controltest.New(t, controltest.Options{NodeCount: 4})
		clients := c.StartRoom(room, 2)
		clients[0].AnswerDelay = 150 * time.Millisecond
		owner, standby := c.GetRoles(room)
		owner.Kill()
		c.Loop.RunFor(delay)
		standby.Kill()
		waitForMedia(t, c, 400*time.Millisecond, clients, owner, standby)
		c.WaitUntilProtected(3*time.Second, room, 2)
		checkSessionCount(t, clients, 1)
	}
}

func TestStandbyIsInAnotherZone(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 6, ZoneCount: 3})
	var clients []*client
	for index := range 12 {
		clients = append(clients, c.StartRoom(fmt.Sprint(index), 2)...)
	}
	var failed []*process
	for _, node := range c.Nodes {
		if node.Zone == c.Nodes[0].Zone {
			node.Kill()
			failed = append(failed, node)
		}
	}
	waitForMedia(t, c, 200*time.Millisecond, clients, failed...)
	checkSessionCount(t, clients, 1)
}

// Every node runs for 100 ms in each 400 ms, out of step with the others.
func TestOverloadCausesNoCascade(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	var clients []*client
	for index := range 8 {
		clients = append(clients, c.StartRoom(fmt.Sprint(index), 2)...)
	}
	for step := range 200 {
		for index, node := range c.Nodes {
			node.SetPaused(step%4 != index)
		}
		c.Loop.RunFor(100 * time.Millisecond)
	}
	if count := c.CountTakeovers(); count > 8 {
		t.Fatalf("%d takeovers, expected at most one for each of 8 rooms", count)
	}
	checkSessionCount(t, clients, 1)
}

func TestNeedlessTakeoverDampsTheNext(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	for range 3 {
		owner, _ := c.GetRoles(room)
		owner.SetPaused(true)
		c.Loop.RunFor(350 * time.Millisecond)
		owner.SetPaused(false)
		c.Loop.RunFor(4 * time.Second)
	}
	checkTakeoverCount(t, c, 1)
	owner, _ := c.GetRoles(room)
	owner.SetPaused(true)
	waitForMedia(t, c, 600*time.Millisecond, clients, owner)
}

func TestSlowOwnerGetsLongerTimeout(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	for _, duration := range []time.Duration{170 * time.Millisecond, 400 * time.Millisecond, 400 * time.Millisecond} {
		owner.SetPaused(true)
		c.Loop.RunFor(duration)
		owner.SetPaused(false)
		c.Loop.RunFor(time.Second)
	}
	checkTakeoverCount(t, c, 0)
}

// The pauses are too short for a takeover, and never end.
func TestStarvedOwnerHandsItsRoomsOver(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	for step := range 8 {
		owner.SetPaused(true)
		c.Loop.RunFor(time.Duration(min(170+130*step, 300)) * time.Millisecond)
		owner.SetPaused(false)
		c.Loop.RunFor(100 * time.Millisecond)
	}
	if count := standby.Node.GetStatus().HandoverCount; count != 1 {
		t.Fatalf("standby received %d rooms, expected 1", count)
	}
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
}

func TestICERestartsArePacedAfterTakeover(t *testing.T) {
	const memberCount = 100
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	clients := c.StartRoom(room, memberCount)
	owner, _ := c.GetRoles(room)
	owner.Kill()
	waitForMedia(t, c, 200*time.Millisecond, clients, owner)
	protectedCount := 0
	for range 30 {
		c.Loop.RunFor(100 * time.Millisecond)
		status, _ := c.ListStandbys(room)[1].FindStandbyRoom(room)
		if status.ProtectedCount > protectedCount+10 {
			t.Fatalf("%d clients were protected within 100 ms, expected at most 10", status.ProtectedCount-protectedCount)
		}
		protectedCount = status.ProtectedCount
	}
	if protectedCount != memberCount {
		t.Fatalf("the new standby reaches %d clients, expected %d", protectedCount, memberCount)
	}
}

func TestRollingDrainDropsNoSession(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := slices.Concat(c.StartRoom(room, 3), c.StartRoom("a", 3), c.StartRoom("b", 3), c.StartRoom("c", 3))
	for _, node := range c.Nodes {
		isDrained := false
		node.Run(func() { node.Node.Drain(func() { isDrained = true }) })
		c.WaitUntil(5*time.Second, "the drain is done", func() bool {
			waitForMedia(t, c, 40*time.Millisecond, clients)
			return isDrained
		})
		if status := node.Node.GetStatus(); len(status.OwnedRooms)+len(status.StandbyRooms) > 0 || status.IsReady {
			t.Fatalf("drained node has status %+v", status)
		}
		node.Restart()
	}
	checkTakeoverCount(t, c, 0)
	checkSessionCount(t, clients, 1)
	checkRoomWorks(t, c, clients[:3])
}

func TestDrainOfEveryNodeEndsPromptly(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	c.StartRoom(room, 2)
	drainedCount := 0
	for _, node := range c.Nodes {
		node.Run(func() { node.Node.Drain(func() { drainedCount++ }) })
	}
	c.WaitUntil(2*time.Second, "every drain is done", func() bool { return drainedCount == len(c.Nodes) })
}

// The standby takes over without the store, issues a session and acknowledges
// data, and dies. The old owner never heard of it, and keeps the room.
func TestOwnerOutlivesUncommittedSuccessor(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	secondStandby := c.ListStandbys(room)[1]
	c.IsStoreDown = true
	owner.SetIsolation(true, true)
	waitForMedia(t, c, time.Second, clients, owner)
	c.Loop.RunFor(100 * time.Millisecond)
	clients[0].Send(protocol.ClientMessage{Rejoin: &protocol.Rejoin{SessionID: 1 << 40}})
	clients[0].SendData("first")
	c.Loop.RunFor(time.Second)
	for _, node := range []*process{secondStandby, standby} {
		node.ResetConnection(owner)
		node.Kill()
	}
	owner.SetIsolation(false, false)
	c.IsStoreDown = false
	waitForMedia(t, c, 2*time.Second, clients, standby)
	clients[0].SendData("second")
	c.WaitUntil(7*time.Second, "the second message arrives", func() bool { return len(clients[1].Data) == 2 })
	if actual, _ := c.GetRoles(room); actual != owner || clients[1].Data[1].Index <= clients[1].Data[0].Index {
		t.Fatalf("owner is %s with data %+v, expected %s and rising indexes", actual.Address, clients[1].Data, owner.Address)
	}
	checkRoomWorks(t, c, clients)
}

func TestDrainWaitsForSilentPeers(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 2})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	standby.SetPaused(true)
	c.Loop.RunFor(time.Second)
	isDrained := false
	owner.Run(func() { owner.Node.Drain(func() { isDrained = true }) })
	c.Loop.RunAfter(6*time.Second, func() { standby.SetPaused(false) })
	c.WaitUntil(10*time.Second, "the drain is done", func() bool { return isDrained })
	owner.Kill()
	waitForMedia(t, c, 0, clients, owner)
	checkSessionCount(t, clients, 1)
}

func TestStandbyReturnsToAnotherZoneAfterItsOutage(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 4, ZoneCount: 2})
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	otherZone := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node.Zone == owner.Zone })
	for _, change := range []func(*process){(*process).Kill, (*process).Restart} {
		for _, node := range otherZone {
			change(node)
		}
		c.Loop.RunFor(3 * time.Second)
		c.WaitUntilProtected(0, room, 2)
	}
	if _, standby := c.GetRoles(room); standby.Zone == owner.Zone {
		t.Fatalf("standby %s is still in the owner's zone %s", standby.Address, owner.Zone)
	}
	checkSessionCount(t, clients, 1)
}

func TestOwnerThatWasNeverToldFindsItselfFenced(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, standby := c.GetRoles(room)
	others := slices.DeleteFunc(slices.Concat(c.Nodes, c.Gateways), func(p *process) bool { return p == owner })
	owner.SetBlockedPeers(others...)
	waitForMedia(t, c, time.Second, clients, owner)
	c.WaitUntil(10*time.Second, "only the new owner lists the room", func() bool {
		return slices.Equal(c.ListOwners(room), []*process{standby})
	})
}
