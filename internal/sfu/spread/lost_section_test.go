package spread_test

import (
	"slices"
	"testing"
	"time"

	roomstate "github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// findSeparateSection returns a further section whose holders include no owner of section 0.
func findSeparateSection(t *testing.T, c *cluster) (index int, holders []*process) {
	t.Helper()
	for index := 1; index < sectionCount; index++ {
		holders := append([]*process{getOwner(c, index)}, c.ListStandbys(getSectionName(index))...)
		if !slices.Contains(holders, getOwner(c, 0)) {
			return index, holders
		}
	}
	t.Fatal("the owner of section 0 holds every section")
	return 0, nil
}

func TestStandbyTakesASectionWhoseClientsLeaveAsItsOwnerHangs(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{NodeCount: 12})
	_, holders := findSeparateSection(t, c)
	holders[0].SetPaused(true)
	startTime := c.Loop.Now()
	result, err := runOperation(c, "end", clients[0])
	if elapsed := c.Loop.Now().Sub(startTime); err != nil || !result.IsEnforced || elapsed > 1500*time.Millisecond {
		t.Fatalf("the end gave %+v with error %v after %s, expected it to be enforced within 1.5s", result, err, elapsed)
	}
}

func TestMembersOfASectionWithoutHoldersTimeOut(t *testing.T) {
	t.Parallel()
	c, clients := startRoom(t, controltest.Options{NodeCount: 12})
	index, holders := findSeparateSection(t, c)
	for _, vanished := range clients[index*sectionSize:][:sectionSize] {
		vanished.IsOffline = true
		vanished.Disconnect()
	}
	c.Loop.RunFor(100 * time.Millisecond)
	for _, node := range holders {
		node.Kill()
	}
	c.WaitUntil(roomstate.MemberTimeout+15*time.Second, "the section's members have timed out", func() bool {
		return len(c.ReadRoster(room).Members) == len(clients)-sectionSize
	})
}
