package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

type adminOperation func(g *gateway.Gateway, identity string, done func(*protocol.Error))

var adminOperations = map[string]adminOperation{
	"end": func(g *gateway.Gateway, _ string, done func(*protocol.Error)) {
		g.EndRoom(room, controltest.MapPending(done))
	},
	"remove": func(g *gateway.Gateway, identity string, done func(*protocol.Error)) {
		g.RemoveMember(room, identity, controltest.MapPending(done))
	},
	"mute": func(g *gateway.Gateway, identity string, done func(*protocol.Error)) {
		g.MuteMember(room, identity, protocol.Publishing{Microphone: true}, controltest.MapPending(done))
	},
}

// runOperation runs the named operation on member through Gateways[1]. An empty code means success.
func runOperation(c *cluster, name string, member *client) (actual protocol.ErrorCode) {
	isDone := false
	c.Gateways[1].Run(func() {
		adminOperations[name](c.Gateways[1].Gateway, member.Claims.Identity, func(err *protocol.Error) {
			if isDone = true; err != nil {
				actual = err.Code
			}
		})
	})
	c.WaitUntil(10*time.Second, "the operation is answered", func() bool { return isDone })
	return actual
}

func checkOperationCode(t *testing.T, c *cluster, name string, member *client, expected protocol.ErrorCode) {
	t.Helper()
	if actual := runOperation(c, name, member); actual != expected {
		t.Fatalf("the code of %s is %q, expected %q", name, actual, expected)
	}
}

// checkRemovalIsPendingUntilAcknowledged removes a member that reaches the room's owner, and that a dropped holder may serve.
// It must be pending while the client acknowledges nothing, and enforced once it does.
func checkRemovalIsPendingUntilAcknowledged(t *testing.T, c *cluster, member *client) {
	t.Helper()
	member.OmitsApplied = true
	checkOperationCode(t, c, "remove", member, controltest.CodePending)
	socket := c.Dial(c.Gateways[1])
	socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{ResumeToken: member.ResumeToken, Attempt: 1000}})
	c.Loop.RunFor(time.Second)
	socket.Send(protocol.ClientMessage{Applied: &protocol.Applied{HasLeft: true}})
	checkOperationCode(t, c, "remove", member, protocol.ErrorNotFound)
}

// checkEndIsPendingUntilRetirement ends a room whose stopped holders may, for all that the others know, serve several members.
func checkEndIsPendingUntilRetirement(t *testing.T, c *cluster, member *client) {
	t.Helper()
	checkOperationCode(t, c, "end", member, controltest.CodePending)
	checkMemberCount(t, c, 0)
	c.RetireNodes(c.ListStoppedNodes()...)
	checkOperationCode(t, c, "end", member, protocol.ErrorNotFound)
}

func omitAcknowledgements(clients []*client) {
	for _, member := range clients {
		member.OmitsApplied = true
	}
}

func TestEndAndItsRepetitionsArePendingWhileALostStandbyMayServeTheRoom(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount int
		isReset   bool
		delay     time.Duration
	}{{3, false, 0}, {3, false, 2 * time.Second}, {6, false, time.Second}, {3, true, 0}, {6, true, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := controltest.New(t, controltest.Options{NodeCount: test.nodeCount, ZoneCount: 3, GatewayCount: 3})
			clients := c.StartRoom(room, 3)
			moveToGateway(c, clients, c.Gateways[0])
			_, standby := cutOffStandby(c, test.isReset)
			c.Loop.RunFor(test.delay)
			for _, name := range []string{"end", "end", "remove", "mute"} {
				checkOperationCode(t, c, name, clients[0], controltest.CodePending)
				c.Loop.RunFor(10 * time.Second)
			}
			healPartition(c)
			c.Loop.RunFor(10 * time.Second)
			checkOperationCode(t, c, "end", clients[0], protocol.ErrorNotFound)
			if slices.ContainsFunc(clients, standby.Workers.HasSession) {
				t.Fatal("the standby has a session after the partition")
			}
		})
	}
}

