package room_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

const roomName = "meeting"

type (
	cluster = controltest.Cluster
	process = controltest.Process
	client  = controltest.Client
)

func listTexts(member *client) (texts []string) {
	for _, data := range member.Data {
		texts = append(texts, data.Text)
	}
	return texts
}

func checkGapCounts(t *testing.T, clients []*client, expected ...int) {
	t.Helper()
	for index, member := range clients {
		if member.DataGapCount != expected[index] {
			t.Errorf("client %d was told of %d gaps, expected %d", index, member.DataGapCount, expected[index])
		}
	}
}

func killOwner(c *cluster) {
	owner, _ := c.GetRoles(roomName)
	owner.Kill()
	c.Loop.RunFor(time.Second)
}

func killOwnerAndStandbys(c *cluster) {
	for _, node := range append(c.ListStandbys(roomName), c.ListOwners(roomName)...) {
		node.Kill()
	}
	c.Loop.RunFor(3 * time.Second)
}

func TestOwnerWithoutItsStandbysEchoesNothingThatATakeoverLoses(t *testing.T) {
	for _, isStoreDown := range []bool{false, true} {
		for cutDuration := 500 * time.Millisecond; cutDuration <= 2500*time.Millisecond; cutDuration += time.Second {
			c := controltest.New(t, controltest.Options{})
			clients := c.StartRoom(roomName, 2)
			owner, _ := c.GetRoles(roomName)
			c.IsStoreDown, clients[1].IsOffline = isStoreDown, true
			owner.SetBlockedPeers(c.ListStandbys(roomName)...)
			clients[0].SendData("first")
			c.Loop.RunFor(cutDuration)
			if len(clients[0].Data) > 0 {
				t.Fatalf("isStoreDown %t: a message that no standby has was echoed in %s", isStoreDown, cutDuration)
			}
			owner.Kill()
			clients[0].SendData("second")
			c.IsStoreDown, clients[1].IsOffline = false, false
			c.Loop.RunFor(6 * time.Second)
			for _, member := range clients {
				if actual := listTexts(member); !slices.Equal(actual, []string{"first", "second"}) {
					t.Fatalf("isStoreDown %t, cut of %s: a member received %q", isStoreDown, cutDuration, actual)
				}
			}
			checkGapCounts(t, clients, 0, 0)
		}
	}
}

func TestFailuresDelayDataOnlyAsLongAsNeeded(t *testing.T) {
	pause := func(node *process) { node.SetPaused(true) }
	for name, test := range map[string]struct {
		nodeCount   int
		isStoreDown bool
		failStandby func(*process)
		maxDelay    time.Duration
	}{
		"store down":                 {3, true, func(*process) {}, 100 * time.Millisecond},
		"standby killed, store down": {3, true, (*process).Kill, 300 * time.Millisecond},
		"only standby killed":        {2, false, (*process).Kill, 300 * time.Millisecond},
		"standby hangs":              {3, false, pause, 4 * time.Second},
		"standby hangs, is replaced": {4, false, pause, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: test.nodeCount})
			clients := c.StartRoom(roomName, 2)
			c.IsStoreDown = test.isStoreDown
			test.failStandby(c.ListStandbys(roomName)[0])
			for index, maxDelay := range []time.Duration{test.maxDelay, 100 * time.Millisecond} {
				clients[0].SendData("text")
				t.Log(c.WaitUntil(maxDelay, "the message arrives", func() bool { return len(clients[1].Data) > index }))
			}
		})
	}
}

func TestOnlyMemberThatMissedExpiredDataIsToldOnce(t *testing.T) {
	for _, hasTakeover := range []bool{false, true} {
		t.Run(fmt.Sprint("takeover ", hasTakeover), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 4})
			clients := c.StartRoom(roomName, 20)
			absent, unaddressed, present, senders := clients[0], clients[1], clients[2], clients[3:]
			absent.IsOffline, unaddressed.IsOffline = true, true
			for _, sender := range slices.Repeat(senders, 8) {
				sender.SendData(strings.Repeat("x", protocol.MaxDataBytes), absent.MemberID, present.MemberID)
				c.Loop.RunFor(10 * time.Millisecond)
			}
			c.Loop.RunFor(100 * time.Millisecond)
			if hasTakeover {
				killOwner(c)
			}
			absent.IsOffline, unaddressed.IsOffline = false, false
			c.Loop.RunFor(3 * time.Second)
			killOwner(c)
			checkGapCounts(t, clients[:4], 1, 0, 0, 0)
			if len(present.Data) != 136 || len(absent.Data) != 126 {
				t.Errorf("received %d and %d messages, expected 136 and 126", len(present.Data), len(absent.Data))
			}
		})
	}
}

func TestLossOfEveryReplicaIsReportedToMembersThatWereBehind(t *testing.T) {
	for _, isSenderLast := range []bool{false, true} {
		c := controltest.New(t, controltest.Options{NodeCount: 6})
		clients := c.StartRoom(roomName, 3)
		clients[0].SendData("seen by all")
		c.Loop.RunFor(100 * time.Millisecond)
		clients[2].IsOffline = true
		clients[0].SendData("missed by one")
		c.Loop.RunFor(100 * time.Millisecond)
		for _, member := range clients {
			member.IsOffline = true
		}
		killOwnerAndStandbys(c)
		order := slices.Clone(clients)
		if isSenderLast {
			slices.Reverse(order)
		}
		for _, member := range order {
			member.IsOffline = false
			c.Loop.RunFor(2 * time.Second)
		}
		killOwner(c)
		checkGapCounts(t, clients, 0, 0, 1)
	}
}

func TestFullBacklogSlowsTheSendersAndLosesNothing(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(roomName, 20)
	c.IsStoreDown = true
	c.ListStandbys(roomName)[0].SetPaused(true)
	for _, sender := range slices.Repeat(clients[1:], 7) {
		sender.SendData(strings.Repeat("x", protocol.MaxDataBytes), clients[0].MemberID)
	}
	c.Loop.RunFor(2 * time.Second)
	if !slices.ContainsFunc(clients, func(member *client) bool { return len(member.Errors) > 0 }) {
		t.Error("no sender was refused, although over 4 MiB wait")
	}
	c.IsStoreDown = false
	c.WaitUntil(10*time.Second, "every message arrives", func() bool { return len(clients[0].Data) == 133 })
	checkGapCounts(t, clients[:1], 0)
}
