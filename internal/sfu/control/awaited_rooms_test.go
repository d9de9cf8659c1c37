package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// heldRoom is a call on three nodes of a cluster whose fourth node has no copy of it.
type heldRoom struct {
	*cluster
	clients         []*client
	holders, others []*process
	// image is the store from before the last member joined.
	image *memstore.Database
}

func startHeldRoom(t *testing.T) *heldRoom {
	t.Helper()
	c := controltest.New(t, controltest.Options{})
	h := &heldRoom{cluster: c, clients: c.StartRoom(room, 2), holders: slices.Clone(c.Nodes), image: c.Database.Clone()}
	h.clients = append(h.clients, c.NewClient(room).Start())
	c.WaitUntilProtected(2*time.Second, room, 3)
	h.others = append([]*process{c.AddNode()}, c.Gateways...)
	// A gateway has further safeguards while it is new.
	c.Loop.RunFor(time.Minute)
	if _, isStandby := h.others[0].FindStandbyRoom(room); isStandby {
		t.Fatalf("%s has become a standby", h.others[0].Address)
	}
	return h
}

func (h *heldRoom) setHoldersReachable(isReachable, isRefusal bool) {
	for _, holder := range h.holders {
		holder.IsStoreBlocked, holder.RefusedPeers = !isReachable, nil
		holder.SetBlockedPeers()
		if !isReachable && isRefusal {
			holder.RefusedPeers = h.others
		} else if !isReachable {
			holder.SetBlockedPeers(h.others...)
		}
	}
}

func checkLeaveReason(t *testing.T, member *client, expected protocol.LeaveReason) {
	t.Helper()
	if !member.HasLeft || member.Errors[len(member.Errors)-1].LeaveReason != expected {
		t.Fatalf("%s has the errors %+v, expected the last to have leaveReason %q", member.Claims.Identity, member.Errors, expected)
	}
}

func TestRoomWaitsForItsUnreachableNodes(t *testing.T) {
	for _, test := range []struct {
		name                                  string
		isRefusal, isRollback, restartsOthers bool
	}{
		{name: "silent"},
		{name: "refusing", isRefusal: true},
		{name: "silent after a rollback", isRollback: true},
		{name: "unknown to every other process", restartsOthers: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			h := startHeldRoom(t)
			expected := h.ReadRoster(room).Changes
			h.setHoldersReachable(false, test.isRefusal)
			if !test.isRollback {
				h.image = memstore.New()
			}
			if test.restartsOthers {
				for _, other := range h.others {
					other.Kill()
				}
			}
			loseStore(h.cluster, h.image)
			if test.restartsOthers {
				for _, other := range h.others {
					other.Restart()
				}
			}
			h.Loop.RunFor(2 * time.Second)
			newcomer, unrelated := h.NewClient(room).Start(), h.NewClient("unrelated").Start()
			h.WaitUntil(31*time.Second, "another room opens", func() bool { return unrelated.MemberID != 0 })
			h.Loop.RunFor(20 * time.Second)
			for _, gateway := range h.Gateways {
				if committed, err := readThroughGateway(h.cluster, gateway); err == nil || newcomer.MemberID != 0 {
					t.Fatalf("%s read %+v, and the newcomer is member %d; expected both to wait", gateway.Address, committed, newcomer.MemberID)
				}
			}
			h.setHoldersReachable(true, false)
			h.WaitUntil(5*time.Second, "the newcomer is member 4", func() bool { return newcomer.MemberID == 4 })
			if actual := h.ReadRoster(room).Changes; !slices.Equal(actual[:3], expected) {
				t.Fatalf("log is %+v, expected it to start with %+v", actual, expected)
			}
			h.Loop.RunFor(5 * time.Second)
			checkRoomWorks(t, h.cluster, append(h.clients, newcomer))
			checkSessionCount(t, h.clients, 1)
		})
	}
}

func TestMembersLearnThatNoCopyIsLeft(t *testing.T) {
	for _, restartsHolders := range []bool{false, true} {
		t.Run(fmt.Sprintf("nodes restart %t", restartsHolders), func(t *testing.T) {
			t.Parallel()
			h := startHeldRoom(t)
			h.IsStoreDown = true
			for _, holder := range h.holders {
				if holder.Kill(); restartsHolders {
					holder.Restart()
				}
			}
			for _, member := range h.clients {
				member.SilenceTimeout = time.Second
			}
			loseStore(h.cluster, memstore.New())
			timeout := map[bool]time.Duration{false: 40 * time.Second, true: 5 * time.Second}[restartsHolders]
			h.WaitUntil(timeout, "every member has left", func() bool {
				return !slices.ContainsFunc(h.clients, func(member *client) bool { return !member.HasLeft })
			})
			for _, member := range h.clients {
				checkLeaveReason(t, member, protocol.LeaveRosterLost)
			}
			if version := h.ReadRoster(room).Version; version != 0 || len(h.ListOwners(room)) > 0 {
				t.Fatalf("room has version %d and %d owners, expected no resume to create it", version, len(h.ListOwners(room)))
			}
			newcomer := h.NewClient(room).Start()
			h.WaitUntil(5*time.Second, "a newcomer has a new member ID", func() bool { return newcomer.MemberID > 3 })
		})
	}
}

