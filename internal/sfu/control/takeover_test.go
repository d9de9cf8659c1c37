package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestStandbyContinuesSessionsAfterOwnerFault(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
func TestResumedOwnerServesNoSecondCopy(t *testing.T) {
	t.Parallel()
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

func TestLostMessagesAreRepaired(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

// The standby takes over without the store, issues a session and acknowledges
// data, and dies. The old owner never heard of it, and keeps the room.
func TestOwnerOutlivesUncommittedSuccessor(t *testing.T) {
	t.Parallel()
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

func TestStandbyReturnsToAnotherZoneAfterItsOutage(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
