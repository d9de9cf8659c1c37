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
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 4)
	sender, recipient := clients[0], clients[1]
	// The log has several pages, and its last message is for one member.
	const messageCount = 40
	sendNumberedData(c, sender, largestText[:30_000], messageCount, 400*time.Millisecond)
	sender.SendData("private", recipient.MemberID)
	waitForDataCount(c, 5*time.Second, messageCount+1, recipient)
	c.GetStoreDelay = func(*process, store.Transaction) time.Duration { return 100 * time.Millisecond }
	killRoomOwner(c)
	gateway := c.Gateways[0]
	gateway.Run(func() { gateway.Gateway.EndRoom(room, controltest.MapPending(func(*protocol.Error) {})) })
	for index, member := range clients {
		c.WaitUntil(10*time.Second, "the member has left", func() bool { return member.HasLeft })
		if lastError := member.Errors[len(member.Errors)-1]; len(member.DataGaps) > 0 || lastError.HasDataGap {
			t.Errorf("member %d has every message, but the gaps %v and the error %+v", index, member.DataGaps, lastError)
		}
	}
}
