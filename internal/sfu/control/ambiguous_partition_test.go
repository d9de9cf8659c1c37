package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// ambiguousPartition is one that the standby beyond it cannot distinguish from a failure of the owner, a gateway and the store.
type ambiguousPartition struct {
	nodeCount, zoneCount     int
	isReset, hasClientOutage bool
}

var ambiguousPartitions = []ambiguousPartition{
	{2, 1, false, false}, {2, 1, true, false}, {2, 2, true, false}, {3, 3, true, false}, {2, 2, false, true}, {3, 3, false, true},
	{3, 1, false, true}, {3, 1, true, true}, {2, 2, true, true}, {3, 3, true, true},
}

// startPartition returns once the standby has the evidence for a takeover on its way.
func (p ambiguousPartition) startPartition(t *testing.T) (c *cluster, clients []*client, standby *process) {
	c = controltest.New(t, controltest.Options{NodeCount: p.nodeCount, ZoneCount: p.zoneCount, GatewayCount: 3})
	clients = c.StartRoom(room, 3)
	_, standby = cutOffStandby(c, p.isReset)
	if p.hasClientOutage {
		c.Loop.RunFor(time.Second)
		reportSilence(c, c.Gateways[0], clients, 200*time.Millisecond)
	}
	return c, clients, standby
}

// checkStoreSideContinues follows a takeover by standby, which has no store. Joins and messages must not wait for the call's return.
func checkStoreSideContinues(t *testing.T, c *cluster, clients []*client, standby *process) {
	t.Helper()
	checkTakeoverCount(t, c, 1)
	newcomer := c.NewClient(room)
	newcomer.OnlyGateway = c.Gateways[1]
	checkAllAttached(t, c, 300*time.Millisecond, []*client{newcomer.Start()})
	expected := sendNumberedData(c, newcomer, "", 1, 100*time.Millisecond)
	checkDataTexts(t, expected, newcomer)
	waitForMedia(t, c, 10*time.Second, append(clients, newcomer), standby)
	checkDataTexts(t, expected, clients...)
	healPartition(c)
	c.WaitUntilProtected(5*time.Second, room, len(clients)+1)
	checkSessionCount(t, clients, 2)
	checkSessionCount(t, []*client{newcomer}, 1)
}

// A takeover cannot consult the store, so it cannot be prevented here.
func TestJoinsAndMessagesContinueAfterAMinorityHasTakenARoom(t *testing.T) {
	t.Parallel()
	for _, partition := range ambiguousPartitions {
		t.Run(fmt.Sprintf("%+v", partition), func(t *testing.T) {
			c, clients, standby := partition.startPartition(t)
			c.Loop.RunFor(time.Second)
			checkStoreSideContinues(t, c, clients, standby)
		})
	}
	t.Run("outages of several clients", func(t *testing.T) {
		c := controltest.New(t, controltest.Options{ZoneCount: 3})
		clients := c.StartRoom(room, 4)
		_, standby := cutOffStandby(c, false)
		c.Loop.RunFor(500 * time.Millisecond)
		reportSilence(c, c.Gateways[0], clients, 400*time.Millisecond)
		checkStoreSideContinues(t, c, clients, standby)
	})
}

func TestDroppedStandbyNeverClaimsAndItsClientsRejoin(t *testing.T) {
	t.Parallel()
	for name, heal := range map[string]func(c *cluster, standby *process){
		"all":   func(c *cluster, _ *process) { healPartition(c) },
		"store": func(_ *cluster, standby *process) { standby.IsStoreBlocked = false },
		"nodes": func(c *cluster, standby *process) { healPartition(c); standby.IsStoreBlocked = true },
	} {
		for _, isReset := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, reset %t", name, isReset), func(t *testing.T) {
				c := controltest.New(t, controltest.Options{NodeCount: 4})
				clients := c.StartRoom(room, 3)
				moveToGateway(c, clients, c.Gateways[1])
				header := c.ReadHeader(room)
				owner, standby := cutOffStandby(c, isReset)
				waitForMedia(t, c, time.Second, clients, owner)
				c.WaitUntil(2*time.Second, "the standby is dropped", func() bool { return !c.HasGrant(room, standby) })
				heal(c, standby)
				timeout := time.Second
				if name == "store" {
					// The standby closes the room after 2 s, and cannot tell the owner.
					timeout = 3500 * time.Millisecond
					for _, member := range clients {
						member.SilenceTimeout = 700 * time.Millisecond
					}
				}
				waitForMedia(t, c, timeout, clients, standby)
				if actual := c.ReadHeader(room).Owner; actual != header.Owner {
					t.Fatalf("the owner is %+v, expected %+v", actual, header.Owner)
				}
				checkSessionCount(t, clients, 2)
				checkRoomWorks(t, c, clients)
			})
		}
	}
}

func TestStandbyBeyondAmbiguousPartitionConfirmsNoResumeAfterALeave(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4, ZoneCount: 1, GatewayCount: 3})
	for range 2 {
		member := c.NewClient(room)
		member.OnlyGateway = c.Gateways[0]
		member.Start().OnlyGateway = nil
	}
	leaving := c.NewClient(room)
	leaving.OnlyGateway = c.Gateways[1]
	leaving.Start()
	c.Loop.RunFor(3 * time.Second)
	cutOffStandby(c, false)
	c.Loop.RunFor(2 * time.Second)
	leaving.Leave()
	c.WaitUntil(40*time.Second, "the leave is acknowledged", func() bool { return leaving.HasLeft })
	checkResumeIsNotConfirmed(t, c, c.Gateways[0], leaving)
}

