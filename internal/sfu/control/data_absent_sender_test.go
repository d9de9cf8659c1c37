package control_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/backup"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// closeConnection closes the member's socket, and prevents a resume until IsOffline is reset.
func closeConnection(c *cluster, member *client) {
	member.Disconnect()
	member.IsOffline = true
	c.Loop.RunFor(20 * time.Millisecond)
}

func restartRoomOwner(c *cluster) {
	owner, _ := c.GetRoles(room)
	owner.Restart()
}

func waitForMemberCount(c *cluster, observer *client, count int) {
	c.WaitUntil(time.Minute, fmt.Sprintf("the roster has %d members", count), func() bool { return len(observer.Members) == count })
	c.Loop.RunFor(time.Second)
}

func TestLossOfTheOwnerAndTheStoreCausesOneGapBesideAnAbsentSender(t *testing.T) {
	for name, applyFault := range map[string]func(c *cluster, sender *client){
		"it has closed its connection": func(c *cluster, sender *client) {
			closeConnection(c, sender)
			loseStoreWithOwner(c)
		},
		"its gateway is lost too": func(c *cluster, sender *client) {
			closeConnection(c, sender)
			c.IsStoreDown = true
			sender.GetGateway().Restart()
			loseStoreWithOwner(c)
		},
		"its gateway has exited earlier": func(c *cluster, sender *client) {
			sender.IsOffline = true
			sender.GetGateway().Restart()
			c.Loop.RunFor(2 * time.Second)
			loseStoreWithOwner(c)
		},
		"the owner changes before and after the loss": func(c *cluster, sender *client) {
			closeConnection(c, sender)
			restartRoomOwner(c)
			c.Loop.RunFor(3 * time.Second)
			loseStoreWithOwner(c)
			restartRoomOwner(c)
		},
		"its leave has waited for the store": func(c *cluster, sender *client) {
			c.IsStoreDown = true
			sender.Leave()
			c.Loop.RunFor(20 * time.Millisecond)
			sender.IsOffline = true
			sender.GetGateway().Restart()
			loseStoreWithOwner(c)
		},
		"it has resumed only provisionally": func(c *cluster, sender *client) {
			c.IsStoreDown = true
			restartRoomOwner(c)
			c.Loop.RunFor(2 * time.Second)
			closeConnection(c, sender)
			loseStore(c, memstore.New())
		},
	} {
		for messageCount := range 2 {
			t.Run(fmt.Sprintf("%s, %d messages", name, messageCount), func(t *testing.T) {
				t.Parallel()
				c := controltest.New(t, controltest.Options{NodeCount: 5})
				clients := c.StartRoom(room, 2)
				sender, receiver := clients[0], clients[1]
				expected := sendNumberedData(c, sender, "", messageCount, 50*time.Millisecond)
				applyFault(c, sender)
				waitForMemberCount(c, receiver, 1)
				expected = append(expected, sendNumberedData(c, receiver, "later ", 1, time.Second)...)
				checkDataTexts(t, expected, receiver)
				checkDataGapCount(t, 1, receiver)
			})
		}
	}
}

// The standbys have seen the sender detach, and must not rely on that after its return.
func TestLostMessageOfASenderThatHasReturnedIsReported(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	sender, receiver := clients[0], clients[1]
	closeConnection(c, receiver)
	closeConnection(c, sender)
	sender.IsOffline = false
	c.WaitUntil(time.Second, "the sender has resumed", sender.IsConfirmed)
	c.Loop.RunFor(10 * time.Millisecond)
	owner, _ := c.GetRoles(room)
	owner.SetBlockedPeers(c.ListStandbys(room)...)
	checkDataTexts(t, sendNumberedData(c, sender, "lost ", 1, 50*time.Millisecond), sender)
	closeConnection(c, sender)
	loseStoreWithOwner(c)
	receiver.IsOffline = false
	// The lost message precedes this join, although the gap follows it.
	newcomer := startDataClient(c, c.Gateways[0])
	waitForMemberCount(c, newcomer, 2)
	later := sendNumberedData(c, receiver, "later ", 1, time.Second)
	checkDataTexts(t, later, receiver, newcomer)
	checkDataGapCount(t, 1, receiver)
	checkDataGapCount(t, 0, newcomer)
}

func TestMessagesOfAReturningSenderDoNotWaitForAHungStandby(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5})
	clients := c.StartRoom(room, 2)
	sender, receiver := clients[0], clients[1]
	closeConnection(c, sender)
	c.ListStandbys(room)[1].SetPaused(true)
	sender.IsOffline = false
	c.WaitUntil(300*time.Millisecond, "the sender has resumed", sender.IsConfirmed)
	expected := sendNumberedData(c, sender, "", 3, 20*time.Millisecond)
	c.Loop.RunFor(20 * time.Millisecond)
	checkDataTexts(t, expected, sender, receiver)
	sender.Leave()
	c.WaitUntil(time.Second, "the sender has left", func() bool { return len(receiver.Members) == 1 })
	checkDataTexts(t, expected, receiver)
}

