package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// checkRemovalIsTrue removes member through gateway. If that is confirmed, no node may serve the member.
func checkRemovalIsTrue(t *testing.T, c *cluster, gateway *process, member *client) {
	t.Helper()
	isDone, isConfirmed := false, false
	gateway.Run(func() {
		gateway.Gateway.RemoveMember(room, member.Claims.Identity, controltest.MapPending(func(err *protocol.Error) { isDone, isConfirmed = true, err == nil }))
	})
	c.WaitUntil(20*time.Second, "the removal is answered", func() bool { return isDone })
	if !isConfirmed {
		return
	}
	var sockets []*controltest.Socket
	for index, other := range c.Gateways {
		sockets = append(sockets, c.Dial(other))
		sockets[index].Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: member.ResumeToken, Attempt: 1000, RosterVersion: uint64(member.MemberID)}})
	}
	c.Loop.RunFor(100 * time.Millisecond)
	if node := member.GetMediaNode(); node != nil {
		t.Fatalf("the removal is confirmed, and the member has media from %s", node.Address)
	}
	c.Loop.RunFor(5 * time.Second)
	for index, socket := range sockets {
		if slices.ContainsFunc(socket.Received, isConfirmedJoined) {
			t.Fatalf("the removal is confirmed, and the member has resumed at %s", c.Gateways[index].Address)
		}
	}
}

func TestRandomPartitionConfirmsNoFalseRemovalAndHeals(t *testing.T) {
	t.Parallel()
	// A past finding: a client that has followed a standby answers the old owner's offer.
	seeds := []uint64{764}
	for seed := range *scheduleCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 10))
			c := controltest.New(t, controltest.Options{NodeCount: 2 + random.IntN(4), ZoneCount: 1 + random.IntN(3), GatewayCount: 2 + random.IntN(2), Seed: seed})
			clients := startMixedRoom(c, 3*random.IntN(2))
			index := random.IntN(len(clients))
			removed, remaining := clients[index], slices.Delete(slices.Clone(clients), index, index+1)
			startRandomPartition(t, c, random)
			c.Loop.RunFor(time.Duration(random.IntN(1<<random.IntN(15))) * time.Millisecond)
			checkRemovalIsTrue(t, c, c.Gateways[random.IntN(len(c.Gateways))], removed)
			healPartition(c)
			c.Loop.RunFor(20 * time.Second)
			checkAllAttached(t, c, 0, remaining)
			c.CheckRosters(remaining...)
			owner, _ := c.GetRoles(room)
			for _, member := range remaining {
				if !member.Join.IsSignallingOnly && member.GetMediaNode() != owner {
					t.Fatalf("%s has no media from owner %s", member.Claims.Identity, owner.Address)
				}
			}
		})
	}
}

// The standbys are the majority of the nodes, and the owner has the store.
func TestOwnerConfirmsNoRemovalWhileAMajorityServesARoomWithoutMedia(t *testing.T) {
	t.Parallel()
	for _, isReset := range []bool{false, true} {
		for _, delay := range []time.Duration{0, 2 * time.Minute, 15 * time.Minute} {
			c := controltest.New(t, controltest.Options{ZoneCount: 3})
			clients := startMixedRoom(c, 0)
			farSide := append(c.ListStandbys(room), c.Gateways[0])
			for _, p := range farSide {
				p.IsStoreBlocked = true
			}
			cutOff(c, farSide, isReset)
			c.Loop.RunFor(delay)
			checkRemovalIsTrue(t, c, c.Gateways[1], clients[0])
			healPartition(c)
			c.Loop.RunFor(5 * time.Second)
			checkMemberCount(t, c, 1)
			removeMember(t, c, c.Gateways[1], clients[1].Claims.Identity)
		}
	}
}

func TestRoomWithoutMediaKeepsItsMessagesWhileItsStandbyWaitsForTheStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 2, ZoneCount: 2})
	clients := startMixedRoom(c, 0)
	clients[1].IsOffline = true
	expected := sendNumberedData(c, clients[0], "", 1, 100*time.Millisecond)
	c.IsStoreDown = true
	killRoomOwner(c)
	c.Gateways[0].Kill()
	c.Loop.RunFor(20 * time.Second)
	c.IsStoreDown, clients[1].IsOffline = false, false
	c.Loop.RunFor(5 * time.Second)
	checkAllAttached(t, c, 0, clients)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestOwnerWithTheStoreTakesBackClientsThatReachItsGateways(t *testing.T) {
	t.Parallel()
	for _, hasMinorityGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("gateway in the minority ", hasMinorityGateway), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 5})
			clients := c.StartRoom(room, 3)
			moveToGateway(c, clients, c.Gateways[1])
			expected := sendNumberedData(c, clients[0], "before ", 1, time.Second)
			owner, first := c.GetRoles(room)
			minority := c.ListStandbys(room)
			if hasMinorityGateway {
				minority = append(minority, c.Gateways[0])
			}
			for _, p := range minority {
				p.IsStoreBlocked = true
			}
			cutOff(c, minority, true)
			newcomer := c.NewClient(room)
			newcomer.OnlyGateway = c.Gateways[1]
			newcomer.Start()
			waitForMedia(t, c, time.Second, clients, owner)
			waitForMedia(t, c, 9*time.Second, append(clients, newcomer), first)
			expected = append(expected, sendNumberedData(c, clients[0], "after ", 1, time.Second)...)
			checkDataTexts(t, expected, clients...)
			healPartition(c)
			c.WaitUntilProtected(5*time.Second, room, 4)
			checkSessionCount(t, clients, 2)
			checkDataGapCount(t, 0, clients...)
		})
	}
}

