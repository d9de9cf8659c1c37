package control_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestOwnerStoresItsMessagesAgainAfterALossOfTheStore(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients, expected := startRoomWithHistory(c)
	loseStore(c, memstore.New())
	c.Loop.RunFor(8 * time.Second)
	killRoomOwner(c)
	clients[2].IsOffline = false
	expected = append(expected, sendNumberedData(c, clients[0], "later ", 1, 5*time.Second)...)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestNewMessagesDoNotWaitForTheByteBudgetToStoreALostLog(t *testing.T) {
	t.Parallel()
	c, clients, expected := startRoomBeyondBudget(t, 3)
	loseStore(c, memstore.New())
	expected = append(expected, sendNumberedData(c, clients[0], "later ", 1, 8*time.Second)...)
	checkDataTexts(t, expected, clients[:2]...)
	killRoomOwner(c)
	clients[2].IsOffline = false
	c.Loop.RunFor(5 * time.Second)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 0, clients...)
}

func TestChangeOfOwnerDuringALossOfTheStoreLosesNoMessage(t *testing.T) {
	// Every holder outlasts these until its report.
	provenFaults := []string{"owner drains", "owner hangs", "owner is cut off"}
	for faultName, applyFault := range map[string]func(c *cluster, owner, standby *process){
		"owner restarts": func(_ *cluster, owner, _ *process) { owner.Restart() },
		"owner and first standby restart": func(_ *cluster, owner, standby *process) {
			owner.Restart()
			standby.Restart()
		},
		"standbys restart, and the owner drains": func(c *cluster, owner, _ *process) {
			for _, standby := range c.ListStandbys(room) {
				standby.Restart()
			}
			owner.Run(func() { owner.Node.Drain(func() { c.Loop.RunAfter(0, owner.Kill) }) })
		},
		"standbys exit, and later the owner": func(c *cluster, owner, _ *process) {
			for _, node := range append(c.ListStandbys(room), owner) {
				node.Kill()
				c.Loop.RunFor(3 * time.Second)
				defer node.Restart()
			}
		},
		"owner drains": func(c *cluster, owner, _ *process) {
			owner.Run(func() { owner.Node.Drain(func() { c.Loop.RunAfter(0, owner.Kill) }) })
		},
		"owner hangs": func(c *cluster, owner, _ *process) {
			owner.SetPaused(true)
			c.Loop.RunAfter(4*time.Second, func() { owner.SetPaused(false) })
		},
		"owner is cut off": func(c *cluster, owner, _ *process) {
			cutOff(c, []*process{owner}, true)
			c.Loop.RunAfter(4*time.Second, func() { healPartition(c) })
		},
	} {
		for _, isRollback := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, rollback %t", faultName, isRollback), func(t *testing.T) {
				t.Parallel()
				c := controltest.New(t, controltest.Options{NodeCount: 5})
				clients, image := c.StartRoom(room, 3), memstore.New()
				clients[2].IsOffline = true
				expected := sendNumberedData(c, clients[0], "earlier ", 150, 25*time.Millisecond)
				if isRollback {
					image.Restore(c.Database)
				}
				expected = append(expected, sendNumberedData(c, clients[1], largestText[:20_000], 20, 100*time.Millisecond)...)
				// The sender misses the echo of this message, and so repeats it to the next owner.
				expected = append(expected, sendNumberedData(c, clients[0], "unechoed ", 1, 3*time.Millisecond)...)
				clients[0].IsOffline = true
				c.WaitUntil(time.Second, "the message is delivered", func() bool { return len(clients[1].Data) == len(expected) })
				c.Loop.RunFor(5 * time.Millisecond)
				if clients[0].GetPendingCount() != 1 {
					t.Fatal("the sender has its echo, expected a pending message")
				}
				c.IsStoreDown = true
				owner, standby := c.GetRoles(room)
				applyFault(c, owner, standby)
				loseStore(c, image)
				c.Loop.RunFor(10 * time.Second)
				clients[0].IsOffline, clients[2].IsOffline = false, false
				expected = append(expected, sendNumberedData(c, clients[0], "later ", 1, 5*time.Second)...)
				checkDataTexts(t, expected, clients...)
				expectedCount := 1
				if slices.Contains(provenFaults, faultName) {
					expectedCount = 0
				}
				checkDataGapCount(t, expectedCount, clients...)
				checkResetCount(t, expectedCount, clients...)
			})
		}
	}
}

func TestLargeMessagesSurviveALossOfTheStoreWithTheOwner(t *testing.T) {
	t.Parallel()
	c, clients, expected := startRoomBeyondBudget(t, 3)
	loseStoreWithOwner(c)
	clients[2].IsOffline = false
	c.Loop.RunFor(5 * time.Second)
	checkDataTexts(t, expected, clients...)
	checkDataGapCount(t, 1, clients...)
}

func loseStoreWithOwner(c *cluster) {
	owner, _ := c.GetRoles(room)
	for _, standby := range c.ListStandbys(room) {
		owner.ResetConnection(standby)
	}
	owner.Kill()
	loseStore(c, memstore.New())
	healPartition(c)
	owner.Restart()
	c.Loop.RunFor(8 * time.Second)
}

