package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// cutOff separates the processes in side from all others, by resets if isReset.
func cutOff(c *cluster, side []*process, isReset bool) {
	others := slices.DeleteFunc(slices.Concat(c.Nodes, c.Gateways), func(p *process) bool { return slices.Contains(side, p) })
	for _, p := range side {
		if isReset {
			p.RefusedPeers = others
		} else {
			p.SetBlockedPeers(others...)
		}
	}
}

// cutOffStandby separates the first standby and Gateways[0] from the other processes and from the store.
func cutOffStandby(c *cluster, isReset bool) (owner, standby *process) {
	owner, standby = c.GetRoles(room)
	standby.IsStoreBlocked, c.Gateways[0].IsStoreBlocked = true, true
	cutOff(c, []*process{standby, c.Gateways[0]}, isReset)
	return owner, standby
}

// reportSilence pings for duration as the clients at gateway do that receive no media.
func reportSilence(c *cluster, gateway *process, clients []*client, duration time.Duration) {
	for endTime := c.Loop.Now().Add(duration); c.Loop.Now() < endTime; c.Loop.RunFor(200 * time.Millisecond) {
		for _, member := range clients {
			if member.GetGateway() == gateway {
				member.Send(protocol.ClientMessage{Ping: &protocol.Ping{IsMediaSilent: true}})
			}
		}
	}
}

func TestMinorityTakesNoRoomFromLiveOwner(t *testing.T) {
	t.Parallel()
	for _, zoneCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("%d zones", zoneCount), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: zoneCount, ZoneCount: zoneCount, GatewayCount: 3})
			clients := c.StartRoom(room, 3)
			owner, _ := cutOffStandby(c, false)
			c.Loop.RunFor(10 * time.Second)
			checkTakeoverCount(t, c, 0)
			clients = append(clients, c.NewClient(room).Start())
			c.WaitUntil(6*time.Second, "every client has media from the owner", func() bool {
				return !slices.ContainsFunc(clients, func(member *client) bool { return member.GetMediaNode() != owner })
			})
		})
	}
}

func TestStoresSidePrevailsAfterMinorityHasTakenItsClients(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	clients := startMixedRoom(c, 4)
	// The owner cannot take this client back.
	separated := clients[1]
	moveToGateway(c, clients[1:2], c.Gateways[0])
	owner, standby := cutOffStandby(c, false)
	c.Loop.RunFor(500 * time.Millisecond)
	reportSilence(c, c.Gateways[0], clients[:4], 400*time.Millisecond)
	waitForMedia(t, c, time.Second, clients[:4], owner)
	c.Loop.RunFor(12 * time.Second)
	newcomer := c.NewClient(room).Start()
	removeMember(t, c, c.Gateways[1], clients[0].Claims.Identity)
	if !clients[0].HasLeft {
		t.Fatal("the removal is confirmed, and the client has not closed its session")
	}
	waitForMedia(t, c, 10*time.Second, []*client{clients[2], clients[3], newcomer}, standby)
	for range 4000 {
		if c.Loop.RunFor(10 * time.Millisecond); separated.IsConfirmed() {
			t.Fatal("the client beyond the partition is confirmed, expected a provisional joined")
		}
	}
	checkMemberCount(t, c, len(clients))

	separated.OnlyGateway = nil
	separated.Disconnect()
	waitForMedia(t, c, 5*time.Second, append(clients[1:4:4], newcomer), standby)
	checkRoomWorks(t, c, append(clients[1:4:4], newcomer))
}

func TestNewcomerBeyondPartitionClaimsNoLiveRoom(t *testing.T) {
	t.Parallel()
	for _, isReset := range []bool{false, true} {
		t.Run(fmt.Sprintf("reset: %t", isReset), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 6, ZoneCount: 2})
			clients := c.StartRoom(room, 3)
			cutOff(c, append(listZone(c, c.Nodes[0].Zone), c.Gateways[0]), isReset)
			c.Loop.RunFor(15 * time.Second)
			takeoverCount := c.CountTakeovers()
			// The second delay exceeds the time for which a node remembers a silent gateway.
			for _, delay := range []time.Duration{0, 11 * time.Minute} {
				c.Loop.RunFor(delay)
				clients = append(clients, c.NewClient(room).Start(), c.NewClient(room).Start())
				c.Loop.RunFor(40 * time.Second)
				checkTakeoverCount(t, c, takeoverCount)
				checkRoomWorks(t, c, clients)
				checkMemberCount(t, c, len(clients))
			}
		})
	}
}

func TestOwnerLearnsOfClaimFromBeyondPartition(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, GatewayCount: 2})
	var clients []*client
	for range 2 {
		member := c.NewClient(room)
		member.OnlyGateway = c.Gateways[0]
		clients = append(clients, member.Start())
	}
	c.Loop.RunFor(time.Second)
	for range 4 {
		c.AddNode()
	}
	c.WaitUntilProtected(5*time.Second, room, 2)
	cutOff(c, slices.Concat(c.ListOwners(room), c.ListStandbys(room), c.Gateways[:1]), false)
	// This join precedes the owner's first renewal.
	newcomer := c.NewClient(room)
	newcomer.OnlyGateway, clients[0].OnlyGateway, clients[1].OnlyGateway = c.Gateways[1], nil, nil
	clients = append(clients, newcomer.Start())
	c.Loop.RunFor(45 * time.Second)
	checkMemberCount(t, c, 3)
	checkRoomWorks(t, c, clients)
}

func TestMinorityTakesNoRoomWithoutMediaAfterResets(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	startMixedRoom(c, 0)
	cutOffStandby(c, true)
	c.Loop.RunFor(5 * time.Second)
	checkTakeoverCount(t, c, 0)
}
