package spread_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	roomstate "github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRoomThatFitsOneNodeSendsNothing(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 6, MaxParticipants: 80})
	c.ObserveEnvelope = func(_, _ *process, envelope *wire.Envelope) {
		if envelope.SectionFeed != nil || envelope.SectionStatus != nil || envelope.Replication != nil && envelope.Replication.Sections != nil {
			t.Fatalf("a message concerns sections: %+v", envelope)
		}
	}
	c.StartRoom(room, 50)
	if span := c.ReadHeader(room).Span; span.IsRelayed {
		t.Fatalf("the header has the span %+v, expected none", span)
	}
}

func TestRoomOutgrowsItsNodeUntilTheClusterIsFull(t *testing.T) {
	t.Parallel()
	const nodeCount, limit = 6, 80
	for _, sizeHint := range []int{0, 600} {
		c := controltest.New(t, controltest.Options{NodeCount: nodeCount, MaxParticipants: limit})
		var clients []*client
		for range 600 {
			added := c.NewClient(room)
			added.IgnoresRoster, added.Claims.SizeHint = true, sizeHint
			clients = append(clients, added.Start())
			c.Loop.RunFor(20 * time.Millisecond)
		}
		c.Loop.RunFor(3 * time.Second)
		admitted := slices.DeleteFunc(slices.Clone(clients), func(client *client) bool { return client.MemberID == 0 })
		waitForMedia(c, 3*time.Second, admitted)
		if len(admitted) < nodeCount*limit/2 {
			t.Errorf("sizeHint %d: %d members are admitted, expected at least %d", sizeHint, len(admitted), nodeCount*limit/2)
		}
		for _, node := range c.Nodes {
			if count := node.Node.GetStatus().ParticipantCount; count > limit {
				t.Errorf("sizeHint %d: %s has %d participants, expected at most %d", sizeHint, node.Address, count, limit)
			}
		}
		for _, refused := range clients {
			if refused.MemberID == 0 && (len(refused.Errors) == 0 || refused.Errors[0].Code != protocol.ErrorNoCapacity) {
				t.Fatalf("sizeHint %d: %s has the errors %+v, expected no-capacity", sizeHint, refused.Claims.Identity, refused.Errors)
			}
		}
	}
}

func TestMembersOfALargeRoomGetSectionsInTheirRegions(t *testing.T) {
	t.Parallel()
	regions := []string{"us", "eu", "asia"}
	c := controltest.New(t, controltest.Options{
		NodeCount: 9, GatewayCount: 3, MaxParticipants: 64, Regions: regions,
		RegionRoundTrips: map[[2]string]time.Duration{
			{"us", "eu"}: 90 * time.Millisecond, {"us", "asia"}: 150 * time.Millisecond, {"eu", "asia"}: 220 * time.Millisecond,
		},
	})
	c.Loop.RunFor(3 * time.Second)
	var clients []*client
	for index := range 90 {
		added := c.NewClient(room)
		added.Claims.Region, added.Claims.SizeHint = regions[index%len(regions)], 90
		clients = append(clients, added.Start())
		c.Loop.RunFor(100 * time.Millisecond)
	}
	waitForMedia(c, 5*time.Second, clients)
	for _, client := range clients {
		if actual := client.GetMediaNode().Region; actual != client.Claims.Region {
			t.Fatalf("%s has its media in region %s, expected %s", client.Claims.Identity, actual, client.Claims.Region)
		}
	}
	checkNoRejoin(t, clients)
}

func TestSectionsKeepTheirSessionsThroughFaultsAndDrains(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*process){
		"kill": (*process).Kill, "pause": func(p *process) { p.SetPaused(true) },
		"drain": func(p *process) { p.Run(func() { p.Node.Drain(func() {}) }) },
	} {
		for _, indexes := range [][]int{{0}, {1}, {0, 2}} {
			for _, isStoreDown := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s of sections %v, store down %t", name, indexes, isStoreDown), func(t *testing.T) {
					c, clients := startRoom(t, controltest.Options{NodeCount: 8})
					var failed []*process
					for _, index := range indexes {
						failed = append(failed, getOwner(c, index))
					}
					c.IsStoreDown = isStoreDown
					for _, node := range failed {
						applyFault(node)
					}
					waitForMedia(c, map[bool]time.Duration{false: time.Second, true: 20 * time.Second}[name == "drain"], clients, failed...)
					c.IsStoreDown = false
					checkRoomWorks(t, c, clients)
					checkNoRejoin(t, clients)
				})
			}
		}
	}
}

