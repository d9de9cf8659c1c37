package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// startMember starts a client without media whose token has sizeHint.
func startMember(c *cluster, roomName string, sizeHint int) *client {
	member := c.NewClient(roomName)
	member.Claims.SizeHint, member.Join.IsSignallingOnly = sizeHint, true
	return member.Start()
}

// checkReservation fills the cluster with rooms of 6, and checks that room still grows to sizeHint members.
func checkReservation(t *testing.T, c *cluster, host *client, sizeHint, roomCount int) {
	t.Helper()
	others := startSurge(c, "small-", slices.Repeat([]int{6}, roomCount), time.Second, true)
	c.Loop.RunFor(2 * time.Second)
	checkRefusals(t, others, "participant limit")
	for range sizeHint - 1 {
		startMember(c, room, sizeHint)
	}
	c.Loop.RunFor(time.Second)
	if len(host.Members) != sizeHint {
		t.Fatalf("the room has %d members, expected sizeHint %d", len(host.Members), sizeHint)
	}
}

func TestSizeHintAboveHalfOfCapacityIsReserved(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{MaxParticipants: 90})
	host := startMember(c, room, 60)
	c.Loop.RunFor(2 * time.Second)
	checkReservation(t, c, host, 60, 45)
}

func TestSizeHintIsRefusedWhileNoNodeHasItFree(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, MaxParticipants: 60})
	startMember(c, "first", 20)
	c.Loop.RunFor(time.Second)
	host := startMember(c, room, 50)
	c.Loop.RunFor(time.Second)
	checkRefusals(t, []*client{host}, "participant limit")
}

func TestSizeHintAboveEveryCapacityIsAdmitted(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{MaxParticipants: 90})
	host := startMember(c, room, 10_000)
	c.WaitUntil(time.Second, "the host has joined", func() bool { return host.MemberID != 0 })
}

func TestSizeHintSurvivesTakeover(t *testing.T) {
	t.Parallel()
	for name, stopOwner := range map[string]func(*process){
		"drain": func(p *process) { p.Run(func() { p.Node.Drain(func() {}) }) },
		"kill":  (*process).Kill,
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{MaxParticipants: 100})
			host := startMember(c, room, 40)
			c.Loop.RunFor(2 * time.Second)
			owner, _ := c.GetRoles(room)
			stopOwner(owner)
			c.Loop.RunFor(100 * time.Second)
			checkReservation(t, c, host, 40, 50)
		})
	}
}

func TestTakeoverDoesNotExtendSizeHint(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{MaxParticipants: 100})
	startMember(c, room, 40)
	c.Loop.RunFor(110 * time.Second)
	owner, standby := c.GetRoles(room)
	owner.Kill()
	c.Loop.RunFor(12 * time.Second)
	if count := standby.Node.GetStatus().Load.ReservedCount; count != 1 {
		t.Fatalf("ReservedCount is %d after 122 s, expected 1", count)
	}
}

// The hosts' rooms are claimed before any node has become the standby of another's.
func TestSimultaneousRoomsLeaveTheFailoverReserve(t *testing.T) {
	t.Parallel()
	const limit = 90
	for _, options := range []controltest.Options{{NodeCount: 2}, {NodeCount: 3}, {NodeCount: 3, ZoneCount: 3}, {NodeCount: 4, ZoneCount: 2}, {NodeCount: 6}} {
		for _, storeReplyJitter := range []time.Duration{0, 200 * time.Millisecond} {
			t.Run(fmt.Sprintf("nodes=%d/zones=%d/jitter=%s", options.NodeCount, options.ZoneCount, storeReplyJitter), func(t *testing.T) {
				options.MaxParticipants = limit
				c := controltest.New(t, options)
				c.StoreReplyJitter = storeReplyJitter
				var hosts []*client
				for index := range options.NodeCount * limit / 6 {
					hosts = append(hosts, startMember(c, fmt.Sprint("room-", index), 0))
				}
				c.Loop.RunFor(2 * time.Second)
				hosts = listAdmitted(hosts)
				for _, host := range slices.Repeat(hosts, 5) {
					startMember(c, host.Claims.Room, 0)
				}
				c.Loop.RunFor(2 * time.Second)
				if len(hosts) < options.NodeCount*limit/6*2/5 || slices.ContainsFunc(hosts, func(host *client) bool { return len(host.Members) != 6 }) {
					t.Errorf("%d rooms were admitted, expected at least 40%% of them, each with 6 members", len(hosts))
				}
				c.Nodes[0].Kill()
				c.Loop.RunFor(3 * time.Second)
				if counts := listParticipantCounts(c)[1:]; slices.Max(counts) > limit+6 {
					t.Errorf("participant counts %v exceed limit %d by more than one room", counts, limit)
				}
			})
		}
	}
}

func TestEndedRoomKeepsNoReservationWhileItsWebhooksWait(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 1, MaxParticipants: 90})
	c.GetWebhookFailure = failEveryWebhook
	host := startMember(c, room, 60)
	c.WaitUntil(time.Second, "the host has joined", host.IsAttached)
	host.Leave()
	c.Loop.RunFor(10 * time.Second)
	c.WaitUntil(time.Second, "the next room's host has joined", startMember(c, "next", 60).IsAttached)
}

func TestSimultaneousHintedRoomsLeaveTheFailoverReserve(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{MaxParticipants: 90})
	var hosts []*client
	for index := range 12 {
		hosts = append(hosts, startMember(c, fmt.Sprint("room-", index), 60))
	}
	c.Loop.RunFor(2 * time.Second)
	if count := len(listAdmitted(hosts)); count > 2 {
		t.Errorf("%d rooms of 60 were admitted, expected at most the 2 that two nodes of 90 can hold", count)
	}
}

func TestSimultaneousHintedRoomsAreNotAllRefused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		for _, hint := range []int{40, 60, 90} {
			c := controltest.New(t, controltest.Options{Seed: seed, MaxParticipants: 90})
			var hosts []*client
			for index := range 3 + seed {
				hosts = append(hosts, startMember(c, fmt.Sprint("room-", index), hint))
			}
			c.Loop.RunFor(10 * time.Second)
			if count, maxCount := len(listAdmitted(hosts)), 2*(90/hint); count == 0 || count > maxCount {
				t.Errorf("seed %d: %d rooms of %d were admitted, expected 1 to %d", seed, count, hint, maxCount)
			}
		}
	}
}
