// Package controltest runs the simulator's servers against scripted clients. Media is reduced to which node each
// client's path leads to, so a test of a large cluster takes a moment.
package controltest

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/room"
	"github.com/curvato/steadycall/internal/testbed/sim/servers"
	"github.com/curvato/steadycall/protocol"
)

// Options describe a Cluster. Zero counts mean 3 nodes, 2 gateways, 1 zone and 1 worker.
type Options struct {
	NodeCount, GatewayCount, ZoneCount, WorkerCount int
	MaxParticipants, MaxConnections, SectionSize    int
	EgressLimit                                     bwe.Bitrate
	ZoneRoundTrip                                   time.Duration
	Seed                                            uint64
	// NodeName names every node; if it is empty, each node's address is its name.
	NodeName string
	// HasWebhooks fills Cluster.Events.
	HasWebhooks bool
}

// Cluster is a set of processes, their store and their clients.
type Cluster struct {
	*servers.Cluster
	Nodes    []*Process
	Gateways []*Process
	// Events holds the webhooks that arrived while IsWebhookReceiverDown was false.
	Events                []protocol.RoomEvent
	IsWebhookReceiverDown bool

	t         testing.TB
	options   Options
	processes map[string]*Process
	// clientsByUsername finds the client that has answered an offer with the node's ICE username.
	clientsByUsername map[string]*Client
	clientCount       int
}

// New starts a Cluster and runs it until its processes know each other.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster, err := servers.New(servers.Config{
		Loop: eventloop.New(
			eventloop.Time(1_800_000_000 * time.Second),
		),
		Random: rand.New(rand.NewPCG(options.Seed, 1)),
		Logger: slog.New(
			slog.DiscardHandler,
		),
		ZoneCount:     max(1, options.ZoneCount),
		ZoneRoundTrip: options.ZoneRoundTrip,
		Costs:         servers.SmallVMCosts,
	})
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{
		Cluster:           cluster,
		t:                 t,
		options:           options,
		processes:         map[string]*Process{},
		clientsByUsername: map[string]*Client{},
	}
	const window = 10 * time.Millisecond
	c.Loop.RunEvery(window, func() { c.EndWindow(window) })
	for range cmp.Or(options.NodeCount, 3) {
		c.AddNode()
	}
	for index := range cmp.Or(options.GatewayCount, 2) {
		c.Gateways = append(c.Gateways, &Process{Process: c.AddGateway(c.configureGateway)})
		c.Gateways[index].Restart()
	}
	c.Loop.RunFor(time.Second)
	return c
}

// AddNode starts one more forwarding node.
func (c *Cluster) AddNode() *Process {
	index, node := len(c.Nodes), &Process{}
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 10000)
	node.Process = c.Cluster.AddNode(address, func(instance *servers.Instance, config *control.Config) {
		node.Workers = newWorkers(c, node, max(1, c.options.WorkerCount))
		config.Workers, config.Fingerprint, config.Name = node.Workers, fingerprint, cmp.Or(
			c.options.NodeName,
			node.Address,
		)
		config.MaxParticipants, config.EgressLimit = c.options.MaxParticipants, c.options.EgressLimit
		config.SectionSize = c.options.SectionSize
		config.Webhooks = c.newWebhooks(instance)
	})
	c.Nodes, c.processes[node.Address] = append(c.Nodes, node), node
	node.Restart()
	return node
}

func (c *Cluster) newWebhooks(instance *servers.Instance) *room.Webhooks {
	if !c.options.HasWebhooks {
		return nil
	}
	postEvent := func(event protocol.RoomEvent, done func(bool, error)) {
		err := errors.New("the receiver is down")
		if !c.IsWebhookReceiverDown {
			c.Events, err = append(c.Events, event), nil
		}
		instance.Loop.RunAfter(clientLatency, func() { done(true, err) })
	}
	return &room.Webhooks{PostEvent: postEvent, Logger: slog.New(slog.DiscardHandler)}
}

func (c *Cluster) configureGateway(config *gateway.Config) {
	config.MaxConnections = c.options.MaxConnections
}