// A lookup that doubts the owner claims the section if the holders' connections fail, as they do after an isolation.
func TestWriterDoubtsNoOwnerOfASectionWithMembers(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{NodeCount: 9})
	writer, lookupCount := getOwner(c, 0), 0
	c.ObserveEnvelope = func(source, _ *process, envelope *wire.Envelope) {
		if source == writer && envelope.Locate != nil {
			if lookupCount++; envelope.Locate.LostEpoch != 0 {
				t.Fatalf("the writer has sent %+v, expected LostEpoch 0", envelope.Locate)
			}
		}
	}
	writer.SetBlockedPeers(getOwner(c, 1), getOwner(c, 2))
	c.Loop.RunFor(3 * time.Second)
	writer.SetBlockedPeers()
	if lookupCount == 0 {
		t.Fatal("the writer has not looked for its silent sections")
	}
	checkRoomWorks(t, c, clients)
	checkNoRejoin(t, clients)
}

func TestSectionThatLosesAllHoldersIsRecovered(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		c, clients := startRoom(t, controltest.Options{NodeCount: 10})
		failed := append(c.ListStandbys(getSectionName(index)), getOwner(c, index))
		for _, node := range failed {
			node.Kill()
		}
		waitForMedia(c, time.Second, clients, failed...)
		checkRoomWorks(t, c, clients)
	}
}

func TestMemberResumesAndRejoinsWithoutTheWriter(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{NodeCount: 12})
	holders := append(c.ListStandbys(room), getOwner(c, 0))
	member := clients[slices.IndexFunc(clients, func(client *client) bool { return !slices.Contains(holders, client.GetMediaNode()) })]
	c.IsStoreDown = true
	for _, node := range holders {
		node.SetPaused(true)
	}
	member.Disconnect()
	c.Loop.RunFor(time.Millisecond)
	c.WaitUntil(5*time.Second, "the member has resumed", member.IsAttached)
	if !member.IsProvisional {
		t.Fatal("the resume is confirmed without the room's writer")
	}
	member.RequestRejoin()
	c.WaitUntil(time.Second, "the member has a new session", func() bool { return member.SessionCount == 2 && member.GetMediaNode() != nil })
	c.IsStoreDown = false
	for _, node := range holders {
		node.SetPaused(false)
	}
	c.WaitUntil(10*time.Second, "the resume is confirmed", member.IsConfirmed)
}

func TestMemberTimesOutOnlyWithoutMediaAtItsSection(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{})
	connected, vanished := clients[2], clients[3]
	connected.IsSignallingBlocked, vanished.IsOffline = true, true
	c.Loop.RunFor(2 * roomstate.MemberTimeout)
	members := c.ReadRoster(room).Members
	hasMember := func(client *client) bool {
		return slices.ContainsFunc(members, func(member protocol.Member) bool { return member.ID == client.MemberID })
	}
	if !hasMember(connected) || hasMember(vanished) || getOwner(c, 1).Workers.HasSession(vanished) {
		t.Fatalf("the roster has %+v, expected member %d without member %d", members, connected.MemberID, vanished.MemberID)
	}
}

func TestSectionsSurviveALossOfTheStore(t *testing.T) {
	t.Parallel()
	for _, isRollback := range []bool{false, true} {
		c, clients := startRoom(t, controltest.Options{})
		image := memstore.New()
		if isRollback {
			image = c.Database.Clone()
		}
		if result, err := runOperation(c, "remove", clients[2]); err != nil || !result.IsEnforced {
			t.Fatalf("the removal gave %+v with error %v, expected it to be enforced", result, err)
		}
		c.IsStoreDown = true
		c.Loop.RunFor(time.Second)
		c.Database.Restore(image)
		c.IsStoreDown = false
		c.Loop.RunFor(15 * time.Second)
		if node := findServingNode(c, "remove", clients[2]); node != nil {
			t.Fatalf("%s serves the removed member", node.Address)
		}
		clients = slices.Delete(clients, 2, 3)
		checkRoomWorks(t, c, clients)
		checkNoRejoin(t, clients)
	}
}

