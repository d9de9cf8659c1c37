package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

const (
	spreadRoom        = "all-hands"
	spreadEgress      = 24 * bwe.Mbps
	spreadSectionSize = 4
)

// startSpreadRoom joins sectionCount full sections, and returns the clients in section order.
func startSpreadRoom(
	t *testing.T, nodeCount, sectionCount int,
) (c *controltest.Cluster, clients []*controltest.Client) {
	t.Helper()
	c = controltest.New(t, controltest.Options{
		NodeCount: nodeCount, EgressLimit: spreadEgress, SectionSize: spreadSectionSize, HasWebhooks: true,
	})
	for range sectionCount * spreadSectionSize {
		clients = append(clients, c.NewClient(spreadRoom).Start())
		c.Loop.RunFor(100 * time.Millisecond)
	}
	c.WaitUntilProtected(2*time.Second, spreadRoom, len(clients))
	c.Loop.RunFor(time.Second)
	return c, clients
}

// countMediaNodes returns the number of nodes that send media to clients, or 0 if a client has none.
func countMediaNodes(clients []*controltest.Client) int {
	nodes := map[*controltest.Process]bool{}
	for _, client := range clients {
		nodes[client.GetMediaNode()] = true
	}
	if nodes[nil] {
		return 0
	}
	return len(nodes)
}

func checkFirstSessions(t *testing.T, clients []*controltest.Client) {
	t.Helper()
	for _, client := range clients {
		if client.SessionCount != 1 || client.GetMediaNode() == nil {
			t.Fatalf("%s: expected media in its first session, actual %d sessions and media %t",
				client.Claims.Identity, client.SessionCount, client.GetMediaNode() != nil)
		}
	}
}

// checkRosterReachesSections changes what the last client publishes, and adds a member.
func checkRosterReachesSections(c *controltest.Cluster, clients []*controltest.Client) {
	last, expected := clients[len(clients)-1], protocol.Publishing{Screen: true}
	last.Publish(expected)
	c.WaitUntil(2*time.Second, "the section's worker has the update", func() bool {
		return last.GetMediaNode() != nil && last.GetMediaNode().Workers.GetSession(last).Publishing == expected
	})
	newcomer := c.NewClient(spreadRoom).Start()
	c.WaitUntilProtected(5*time.Second, spreadRoom, len(clients)+1)
	c.CheckRosters(append(clients, newcomer)...)
}

func TestRoomSpansNodesOnlyBeyondOneSection(t *testing.T) {
	for sectionCount := 1; sectionCount <= 3; sectionCount++ {
		c, clients := startSpreadRoom(t, 4, sectionCount)
		if nodeCount := countMediaNodes(clients); nodeCount != sectionCount {
			t.Errorf("nodes of %d members: expected %d, actual %d", len(clients), sectionCount, nodeCount)
		}
		checkRosterReachesSections(c, clients)
	}
}

func TestSectionSizeFollowsEgressButKeepsMeetingsWhole(t *testing.T) {
	for _, test := range []struct {
		egress                            bwe.Bitrate
		memberCount, expectedSectionCount int
	}{{20 * bwe.Mbps, 16, 1}, {200 * bwe.Mbps, 33, 1}, {200 * bwe.Mbps, 90, 3}, {0, 30, 1}} {
		c := controltest.New(t, controltest.Options{NodeCount: 4, EgressLimit: test.egress})
		c.StartRoom(spreadRoom, test.memberCount)
		if actual := len(c.ListSections(spreadRoom)); actual != test.expectedSectionCount {
			t.Errorf("sections for %+v: actual %d", test, actual)
		}
	}
}

func TestLargeRoomIsDividedAlthoughEveryPeerIsBusier(t *testing.T) {
	c := controltest.New(t, controltest.Options{NodeCount: 2, MaxParticipants: 900})
	for index := range 12 {
		c.StartRoom(fmt.Sprintf("meeting-%d", index), 20)
	}
	c.AddNode()
	c.Loop.RunFor(3 * time.Second)
	for range 160 {
		c.NewClient(spreadRoom).Start()
	}
	c.WaitUntilProtected(4*time.Second, spreadRoom, 160)
	if actual := len(c.ListSections(spreadRoom)); actual < 2 {
		t.Errorf("sections of 160 members: expected at least 2, actual %d", actual)
	}
}

