package spread_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

type (
	cluster = controltest.Cluster
	process = controltest.Process
	client  = controltest.Client
)

const (
	room = "meeting"
	// The fixture's room has sectionCount sections of sectionSize members. Client i is in section i / sectionSize.
	sectionSize, sectionCount = 2, 3
)

func getSectionName(index int) string { return schema.FormatSectionName(room, index) }

func startRoom(t *testing.T, options controltest.Options) (*cluster, []*client) {
	t.Helper()
	options.SectionSize, options.NodeCount = sectionSize, max(options.NodeCount, 6)
	c := controltest.New(t, options)
	c.Loop.RunFor(time.Second)
	var clients []*client
	for index := range sectionSize * sectionCount {
		added := c.NewClient(room)
		added.Join.Publishing.Microphone = true
		clients = append(clients, added.Start())
		c.WaitUntilProtected(3*time.Second, getSectionName(index/sectionSize), index%sectionSize+1)
	}
	c.Loop.RunFor(time.Second)
	return c, clients
}

func getOwner(c *cluster, index int) *process {
	owner, _ := c.GetRoles(getSectionName(index))
	return owner
}

func waitForMedia(c *cluster, timeout time.Duration, clients []*client, failed ...*process) {
	c.WaitUntil(timeout, "every client has media", func() bool {
		return !slices.ContainsFunc(clients, func(client *client) bool {
			return client.GetMediaNode() == nil || slices.Contains(failed, client.GetMediaNode())
		})
	})
}

func checkNoRejoin(t *testing.T, clients []*client) {
	t.Helper()
	for _, client := range clients {
		if client.SessionCount != 1 || client.HasLeft {
			t.Fatalf("%s had %d sessions (left: %t), expected 1", client.Claims.Identity, client.SessionCount, client.HasLeft)
		}
	}
}

// checkRoomWorks has the last client, which is in a further section, change the roster and send a message.
func checkRoomWorks(t *testing.T, c *cluster, clients []*client) {
	t.Helper()
	version, sender := c.ReadRoster(room).Version, clients[len(clients)-1]
	dataCounts := map[*client]int{}
	for _, client := range clients {
		dataCounts[client] = len(client.Data)
	}
	sender.Publish(protocol.Publishing{Screen: true, Camera: version%2 == 0})
	sender.SendData("hello")
	c.WaitUntil(10*time.Second, "every client has the update and the message", func() bool {
		return !slices.ContainsFunc(clients, func(client *client) bool {
			return client.RosterVersion <= version || len(client.Data) == dataCounts[client]
		})
	})
	c.Loop.RunFor(200 * time.Millisecond)
	c.CheckRosters(clients...)
	if sources := sender.GetMediaNode().Workers.GetForwardedSources(sender); !sources.Screen {
		t.Fatalf("the sender's node forwards %+v, expected its screen", sources)
	}
}

var operations = map[string]func(*gateway.Gateway, string, gateway.RestrictionCallback){
	"mute": func(g *gateway.Gateway, identity string, done gateway.RestrictionCallback) {
		g.MuteMember(room, identity, protocol.Publishing{Microphone: true}, done)
	},
	"remove": func(g *gateway.Gateway, identity string, done gateway.RestrictionCallback) {
		g.RemoveMember(room, identity, done)
	},
	"end": func(g *gateway.Gateway, _ string, done gateway.RestrictionCallback) { g.EndRoom(room, done) },
}

// runOperation returns at the instant of the answer.
func runOperation(c *cluster, name string, member *client) (result wire.Enforcement, err *protocol.Error) {
	isDone := false
	c.Gateways[1].Run(func() {
		operations[name](c.Gateways[1].Gateway, member.Claims.Identity, func(answer wire.Enforcement, refusal *protocol.Error) {
			isDone, result, err = true, answer, refusal
		})
	})
	c.WaitUntil(15*time.Second, "the operation is answered", func() bool { return isDone })
	return result, err
}

// findServingNode returns a node, paused or not, that could forward the microphone of member, or nil.
func findServingNode(c *cluster, operation string, member *client, killed ...*process) *process {
	for _, node := range c.Nodes {
		if !slices.Contains(killed, node) && node.Workers.HasSession(member) &&
			(operation != "mute" || node.Workers.GetForwardedSources(member).Microphone) {
			return node
		}
	}
	return nil
}
