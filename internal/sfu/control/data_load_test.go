package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestEndDuringTheLoadOfTheDataLogReportsNoNeedlessGap(t *testing.T) {
	t.Parallel()
	checkLeaveDuringDataLoad(t, func(g *gateway.Gateway, _ string, done gateway.RestrictionCallback) { g.EndRoom(room, done) })
}

func TestRemovalDuringTheLoadOfTheDataLogReportsNoNeedlessGap(t *testing.T) {
	t.Parallel()
	checkLeaveDuringDataLoad(t, func(g *gateway.Gateway, identity string, done gateway.RestrictionCallback) {
		g.RemoveMember(room, identity, done)
	})
}

// checkLeaveDuringDataLoad calls remove at a takeover, for a member who has every message.
func checkLeaveDuringDataLoad(t *testing.T, remove func(g *gateway.Gateway, identity string, done gateway.RestrictionCallback)) {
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
	entry := c.Gateways[0]
	entry.Run(func() {
		remove(entry.Gateway, member.Claims.Identity, controltest.MapPending(func(*protocol.Error) {}))
	})
	c.WaitUntil(10*time.Second, "the member has left", func() bool { return member.HasLeft })
	if lastError := member.Errors[len(member.Errors)-1]; len(member.DataGaps) > 0 || lastError.HasDataGap {
		t.Errorf("the member has every message, but the gaps %v and the error %+v", member.DataGaps, lastError)
	}
}
