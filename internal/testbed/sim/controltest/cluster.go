// Package controltest runs gateways and node control planes against scripted
// clients, in virtual time on one goroutine. Media is reduced to which node each
// client's path leads to, so a test of a large cluster takes a moment.
package controltest

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/store/memstore"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/outbox"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/protocol"
)

// Options describe a Cluster. Zero counts mean 3 nodes, 2 gateways, 1 zone and 1 worker.
type Options struct {
	NodeCount, GatewayCount, ZoneCount, WorkerCount int
	MaxParticipants, MaxConnections                 int
	EgressLimit                                     bwe.Bitrate
	Seed                                            uint64
	// NodeName names every node; if it is empty, each node's address is its name.
	NodeName  string
	DataRates datalog.Rates
	// SectionSize is that of control.Config.
	SectionSize int
	// Regions get the nodes and the gateways in turn. RegionRoundTrips, in either order of a pair, delay their messages.
	Regions          []string
	RegionRoundTrips map[[2]string]time.Duration
}

// Cluster is a set of processes, their store and their clients.
type Cluster struct {
	// DataKey is that of the nodes that start from now on.
	DataKey datakey.Key
	// Loop is the world's clock; each process has its own, which stops while it is paused.
	Loop     *eventloop.Loop
	Nodes    []*Process
	Gateways []*Process
	Database *memstore.Database
	Keyring  *protocol.Keyring
	// IsStoreDown makes every transaction time out without effect. With
	// AreStoreRepliesLost they take effect and time out.
	IsStoreDown, AreStoreRepliesLost bool
	// ExpectsData is the setting store.expects_data, from each process's next start.
	ExpectsData bool
	// StoreReplyJitter is the longest random delay between a transaction and its reply.
	StoreReplyJitter time.Duration
	// WriteCount counts the transactions that changed the store.
	WriteCount int
	// Events holds the webhook events that the receiver has accepted, repetitions included.
	Events []outbox.Event
	// WebhookDelay is how long the webhook receiver takes to answer.
	WebhookDelay time.Duration
	// GetWebhookFailure, if it is set, returns the receiver's answer to event. A nil err accepts it.
	GetWebhookFailure func(event outbox.Event) (isRetryable bool, err error)
	// GetExtraDelay, if it is set, returns the constant delay that is added to the path from source to target.
	GetExtraDelay func(source, target *Process) time.Duration
	// NodeLinkRate, unless it is 0, limits each direction between two nodes. It must not return to 0.
	NodeLinkRate bwe.Bitrate
	// GatewayLinkRate is the same between a node and a gateway.
	GatewayLinkRate bwe.Bitrate
	// GetStoreDelay, if it is set, returns the wait of a transaction in the store. One that times out still takes effect.
	GetStoreDelay func(source *Process, transaction store.Transaction) time.Duration
	// ObserveEnvelope, if it is set, sees each envelope when it is sent.
	ObserveEnvelope func(source, target *Process, envelope *wire.Envelope)
	// ObserveCallback, if it is set, gets the real time that each input of a process, or its due timers, have taken.
	ObserveCallback func(p *Process, elapsed time.Duration)
	// ObserveTransaction, if it is set, sees each transaction when the store applies it.
	ObserveTransaction func(source *Process, transaction store.Transaction)

	t         testing.TB
	options   Options
	random    *rand.Rand
	processes map[string]*Process
	paths     map[[2]*Process]*path
	// clientsByUsername finds the client that has answered an offer with the node's ICE username.
	clientsByUsername   map[string]*Client
	nodesByRelayAddress map[netip.AddrPort]*Process
	clientCount         int
	hasCPUModel         bool
}

// New starts a Cluster and runs it until its processes know each other.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	keyring, err := protocol.NewKeyring(protocol.Key{ID: "test", Secret: make([]byte, protocol.MinSecretBytes)})
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{
		Loop: eventloop.New(eventloop.Time(1_800_000_000 * time.Second)), Database: memstore.New(), Keyring: keyring,
		t: t, options: options, random: rand.New(rand.NewPCG(options.Seed, 1)),
		processes: map[string]*Process{}, paths: map[[2]*Process]*path{}, clientsByUsername: map[string]*Client{},
		nodesByRelayAddress: map[netip.AddrPort]*Process{},
	}
	if len(options.Regions) > 0 {
		c.GetExtraDelay = c.getRegionDelay
	}
	for range cmp.Or(options.NodeCount, 3) {
		c.AddNode()
	}
	for index := range cmp.Or(options.GatewayCount, 2) {
		c.Gateways = append(c.Gateways, c.addProcess(fmt.Sprintf("gateway-%d", index), func(i *instance) {
			i.process.Region, _ = c.locateProcess(index)
			c.startGateway(i)
		}))
	}
	c.Loop.RunFor(time.Second)
	return c
}