func TestRestoreOfABackupCausesOneGap(t *testing.T) {
	for name, test := range map[string]struct {
		missedCountBefore, missedCountAfter int
		isSenderAbsent                      bool
	}{
		"every member has every message":     {},
		"a message precedes the backup":      {missedCountBefore: 1},
		"a message follows the backup":       {missedCountAfter: 1},
		"the sender of a later one vanishes": {missedCountAfter: 1, isSenderAbsent: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			clients := c.StartRoom(room, 2)
			sender, receiver := clients[0], clients[1]
			expected := sendNumberedData(c, sender, "received ", 2, 50*time.Millisecond)
			closeConnection(c, receiver)
			sendNumberedData(c, sender, "before ", test.missedCountBefore, 50*time.Millisecond)
			file, image := &bytes.Buffer{}, memstore.New()
			if _, err := backup.Save(newExecutor(c.Database), file); err != nil {
				t.Fatal(err)
			}
			sendNumberedData(c, sender, "after ", test.missedCountAfter, 50*time.Millisecond)
			if _, err := backup.RestoreWithClock(newExecutor(image), file, c.GetWallTime); err != nil {
				t.Fatal(err)
			}
			sender.IsOffline, receiver.IsOffline = test.isSenderAbsent, false
			restartWithBackup(c, image)
			c.Loop.RunFor(40 * time.Second)
			killRoomOwner(c)
			expected = append(expected, sendNumberedData(c, receiver, "later ", 1, 3*time.Second)...)
			checkDataTexts(t, expected, receiver)
			checkDataGapCount(t, 1, receiver)
			if test.missedCountAfter == 0 {
				checkDataGapCount(t, 1, sender)
			}
		})
	}
}

func TestMessagesOfASenderThatIsRemovedDuringTheLoadOfTheLogSurvive(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	sender, receiver := clients[0], clients[1]
	// These messages fill 12 pages, whose reads outlast the removal's commit.
	expected := sendNumberedData(c, sender, largestText[:30_000], 100, 500*time.Millisecond)
	checkDataTexts(t, expected, receiver)
	c.IsStoreDown = true
	restartRoomOwner(c)
	c.Loop.RunFor(2 * time.Second)
	loseStore(c, memstore.New())
	c.WaitUntil(10*time.Second, "the successor has claimed the room", sender.IsConfirmed)
	gateway := c.Gateways[0]
	gateway.Run(func() {
		gateway.Gateway.RemoveMember(room, sender.Claims.Identity, controltest.MapPending(func(*protocol.Error) {}))
	})
	waitForMemberCount(c, receiver, 1)
	checkDataTexts(t, expected, receiver)
	checkDataGapCount(t, 1, receiver)
}

// The surviving standby has seen the sender detach, and misses its return.
func TestLostMessageOfASenderWhoseResumeAStandbyHasMissedIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		isPaused, hasResets, isOtherStandbyLost bool
	}{
		"both standbys are cut off":                  {},
		"both standbys are paused":                   {isPaused: true},
		"one is cut off, and the other is lost":      {isOtherStandbyLost: true},
		"one is paused, and the other is lost":       {isPaused: true, isOtherStandbyLost: true},
		"one gets resets, and the other one is lost": {hasResets: true, isOtherStandbyLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := controltest.New(t, controltest.Options{})
			clients := c.StartRoom(room, 2)
			sender, receiver := clients[0], clients[1]
			closeConnection(c, receiver)
			closeConnection(c, sender)
			owner, _ := c.GetRoles(room)
			survivors := c.ListStandbys(room)
			lost := []*process{owner}
			if test.isOtherStandbyLost {
				survivors, lost = survivors[:1], append(lost, survivors[1])
			}
			for _, survivor := range survivors {
				survivor.SetPaused(test.isPaused)
				survivor.IsStoreBlocked = true
				survivor.SetBlockedPeers(slices.Concat(lost, c.Gateways)...)
				if test.hasResets {
					survivor.RefusedPeers = slices.Concat(lost, c.Gateways)
					survivor.ResetConnection(owner)
				}
			}
			sender.IsOffline = false
			expected := sendNumberedData(c, sender, "lost ", 1, time.Second)
			checkDataTexts(t, expected, sender)
			closeConnection(c, sender)
			for _, node := range lost {
				for _, survivor := range survivors {
					node.ResetConnection(survivor)
				}
				node.Kill()
			}
			loseStore(c, memstore.New())
			healPartition(c)
			for _, survivor := range survivors {
				survivor.SetPaused(false)
			}
			for _, node := range lost {
				node.Restart()
			}
			c.Loop.RunFor(8 * time.Second)
			receiver.IsOffline = false
			waitForMemberCount(c, receiver, 1)
			checkDataTexts(t, nil, receiver)
			checkDataGapCount(t, 1, receiver)
		})
	}
}
