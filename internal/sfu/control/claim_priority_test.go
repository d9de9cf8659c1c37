package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// A node, a gateway and the store's leader fail together, as in the loss of a region.
func TestClaimsPrecedeTheResumesOfALostGateway(t *testing.T) {
	t.Parallel()
	const roomCount = 90
	c := controltest.New(t, controltest.Options{})
	var clients []*client
	for index := range 2 * roomCount {
		clients = append(clients, c.NewClient(fmt.Sprint("room-", index/2)).Start())
		c.Loop.RunFor(10 * time.Millisecond)
	}
	c.Loop.RunFor(5 * time.Second)
	c.GetStoreDelay = func(*process, store.Transaction) time.Duration { return 200 * time.Millisecond }
	lostRoomCount := len(c.Nodes[0].Node.GetStatus().OwnedRooms)
	c.IsStoreDown = true
	c.Nodes[0].Kill()
	c.Loop.RunFor(300 * time.Millisecond)
	c.Gateways[0].Kill()
	c.Loop.RunFor(3 * time.Second)
	claimCount, earlierWriteCount := 0, 0
	c.ObserveTransaction = func(_ *process, transaction store.Transaction) {
		if transaction.IsUrgent && len(transaction.If) > 0 {
			claimCount++
		} else if len(transaction.If) > 0 && claimCount < lostRoomCount {
			earlierWriteCount++
		}
	}
	c.IsStoreDown = false
	c.WaitUntil(2*time.Second, "every claim commits", func() bool { return claimCount >= lostRoomCount })
	if earlierWriteCount > lostRoomCount/2 {
		t.Errorf("%d writes preceded the last of %d claims, expected at most half as many", earlierWriteCount, lostRoomCount)
	}
	c.WaitUntil(time.Second, "every resume is confirmed", func() bool {
		return !slices.ContainsFunc(clients, func(member *client) bool { return !member.IsConfirmed() })
	})
}