// The owner reaches no standby, so it and the store have the only copies of a message.
func TestLossOfEveryCopyOfAMessageIsReported(t *testing.T) {
	for _, copiedCount := range []int{0, 2} {
		for _, senderReturn := range []string{"at once", "late", "never"} {
			t.Run(fmt.Sprintf("%d copied messages, the sender returns %s", copiedCount, senderReturn), func(t *testing.T) {
				t.Parallel()
				c := controltest.New(t, controltest.Options{})
				clients := c.StartRoom(room, 2)
				sender, receiver := clients[0], clients[1]
				sender.SendsFirstPending, receiver.IsOffline = true, true
				expected := sendNumberedData(c, sender, "copied ", copiedCount, 50*time.Millisecond)
				owner, _ := c.GetRoles(room)
				owner.SetBlockedPeers(c.ListStandbys(room)...)
				checkDataTexts(t, append(expected, sendNumberedData(c, sender, "lost ", 1, 50*time.Millisecond)...), sender)
				sender.IsOffline = senderReturn != "at once"
				loseStoreWithOwner(c)
				receiver.IsOffline = false
				c.Loop.RunFor(2 * time.Second)
				sender.IsOffline = senderReturn == "never"
				c.WaitUntil(40*time.Second, "the receiver is told", func() bool { return len(receiver.DataGaps) > 0 })
				newcomer := startDataClient(c, c.Gateways[0])
				later := sendNumberedData(c, newcomer, "later ", 1, 2*time.Second)
				killRoomOwner(c)
				c.Loop.RunFor(3 * time.Second)
				checkDataTexts(t, append(expected, later...), receiver)
				checkDataGapCount(t, 1, receiver)
				checkDataGapCount(t, 0, newcomer)
			})
		}
	}
}

func TestLostMessageOfASenderWhoseJoinWasLostIsReported(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	receiver := c.StartRoom(room, 1)[0]
	receiver.IsOffline = true
	owner, _ := c.GetRoles(room)
	owner.SetBlockedPeers(c.ListStandbys(room)...)
	sender := c.NewClient(room).Start()
	c.WaitUntil(100*time.Millisecond, "the sender has joined", sender.IsAttached)
	checkDataTexts(t, sendNumberedData(c, sender, "lost ", 1, 50*time.Millisecond), sender)
	loseStoreWithOwner(c)
	receiver.IsOffline = false
	c.Loop.RunFor(3 * time.Second)
	checkDataTexts(t, nil, receiver)
	checkDataGapCount(t, 1, receiver)
}

// Its index is above those of the earlier owner, which continues the room.
func TestMemberThatFollowedADestroyedOwnerGetsTheLaterMessages(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 3})
	clients := c.StartRoom(room, 2)
	stayer, follower := clients[0], clients[1]
	stayer.IsOffline = true
	owner, _ := c.GetRoles(room)
	standbys := c.ListStandbys(room)
	owner.SetPaused(true)
	c.Loop.RunFor(2 * time.Second)
	lost := sendNumberedData(c, follower, "lost ", 1, time.Second)
	follower.IsOffline = true
	for _, node := range slices.Concat(standbys, c.Gateways) {
		owner.ResetConnection(node)
		node.Restart()
	}
	loseStore(c, memstore.New())
	owner.SetPaused(false)
	stayer.IsOffline = false
	c.Loop.RunFor(5 * time.Second)
	later := sendNumberedData(c, stayer, "later ", 2, time.Second)
	follower.IsOffline = false
	c.Loop.RunFor(3 * time.Second)
	checkDataTexts(t, append(lost, later...), follower)
	checkDataTexts(t, later, stayer)
	checkDataGapCount(t, 1, stayer)
}

func TestMemberThatVanishesAfterALossCausesNoSecondGap(t *testing.T) {
	for messageCount := range 2 {
		t.Run(fmt.Sprint(messageCount, " messages"), func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			clients := c.StartRoom(room, 2)
			expected := sendNumberedData(c, clients[0], "", messageCount, 50*time.Millisecond)
			loseStoreWithOwner(c)
			clients[0].IsOffline = true
			c.Loop.RunFor(2 * time.Second)
			killRoomOwner(c)
			c.WaitUntil(time.Minute, "the sender has timed out", func() bool { return len(clients[1].Members) == 1 })
			c.Loop.RunFor(time.Second)
			checkDataTexts(t, expected, clients[1])
			checkDataGapCount(t, 1, clients[1])
		})
	}
}

// An earlier release kept most messages in memory, and stored only those of an owner without a standby.
func TestMessagesThatAnEarlierReleaseStoredAreReplayed(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	for _, node := range c.Nodes {
		node.Kill()
	}
	header := c.Database.Apply(roster.NewReadTransaction(room)).Entries[0][0].Value
	const index = 1<<30 + 7
	chunk := fmt.Sprintf(`{"format":1,"record":[{"data":{"from":%d,"index":%d,"sequence":1,"text":"stored"},"lastMember":2}]}`, clients[0].MemberID, index)
	c.Database.Apply(store.Transaction{Then: []store.Operation{
		{Kind: store.Put, Key: schema.GetHeaderKey(room), Value: regexp.MustCompile(`,"messages":{[^}]*}`).ReplaceAll(header, nil)},
		{Kind: store.Put, Key: fmt.Sprintf("%smessages/%08x/%016x", schema.GetRosterPrefix(room), 1, index), Value: []byte(chunk)},
	}})
	clients[1].IsOffline = true
	for _, node := range c.Nodes {
		node.Restart()
	}
	c.Loop.RunFor(5 * time.Second)
	killRoomOwner(c)
	clients[1].IsOffline = false
	c.Loop.RunFor(5 * time.Second)
	checkDataTexts(t, []string{"stored"}, clients[1])
	// Messages that were only in memory may have preceded and followed it.
	checkDataGapCount(t, 2, clients[1])
	c.WaitUntil(2*time.Minute, "the store has no message", func() bool { return !hasStoredMessages(c) })
}