// AddNode starts one more forwarding node.
func (c *Cluster) AddNode() *Process {
	index := len(c.Nodes)
	region, zone := c.locateProcess(index)
	address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}), 10000)
	node := c.addProcess(fmt.Sprintf("sfu-%d", index), func(i *instance) {
		p := i.process
		p.Region, p.Zone, p.Workers = region, zone, newWorkers(i, max(1, c.options.WorkerCount))
		postRoomEvent := i.postRoomEvent
		if p.HasNoWebhooks {
			postRoomEvent = nil
		}
		p.Node = control.New(control.Config{
			Loop: i.loop, Network: i, Store: i, Workers: p.Workers, Random: c.forkRandom(), Logger: slog.New(slog.DiscardHandler),
			Name: cmp.Or(c.options.NodeName, p.Address), Address: p.Address, Zone: zone, Region: region, Fingerprint: fingerprint,
			Candidates:      []mediaplane.Candidate{{Address: address, Protocol: ice.ProtocolUDP}},
			MaxParticipants: c.options.MaxParticipants, EgressLimit: c.options.EgressLimit,
			PostRoomEvent: postRoomEvent, ExpectsData: c.ExpectsData, DataRates: c.options.DataRates, DataKey: c.DataKey,
			SectionSize: c.options.SectionSize, RelayAddress: address,
		})
		i.handler = p.Node
	})
	c.Nodes, c.nodesByRelayAddress[address] = append(c.Nodes, node), node
	return node
}

func (c *Cluster) startGateway(i *instance) {
	i.process.Gateway = gateway.New(gateway.Config{
		Loop: i.loop, Network: i, Store: i, Random: c.forkRandom(), Logger: slog.New(slog.DiscardHandler), Keyring: c.Keyring,
		MaxConnections: cmp.Or(c.options.MaxConnections, gateway.DefaultMaxConnections), ExpectsData: c.ExpectsData,
		Region: i.process.Region,
	})
	i.handler = i.process.Gateway
}

func (c *Cluster) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(c.random.Uint64(), 0)) }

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
		owners := c.ListOwners(room)
		if len(owners) != 1 {
			return false
		}
		status, _ := owners[0].FindRoom(room)
		return status.ParticipantCount == memberCount && status.ProtectedCount == memberCount
	})
}

// CountTakeovers returns the unplanned takeovers by the running nodes.
func (c *Cluster) CountTakeovers() (count uint64) {
	for _, node := range c.Nodes {
		if node.instance != nil {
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

// CheckRosters fails the test unless each client has the committed roster of its room, apart from the waiting guests that it may not see.
func (c *Cluster) CheckRosters(clients ...*Client) {
	c.t.Helper()
	rosters := map[string]roster.Committed{}
	for _, client := range clients {
		committed, isRead := rosters[client.Claims.Room]
		if !isRead {
			committed = c.ReadRoster(client.Claims.Room)
			rosters[client.Claims.Room] = committed
		}
		committed.Members = client.ListVisible(committed.Members)
		hiddenCount := 0
		for _, change := range slices.Backward(committed.Changes) {
			if change.Version <= client.RosterVersion || client.canSee(change.Member) || change.Room.Version != 0 {
				break
			}
			hiddenCount++
		}
		if client.RosterVersion+uint64(hiddenCount) != committed.Version || !slices.Equal(client.Members, committed.Members) {
			c.t.Fatalf("%s has members %v at version %d, expected %v at version %d",
				client.Claims.Identity, client.Members, client.RosterVersion, committed.Members, committed.Version)
		}
	}
}

// ListVisible returns members without the waiting guests that the client may not see.
func (c *Client) ListVisible(members []protocol.Member) []protocol.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member protocol.Member) bool { return !c.canSee(member) })
}

func (c *Client) canSee(member protocol.Member) bool {
	return !member.IsWaiting || c.Rights.IsHost || member.ID == c.MemberID
}

// GetWallTime returns the virtual time, without any process's skew.
func (c *Cluster) GetWallTime() time.Time { return c.Loop.Now().ToStandard() }
