package control_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// Both standbys take the room over while the store is down, and the members follow first one and then the other.
func TestMembersWhoFollowBothStandbysMissNoMessage(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5, ZoneCount: 1})
	clients := []*client{startDataClient(c, c.Gateways[0]), startDataClient(c, c.Gateways[1])}
	clients[0].SendsFirstPending = true
	texts := sendNumberedData(c, clients[0], "before ", 1, 3*time.Second)
	owner, first := c.GetRoles(room)
	second := c.ListStandbys(room)[1]
	second.SetBlockedPeers(append([]*process{owner, first}, c.Gateways...)...)
	c.WaitUntil(2*time.Second, "the second standby is replaced", func() bool { return len(c.ListStandbys(room)) == 3 })
	c.Loop.RunFor(100 * time.Millisecond)
	c.IsStoreDown = true
	owner.SetPaused(true)
	c.Loop.RunFor(700 * time.Millisecond)
	texts = append(texts, sendNumberedData(c, clients[0], "first standby ", 6, 100*time.Millisecond)...)
	c.WaitUntil(2*time.Second, "the second standby has taken over", func() bool { _, isOwner := second.FindRoom(room); return isOwner })
	checkDataTexts(t, texts[:1], clients...)
	second.SetBlockedPeers()
	c.Loop.RunFor(time.Second)
	texts = append(texts, sendNumberedData(c, clients[0], "second standby ", 3, time.Second)...)
	owner.SetPaused(false)
	c.Loop.RunFor(2 * time.Second)
	c.IsStoreDown = false
	c.Loop.RunFor(6 * time.Second)
	texts = append(texts, sendNumberedData(c, clients[0], "after ", 1, 3*time.Second)...)
	checkDataTexts(t, texts, clients...)
	checkDataGapCount(t, 0, clients...)
	if !slices.IsSortedFunc(clients[1].Data, func(a, b protocol.Data) int { return cmp.Compare(a.Index, b.Index+1) }) {
		t.Fatalf("the messages are %+v, expected rising indexes", clients[1].Data)
	}
}