func TestAnyNodeOfSpreadRoomMayFail(t *testing.T) {
	for name, applyFault := range map[string]func(*controltest.Process){
		"kill":  func(node *controltest.Process) { node.Kill() },
		"pause": func(node *controltest.Process) { node.SetPaused(true) },
		"drain": func(node *controltest.Process) { node.Run(func() { node.Node.Drain(func() {}) }) },
	} {
		for section := range 3 {
			t.Run(fmt.Sprintf("%s section %d", name, section), func(t *testing.T) {
				c, clients := startSpreadRoom(t, 4, 3)
				affected := clients[section*spreadSectionSize]
				failed := affected.GetMediaNode()
				applyFault(failed)
				c.Loop.RunFor(time.Second)
				checkFirstSessions(t, clients)
				if affected.GetMediaNode() == failed {
					t.Fatal("the section has not moved")
				}
				checkRosterReachesSections(c, clients)
				checkFirstSessions(t, clients)
			})
		}
	}
}

// separateHolders drains nodes until that of survivor is no owner or standby of section, and returns those that are.
func separateHolders(c *controltest.Cluster, section int, survivor *controltest.Client) []*controltest.Process {
	isUninvolved := func(node *controltest.Process) bool {
		status := node.Node.GetStatus()
		isSection := func(room control.RoomStatus) bool { return room.Section == section }
		return !slices.ContainsFunc(slices.Concat(status.OwnedRooms, status.StandbyRooms), isSection)
	}
	for node := survivor.GetMediaNode(); !isUninvolved(node); node = survivor.GetMediaNode() {
		node.Run(func() { node.Node.Drain(func() {}) })
		c.Loop.RunFor(5 * time.Second)
	}
	return slices.DeleteFunc(slices.Clone(c.Nodes), isUninvolved)
}

func TestSectionLostWithItsStandbysCostsOnlyItsMembersARejoin(t *testing.T) {
	for lostSection := range 2 {
		c, clients := startSpreadRoom(t, 9, 2)
		survivors := clients[(1-lostSection)*spreadSectionSize:][:spreadSectionSize]
		for _, node := range separateHolders(c, lostSection, survivors[0]) {
			node.Kill()
		}
		c.Loop.RunFor(3 * time.Second)
		checkRosterReachesSections(c, clients)
		checkFirstSessions(t, survivors)
		if actual := clients[lostSection*spreadSectionSize].SessionCount; actual != 2 {
			t.Errorf("sessions of a member of section %d: expected 2, actual %d", lostSection, actual)
		}
	}
}

func TestOverloadedNodeGivesSectionsAwayInMidCall(t *testing.T) {
	for resource, addLoad := range map[string]func(*controltest.Workers){
		"egress": func(workers *controltest.Workers) { workers.EgressPerSession = 4 * bwe.Mbps },
		"CPU":    func(workers *controltest.Workers) { workers.CPUPerSession = 0.125 },
	} {
		t.Run(resource, func(t *testing.T) {
			c, clients := startSpreadRoom(t, 2, 4)
			c.AddNode()
			c.AddNode()
			c.Loop.RunFor(20 * time.Second)
			if nodeCount := countMediaNodes(clients); nodeCount != 2 {
				t.Fatalf("nodes before the overload: expected 2, actual %d", nodeCount)
			}
			for _, node := range c.Nodes {
				addLoad(node.Workers)
			}
			c.WaitUntil(40*time.Second, "each section has a node", func() bool { return countMediaNodes(clients) == 4 })
			c.Loop.RunFor(time.Second)
			getEpochs := func() (epochs []profile.Epoch) {
				for _, status := range c.ListSections(spreadRoom) {
					epochs = append(epochs, status.Epoch)
				}
				return epochs
			}
			expected := getEpochs()
			c.Loop.RunFor(30 * time.Second)
			if actual := getEpochs(); !slices.Equal(actual, expected) {
				t.Errorf("the sections kept moving: expected epochs %v, actual %v", expected, actual)
			}
			checkFirstSessions(t, clients)
		})
	}
}

