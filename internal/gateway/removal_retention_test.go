package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRemovalOfAbsentMemberRevokesOnlyWhileItsLeaveIsInTheLog(t *testing.T) {
	for delay, isRetained := range map[time.Duration]bool{9 * time.Minute: true, 11 * time.Minute: false} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{})
			c.StartRoom(room, 1)
			join := newLongJoin(t, c, "first", c.Loop.Now().ToStandard())
			socket := sendFirstMessage(c, join)
			checkJoined(t, socket)
			socket.Send(protocol.ClientMessage{Leave: &protocol.Leave{}})
			c.Loop.RunFor(delay)
			// Expired changes are deleted by later writes.
			for range 2 {
				c.NewClient(room).Start()
				c.Loop.RunFor(5 * time.Second)
			}
			if actual := slices.ContainsFunc(c.ReadRoster(room).Changes, func(change protocol.RosterChange) bool { return change.Member.Identity == "ada" }); actual != isRetained {
				t.Fatalf("the log has the leave: %t, expected %t", actual, isRetained)
			}
			if code := callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.RemoveMember(room, "ada", controltest.MapPending(done)) }); code != protocol.ErrorNotFound {
				t.Fatalf("code is %q, expected %s", code, protocol.ErrorNotFound)
			}
			if join.Join.RequestID = "again"; isRetained {
				checkJoinIsRevoked(t, c, join)
			} else {
				checkJoined(t, sendFirstMessage(c, join))
			}
		})
	}
}