func TestCallReturnsToTheSideWithTheStoreAfterAFalseTakeover(t *testing.T) {
	t.Parallel()
	for _, partition := range ambiguousPartitions {
		t.Run(fmt.Sprintf("%+v", partition), func(t *testing.T) {
			c, clients, standby := partition.startPartition(t)
			c.Loop.RunFor(time.Second)
			checkTakeoverCount(t, c, 1)
			clients = append(clients, c.NewClient(room).Start())
			waitForMedia(t, c, 12*time.Second, clients, standby)
			c.Loop.RunFor(5 * time.Second)
			for _, member := range clients {
				member.Disconnect()
			}
			c.Loop.RunFor(10 * time.Second)
			waitForMedia(t, c, 0, clients, standby)
			checkRoomWorks(t, c, clients)
			removeMember(t, c, c.Gateways[1], clients[0].Claims.Identity)
			healPartition(c)
			c.WaitUntilProtected(5*time.Second, room, 3)
			checkSessionCount(t, clients[1:3], 2)
		})
	}
}

func TestOutagesOfClientsBesideAStandbysFailureCauseNoRejoin(t *testing.T) {
	t.Parallel()
	for duration := time.Second; duration < 12*time.Second; duration += time.Second {
		c := controltest.New(t, controltest.Options{})
		clients := c.StartRoom(room, 2)
		c.ListStandbys(room)[0].SetPaused(true)
		clients[0].IsOffline = true
		c.Loop.RunFor(duration)
		clients[0].IsOffline = false
		c.Loop.RunFor(10 * time.Second)
		checkSessionCount(t, clients, 1)
	}
}

func TestMemberWhoVanishesBesideASilentGatewayIsRemoved(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startMixedRoom(c, 1)
	moveToGateway(c, clients[:2], c.Gateways[0])
	moveToGateway(c, clients[2:], c.Gateways[1])
	c.Gateways[0].SetPaused(true)
	for _, member := range clients {
		member.IsOffline = true
	}
	c.Loop.RunFor(time.Minute)
	checkMemberCount(t, c, 1)
	c.Loop.RunFor(10 * time.Minute)
	checkMemberCount(t, c, 0)
}

// Both sides reach the store, and each finds the other's connections closed.
func TestResetsCauseNoClaimFromAnOwnerThatHasJustTakenOver(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 25 * time.Millisecond {
		c := controltest.New(t, controltest.Options{NodeCount: 2})
		clients := c.StartRoom(room, 4)
		_, standby := c.GetRoles(room)
		c.Loop.RunFor(delay)
		cutOff(c, []*process{standby, c.Gateways[0]}, true)
		// The owner learns of the claim from the store, when it writes this update.
		for _, member := range clients {
			member.Publish(protocol.Publishing{Screen: true})
		}
		c.Loop.RunFor(15 * time.Second)
		checkTakeoverCount(t, c, 1)
		checkSessionCount(t, clients, 1)
	}
}

func TestLastZoneTakesOverOnceClientsResumeThere(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c := controltest.New(t, controltest.Options{NodeCount: 9, ZoneCount: 3, GatewayCount: 3, Seed: seed})
		clients := c.StartRoom(room, 2)
		moveToGateway(c, clients, c.Gateways[0])
		owner, standby := c.GetRoles(room)
		c.IsStoreDown = true
		for _, p := range slices.Concat(c.Nodes, c.Gateways[:2]) {
			p.SetPaused(p.Zone != standby.Zone)
		}
		c.Loop.RunFor(time.Second)
		for _, member := range clients {
			member.OnlyGateway, member.SilenceTimeout = c.Gateways[2], 700*time.Millisecond
			member.Disconnect()
		}
		waitForMedia(t, c, time.Second, clients, owner)
	}
}
