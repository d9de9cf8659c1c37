package control_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestSectionLeavesACrashedOwnerForANodeWithAWorkingRelay(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		c := newRegionalCluster(t, 3, 0)
		blocked := c.ListRegionProcesses("us")[index]
		blocked.IsRelayBlocked = true
		c.Loop.RunFor(20 * time.Second)
		clients := joinFromRegions(c, room, "eu", "us")
		c.Loop.RunFor(5 * time.Second)
		crashed := clients[1].GetMediaNode()
		crashed.Kill()
		waitForMedia(t, c, time.Second, clients, crashed, blocked)
	}
}

func TestSectionLeavesANodeWhoseRelayFails(t *testing.T) {
	t.Parallel()
	c := newRegionalCluster(t, 3, 0)
	clients := joinFromRegions(c, room, "eu", "us")
	c.Loop.RunFor(2 * time.Second)
	blocked := clients[1].GetMediaNode()
	blocked.IsRelayBlocked = true
	waitForMedia(t, c, 30*time.Second, clients, blocked)
}

func TestReloadIntoASectionThatTheRoomsOwnerCannotReachGetsMedia(t *testing.T) {
	t.Parallel()
	c := newRegionalCluster(t, 3, 0)
	clients := joinFromRegions(c, room, "eu", "us")
	c.Loop.RunFor(2 * time.Second)
	clients[0].GetMediaNode().SetBlockedPeers(clients[1].GetMediaNode())
	c.Loop.RunFor(10 * time.Second)
	reloaded := c.NewClient(room)
	reloaded.Claims = clients[1].Claims
	waitForMedia(t, c, 30*time.Second, slices.Concat(clients[:1], []*client{reloaded.Start()}))
}

// startSpanningCall returns one protected client in each of regions.
func startSpanningCall(t *testing.T, regions ...string) (*cluster, []*client) {
	c := newRegionalCluster(t, 3, 0)
	clients := joinFromRegions(c, room, regions...)
	c.Loop.RunFor(3 * time.Second)
	return c, clients
}

// canAllRelay reports whether the clients have media on nodes that all exchange datagrams.
func canAllRelay(clients []*client) bool {
	for _, first := range clients {
		for _, second := range clients {
			if first.GetMediaNode() == nil || second.GetMediaNode() == nil || !first.GetMediaNode().CanRelay(second.GetMediaNode()) {
				return false
			}
		}
	}
	return true
}

func countOwnerChanges(c *cluster) (count uint64) {
	for _, node := range c.Nodes {
		status := node.Node.GetStatus()
		count += status.HandoverCount + status.TakeoverCount
	}
	return count
}

func checkOwnerChangeCount(t *testing.T, c *cluster, expected uint64) {
	t.Helper()
	if actual := countOwnerChanges(c); actual != expected {
		t.Errorf("moves and takeovers: expected %d, actual %d", expected, actual)
	}
}

// checkPathsStayRepaired expects moveCount moves in all, and working paths throughout a further minute.
func checkPathsStayRepaired(t *testing.T, c *cluster, clients []*client, moveCount uint64) {
	t.Helper()
	for second := range 60 {
		if c.Loop.RunFor(time.Second); !canAllRelay(clients) {
			t.Fatalf("a path is broken again %d s after the repair", second+1)
		}
	}
	checkOwnerChangeCount(t, c, moveCount)
	checkSingleSessions(t, clients)
}

func TestBrokenPathBetweenSectionsIsRepairedByOneMoveWithinItsRegion(t *testing.T) {
	t.Parallel()
	blockFrom := func(target, source *process) { target.RelayBlockedSources = append(target.RelayBlockedSources, source) }
	for name, startFault := range map[string]func(nodes []*process){
		"UDP to the writer":            func(nodes []*process) { blockFrom(nodes[0], nodes[1]) },
		"UDP from the writer":          func(nodes []*process) { blockFrom(nodes[1], nodes[0]) },
		"UDP between further sections": func(nodes []*process) { blockFrom(nodes[1], nodes[2]) },
		"all traffic of one pair":      func(nodes []*process) { nodes[0].SetBlockedPeers(nodes[2]) },
		"all UDP to the writer":        func(nodes []*process) { nodes[0].IsRelayBlocked = true },
		"all UDP to a further section": func(nodes []*process) { nodes[1].IsRelayBlocked = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			regions := []string{"eu", "us", "in"}
			c, clients := startSpanningCall(t, regions...)
			startFault([]*process{clients[0].GetMediaNode(), clients[1].GetMediaNode(), clients[2].GetMediaNode()})
			c.WaitUntil(5*time.Second, "all sections exchange media", func() bool { return canAllRelay(clients) })
			checkPathsStayRepaired(t, c, clients, 1)
			checkMediaRegions(t, clients, regions...)
		})
	}
}