func TestAmbiguousPartitionSplitsNoCallAndConfirmsNoFalseRemoval(t *testing.T) {
	t.Parallel()
	for _, partition := range ambiguousPartitions {
		for _, delay := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprintf("%+v, after %s", partition, delay), func(t *testing.T) {
				c, clients, standby := partition.startPartition(t)
				c.Loop.RunFor(delay)
				removed := clients[0]
				c.Gateways[1].Run(func() {
					c.Gateways[1].Gateway.RemoveMember(room, removed.Claims.Identity, controltest.MapPending(func(err *protocol.Error) {
						if err == nil && standby.Workers.HasSession(removed) && !removed.HasLeft {
							t.Error("the removal is confirmed while the standby has the session of a client that has not closed it")
						}
					}))
				})
				c.Loop.RunFor(2 * time.Second)
				newcomer := c.NewClient(room).Start()
				c.Loop.RunFor(40 * time.Second)
				if clients = clients[1:]; newcomer.MemberID != 0 {
					clients = append(clients, newcomer)
				}
				for _, member := range clients {
					if member.HasLeft || member.GetMediaNode() == nil || member.GetMediaNode() != clients[0].GetMediaNode() {
						t.Fatalf("%s has no media from the node that %s uses: errors %v", member.Claims.Identity, clients[0].Claims.Identity, member.Errors)
					}
				}
			})
		}
	}
}

// Each host has a node, a gateway and a store member, so the second failure ends the store's quorum.
func TestRoomSurvivesTwoHostFailuresWithoutStore(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		zoneCount, observerCount       int
		isHang, hasClientAtLastGateway bool
	}{{3, 0, false, false}, {3, 7, false, true}, {3, 0, false, true}, {1, 0, false, true}, {1, 0, true, true}, {1, 0, true, false}, {3, 0, true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{ZoneCount: test.zoneCount, GatewayCount: 3})
			var speakers []*client
			for index := range 2 + test.observerCount {
				member := c.NewClient(room)
				member.OnlyGateway, member.Join.IsSignallingOnly = c.Gateways[1], index >= 2
				if index != 1 && test.hasClientAtLastGateway {
					member.OnlyGateway = c.Gateways[2]
				}
				if member.Start().OnlyGateway = nil; index < 2 {
					speakers = append(speakers, member)
				}
			}
			c.Loop.RunFor(3 * time.Second)
			for index := range 2 {
				owner, _ := c.GetRoles(room)
				c.IsStoreDown = index == 1
				for _, p := range []*process{owner, c.Gateways[index]} {
					if test.isHang {
						p.SetPaused(true)
					} else {
						p.Kill()
					}
				}
				if test.isHang && test.zoneCount > 1 {
					// The SDKs report a silence after 300 ms.
					c.Loop.RunFor(300 * time.Millisecond)
					speakers[0].Send(protocol.ClientMessage{Ping: &protocol.Ping{IsMediaSilent: true}})
				}
				waitForMedia(t, c, getTakeoverTimeout(test.isHang), speakers, owner)
				c.Loop.RunFor(8 * time.Second)
				owner.Kill()
			}
			checkSessionCount(t, speakers, 1)
		})
	}
}

func getTakeoverTimeout(isHang bool) time.Duration {
	if isHang {
		return 400 * time.Millisecond
	}
	return 150 * time.Millisecond
}

func TestRoomSurvivesExitOfOneOfTwoZonesWithoutStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4, ZoneCount: 2})
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	c.IsStoreDown = true
	for _, p := range append(listZone(c, owner.Zone), c.Gateways[0]) {
		p.Kill()
	}
	waitForMedia(t, c, getTakeoverTimeout(false), clients, owner)
	checkSessionCount(t, clients, 1)
}

func TestClientsThatStopAfterZoneFailureCauseNoLastingRefusal(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		stopCount                int
		delay                    time.Duration
		isHang, closesSignalling bool
	}{{3, 8 * time.Second, true, false}, {3, 8 * time.Second, true, true}, {3, time.Second, true, true}, {5, 8 * time.Second, false, false}, {5, time.Second, false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{ZoneCount: 3})
			clients := startMixedRoom(c, 5)
			moveToGateway(c, clients, c.Gateways[1])
			_, standby := c.GetRoles(room)
			c.IsStoreDown = true
			for _, p := range []*process{standby, c.Gateways[0]} {
				if test.isHang {
					p.SetPaused(true)
				} else {
					p.Kill()
				}
			}
			c.Loop.RunFor(test.delay)
			for _, member := range clients[:test.stopCount] {
				if member.IsOffline = true; test.closesSignalling {
					member.Disconnect()
				}
			}
			c.Loop.RunFor(15 * time.Second)
			checkAllAttached(t, c, time.Second, clients[test.stopCount:])
		})
	}
}

func TestClientThatExitsAfterZoneFailureCausesNoRefusal(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3})
	clients := startMixedRoom(c, 2)
	moveToGateway(c, clients, c.Gateways[1])
	_, standby := c.GetRoles(room)
	standby.Kill()
	c.Gateways[0].Kill()
	c.Loop.RunFor(time.Second)
	clients[0].IsOffline = true
	clients[0].Disconnect()
	c.Loop.RunFor(10 * time.Second)
	if index := slices.IndexFunc(clients, func(member *client) bool { return len(member.Errors) > 0 }); index >= 0 {
		t.Fatalf("client %d received %v, expected no error", index, clients[index].Errors)
	}
}

func moveToGateway(c *cluster, clients []*client, gateway *process) {
	for _, member := range clients {
		member.OnlyGateway = gateway
		member.Disconnect()
	}
	c.Loop.RunFor(time.Second)
}
