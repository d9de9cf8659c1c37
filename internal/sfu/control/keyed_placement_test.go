package control_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRoomThatStoresAKeyStartsInItsFirstMembersRegion(t *testing.T) {
	t.Parallel()
	for _, joinDelay := range []time.Duration{0, 2 * time.Second} {
		c := newRegionalCluster(t, 2, 0)
		backend := c.Gateways[0]
		endRoom := func() {
			var answer *protocol.Error
			backend.Run(func() {
				backend.Gateway.RunWithIdempotencyKey("key", func() {
					backend.Gateway.EndRoom("room", controltest.MapPending(func(err *protocol.Error) { answer = err }))
				})
			})
			c.WaitUntil(5*time.Second, "the end answers not-found", func() bool { return answer != nil && answer.Code == protocol.ErrorNotFound })
		}
		endRoom()
		c.Loop.RunFor(joinDelay)
		expectedRegion := c.Gateways[1].Region
		joinFromRegions(c, "room", expectedRegion)
		if owner, _ := c.GetRoles("room"); owner.Region != expectedRegion {
			t.Errorf("joinDelay %s: the owner is in %q, expected %q", joinDelay, owner.Region, expectedRegion)
		}
		endRoom()
	}
}

func TestKeyedRequestsToAnEmptyRoomDoNotBlockItsFirstJoin(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		c := newRegionalCluster(t, 2, 0)
		backend, requestCount := c.Gateways[0], 0
		c.Loop.RunEvery(interval, func() {
			requestCount++
			backend.Run(func() {
				backend.Gateway.RunWithIdempotencyKey(strconv.Itoa(requestCount), func() {
					backend.Gateway.SendData("room", "", "", "text", func(*protocol.Error) {})
				})
			})
		})
		c.Loop.RunFor(2 * time.Second)
		client := c.NewClient("room")
		client.Claims.Region = c.Gateways[1].Region
		c.WaitUntil(3*time.Second, "the join is confirmed", client.Start().IsConfirmed)
	}
}