func TestSectionDoesNotTradeOneBrokenPathForAnother(t *testing.T) {
	t.Parallel()
	c, clients := startSpanningCall(t, "eu", "us", "in")
	writer, owner, third := clients[0].GetMediaNode(), clients[1].GetMediaNode(), clients[2].GetMediaNode()
	for _, node := range c.ListRegionProcesses("us") {
		node.RelayBlockedSources = []*process{third}
	}
	owner.RelayBlockedSources = []*process{writer}
	c.WaitUntil(5*time.Second, "all sections exchange media", func() bool { return canAllRelay(clients) })
	checkPathsStayRepaired(t, c, clients, 1)
}

func TestCallGathersInOneRegionWhileNoUDPCrossesAndReturnsAfterwards(t *testing.T) {
	t.Parallel()
	c, clients := startSpanningCall(t, "eu", "us")
	for _, node := range c.ListRegionProcesses("us") {
		node.RelayBlockedSources = c.ListRegionProcesses("eu")
	}
	c.WaitUntil(7*time.Second, "all sections exchange media", func() bool { return canAllRelay(clients) })
	checkPathsStayRepaired(t, c, clients, 1)
	for _, node := range c.Nodes {
		node.RelayBlockedSources = nil
	}
	c.WaitUntil(2*time.Minute, "the section returns", func() bool { return clients[1].GetMediaNode() != nil && clients[1].GetMediaNode().Region == "us" })
	checkPathsStayRepaired(t, c, clients, 2)
}

func TestMovesEndIfNoNodeReachesAnother(t *testing.T) {
	t.Parallel()
	c, clients := startSpanningCall(t, "eu", "us", "in")
	for _, node := range c.Nodes {
		node.IsRelayBlocked = true
	}
	c.Loop.RunFor(time.Minute)
	// Sections may gather on one node, whose datagrams to itself arrive.
	if count := countOwnerChanges(c); count > 2 {
		t.Errorf("moves: expected at most 2, actual %d", count)
	}
	checkSingleSessions(t, clients)
}

func TestFailedOwnerMovesNoOtherSection(t *testing.T) {
	t.Parallel()
	c, clients := startSpanningCall(t, "eu", "us", "in")
	expected := []*process{clients[0].GetMediaNode(), clients[1].GetMediaNode()}
	for _, isPaused := range []bool{true, false} {
		for _, node := range c.ListRegionProcesses("in") {
			node.SetPaused(isPaused)
		}
		c.Loop.RunFor(20 * time.Second)
	}
	if actual := []*process{clients[0].GetMediaNode(), clients[1].GetMediaNode()}; !slices.Equal(actual, expected) {
		t.Errorf("the sections in eu and us have moved")
	}
}

func TestSectionThatGetsOnlyMediaFromTheWriterMoves(t *testing.T) {
	t.Parallel()
	c, clients := startSpanningCall(t, "eu", "us")
	owner := clients[1].GetMediaNode()
	owner.RefusedPeers = []*process{clients[0].GetMediaNode()}
	// The writer has not noticed the fault yet.
	clients = append(clients, c.NewClient(room))
	clients[2].Claims.Region = "us"
	clients[2].Start()
	waitForMedia(t, c, 6*time.Second, clients, owner)
	checkPathsStayRepaired(t, c, clients, 1)
}

func TestReloadDoesNotWaitForTheRepairOfItsSection(t *testing.T) {
	t.Parallel()
	c, clients := startSpanningCall(t, "eu", "us")
	writer := clients[0].GetMediaNode()
	writer.RefusedPeers = []*process{clients[1].GetMediaNode()}
	c.Loop.RunFor(1200 * time.Millisecond)
	reloaded := c.NewClient(room)
	reloaded.Claims = clients[1].Claims
	waitForMedia(t, c, 2*time.Second, []*client{reloaded.Start()}, writer.RefusedPeers...)
}

func TestAllSectionsLeaveANodeWhoseRelayFails(t *testing.T) {
	t.Parallel()
	c := newRegionalCluster(t, 3, 0)
	var calls [][]*client
	for index := range 30 {
		calls = append(calls, joinFromRegions(c, fmt.Sprint("room-", index), "eu", "us"))
	}
	c.Loop.RunFor(3 * time.Second)
	blocked, affectedCount := calls[0][1].GetMediaNode(), uint64(0)
	blocked.IsRelayBlocked = true
	for _, clients := range calls {
		if !canAllRelay(clients) {
			affectedCount++
		}
	}
	c.WaitUntil(5*time.Second, "every call is repaired", func() bool {
		return !slices.ContainsFunc(calls, func(clients []*client) bool { return !canAllRelay(clients) })
	})
	c.Loop.RunFor(30 * time.Second)
	checkOwnerChangeCount(t, c, affectedCount)
}