func TestRepeatedRemovalIsPendingWhileADroppedHolderServesTheMember(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 3)
	moveToGateway(c, clients, c.Gateways[0])
	cutOffStandby(c, true)
	for range 2 {
		checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
		checkMemberCount(t, c, 2)
	}
	healPartition(c)
	c.Loop.RunFor(10 * time.Second)
	checkOperationCode(t, c, "remove", clients[0], protocol.ErrorNotFound)
}

func TestEndIsConfirmedIfMediaHasOutlastedALostStandbysGrant(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 3)
	cutOffStandby(c, false)
	c.Loop.RunFor(5 * time.Second)
	checkOperationCode(t, c, "end", clients[0], "")
	checkOperationCode(t, c, "end", clients[0], protocol.ErrorNotFound)
}

func TestRemovalWithoutMediaIsConfirmedOnceTheLostNodesHaveReturned(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{9, 30} {
		t.Run(fmt.Sprintf("%d nodes", nodeCount), func(t *testing.T) { checkRemovalAfterLostNodesReturn(t, nodeCount) })
	}
}

func checkRemovalAfterLostNodesReturn(t *testing.T, nodeCount int) {
	c := controltest.New(t, controltest.Options{NodeCount: nodeCount, ZoneCount: 3})
	clients := startMixedRoom(c, 0)
	owner, _ := c.GetRoles(room)
	lostNodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *process) bool { return node.Zone == owner.Zone })
	c.Gateways[0].Kill()
	for _, p := range lostNodes {
		p.SetPaused(true)
	}
	c.Loop.RunFor(6 * time.Second)
	omitAcknowledgements(clients)
	checkOperationCode(t, c, "mute", clients[0], controltest.CodePending)
	for _, p := range lostNodes {
		p.SetPaused(false)
	}
	c.Loop.RunFor(5 * time.Second)
	checkOperationCode(t, c, "remove", clients[0], "")
}

func TestRepeatedEndIsPendingAfterTheOwnerHasDrained(t *testing.T) {
	t.Parallel()
	c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
	clients := c.StartRoom(room, 3)
	moveToGateway(c, clients, c.Gateways[0])
	owner, _ := cutOffStandby(c, true)
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
	owner.Run(func() { owner.Node.Drain(func() {}) })
	c.Loop.RunFor(5 * time.Second)
	checkOperationCode(t, c, "end", clients[0], controltest.CodePending)
}

// killStandbyAndGateway is the crash of a host. It leaves Gateways[1] running.
func killStandbyAndGateway(c *cluster) {
	_, standby := c.GetRoles(room)
	standby.Kill()
	c.Gateways[0].Kill()
}

func TestLostStandbyDoesNotPreventTheRemovalOfLaterMembers(t *testing.T) {
	t.Parallel()
	for _, earlierExit := range []string{"leave before the crash", "leave after the crash", "removal after the crash"} {
		t.Run(earlierExit, func(t *testing.T) {
			c := controltest.New(t, controltest.Options{ZoneCount: 3, GatewayCount: 3})
			clients := startMixedRoom(c, 1)
			moveToGateway(c, clients, c.Gateways[1])
			if earlierExit == "leave before the crash" {
				clients[0].Leave()
				c.Loop.RunFor(2 * time.Second)
			}
			killStandbyAndGateway(c)
			clients[0].IsOffline = earlierExit == "removal after the crash"
			c.Loop.RunFor(time.Second)
			var expectedEndCode protocol.ErrorCode
			switch earlierExit {
			case "leave after the crash":
				clients[0].Leave()
			case "removal after the crash":
				expectedEndCode = controltest.CodePending
				// A second silent member keeps the record, which ends when only one remains.
				clients[1].OmitsApplied = true
				checkOperationCode(t, c, "remove", clients[0], controltest.CodePending)
			}
			newcomer := c.NewClient(room).Start()
			c.Loop.RunFor(10 * time.Second)
			checkOperationCode(t, c, "mute", newcomer, "")
			checkOperationCode(t, c, "remove", newcomer, "")
			checkOperationCode(t, c, "remove", newcomer, protocol.ErrorNotFound)
			checkOperationCode(t, c, "end", newcomer, expectedEndCode)
		})
	}
}
