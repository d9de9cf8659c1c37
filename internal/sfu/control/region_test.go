package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

var (
	regionNames      = []string{"us", "eu", "in"}
	regionRoundTrips = map[[2]string]time.Duration{
		{"us", "eu"}: 90 * time.Millisecond, {"eu", "in"}: 140 * time.Millisecond, {"us", "in"}: 200 * time.Millisecond,
	}
)

// newRegionalCluster has nodesPerRegion nodes in two zones of each of us, eu and in, and one gateway in each.
func newRegionalCluster(t *testing.T, nodesPerRegion, maxParticipants int) *controltest.Cluster {
	c := controltest.New(t, controltest.Options{
		Regions: regionNames, NodeCount: 3 * nodesPerRegion, GatewayCount: 3, ZoneCount: 2,
		MaxParticipants: maxParticipants, RegionRoundTrips: regionRoundTrips,
	})
	c.Loop.RunFor(5 * time.Second)
	return c
}

// joinFromRegions joins one client for each of regions in turn, and waits until all are protected.
func joinFromRegions(c *controltest.Cluster, room string, regions ...string) (clients []*controltest.Client) {
	for _, region := range regions {
		client := c.NewClient(room)
		client.Claims.Region = region
		clients = append(clients, client.Start())
		c.WaitUntil(5*time.Second, "the join is confirmed", client.IsConfirmed)
	}
	c.WaitUntil(5*time.Second, "every member is protected", func() bool {
		protectedCount := 0
		for _, node := range c.Nodes {
			for _, section := range node.ListOwnedSections(room) {
				protectedCount += section.ProtectedCount
			}
		}
		return len(c.ListOwners(room)) == 1 && protectedCount == len(c.ReadRoster(room).Members)
	})
	return clients
}

// blockRelays runs until the nodes have found that they cannot exchange UDP, so that every room has one section.
func blockRelays(c *controltest.Cluster) {
	for _, node := range c.Nodes {
		node.IsRelayBlocked = true
	}
	c.Loop.RunFor(20 * time.Second)
}

// getHolderRegions returns the regions of the room's owner and standbys, in rank order.
func getHolderRegions(c *controltest.Cluster, room string) string {
	var regions []string
	for _, node := range append(c.ListOwners(room), c.ListStandbys(room)...) {
		regions = append(regions, node.Region)
	}
	return strings.Join(regions, " ")
}

func waitForHolderRegions(c *controltest.Cluster, timeout time.Duration, room, expected string) {
	c.WaitUntil(timeout, fmt.Sprintf("room %q is held in %q", room, expected), func() bool {
		return getHolderRegions(c, room) == expected
	})
}

func checkSingleSessions(t *testing.T, clients []*controltest.Client) {
	t.Helper()
	for _, client := range clients {
		if client.SessionCount != 1 || client.HasLeft {
			t.Errorf("%s: expected 1 session and no leave, actual %d and left=%t",
				client.Claims.Identity, client.SessionCount, client.HasLeft)
		}
	}
}

func TestRoomStartsInItsRegionWithANearAndAFarStandby(t *testing.T) {
	c := newRegionalCluster(t, 3, 0)
	for region, expected := range map[string]string{"us": "us us eu", "eu": "eu eu us", "in": "in in eu"} {
		joinFromRegions(c, region, region, region)
		c.Loop.RunFor(time.Second)
		if actual := getHolderRegions(c, region); actual != expected {
			t.Errorf("holders of the room in %s: expected %q, actual %q", region, expected, actual)
		}
		if owner, standby := c.GetRoles(region); owner.Zone == standby.Zone {
			t.Errorf("the first standby of the room in %s shares the zone %s", region, owner.Zone)
		}
	}
}

func TestMemberWithoutAKnownClaimHasItsGatewaysRegion(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	for index, claim := range []string{"", "mars"} {
		room := fmt.Sprint("room-", index)
		client := c.NewClient(room)
		client.Claims.Region, client.OnlyGateway = claim, c.Gateways[2]
		client.Start()
		waitForHolderRegions(c, 5*time.Second, room, "in in eu")
	}
}

func checkMediaRegions(t *testing.T, clients []*controltest.Client, expected ...string) {
	t.Helper()
	var actual []string
	for _, client := range clients {
		actual = append(actual, client.GetMediaNode().Region)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("regions of the clients' media: expected %v, actual %v", expected, actual)
	}
}