func TestEndedRoomReleasesItsSectionsAndReportsEachMemberOnce(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{})
	clients[2].Leave()
	c.Loop.RunFor(time.Second)
	if result, err := runOperation(c, "end", clients[0]); err != nil || !result.IsEnforced {
		t.Fatalf("the end gave %+v with error %v, expected it to be enforced", result, err)
	}
	c.Loop.RunFor(20 * time.Second)
	for _, node := range c.Nodes {
		if status := node.Node.GetStatus(); len(status.OwnedRooms)+len(status.StandbyRooms) > 0 {
			t.Errorf("%s owns %+v and stands by for %+v, expected nothing", node.Address, status.OwnedRooms, status.StandbyRooms)
		}
	}
	memberEventCount := 0
	for _, event := range c.Events {
		if event.Room != room {
			t.Fatalf("an event is of room %q, expected %q", event.Room, room)
		}
		if event.Member != nil {
			memberEventCount++
		}
	}
	if memberEventCount != 2*len(clients) {
		t.Errorf("%d events name a member, expected %d", memberEventCount, 2*len(clients))
	}
	// The next meeting uses the same names.
	clients = nil
	for range 2 * sectionSize {
		clients = append(clients, c.NewClient(room).Start())
	}
	waitForMedia(c, 2*time.Second, clients)
	checkRoomWorks(t, c, clients)
}

func TestServerAPIShowsOneRoomWithItsSections(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{})
	var rooms []gateway.RoomSummary
	var stats wire.MemberStats
	var errors []*protocol.Error
	core := c.Gateways[0].Gateway
	c.Gateways[0].Run(func() {
		core.ListRooms(func(listed []gateway.RoomSummary, _ *protocol.Error) { rooms = listed })
		core.GetMemberStats(room, clients[5].Claims.Identity, func(result wire.MemberStats, _ *protocol.Error) { stats = result })
		core.ListMembers(getSectionName(1), func(_ []protocol.Member, err *protocol.Error) { errors = append(errors, err) })
		core.EndRoom(getSectionName(1), func(_ wire.Enforcement, err *protocol.Error) { errors = append(errors, err) })
	})
	c.Loop.RunFor(time.Second)
	if len(rooms) != 1 || rooms[0].MemberCount != len(clients) || len(rooms[0].Sections) != sectionCount-1 ||
		rooms[0].Sections[1].OwnerAddress != getOwner(c, 2).Address || rooms[0].Sections[1].MemberCount != sectionSize {
		t.Errorf("the rooms are %+v, expected one with %d members and %d further sections", rooms, len(clients), sectionCount-1)
	}
	if !stats.IsAttached || !stats.IsMediaConnected || !stats.IsProtected {
		t.Errorf("the stats are %+v, expected those of a protected member", stats)
	}
	if len(errors) != 2 || slices.ContainsFunc(errors, func(err *protocol.Error) bool { return err == nil || err.Code != protocol.ErrorNotFound }) {
		t.Errorf("the name of a section gave the errors %v, expected not-found twice", errors)
	}
}

func TestSectionEndsWithARoomThatNoNodeHasReported(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{NodeCount: 12})
	holders := append(c.ListStandbys(room), getOwner(c, 0))
	member := clients[slices.IndexFunc(clients, func(client *client) bool { return !slices.Contains(holders, client.GetMediaNode()) })]
	owner := member.GetMediaNode()
	member.IsSignallingBlocked, c.IsStoreDown = true, true
	for _, node := range holders {
		node.Kill()
	}
	c.Loop.RunFor(time.Second)
	c.Database.Restore(memstore.New())
	c.IsStoreDown = false
	for _, node := range holders {
		node.Restart()
	}
	c.WaitUntil(20*time.Second, "the section has ended the member's session", func() bool { return !owner.Workers.HasSession(member) })
}
