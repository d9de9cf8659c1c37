package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestTokenIsCheckedAgainstCorrectedClock(t *testing.T) {
	const correction = 6 * time.Minute
	for name, test := range map[string]struct {
		startSkew, tokenAge time.Duration
		isExpired           bool
	}{
		"slow clock, expired token": {-correction, 5 * time.Minute, true},
		"fast clock, valid token":   {correction, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{GatewayCount: 1})
			member := c.NewClient(room)
			member.Join.Token = c.SignToken(member.Claims)
			c.Gateways[0].StepClock(test.startSkew)
			c.Gateways[0].Restart()
			c.Loop.RunFor(time.Second + test.tokenAge)
			c.Gateways[0].StepClock(-test.startSkew)
			socket := c.Dial(c.Gateways[0])
			socket.Send(protocol.ClientMessage{Join: &member.Join})
			c.Loop.RunFor(time.Second)
			if test.isExpired {
				checkError(t, socket, protocol.ErrorTokenExpired, "expired", true)
			} else if socket.Received[0].Joined == nil {
				t.Fatalf("received %+v, expected joined", socket.Received[0].Error)
			}
		})
	}
}