func TestSmallRoomHasASectionInEachRegion(t *testing.T) {
	c := newRegionalCluster(t, 3, 0)
	regions := []string{"us", "in", "eu", "in", "us"}
	clients := joinFromRegions(c, "room", regions...)
	reservedCount := 0
	for _, node := range c.Nodes {
		reservedCount += node.Node.GetStatus().Load.ReservedCount
	}
	if reservedCount > 12 {
		t.Errorf("reservedCount of the cluster: expected at most 12, actual %d", reservedCount)
	}
	c.Loop.RunFor(time.Minute)
	checkMediaRegions(t, clients, regions...)
	if indexes := c.ReadHeader("room").Span.Indexes; len(indexes) != 2 {
		t.Errorf("further sections: expected 2, actual %v", indexes)
	}
	checkSingleSessions(t, clients)
	c.CheckRosters(clients...)
}

func TestNoSectionOpensWhileTheRelayFailsInEitherDirection(t *testing.T) {
	for _, blockedRegion := range []string{"us", "in"} {
		c := newRegionalCluster(t, 2, 0)
		setBlocked := func(isBlocked bool) {
			for _, process := range c.ListRegionProcesses(blockedRegion) {
				process.IsRelayBlocked = isBlocked
			}
			c.Loop.RunFor(20 * time.Second)
			for _, node := range c.Nodes {
				if peers := node.Node.GetStatus().RelayUnreachablePeers; len(peers) > 0 != isBlocked {
					t.Errorf("isBlocked %t in %s: %s has RelayUnreachablePeers %v", isBlocked, blockedRegion, node.Address, peers)
				}
			}
		}
		setBlocked(true)
		checkMediaRegions(t, joinFromRegions(c, "whole", "us", "us", "in"), "us", "us", "us")
		setBlocked(false)
		checkMediaRegions(t, joinFromRegions(c, "divided", "us", "us", "in"), "us", "us", "in")
	}
}

func TestFailedNodeIsNoRelayFault(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	c.Nodes[0].Kill()
	c.Nodes[1].SetPaused(true)
	for step := range 120 {
		if step == 80 {
			c.Nodes[0].Restart()
			c.Nodes[1].SetPaused(false)
		}
		c.Loop.RunFor(250 * time.Millisecond)
		if peers := c.Nodes[2].Node.GetStatus().RelayUnreachablePeers; len(peers) > 0 {
			t.Fatalf("RelayUnreachablePeers at step %d: expected none, actual %v", step, peers)
		}
	}
}

func TestRoomWithOneSectionMovesToItsMembersWithoutARejoin(t *testing.T) {
	c := newRegionalCluster(t, 3, 0)
	blockRelays(c)
	clients := joinFromRegions(c, "room", "us", "in", "in", "in", "in", "in", "in")
	waitForHolderRegions(c, 30*time.Second, "room", "in in us")
	clients = append(clients, joinFromRegions(c, "room", "us", "us", "us", "us", "eu")...)
	waitForHolderRegions(c, 30*time.Second, "room", "eu eu in")
	owner, _ := c.GetRoles("room")
	// One more member in us makes that region a little better.
	clients = append(clients, joinFromRegions(c, "room", "us")...)
	c.Loop.RunFor(time.Minute)
	if actual, _ := c.GetRoles("room"); actual != owner || c.CountTakeovers() != 0 {
		t.Errorf("expected the owner %s and no takeover, actual %s and %d", owner.Address, actual.Address, c.CountTakeovers())
	}
	checkSingleSessions(t, clients)
	c.CheckRosters(clients...)
}

func TestRoomDoesNotMoveToARegionThatAClientCannotReach(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	blockRelays(c)
	blocked := c.NewClient("room")
	blocked.Claims.Region = "us"
	for _, node := range c.ListRegionProcesses("eu") {
		node.BlockedClients = []*controltest.Client{blocked}
	}
	c.WaitUntil(5*time.Second, "the join is confirmed", blocked.Start().IsConfirmed)
	clients := append(joinFromRegions(c, "room", "eu", "eu", "eu"), blocked)
	c.Loop.RunFor(3 * time.Minute)
	if owner, _ := c.GetRoles("room"); owner.Region != "us" {
		t.Errorf("owner's region: expected us, actual %s", owner.Region)
	}
	waitForHolderRegions(c, 30*time.Second, "room", "us us eu")
	checkSingleSessions(t, clients)
}

