package control_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// observeFarDrops fails the test when an owner releases a running standby of another region.
func observeFarDrops(t *testing.T, c *cluster) {
	c.ObserveEnvelope = func(source, target *process, envelope *wire.Envelope) {
		if message := envelope.Replication; message != nil && message.IsReleased && source.Region != target.Region {
			t.Fatalf("%s has dropped the far standby %s of room %s", source.Address, target.Address, message.Room)
		}
	}
}

func TestFarStandbyStaysWhileTheNearOneIsReplaced(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*cluster){
		"a node is added": func(c *cluster) {
			for range regionNames {
				c.AddNode()
			}
		},
		"a node is killed": func(c *cluster) { c.ListRegionProcesses("eu")[0].Kill() },
		"a node drains": func(c *cluster) {
			node := c.ListRegionProcesses("eu")[0]
			node.Run(func() { node.Node.Drain(func() {}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRegionalCluster(t, 4, 0)
			rooms := openRegionalRooms(c, "eu", 40)
			observeFarDrops(t, c)
			epochSum := sumStandbyEpochs(c)
			change(c)
			c.Loop.RunFor(30 * time.Second)
			if sumStandbyEpochs(c) == epochSum {
				t.Error("no standby has been replaced, expected some")
			}
			for _, name := range rooms {
				if actual := getHolderRegions(c, name); actual != "eu eu us" {
					t.Errorf("room %s is held in %q, expected \"eu eu us\"", name, actual)
				}
			}
		})
	}
}

func TestFarStandbyTakesOverBeforeANearOneThatHasNoPathsYet(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < time.Second; delay += 100 * time.Millisecond {
		c := newRegionalCluster(t, 3, 0)
		clients := joinFromRegions(c, room, "eu", "eu")
		c.Loop.RunFor(2 * time.Second)
		for _, member := range clients {
			member.AnswerDelay = 300 * time.Millisecond
		}
		owner, near := c.GetRoles(room)
		near.Kill()
		c.Loop.RunFor(delay)
		owner.Kill()
		waitForMedia(t, c, time.Second, clients, owner)
		c.Loop.RunFor(3 * time.Second)
		checkSessionCount(t, clients, 1)
		checkRoomWorks(t, c, clients)
	}
}

func TestRoomOutlastsItsReservedEpochs(t *testing.T) {
	t.Parallel()
	c := newRegionalCluster(t, 3, 0)
	clients := joinFromRegions(c, room, "eu", "eu")
	for range 10 {
		c.Loop.RunFor(2 * time.Second)
		owner, _ := c.GetRoles(room)
		owner.Restart()
		waitForMedia(t, c, time.Second, clients, owner)
		waitForHolderRegions(c, 20*time.Second, room, "eu eu us")
	}
	checkSessionCount(t, clients, 1)
	checkRoomWorks(t, c, clients)
}

// varyCPUCost gives each node a capacity that changes every few seconds, between minCapacity and maxCapacity.
func varyCPUCost(c *cluster, minCapacity, maxCapacity int) {
	random := rand.New(rand.NewPCG(*clusterSeed, 7))
	for _, node := range c.Nodes {
		var vary func()
		vary = func() {
			node.Workers.CPUPerSession = 0.85 / float64(minCapacity+random.IntN(maxCapacity-minCapacity))
			c.Loop.RunAfter(time.Duration(random.Int64N(int64(6*time.Second))), vary)
		}
		vary()
	}
}

func TestChangesEndAfterTheLossOfARegionNearCapacity(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{
		Regions: regionNames, NodeCount: 18, GatewayCount: 3, ZoneCount: 2, RegionRoundTrips: regionRoundTrips, Seed: *clusterSeed,
	})
	c.Loop.RunFor(5 * time.Second)
	var clients []*client
	for index := range 18 * 10 * 4 {
		member := c.NewClient(fmt.Sprint(index / 4))
		member.Claims.Region, member.Claims.SizeHint, member.ReportsSilence = regionNames[index/4%3], 4, true
		clients = append(clients, member.Start())
		c.Loop.RunFor(10 * time.Millisecond)
	}
	waitForMedia(t, c, 10*time.Second, clients)
	varyCPUCost(c, 65, 150)
	c.Loop.RunFor(10 * time.Second)
	moveCounts, drops := countMoves(c), standbyDrops{}
	for _, lost := range c.ListRegionProcesses("eu") {
		lost.Kill()
	}
	c.Loop.RunFor(30 * time.Second)
	observeMove := c.ObserveEnvelope
	c.ObserveEnvelope = func(source, target *process, envelope *wire.Envelope) {
		observeMove(source, target, envelope)
		drops.observeEnvelope(source, target, envelope)
	}
	c.Loop.RunFor(time.Minute)
	// A node whose capacity stays below its load still moves its excess, once.
	maps.DeleteFunc(drops, func(name string, _ int) bool { return moveCounts[name] == 1 })
	if len(drops) > 0 {
		t.Errorf("standbys dropped from 30 to 90 s after the loss: %v, expected none; moves: %v", drops, moveCounts)
	}
	checkSessionCount(t, clients, 1)
}

func TestChangesEndAfterARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	c, clients := startLoadedCluster(t, controltest.Options{NodeCount: 10, ZoneCount: 3}, 40)
	for _, node := range c.Nodes {
		node.Kill()
	}
	moveCounts := countMoves(c)
	for _, node := range c.Nodes {
		node.Restart()
		c.Loop.RunFor(time.Second)
	}
	if count := c.Nodes[0].Node.GetStatus().TakeoverCount; count*restartRoomSize > 2*restartCapacity {
		t.Errorf("the first node has recovered %d rooms of %d, expected at most twice its limit of %d", count, restartRoomSize, restartCapacity)
	}
	c.Loop.RunFor(time.Minute)
	if counts := listParticipantCounts(c); slices.Max(counts) > restartCapacity || slices.Max(slices.Collect(maps.Values(moveCounts))) > 1 {
		t.Errorf("participant counts %v and moves %v, expected at most %d and 1", counts, moveCounts, restartCapacity)
	}
	epochSum := sumStandbyEpochs(c)
	if c.Loop.RunFor(30 * time.Second); sumStandbyEpochs(c) != epochSum {
		t.Error("standbys are still replaced a minute after the last start")
	}
	waitForMedia(t, c, time.Second, clients)
}

// Most random sets of witnesses have no gateway of the owner's region.
func TestCrashAmongManyDistantGatewaysKeepsRoomsInTheirRegion(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{
		Regions: regionNames, NodeCount: 12, GatewayCount: 12, ZoneCount: 2, RegionRoundTrips: regionRoundTrips,
	})
	c.Loop.RunFor(5 * time.Second)
	for _, gateway := range c.Gateways[3:] {
		if gateway.Region == "in" {
			gateway.Kill()
		}
	}
	rooms := openRegionalRooms(c, "in", 12)
	crashed := c.ListRegionProcesses("in")[0]
	crashed.Kill()
	c.Loop.RunFor(50 * time.Millisecond)
	for _, name := range rooms {
		if owners := c.ListOwners(name); len(owners) != 1 || owners[0].Region != "in" {
			t.Errorf("room %s has %d owners 50 ms after the crash, expected 1 in its region", name, len(owners))
		}
	}
}

func TestFarStandbyReturnsWhileTheStoreStallsBriefly(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{Regions: []string{"us", "eu"}, NodeCount: 6, RegionRoundTrips: regionRoundTrips})
	farNodes := c.ListRegionProcesses("eu")[:3]
	for _, node := range farNodes {
		node.Kill()
	}
	member := joinFromRegions(c, room, "us", "us")[0]
	// The store stalls for 1.2 s in every 5 s.
	c.GetStoreDelay = func(*process, store.Transaction) time.Duration {
		return max(0, 1200*time.Millisecond-time.Duration(c.Loop.Now())%(5*time.Second))
	}
	c.Loop.RunEvery(200*time.Millisecond, func() { member.Publish(protocol.Publishing{Screen: member.RosterVersion%2 == 0}) })
	c.Loop.RunFor(5 * time.Second)
	farNodes[0].Restart()
	waitForHolderRegions(c, 15*time.Second, room, "us us eu")
}
