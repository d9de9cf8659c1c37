package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// openRegionalRooms opens roomCount rooms of four members in region, 50 ms apart, and waits for their standbys.
func openRegionalRooms(c *controltest.Cluster, region string, roomCount int) (rooms []string) {
	for index := range roomCount {
		rooms = append(rooms, fmt.Sprint(region, "-", index))
		for range 4 {
			client := c.NewClient(rooms[index])
			client.Claims.Region, client.Claims.SizeHint = region, 4
			client.Start()
		}
		c.Loop.RunFor(50 * time.Millisecond)
	}
	for _, room := range rooms {
		c.WaitUntilProtected(10*time.Second, room, 4)
	}
	c.Loop.RunFor(3 * time.Second)
	return rooms
}

// countFarStandbys returns, for each node of region, the number of rooms of which it is the last standby.
func countFarStandbys(c *controltest.Cluster, rooms []string, region string) (counts []int) {
	countsByAddress := map[string]int{}
	for _, room := range rooms {
		countsByAddress[c.ListStandbys(room)[1].Address]++
	}
	for _, node := range c.Nodes {
		if node.Region == region {
			counts = append(counts, countsByAddress[node.Address])
		}
	}
	return counts
}

func TestNodesShareTheLossOfARegionEvenly(t *testing.T) {
	c := newRegionalCluster(t, 16, 0)
	counts := countFarStandbys(c, openRegionalRooms(c, "eu", 16*12), "us")
	if slices.Min(counts) < 9 || slices.Max(counts) > 15 {
		t.Errorf("rooms that each node of us would inherit: expected 9 to 15, actual %v", counts)
	}
}

func TestFarStandbysOverflowToTheNextRegion(t *testing.T) {
	const nodeCount, capacity = 4, 100
	c := newRegionalCluster(t, nodeCount, capacity)
	openRegionalRooms(c, "us", nodeCount*14)
	rooms := openRegionalRooms(c, "eu", nodeCount*16)
	// Each node of us has 56 participants, and in is empty. It loses its precedence at 66, and its report lags by two rooms.
	nearCounts, farCounts := countFarStandbys(c, rooms, "us"), countFarStandbys(c, rooms, "in")
	if slices.Max(nearCounts) > 5 || slices.Min(nearCounts) < 2 {
		t.Errorf("rooms that each node of us would inherit: expected 2 to 5, actual %v, and %v in the next region", nearCounts, farCounts)
	}
}

// The other regions' far standbys cost a node nothing when eu is lost.
func TestBusyRegionsShareTheLossOfAThird(t *testing.T) {
	const nodeCount, capacity, roomsPerNode = 4, 100, 13
	c := newRegionalCluster(t, nodeCount, capacity)
	openRegionalRooms(c, "in", nodeCount*roomsPerNode)
	openRegionalRooms(c, "us", nodeCount*roomsPerNode)
	rooms := openRegionalRooms(c, "eu", nodeCount*roomsPerNode)
	// An even share is 6.5, and us has a precedence of 1.5.
	counts := slices.Concat(countFarStandbys(c, rooms, "us"), countFarStandbys(c, rooms, "in"))
	if slices.Min(counts) < 4 || slices.Max(counts) > 9 {
		t.Errorf("rooms that each node of us and in would inherit: expected 4 to 9, actual %v", counts)
	}
}