func TestCrashesKeepARoomInItsRegion(t *testing.T) {
	c := newRegionalCluster(t, 4, 0)
	clients := joinFromRegions(c, "room", "eu", "eu")
	for range 2 {
		c.Loop.RunFor(2 * time.Second)
		owner, standby := c.GetRoles("room")
		owner.Kill()
		c.WaitUntil(time.Second, "the near standby owns the room", func() bool { return slices.Contains(c.ListOwners("room"), standby) })
		waitForHolderRegions(c, 20*time.Second, "room", "eu eu us")
	}
	checkSingleSessions(t, clients)
}

func TestDrainKeepsARoomInItsRegion(t *testing.T) {
	c := newRegionalCluster(t, 3, 0)
	clients := joinFromRegions(c, "room", "eu", "eu")
	c.Loop.RunFor(2 * time.Second)
	owner, _ := c.GetRoles("room")
	isDrained := false
	owner.Run(func() { owner.Node.Drain(func() { isDrained = true }) })
	c.WaitUntil(20*time.Second, "the drain ends", func() bool { return isDrained })
	if owner, _ := c.GetRoles("room"); owner.Region != "eu" {
		t.Errorf("owner's region: expected eu, actual %s", owner.Region)
	}
	waitForHolderRegions(c, 20*time.Second, "room", "eu eu us")
	checkSingleSessions(t, clients)
}

func TestRoomsSurviveTheLossOfTheirRegionAndReturn(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	clients := slices.Concat(joinFromRegions(c, "lost", "eu", "eu"), joinFromRegions(c, "other", "us", "us"))
	for _, client := range clients {
		client.ReportsSilence = true
	}
	c.Loop.RunFor(3 * time.Second)
	for _, process := range c.ListRegionProcesses("eu") {
		process.Kill()
	}
	waitForHolderRegions(c, 20*time.Second, "lost", "us us in")
	waitForHolderRegions(c, 20*time.Second, "other", "us us in")
	clients = append(clients, joinFromRegions(c, "new", "eu", "eu")...)
	waitForHolderRegions(c, 5*time.Second, "new", "us us in")
	for _, process := range c.ListRegionProcesses("eu") {
		process.Restart()
	}
	waitForHolderRegions(c, time.Minute, "lost", "eu eu us")
	waitForHolderRegions(c, time.Minute, "new", "eu eu us")
	if c.Loop.RunFor(time.Minute); getHolderRegions(c, "other") != "us us in" {
		t.Errorf("room \"other\" is held in %q, expected it to keep its far standby", getHolderRegions(c, "other"))
	}
	checkSingleSessions(t, clients)
}

func TestFullRegionOverflowsToTheNearest(t *testing.T) {
	c := newRegionalCluster(t, 2, 20)
	regionCounts := map[string]int{}
	for index := range 5 {
		room := fmt.Sprint("room-", index)
		joinFromRegions(c, room, "in", "in", "in", "in", "in", "in")
		owner, _ := c.GetRoles(room)
		regionCounts[owner.Region]++
	}
	if regionCounts["in"] < 2 || regionCounts["eu"] == 0 || regionCounts["us"] != 0 {
		t.Errorf("expected at least 2 rooms in the region in, and the rest in eu, actual %v", regionCounts)
	}
}

func TestNodeWatchesABoundedSetOfPeersInEachRegion(t *testing.T) {
	countMessages := func(nodesPerRegion int) (count int) {
		c := newRegionalCluster(t, nodesPerRegion, 0)
		for _, node := range c.Nodes {
			count -= node.SentCount
		}
		c.Loop.RunFor(10 * time.Second)
		for _, node := range c.Nodes {
			count += node.SentCount
		}
		return count / len(c.Nodes)
	}
	if small, large := countMessages(10), countMessages(19); large > small*21/20 {
		t.Errorf("messages of a node: %d among 30 nodes, and %d among 57", small, large)
	}
}

func TestPartitionBetweenRegionsTimesNobodyOutForTenMinutes(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	clients := joinFromRegions(c, "room", "us", "us", "us", "us", "in")
	remote, local := clients[4], clients[3]
	c.Loop.RunFor(3 * time.Second)
	for _, process := range c.ListRegionProcesses("in") {
		process.SetIsolation(true, true)
	}
	remote.IsOffline, local.IsOffline = true, true
	isListed := func(client *controltest.Client) bool {
		return slices.ContainsFunc(c.ReadRoster("room").Members, func(m protocol.Member) bool { return m.ID == client.MemberID })
	}
	c.Loop.RunFor(10 * time.Minute)
	if !isListed(remote) || !isListed(local) {
		t.Fatalf("listed after 10 minutes: the remote member %t, the local one %t, expected both", isListed(remote), isListed(local))
	}
	c.WaitUntil(time.Minute, "both members time out", func() bool { return !isListed(remote) && !isListed(local) })
}

