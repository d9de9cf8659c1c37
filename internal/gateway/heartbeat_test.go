package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestHeartbeatFollowsASecondAfterTheReplyToAPing(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	socket := dialMember(t, c)
	waitForHeartbeat := func(timeout time.Duration) {
		count := socket.HeartbeatCount
		c.WaitUntil(timeout, "a heartbeat arrives", func() bool { return socket.HeartbeatCount > count })
	}
	waitForHeartbeat(2 * time.Second)
	c.Loop.RunFor(50 * time.Millisecond)
	socket.Send(protocol.ClientMessage{Ping: &protocol.Ping{}})
	waitForHeartbeat(100 * time.Millisecond)
	waitForHeartbeat(time.Second + 20*time.Millisecond)
}
