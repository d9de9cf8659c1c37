package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// restoreStaleCopy removes the only member of room, pauses its holders and wipes the store.
// A former standby writes back its copy, which still has the member.
func restoreStaleCopy(t *testing.T) (c *cluster, holders []*process) {
	t.Helper()
	c = controltest.New(t, controltest.Options{NodeCount: 4})
	member := c.StartRoom(room, 1)[0]
	c.Loop.RunFor(3 * time.Second)
	former := c.ListStandbys(room)[1]
	former.SetPaused(true)
	c.Loop.RunFor(4 * time.Second)
	former.SetPaused(false)
	c.Loop.RunFor(5 * time.Second)
	checkOperationCode(t, c, "remove", member, "")
	c.Loop.RunFor(8 * time.Second)
	holders = slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node == former })
	for _, holder := range holders {
		holder.SetPaused(true)
	}
	loseStore(c, memstore.New())
	c.Loop.RunFor(20 * time.Second)
	checkMemberCount(t, c, 1)
	return c, holders
}

func checkRevocationAfterHoldersReturn(t *testing.T, c *cluster, holders []*process) {
	t.Helper()
	for _, holder := range holders {
		holder.SetPaused(false)
	}
	c.Loop.RunFor(10 * time.Second)
	checkKeyCount(t, c, schema.RemovalPrefix, 1)
}

func TestScanAdoptsNoStaleCopyWhileTheLastHoldersArePaused(t *testing.T) {
	t.Parallel()
	for _, pauseDuration := range []time.Duration{2 * time.Minute, 9 * time.Minute} {
		t.Run(fmt.Sprint("pause of ", pauseDuration), func(t *testing.T) {
			c, holders := restoreStaleCopy(t)
			c.Loop.RunFor(pauseDuration)
			checkRevocationAfterHoldersReturn(t, c, holders)
			checkMemberCount(t, c, 0)
		})
	}
}

func TestStaleCopyIsNotListedWhileTheLastHoldersArePaused(t *testing.T) {
	t.Parallel()
	c, holders := restoreStaleCopy(t)
	c.Loop.RunFor(20 * time.Second)
	if committed, err := readThroughGateway(c, c.Gateways[0]); err == nil || err.Code != protocol.ErrorUnavailable {
		t.Fatalf("the read returned %d members and error %v, expected unavailable", len(committed.Members), err)
	}
	checkRevocationAfterHoldersReturn(t, c, holders)
	if committed, err := readThroughGateway(c, c.Gateways[0]); err != nil || len(committed.Members) != 0 {
		t.Fatalf("the read returned %d members and error %v, expected an empty roster", len(committed.Members), err)
	}
}

func TestScanAdoptsAStaleCopyWhoseLastHoldersHaveExited(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		isRestarted bool
		timeout     time.Duration
	}{{true, 4 * time.Minute}, {false, 4 * time.Minute}} {
		t.Run(fmt.Sprint("restarted ", test.isRestarted), func(t *testing.T) {
			c, holders := restoreStaleCopy(t)
			for _, holder := range holders {
				if holder.Kill(); test.isRestarted {
					holder.Restart()
				} else {
					c.RetireNodes(holder)
				}
			}
			c.WaitUntil(test.timeout, "the member has timed out", func() bool {
				c.Loop.RunFor(time.Second)
				return len(c.ReadRoster(room).Members) == 0
			})
		})
	}
}

func TestRevocationSurvivesAJoinWhileTheLastHoldersArePaused(t *testing.T) {
	t.Parallel()
	c, holders := restoreStaleCopy(t)
	c.NewClient(room).Start()
	c.Loop.RunFor(30 * time.Second)
	checkRevocationAfterHoldersReturn(t, c, holders)
}
