package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

func TestEchoedMessagesSurviveOnAStandbyThatIsTheOnlyProcessLeft(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := startMixedRoom(c, 0)
	sender, absent := clients[0], clients[1]
	absent.IsOffline = true
	absent.Disconnect()
	expected := sendNumberedData(c, sender, "", 5, 100*time.Millisecond)
	checkDataTexts(t, expected, sender)
	_, standby := c.GetRoles(room)
	killed := slices.DeleteFunc(slices.Concat(c.Gateways, c.Nodes), func(p *process) bool { return p == standby })
	c.IsStoreDown = true
	for _, p := range killed {
		p.Kill()
	}
	c.Loop.RunFor(7 * time.Second)
	c.IsStoreDown = false
	for _, p := range killed {
		p.Restart()
	}
	absent.IsOffline = false
	checkAllAttached(t, c, 20*time.Second, clients)
	c.Loop.RunFor(10 * time.Second)
	checkDataTexts(t, expected, absent)
	checkDataGapCount(t, 0, absent)
}

// The survivor is paused beyond its grant. The owner then echoes without it, unless the store is down.
func TestOutdatedStandbyDeliversEveryEchoedMessage(t *testing.T) {
	t.Parallel()
	for _, isStoreDown := range []bool{false, true} {
		t.Run(fmt.Sprint("store down ", isStoreDown), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: 3})
			clients := startMixedRoom(c, 0)
			sender, absent := clients[0], clients[1]
			absent.IsOffline = true
			expected := sendNumberedData(c, sender, "copied ", 3, 100*time.Millisecond)
			owner, first := c.GetRoles(room)
			survivor := c.ListStandbys(room)[1]
			c.IsStoreDown = isStoreDown
			survivor.SetPaused(true)
			c.Loop.RunFor(5 * time.Second)
			survivor.SetPaused(!isStoreDown)
			c.Loop.RunFor(2 * time.Second)
			if later := sendNumberedData(c, sender, "later ", 1, time.Second); !isStoreDown {
				expected = append(expected, later...)
			}
			checkDataTexts(t, expected, sender)
			// No client shows the index of the last message to the next owner.
			sender.IsOffline = true
			owner.Kill()
			first.Kill()
			survivor.SetPaused(false)
			c.IsStoreDown, absent.IsOffline = false, false
			c.Loop.RunFor(12 * time.Second)
			checkDataTexts(t, expected, absent)
			checkDataGapCount(t, 0, absent)
		})
	}
}

// The first standby takes over beyond a partition, while the owner echoes with the second. Both then hang, and only the second returns.
func TestStandbyThatTookOverBeyondAPartitionDeliversTheOwnersLaterMessages(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 4})
	clients := startMixedRoom(c, 1)
	sender, absent := clients[1], clients[2]
	owner, first := c.GetRoles(room)
	second := c.ListStandbys(room)[1]
	first.IsStoreBlocked, absent.IsOffline = true, true
	cutOff(c, slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node == owner || node == second }), true)
	c.Loop.RunFor(400 * time.Millisecond)
	expected := sendNumberedData(c, sender, "", 2, 150*time.Millisecond)
	checkDataTexts(t, expected, sender)
	owner.SetPaused(true)
	second.SetPaused(true)
	healPartition(c)
	c.Loop.RunFor(4 * time.Second)
	owner.Kill()
	second.SetPaused(false)
	absent.IsOffline = false
	c.Loop.RunFor(10 * time.Second)
	checkTakeoverCount(t, c, 1)
	checkDataTexts(t, expected, sender, absent)
	checkDataGapCount(t, 0, sender, absent)
}
