package gateway_test

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

const (
	hintedNodeCapacity = 100
	largeSizeHint      = 60
)

func newHintedJoin(c *controltest.Cluster, roomName string) protocol.ClientMessage {
	join := newJoin(c, "bob", "hinted")
	join.Join.Token = c.SignToken(protocol.AccessClaims{Room: roomName, Identity: "bob", SizeHint: largeSizeHint})
	return join
}

// createReleasedRoom leaves room in the store, with the leave of "ada" in its log and without an owner.
func createReleasedRoom(t *testing.T, c *controltest.Cluster) {
	t.Helper()
	socket := sendFirstMessage(c, newJoin(c, "ada", "first"))
	checkJoined(t, socket)
	socket.Send(protocol.ClientMessage{Leave: &protocol.Leave{}})
	c.WaitUntil(10*time.Second, "the room is released", func() bool { return len(c.ListOwners(room)) == 0 })
	c.Loop.RunFor(time.Second)
}

// claimingRequests make a node claim the released room without adding a member.
var claimingRequests = map[string]func(t *testing.T, c *controltest.Cluster){
	"refused retry": func(t *testing.T, c *controltest.Cluster) {
		expiredJoin := newLongJoin(t, c, "retry", c.Loop.Now().ToStandard().Add(-24*time.Hour-5*time.Minute))
		expiredJoin.Join.Attempt = 2
		sendFirstMessage(c, expiredJoin)
	},
	"removal": func(_ *testing.T, c *controltest.Cluster) {
		callAdmin(c, func(g *gateway.Gateway, done doneFunc) { g.RemoveMember(room, "ada", controltest.MapPending(done)) })
	},
}

func checkHintIsReserved(t *testing.T, c *controltest.Cluster) {
	t.Helper()
	checkJoined(t, sendFirstMessage(c, newHintedJoin(c, room)))
	if actual := c.ListOwners(room)[0].Node.GetStatus().Load.ReservedCount; actual != largeSizeHint {
		t.Fatalf("the owner's ReservedCount is %d, expected %d", actual, largeSizeHint)
	}
}

func TestSizeHintAppliesToRoomClaimedWithoutJoin(t *testing.T) {
	for name, claimRoom := range claimingRequests {
		startCluster := func(t *testing.T, isOccupied bool) *controltest.Cluster {
			c := controltest.New(t, controltest.Options{NodeCount: 1, MaxParticipants: hintedNodeCapacity})
			createReleasedRoom(t, c)
			if isOccupied {
				checkJoined(t, sendFirstMessage(c, newHintedJoin(c, "other")))
			}
			if claimRoom(t, c); len(c.ListOwners(room)) != 1 {
				t.Fatal("the request did not claim the room")
			}
			return c
		}
		t.Run(name+"/owner has capacity", func(t *testing.T) { checkHintIsReserved(t, startCluster(t, false)) })
		t.Run(name+"/another node has capacity", func(t *testing.T) {
			c := startCluster(t, true)
			for range 3 {
				c.AddNode()
			}
			c.Loop.RunFor(2 * time.Second)
			checkHintIsReserved(t, c)
		})
		t.Run(name+"/no node has capacity", func(t *testing.T) {
			c := startCluster(t, true)
			socket := sendFirstMessage(c, newHintedJoin(c, room))
			c.Loop.RunFor(50 * time.Millisecond)
			checkError(t, socket, protocol.ErrorNoCapacity, "participant limit", true)
		})
	}
}