func TestMemberOfARoomInAnotherRegionTimesOutDuringAPartition(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	clients := joinFromRegions(c, "room", "us", "us")
	c.Loop.RunFor(3 * time.Second)
	for _, process := range c.ListRegionProcesses("in") {
		process.SetIsolation(true, true)
	}
	clients[1].IsOffline = true
	c.WaitUntil(time.Minute, "the member times out", func() bool { return len(c.ReadRoster("room").Members) == 1 })
}

func TestLastMembersOfARoomInAnotherRegionTimeOutDuringAPartition(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	clients := joinFromRegions(c, "room", "us", "us")
	c.Loop.RunFor(3 * time.Second)
	for _, process := range c.ListRegionProcesses("in") {
		process.SetIsolation(true, true)
	}
	setOffline(clients, true)
	c.WaitUntil(time.Minute, "the members time out", func() bool { return len(c.ReadRoster("room").Members) == 0 })
}

func isolateRegion(c *controltest.Cluster, region string) {
	for _, process := range c.ListRegionProcesses(region) {
		process.SetIsolation(true, true)
	}
}

// joinThroughGateway joins one client for each of regions, through the gateway of us.
func joinThroughGateway(c *controltest.Cluster, regions ...string) (clients []*controltest.Client) {
	for _, region := range regions {
		client := c.NewClient("room")
		client.Claims.Region, client.OnlyGateway = region, c.Gateways[0]
		clients = append(clients, client.Start())
		c.Loop.RunFor(3 * time.Second)
	}
	return clients
}

func TestMemberOfAFurtherSectionTimesOutDuringAPartition(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	clients := joinThroughGateway(c, "us", "eu")
	isolateRegion(c, "in")
	clients[1].IsOffline = true
	c.WaitUntil(time.Minute, "the member times out", func() bool { return len(c.ReadRoster("room").Members) == 1 })
}

func TestMembersOfARoomThatOpensDuringAPartitionTimeOut(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	isolateRegion(c, "eu")
	c.Loop.RunFor(10 * time.Second)
	setOffline(joinThroughGateway(c, "us", "us"), true)
	c.WaitUntil(time.Minute, "the members time out", func() bool { return len(c.ReadRoster("room").Members) == 0 })
}

func TestLastMembersTimeOutOnceTheirRoomHasStayedThroughTheLossOfItsFarStandby(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	clients := joinThroughGateway(c, "us", "us")
	isolateRegion(c, "eu")
	c.Loop.RunFor(15 * time.Second)
	setOffline(clients, true)
	c.WaitUntil(time.Minute, "the members time out", func() bool { return len(c.ReadRoster("room").Members) == 0 })
}

func TestMembersWhoMayHaveFollowedACutOffStandbyStayListed(t *testing.T) {
	for _, regions := range [][]string{{"us"}, {"us", "us"}, {"us", "in"}} {
		c := newRegionalCluster(t, 2, 0)
		clients := joinThroughGateway(c, regions...)
		isolateRegion(c, "eu")
		setOffline(clients, true)
		if c.Loop.RunFor(2 * time.Minute); len(c.ReadRoster("room").Members) != len(regions) {
			t.Errorf("members in %v: expected all to be listed, actual %d", regions, len(c.ReadRoster("room").Members))
		}
	}
}

func TestRetireTakesARegion(t *testing.T) {
	c := newRegionalCluster(t, 2, 0)
	for _, process := range c.ListRegionProcesses("in") {
		process.Kill()
	}
	c.Loop.RunFor(2 * time.Second)
	var retired []gateway.NodeIdentity
	c.Gateways[0].Run(func() {
		c.Gateways[0].Gateway.RetireNodes(gateway.NodeSelector{Region: "in"}, func(nodes []gateway.NodeIdentity, _ *protocol.Error) {
			retired = nodes
		})
	})
	c.WaitUntil(2*time.Second, "both nodes of the region are retired", func() bool {
		return len(retired) == 2 && retired[0].Region == "in" && retired[1].Region == "in"
	})
}