func TestOverloadedNodesDoNotAllChooseOneIdleNode(t *testing.T) {
	c, clients := startSpreadRoom(t, 4, 8)
	idle := c.AddNode()
	c.Loop.RunFor(20 * time.Second)
	for _, node := range c.Nodes {
		node.Workers.CPUPerSession = 0.125
	}
	moveCount, previousNodes := 0, map[*controltest.Client]*controltest.Process{}
	for range 400 {
		for index := 0; index < len(clients); index += spreadSectionSize {
			client := clients[index]
			if previous := previousNodes[client]; previous != nil && previous != client.GetMediaNode() {
				moveCount++
			}
			previousNodes[client] = client.GetMediaNode()
		}
		c.Loop.RunFor(100 * time.Millisecond)
	}
	if sectionCount := len(idle.Node.GetStatus().OwnedRooms); moveCount != 1 || sectionCount != 1 {
		t.Errorf("expected 1 move, to the idle node; actual %d moves, and %d sections there", moveCount, sectionCount)
	}
}

// If both owners forwarded the same frames, the next one's first keyframe could take a tile back in time.
func TestOnlyOneOwnerForwardsOtherSectionsDuringAMove(t *testing.T) {
	c, clients := startSpreadRoom(t, 4, 2)
	client := clients[len(clients)-1]
	previous := client.GetMediaNode()
	previous.Run(func() { previous.Node.Drain(func() {}) })
	c.WaitUntil(2*time.Second, "the section has moved", func() bool { return client.GetMediaNode() != previous })
	c.Loop.RunFor(10 * time.Millisecond)
	if !previous.Workers.HasSession(client) || !client.GetMediaNode().Workers.ForwardsOtherSections(client) {
		t.Fatal("expected the two owners to overlap")
	}
	if previous.Workers.ForwardsOtherSections(client) {
		t.Error("the previous owner still forwards the other sections")
	}
}

func TestShrunkenRoomContractsToOneNode(t *testing.T) {
	c, clients := startSpreadRoom(t, 6, 3)
	var remaining []*controltest.Client
	for index, client := range clients {
		if index%spreadSectionSize == 0 {
			remaining = append(remaining, client)
		} else {
			client.Leave()
		}
	}
	c.WaitUntil(20*time.Second, "one node serves the room", func() bool { return countMediaNodes(remaining) == 1 })
	checkFirstSessions(t, remaining)
	remaining[1].Leave()
	remaining[2].Leave()
	c.WaitUntil(10*time.Second, "the empty sections are released", func() bool {
		return len(c.ListSections(spreadRoom)) == 1
	})
	for range spreadSectionSize {
		c.NewClient(spreadRoom).Start()
	}
	c.WaitUntilProtected(3*time.Second, spreadRoom, 1+spreadSectionSize)
}

// removeMember returns when the server API has confirmed the removal.
func removeMember(c *controltest.Cluster, removed *controltest.Client) {
	isConfirmed := false
	c.Gateways[0].Run(func() {
		c.Gateways[0].Gateway.RemoveMember(spreadRoom, removed.Claims.Identity, func(err *protocol.Error) {
			isConfirmed = err == nil
		})
	})
	c.WaitUntil(10*time.Second, "the removal is confirmed", func() bool { return isConfirmed })
}

// The previous owner is cut off from the cluster, and still forwards between the clients that have not moved.
func TestRemovalWaitsUntilSendersHaveLeftThePreviousOwner(t *testing.T) {
	for section := range 2 {
		c, clients := startSpreadRoom(t, 9, 2)
		removed, sender := clients[section*spreadSectionSize], clients[section*spreadSectionSize+1]
		previous := sender.GetMediaNode()
		previous.SetIsolation(true, true)
		sender.IsOffline = true
		c.Loop.RunAfter(1500*time.Millisecond, func() { sender.IsOffline = false })
		c.Loop.RunFor(500 * time.Millisecond)
		removeMember(c, removed)
		if actual := sender.GetMediaNode(); actual == nil || actual == previous {
			t.Errorf("section %d: the removal was confirmed before the sender had moved", section)
		}
	}
}