// EnableCPUModel gives the forwarding nodes small virtual machines with coreCount cores on average, from now on.
func (c *Cluster) EnableCPUModel(coreCount float64) {
	// speedSpread is how far the machines' speeds differ from the mean, in either direction.
	const speedSpread = 0.25
	for _, node := range c.Nodes {
		node.CoreCount = coreCount * (1 + speedSpread*(2*c.Random.Float64()-1))
	}
}

// WaitUntil runs the cluster until condition holds, and returns how long that
// took. It fails the test after timeout.
func (c *Cluster) WaitUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.Loop.Now()
	for !condition() {
		if c.Loop.Now().Sub(start) >= timeout {
			c.t.Fatalf("not within %s: %s", timeout, description)
		}
		c.Loop.RunFor(10 * time.Millisecond)
	}
	return c.Loop.Now().Sub(start)
}

// ListOwners returns the running nodes that believe they own room.
func (c *Cluster) ListOwners(room string) (owners []*Process) {
	for _, node := range c.Nodes {
		if _, isOwner := node.FindRoom(room); isOwner {
			owners = append(owners, node)
		}
	}
	return owners
}

// ListSections returns the status of each section of room that a running node owns.
func (c *Cluster) ListSections(room string) (sections []control.RoomStatus) {
	for _, node := range c.Nodes {
		for _, status := range node.getStatus().OwnedRooms {
			if status.Name == room {
				sections = append(sections, status)
			}
		}
	}
	return sections
}

// GetRoles returns the only owner of room, and its standby or nil.
func (c *Cluster) GetRoles(room string) (owner, standby *Process) {
	c.t.Helper()
	owners := c.ListOwners(room)
	if len(owners) != 1 {
		c.t.Fatalf("room %q has %d owners, expected 1", room, len(owners))
	}
	status, _ := owners[0].FindRoom(room)
	return owners[0], c.processes[status.StandbyAddress]
}

// ListStandbys returns the running nodes that hold a replica of room, first rank first.
func (c *Cluster) ListStandbys(room string) []*Process {
	byEpoch := map[profile.Epoch]*Process{}
	for _, node := range c.Nodes {
		if status, isFound := node.FindStandbyRoom(room); isFound {
			byEpoch[status.Epoch] = node
		}
	}
	var standbys []*Process
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		standbys = append(standbys, byEpoch[epoch])
	}
	return standbys
}

// WaitUntilProtected waits until room has one owner, and memberCount members that are all protected.
func (c *Cluster) WaitUntilProtected(timeout time.Duration, room string, memberCount int) {
	c.t.Helper()
	c.WaitUntil(timeout, fmt.Sprintf("room %q has one owner and %d protected members", room, memberCount), func() bool {
		participantCount, protectedCount := 0, 0
		for _, status := range c.ListSections(room) {
			participantCount += status.ParticipantCount
			protectedCount += status.ProtectedCount
		}
		return len(c.ListOwners(room)) == 1 && participantCount == memberCount && protectedCount == memberCount
	})
}

// CountTakeovers returns the unplanned takeovers by the running nodes.
func (c *Cluster) CountTakeovers() (count uint64) {
	for _, node := range c.Nodes {
		if node.Instance != nil {
			count += node.Node.GetStatus().TakeoverCount
		}
	}
	return count
}

// ReadRoster returns the committed roster of room.
func (c *Cluster) ReadRoster(room string) roster.Committed {
	c.t.Helper()
	committed, err := roster.ParseCommitted(c.Database.Apply(roster.NewReadTransaction(room)))
	if err != nil {
		c.t.Fatal(err)
	}
	return committed
}

// CheckRosters fails the test unless each client has the committed roster of its room.
func (c *Cluster) CheckRosters(clients ...*Client) {
	c.t.Helper()
	rosters := map[string]roster.Committed{}
	for _, client := range clients {
		committed, isRead := rosters[client.Claims.Room]
		if !isRead {
			committed = c.ReadRoster(client.Claims.Room)
			rosters[client.Claims.Room] = committed
		}
		if client.RosterVersion != committed.Version || !slices.Equal(client.Members, committed.Members) {
			c.t.Fatalf("%s has members %v at version %d, expected %v at version %d",
				client.Claims.Identity, client.Members, client.RosterVersion, committed.Members, committed.Version)
		}
	}
}
