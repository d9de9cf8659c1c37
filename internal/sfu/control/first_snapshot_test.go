package control_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestFirstSnapshotOnASlowLinkKeepsTheOwnerUp(t *testing.T) {
	t.Parallel()
	const memberCount = 1000
	c := controltest.New(t, controltest.Options{MaxParticipants: 4 * memberCount})
	// Each node gets some of these rooms.
	slowGateway := c.Gateways[1]
	var sockets []*controltest.Socket
	for index := range 20 {
		member := c.NewClient(fmt.Sprint("call-", index))
		member.Join.Token = c.SignToken(member.Claims)
		sockets = append(sockets, c.Dial(slowGateway))
		sockets[index].Send(protocol.ClientMessage{Join: &member.Join})
	}
	for index := range memberCount {
		member := c.NewClient(room)
		// The names do not compress well.
		member.Claims.Name = fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, index)))
		member.OnlyGateway, member.Join.IsSignallingOnly, member.IgnoresRoster = c.Gateways[0], true, true
		member.Start()
	}
	c.WaitUntil(20*time.Second, "every member has joined", func() bool { return len(c.ReadRoster(room).Members) == memberCount })
	c.GatewayLinkRate = 500 * bwe.Kbps
	newcomer := c.NewClient(room)
	newcomer.OnlyGateway = slowGateway
	newcomer.Start()
	for range 30 {
		for _, socket := range sockets {
			socket.Send(protocol.ClientMessage{Ping: &protocol.Ping{}})
			if socket.LatestHeartbeat.IsOwnerDown {
				t.Fatal("a client of another room was told that its running owner is down")
			}
		}
		c.Loop.RunFor(100 * time.Millisecond)
	}
	c.WaitUntil(5*time.Second, "the newcomer has the roster", func() bool { return len(newcomer.Members) == memberCount+1 })
}
