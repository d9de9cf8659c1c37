package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// takeOverAtBothStandbys lets the first standby deliver messages without the store. The gateways then move to the
// second standby, which the owner had replaced. It returns the members, the texts sent, and the highest index from the first standby.
func takeOverAtBothStandbys(t *testing.T) (clients []*client, texts []string, rivalIndex uint64) {
	c := controltest.New(t, controltest.Options{NodeCount: 5, ZoneCount: 1})
	clients = []*client{startDataClient(c, c.Gateways[0]), startDataClient(c, c.Gateways[1])}
	clients[0].SendsFirstPending = true
	texts = sendNumberedData(c, clients[0], "before ", 1, 3*time.Second)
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
	checkDataTexts(t, texts, clients...)
	rivalIndex = clients[1].Data[len(texts)-1].Index
	second.SetBlockedPeers()
	c.Loop.RunFor(time.Second)
	texts = append(texts, sendNumberedData(c, clients[0], "second standby ", 3, time.Second)...)
	owner.SetPaused(false)
	c.Loop.RunFor(2 * time.Second)
	c.IsStoreDown = false
	c.Loop.RunFor(6 * time.Second)
	if current, _ := c.GetRoles(room); current != second {
		t.Fatalf("the owner is %s, expected %s", current.Address, second.Address)
	}
	return clients, append(texts, sendNumberedData(c, clients[0], "after ", 1, 3*time.Second)...), rivalIndex
}

func TestMemberWithARivalsIndexGetsTheMessagesAcceptedWhileItWaited(t *testing.T) {
	clients, expected, _ := takeOverAtBothStandbys(t)
	checkDataTexts(t, expected, clients...)
}

func TestReplacedStandbyRepeatsNoIndexOfTheOtherStandby(t *testing.T) {
	clients, _, rivalIndex := takeOverAtBothStandbys(t)
	if last := clients[1].Data[len(clients[1].Data)-1]; last.Index <= rivalIndex {
		t.Fatalf("message %q has index %d, expected one above the first standby's %d", last.Text, last.Index, rivalIndex)
	}
}
