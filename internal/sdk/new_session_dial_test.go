package sdk

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/protocol"
)

func TestOnlyANewSessionLeavesASilentGatewayBeforeItsRejoin(t *testing.T) {
	for name, test := range map[string]struct {
		age                     time.Duration
		isGatewayAnswering      bool
		expectedConnectionCount int
	}{
		"new session":              {age: time.Second, expectedConnectionCount: 2},
		"the gateway answers":      {age: time.Second, isGatewayAnswering: true, expectedConnectionCount: 1},
		"session with its standby": {age: newSessionPeriod, expectedConnectionCount: 1},
	} {
		c := newCall(t)
		c.client.supervisor.sessionStartTime = c.loop.Now().Add(-test.age)
		c.owner.isStopped = true
		for range (probeInterval+newSessionReplyTimeout)/pollInterval + 2 {
			if c.loop.RunFor(pollInterval); test.isGatewayAnswering {
				c.receive(protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}})
			}
		}
		expectEqual(t, name+": connection count", test.expectedConnectionCount, len(c.connections))
	}
}
