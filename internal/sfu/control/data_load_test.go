package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestEndDuringTheLoadOfTheDataLogReportsNoNeedlessGap(t *testing.T) {
	t.Parallel()
	checkLeaveDuringDataLoad(t, func(c *cluster, _ string) {
		entry := c.Gateways[0]
		entry.Run(func() { entry.Gateway.EndRoom(room, controltest.MapPending(func(*protocol.Error) {})) })
	})
}

func TestRemovalDuringTheLoadOfTheDataLogReportsNoNeedlessGap(t *testing.T) {
	t.Parallel()
	checkLeaveDuringDataLoad(t, func(c *cluster, identity string) {
		entry := c.Gateways[0]
		entry.Run(func() { entry.Gateway.RemoveMember(room, identity, controltest.MapPending(func(*protocol.Error) {})) })
	})
}

func TestReplacementDuringTheLoadOfTheDataLogReportsNoNeedlessGap(t *testing.T) {
	t.Parallel()
	checkLeaveDuringDataLoad(t, func(c *cluster, identity string) {
		successor := c.NewClient(room)
		successor.Claims.Identity = identity
		successor.Start()
	})
}

// checkLeaveDuringDataLoad calls remove at a takeover, for a member who has every message.
func checkLeaveDuringDataLoad(t *testing.T, remove func(c *cluster, identity string)) {
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 3)
	sender, recipient, member := clients[0], clients[1], clients[2]
	// The log has several pages, and its last message is for one member.
	const messageCount = 40
	sendNumberedData(c, sender, largestText[:30_000], messageCount, 400*time.Millisecond)
	sender.SendData("private", recipient.MemberID)
	waitForDataCount(c, 5*time.Second, messageCount+1, recipient)
	c.GetStoreDelay = func(*process, store.Transaction) time.Duration { return 100 * time.Millisecond }
	killRoomOwner(c)
	remove(c, member.Claims.Identity)
	c.WaitUntil(10*time.Second, "the member has left", func() bool { return member.HasLeft })
	if lastError := member.Errors[len(member.Errors)-1]; len(member.DataGaps) > 0 || lastError.HasDataGap {
		t.Errorf("the member has every message, but the gaps %v and the error %+v", member.DataGaps, lastError)
	}
}
