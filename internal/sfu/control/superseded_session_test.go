package control_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

func TestRequestsDuringRejoinKeepTheSupersededSession(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{})
	clients := c.StartRoom(room, 2)
	owner, _ := c.GetRoles(room)
	client := clients[0]
	client.AnswerDelay = 3 * time.Second
	client.Send(protocol.ClientMessage{Rejoin: &protocol.Rejoin{SessionID: maxSessionID}})
	tile := protocol.Tile{Track: protocol.Track{MemberID: clients[1].MemberID, Source: protocol.SourceCamera}, Height: 360}
	muted := protocol.Publishing{Camera: true}
	for _, request := range []protocol.ClientMessage{
		{Subscribe: &protocol.Subscription{Tiles: []protocol.Tile{tile}}},
		{Update: &protocol.Update{Sequence: 1, Publishing: muted}},
	} {
		client.Send(request)
		c.Loop.RunFor(time.Second)
		waitForMedia(t, c, 0, clients)
	}
	if actual := owner.Workers.GetForwardedSources(client); actual != muted {
		t.Fatalf("sources of the superseded session: expected %+v, actual %+v", muted, actual)
	}
	c.Loop.RunFor(2 * time.Second)
	waitForMedia(t, c, 0, clients)
	checkSessionCount(t, clients[:1], 2)
}
