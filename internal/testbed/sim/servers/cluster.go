// Package servers simulates the control plane of a cluster in virtual time, on one goroutine. It runs the production
// gateways and node control loops on models of their machines, their network and the store. Its users supply the
// media workers and the clients.
package servers

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/protocol"
)

// Config configures a Cluster.
type Config struct {
	// Loop orders every event, on the true clock. Each process has its own loop and clock.
	Loop   *eventloop.Loop
	Random *rand.Rand
	Logger *slog.Logger
	// Process i of each role is in zone i % ZoneCount.
	ZoneCount     int
	ZoneRoundTrip time.Duration
	// Costs apply to the nodes whose CoreCount is set.
	Costs CPUCosts
}

// Cluster is a set of processes and their store.
type Cluster struct {
	Config
	*Store
	Keyring *protocol.Keyring
	// Processes lists the store's members first.
	Processes []*Process

	processesByAddress map[string]*Process
	countsByRole       map[string]int
}

// New returns a Cluster that has only its store.
func New(config Config) (*Cluster, error) {
	keyring, err := protocol.NewKeyring(protocol.Key{ID: "sim", Secret: make([]byte, protocol.MinSecretBytes)})
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		Config: config, Keyring: keyring, processesByAddress: map[string]*Process{}, countsByRole: map[string]int{},
	}
	c.Store = newStore(c)
	return c, nil
}

// AddNode adds a forwarding node that is down. At each start, configure sets at least Workers and Fingerprint.
func (c *Cluster) AddNode(mediaAddress netip.AddrPort, configure func(*Instance, *control.Config)) *Process {
	p := c.addProcess(harness.RoleSFU)
	p.MediaAddress = mediaAddress
	p.start = func(i *Instance) {
		config := control.Config{
			Loop: i.Loop, Network: i, Store: newStoreClient(i), Random: c.ForkRandom(), Logger: p.newLogger(),
			Name: p.Address, Address: p.Address, Zone: p.Zone,
			Candidates: []mediaplane.Candidate{{Address: mediaAddress, Protocol: ice.ProtocolUDP}},
		}
		configure(i, &config)
		i.sessions = newSessionMeter(i, config.Workers)
		config.Workers, p.egressCapacity = i.sessions, config.EgressLimit
		i.Node = control.New(config)
		p.Node, i.handler = i.Node, i.Node
	}
	return p
}

// AddGateway adds a gateway that is down. configure may change its configuration at each start.
func (c *Cluster) AddGateway(configure func(*gateway.Config)) *Process {
	p := c.addProcess(harness.RoleGateway)
	p.start = func(i *Instance) {
		config := gateway.Config{
			Loop: i.Loop, Network: i, Store: newStoreClient(i), Random: c.ForkRandom(), Logger: p.newLogger(),
			Keyring: c.Keyring,
		}
		configure(&config)
		i.Gateway = gateway.New(config)
		p.Gateway, i.handler = i.Gateway, i.Gateway
	}
	return p
}

func (c *Cluster) addProcess(role string) *Process {
	index := c.countsByRole[role]
	c.countsByRole[role]++
	p := &Process{
		Address: fmt.Sprintf("%s-%d", role, index), Zone: fmt.Sprintf("zone-%d", index%c.ZoneCount), Index: index,
		cluster: c, role: role,
	}
	c.Processes, c.processesByAddress[p.Address] = append(c.Processes, p), p
	return p
}

// EndWindow updates the queues of the network interfaces and the speeds of the threads from their use since the
// previous call, which was length ago. Call it at least every 10 ms, while no worker runs.
func (c *Cluster) EndWindow(length time.Duration) {
	for _, p := range c.Processes {
		p.drainQueues(length)
		if p.Instance != nil && p.CoreCount > 0 {
			p.Instance.shareCores(length)
		}
	}
}

// ForkRandom returns a generator that is seeded from the cluster's.
func (c *Cluster) ForkRandom() *rand.Rand {
	return rand.New(rand.NewPCG(c.Random.Uint64(), c.Random.Uint64()))
}

// DrawDuration returns a uniformly distributed duration in [low, high).
func (c *Cluster) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.Random.Int64N(int64(high-low)))
}