func TestRemovalWaitsForTheMembersSection(t *testing.T) {
	c, clients := startSpreadRoom(t, 9, 2)
	removed := clients[len(clients)-1]
	owner, node := clients[0].GetMediaNode(), removed.GetMediaNode()
	owner.SetBlockedPeers(node)
	c.Loop.RunAfter(2*time.Second, func() { owner.SetBlockedPeers() })
	removeMember(c, removed)
	for _, other := range c.Nodes {
		if other.Workers.HasSession(removed) {
			t.Errorf("%s still holds the session after the removal was confirmed", other.Address)
		}
	}
}

func TestServerAPIReachesEverySection(t *testing.T) {
	c, clients := startSpreadRoom(t, 4, 2)
	gateway, identity := c.Gateways[0], clients[len(clients)-1].Claims.Identity
	var stats wire.MemberStats
	gateway.Run(func() {
		gateway.Gateway.GetMemberStats(spreadRoom, identity, func(result wire.MemberStats, _ *protocol.Error) {
			stats = result
		})
	})
	c.WaitUntil(time.Second, "the statistics show media", func() bool {
		return stats.IsProtected && stats.Media.RTTMillis > 0
	})

	c.Loop.RunFor(6 * time.Second)
	gateway.Run(func() { gateway.Gateway.EndRoom(spreadRoom, func(*protocol.Error) {}) })
	c.WaitUntil(10*time.Second, "every section is released", func() bool {
		return len(c.ListSections(spreadRoom)) == 0
	})
	leaveCount := 0
	for _, event := range c.Events {
		if event.Room != spreadRoom {
			t.Errorf("an event names room %q", event.Room)
		}
		if event.Kind == protocol.EventMemberLeft && event.Quality != nil && event.Quality.JoinMillis != nil {
			leaveCount++
		}
	}
	if leaveCount != len(clients) {
		t.Errorf("leave events with a join time: expected %d, actual %d", len(clients), leaveCount)
	}
}

func TestSpreadRoomIsRefusedMembersOnceTheClusterIsFull(t *testing.T) {
	const nodeCount, maxParticipants = 3, 80
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, MaxParticipants: maxParticipants})
	admittedCount := 0
	for ; admittedCount <= nodeCount*maxParticipants; admittedCount++ {
		client := c.NewClient(spreadRoom).Start()
		c.Loop.RunFor(100 * time.Millisecond)
		if len(client.Errors) > 0 && client.Errors[0].Code == protocol.ErrorNoCapacity {
			break
		}
	}
	// One node's capacity stays free for a failover.
	if admittedCount <= maxParticipants || admittedCount > (nodeCount-1)*maxParticipants {
		t.Errorf("admitted members: expected between 1 and 2 nodes of %d, actual %d", maxParticipants, admittedCount)
	}
}

func TestNewSectionFindsTheRoomsOwnerWithoutTheStore(t *testing.T) {
	c, _ := startSpreadRoom(t, 4, 1)
	c.StoreReplyJitter = 50 * time.Millisecond
	newcomer := c.NewClient(spreadRoom).Start()
	c.WaitUntil(time.Second, "the section's claim has committed", func() bool {
		read := store.Operation{Kind: store.Get, Key: schema.GetHeaderKey(schema.FormatSectionName(spreadRoom, 1))}
		return len(c.Database.Apply(store.Transaction{Then: []store.Operation{read}}).Entries[0]) > 0
	})
	c.IsStoreDown = true
	c.WaitUntil(time.Second, "the section's first member has media", func() bool { return newcomer.GetMediaNode() != nil })
}

func TestRoomsOwnerAdoptsSectionThatIsLostWhileTheStoreIsDown(t *testing.T) {
	c, clients := startSpreadRoom(t, 9, 2)
	survivors, orphans := clients[:spreadSectionSize], clients[spreadSectionSize:]
	holders := separateHolders(c, 1, survivors[0])
	c.IsStoreDown = true
	for _, node := range holders {
		node.Kill()
	}
	for _, orphan := range orphans {
		orphan.SilenceTimeout = 900 * time.Millisecond
	}
	waitForMedia(t, c, 3*time.Second, orphans, holders...)
	c.Loop.RunFor(time.Second)
	sessionCount := orphans[0].SessionCount
	c.IsStoreDown = false
	checkRosterReachesSections(c, clients)
	checkFirstSessions(t, survivors)
	checkSessionCount(t, orphans[:1], sessionCount)
}