func TestEndOfAPartitionShowsNoRelayFault(t *testing.T) {
	t.Parallel()
	c, clients := startSpanningCall(t, "eu", "us")
	// The second fault keeps the sections from moving.
	c.IsStoreDown = true
	owner := clients[1].GetMediaNode()
	owner.SetBlockedPeers(clients[0].GetMediaNode())
	c.Loop.RunFor(10 * time.Second)
	owner.SetBlockedPeers()
	for range 200 {
		c.Loop.RunFor(10 * time.Millisecond)
		for _, node := range c.Nodes {
			if peers := node.Node.GetStatus().RelayUnreachablePeers; len(peers) > 0 {
				t.Fatalf("RelayUnreachablePeers of %s: expected none, actual %v", node.Address, peers)
			}
		}
	}
}

func TestSectionsOfALargeRoomSettleAfterSeveralPathsBreak(t *testing.T) {
	t.Parallel()
	const sectionCount, pathCount = 5, 3
	for seed := range uint64(6) {
		c := controltest.New(t, controltest.Options{Seed: seed, NodeCount: 9, GatewayCount: 2, SectionSize: 2})
		c.Loop.RunFor(3 * time.Second)
		clients := joinFromRegions(c, room, make([]string, 2*sectionCount)...)
		c.Loop.RunFor(3 * time.Second)
		random, startCount := rand.New(rand.NewPCG(seed, 1)), countOwnerChanges(c)
		for range pathCount {
			target := clients[random.IntN(len(clients))].GetMediaNode()
			target.RelayBlockedSources = append(target.RelayBlockedSources, clients[random.IntN(len(clients))].GetMediaNode())
		}
		c.WaitUntil(10*time.Second, fmt.Sprint("all sections exchange media with seed ", seed), func() bool { return canAllRelay(clients) })
		c.Loop.RunFor(15 * time.Second)
		if moveCount := countOwnerChanges(c) - startCount; !canAllRelay(clients) || moveCount > sectionCount {
			t.Errorf("seed %d: expected working paths after at most %d moves, actual %t after %d", seed, sectionCount, canAllRelay(clients), moveCount)
		}
		checkSingleSessions(t, clients)
	}
}

// A lost segment delays the owner's replies just before the partition, so the third region has answered since.
func TestRegionThatIsCutOffJustAfterALateReplyTakesNoSection(t *testing.T) {
	t.Parallel()
	for lead := 110 * time.Millisecond; lead <= 230*time.Millisecond; lead += 30 * time.Millisecond {
		c := newRegionalCluster(t, 2, 0)
		clients := joinFromRegions(c, room, "us", "in")
		c.Loop.RunFor(3 * time.Second)
		owner, cutOff := clients[1].GetMediaNode(), c.ListRegionProcesses("eu")
		owner.SetBlockedPeers(cutOff...)
		c.Loop.RunFor(lead)
		for _, process := range cutOff {
			process.IsStoreBlocked = true
			process.SetBlockedPeers(slices.Concat(c.ListRegionProcesses("us"), c.ListRegionProcesses("in"))...)
		}
		if c.Loop.RunFor(3 * time.Second); c.CountTakeovers() != 0 {
			t.Errorf("lead %v: expected no takeover, actual %d", lead, c.CountTakeovers())
		}
	}
}

func TestGatheredSectionKeepsAFirstStandbyThatReachesTheOthers(t *testing.T) {
	t.Parallel()
	c, clients := startSpanningCall(t, "eu", "us")
	for _, node := range c.ListRegionProcesses("us") {
		node.RelayBlockedSources = c.ListRegionProcesses("eu")
	}
	c.WaitUntil(7*time.Second, "all sections exchange media", func() bool { return canAllRelay(clients) })
	c.Loop.RunFor(10 * time.Second)
	for step := range 240 {
		c.Loop.RunFor(250 * time.Millisecond)
		for _, owner := range c.Nodes {
			for _, status := range owner.Node.GetStatus().OwnedRooms {
				if index := slices.IndexFunc(c.Nodes, func(node *process) bool { return node.Address == status.StandbyAddress }); index < 0 || !owner.CanRelay(c.Nodes[index]) {
					t.Fatalf("step %d: expected a first standby of section %d in %s, actual %q", step, status.Section, owner.Region, status.StandbyAddress)
				}
			}
		}
	}
}