func TestWaitForSilentNodesEnds(t *testing.T) {
	h := startHeldRoom(t)
	h.IsStoreDown = true
	for _, holder := range h.holders {
		holder.SetPaused(true)
	}
	for _, member := range h.clients {
		member.SilenceTimeout = time.Second
	}
	loseStore(h.cluster, memstore.New())
	if duration := h.WaitUntil(11*time.Minute, "a member has left", func() bool { return h.clients[0].HasLeft }); duration < 10*time.Minute {
		t.Fatalf("the room waited %s, expected 10 minutes", duration)
	}
	checkLeaveReason(t, h.clients[0], protocol.LeaveRosterLost)
}

func TestRestorationWaitIgnoresOtherClocks(t *testing.T) {
	for _, skew := range []time.Duration{-15 * time.Minute, 15 * time.Minute} {
		t.Run(skew.String(), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			for _, node := range c.Nodes {
				node.StepClock(skew)
				node.Restart()
			}
			c.Loop.RunFor(time.Minute)
			// The gateways hear of the loss from a node.
			for _, gateway := range c.Gateways {
				gateway.IsStoreBlocked = true
				c.Loop.RunAfter(3*time.Second, func() { gateway.IsStoreBlocked = false })
			}
			checkRestorationWaitsForSilentNode(t, c)
		})
		t.Run("gateway "+skew.String(), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			c.Gateways[0].StepClock(skew)
			c.Gateways[0].Restart()
			c.Loop.RunFor(time.Minute)
			checkRestorationWaitsForSilentNode(t, c)
		})
	}
}

func checkRestorationWaitsForSilentNode(t *testing.T, c *cluster) {
	t.Helper()
	c.Nodes[0].SetPaused(true)
	loseStore(c, memstore.New())
	c.Loop.RunFor(time.Second)
	newcomer := c.NewClient(room).Start()
	if duration := c.WaitUntil(32*time.Second, "the join commits", func() bool { return newcomer.MemberID != 0 }); duration < 28*time.Second {
		t.Fatalf("the restoration waited %s for a silent node, expected 30 s", duration)
	}
}

// The members' signalling is on the far side of the partition too, so only the owner's heartbeat replies have told of the room.
func TestNewcomerWaitsForRoomWhoseMembersDoNotResume(t *testing.T) {
	for _, isRollback := range []bool{false, true} {
		t.Run(fmt.Sprintf("rollback %t", isRollback), func(t *testing.T) {
			t.Parallel()
			h := startHeldRoom(t)
			for _, member := range h.clients {
				member.OnlyGateway = h.Gateways[0]
				member.Disconnect()
			}
			h.Loop.RunFor(time.Second)
			h.others = []*process{h.others[0], h.Gateways[1]}
			h.Gateways[0].SetBlockedPeers(h.others...)
			h.Gateways[0].IsStoreBlocked = true
			h.setHoldersReachable(false, false)
			if !isRollback {
				h.image = memstore.New()
			}
			loseStore(h.cluster, h.image)
			newcomer := h.NewClient(room)
			newcomer.OnlyGateway = h.Gateways[1]
			newcomer.Start()
			h.Loop.RunFor(50 * time.Second)
			h.Gateways[0].SetBlockedPeers()
			h.Gateways[0].IsStoreBlocked = false
			h.setHoldersReachable(true, false)
			h.WaitUntil(5*time.Second, "the newcomer is member 4", func() bool { return newcomer.MemberID == 4 })
			checkRoomWorks(t, h.cluster, append(h.clients, newcomer))
		})
	}
}

// createRoomTwice has a newcomer join while no reachable process knows of the room, and then heals the network.
func (h *heldRoom) createRoomTwice(outage time.Duration) (newcomer *client) {
	h.setHoldersReachable(false, false)
	for _, member := range h.clients {
		member.IsOffline = true
	}
	for _, other := range h.others {
		other.Kill()
	}
	loseStore(h.cluster, memstore.New())
	for _, other := range h.others {
		other.Restart()
	}
	newcomer = h.NewClient(room).Start()
	h.Loop.RunFor(outage)
	h.setHoldersReachable(true, false)
	for _, member := range h.clients {
		member.IsOffline = false
	}
	h.Loop.RunFor(35 * time.Second)
	return newcomer
}

func TestRosterSurvivesNewcomerWhenNoReachableProcessKnowsOfTheRoom(t *testing.T) {
	expectedfailure.Mark(t, "the newcomer's room is acknowledged under the same member IDs and versions, and prevails")
	h := startHeldRoom(t)
	h.createRoomTwice(5 * time.Second)
	if members := h.ReadRoster(room).Members; len(members) != 4 {
		t.Fatalf("members are %+v, expected the three of the call and the newcomer", members)
	}
}

func TestRoomThatWasCreatedTwiceEndsWithOneRoster(t *testing.T) {
	for index := range 12 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			h := startHeldRoom(t)
			// Each takeover raises the first room's epochs.
			for range index % 3 {
				owner, _ := h.GetRoles(room)
				owner.Restart()
				h.Loop.RunFor(3 * time.Second)
			}
			newcomer := h.createRoomTwice(2*time.Second + time.Duration(index)*370*time.Millisecond)
			for _, member := range h.clients {
				checkLeaveReason(t, member, protocol.LeaveRosterLost)
			}
			h.WaitUntilProtected(5*time.Second, room, 1)
			checkRoomWorks(t, h.cluster, []*client{newcomer})
		})
	}
}
