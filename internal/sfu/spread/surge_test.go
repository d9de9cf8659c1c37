package spread_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// The writer's 3 peers in the other region hold under 300 members, and its sections of 40 fill in 0.8 s.
func TestSurgeInAnotherRegionFindsOpenSectionsThere(t *testing.T) {
	t.Parallel()
	const memberCount, startupCount, roundTrip = 400, 150, 100 * time.Millisecond
	// ackTimeout has no time for the further round trip of an opening.
	const ackTimeout = roundTrip * 7 / 4
	c := controltest.New(t, controltest.Options{
		NodeCount: 24, MaxParticipants: 160, Regions: []string{"us", "eu"},
		RegionRoundTrips: map[[2]string]time.Duration{{"us", "eu"}: roundTrip},
	})
	c.Loop.RunFor(3 * time.Second)
	addClient := func(region string) *client {
		added := c.NewClient(room)
		added.Claims.Region, added.Claims.SizeHint = region, 10_000
		added.Claims.IsAudience, added.Claims.Rights.CanPublish = true, false
		return added.Start()
	}
	waitForMedia(c, 3*time.Second, []*client{addClient("us")})
	var clients []*client
	for index := range memberCount {
		added := addClient("eu")
		if clients = append(clients, added); index >= startupCount {
			c.Loop.RunAfter(ackTimeout, func() {
				if added.MemberID == 0 {
					t.Errorf("join %d has no acknowledgement after %s", index, ackTimeout)
				}
			})
		}
		c.Loop.RunFor(20 * time.Millisecond)
	}
	waitForMedia(c, 3*time.Second, clients)
	memberCounts := map[*process]int{}
	for _, added := range clients {
		node := added.GetMediaNode()
		if memberCounts[node]++; node.Region != "eu" || len(added.Errors) > 0 {
			t.Fatalf("%s is served in region %q after the errors %v, expected eu and none", added.Claims.Identity, node.Region, added.Errors)
		}
	}
	if len(memberCounts) < 8 {
		t.Errorf("%d nodes serve the region's members, expected at least 8", len(memberCounts))
	}
}

func TestSectionsOpenBeyondTheCellOfTheWriter(t *testing.T) {
	t.Parallel()
	// A cell has about half of nodeCount.
	const nodeCount, memberCount, minNodeCount = 80, 60, 56
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, SectionSize: 1})
	c.Loop.RunFor(time.Second)
	var clients []*client
	for range memberCount {
		clients = append(clients, c.NewClient(room).Start())
		c.Loop.RunFor(50 * time.Millisecond)
	}
	waitForMedia(c, 5*time.Second, clients)
	nodes := map[*process]bool{}
	for _, added := range clients {
		nodes[added.GetMediaNode()] = true
	}
	if len(nodes) < minNodeCount {
		t.Errorf("%d nodes serve %d sections, expected at least %d", len(nodes), memberCount, minNodeCount)
	}
	// The next writer has a cell of its own.
	writer := getOwner(c, 0)
	writer.Kill()
	waitForMedia(c, 5*time.Second, clients, writer)
	checkRoomWorks(t, c, clients)
	checkNoRejoin(t, clients)
}
