package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/controltest"
)

func TestRoomLeavesNodeWhoseMediaPortIsFirewalled(t *testing.T) {
	c := controltest.New(t, controltest.Options{})
	startMember(c, room, 0)
	c.Loop.RunFor(time.Second)
	owner, _ := c.GetRoles(room)
	owner.IsMediaBlocked = true
	clients := []*client{c.NewClient(room).Start(), c.NewClient(room).Start(), c.NewClient(room).Start()}
	waitForMedia(t, c, time.Minute, clients, owner)
}
