package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
)

// A client ignores the inherited offer if the previous owner has sent it a later generation, which was not replicated.
func TestClientThatIgnoresInheritedOfferIsProtectedAgain(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{NodeCount: 5})
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	clients[0].AnswerDelay = time.Hour
	c.ListStandbys(room)[1].Kill()
	c.Loop.RunFor(time.Second)
	owner.Kill()
	c.Loop.RunFor(time.Second)
	clients[0].AnswerDelay = 0
	c.Loop.RunFor(5 * time.Second)
	c.WaitUntilProtected(0, room, 2)
	checkSessionCount(t, clients, 1)
}
