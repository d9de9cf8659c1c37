package sim

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/datalog"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/testbed/harness"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// process is one server across its restarts. Its name is also its cluster address.
type process struct {
	name, role, zone string
	// index counts the processes of one role.
	index        int
	location     scenario.Location
	mediaAddress netip.AddrPort
	// fault is the action in force, or empty.
	fault scenario.Action
	// partitionSide is empty unless fault is scenario.ActionPartition.
	partitionSide string
	device        networkInterface
	// instance is nil while the process is down, and for store members.
	instance *instance
	// egress is the queue of cluster.node_egress, which only media passes.
	egress  impairment
	traffic traffic
}

// instance is one run of a gateway or forwarding node, from its start to its end.
type instance struct {
	sim     *simulation
	process *process
	loop    *eventloop.Loop
	// wakeTimer is on the scheduler, and follows the loop's deadline.
	wakeTimer *eventloop.Timer
	// backlog holds the input that arrived during a pause.
	backlog []func()
	// limited is nil unless the instance is a node with cluster.node_cores.
	limited *limitedNode

	handler wire.Handler
	gateway *gateway.Gateway
	node    *control.Node
	// routers is indexed by worker.
	routers []*router
	// sockets lists the open TCP connections, to peers and clients, oldest first.
	sockets         []*socket
	peers           map[string]*meshPeer
	disconnectTimes map[string]eventloop.Time
}

func (s *simulation) startServers() {
	cluster := &s.plan.Scenario.Cluster
	s.store = newStoreCluster(s, s.createProcesses(harness.RoleStore, cluster.GetStoreCount(), cluster.LocateInTurn))
	s.nodes = s.createProcesses(harness.RoleSFU, cluster.SFUNodes, cluster.LocateNode)
	s.gateways = s.createProcesses(harness.RoleGateway, cluster.Gateways, cluster.LocateInTurn)
	for _, process := range s.processes[cluster.GetStoreCount():] {
		// Staggered starts keep the processes' periodic timers out of phase.
		s.scheduler.RunAfter(s.drawDuration(0, bootTime/2), func() { s.startInstance(process) })
	}
}

func (s *simulation) createProcesses(role string, count int, locate func(index int) scenario.Location) []*process {
	processes := make([]*process, count)
	for index := range processes {
		processes[index] = &process{
			name: fmt.Sprintf("%s-%d", role, index), role: role, index: index,
			location: locate(index), zone: s.plan.Scenario.Cluster.FormatZone(locate(index), 0),
		}
		if role == harness.RoleSFU {
			processes[index].mediaAddress = encodeAddress(nodeNetwork, index, 0)
		}
		s.processesByName[processes[index].name] = processes[index]
	}
	s.processes = append(s.processes, processes...)
	return processes
}

// startInstance builds the configuration of a gateway or node.
func (s *simulation) startInstance(process *process) {
	i := &instance{
		sim: s, process: process, loop: eventloop.New(s.scheduler.Now()),
		peers: map[string]*meshPeer{}, disconnectTimes: map[string]eventloop.Time{},
	}
	i.wakeTimer = s.scheduler.NewTimer(i.runTimers)
	process.instance = i
	logger := s.logger.With("process", process.name)
	storeClient := &storeClient{cluster: s.store, instance: i, isSearching: true}
	region := s.plan.Scenario.Cluster.GetRegionName(process.location.Region)
	if process.role == harness.RoleGateway {
		i.gateway = gateway.New(gateway.Config{
			Loop: i.loop, Network: i, Store: storeClient, Random: s.forkRandom(), Logger: logger, Keyring: s.keyring,
			MaxConnections: gateway.DefaultMaxConnections, ExpectsData: s.isInstalled(), Region: region,
		})
		i.handler = i.gateway
	} else {
		cluster := s.plan.Scenario.Cluster
		if cluster.NodeCores > 0 {
			i.limited = newLimitedNode(i)
		}
		fingerprint := i.startWorkers()
		i.node = control.New(control.Config{
			Loop: i.loop, Network: i, Store: storeClient, Workers: workerSet{i}, Random: s.forkRandom(), Logger: logger,
			Name: process.name, Address: process.name, Zone: process.zone, Region: region, Fingerprint: fingerprint,
			Candidates:      []mediaplane.Candidate{{Address: process.mediaAddress, Protocol: ice.ProtocolUDP}},
			RelayAddress:    process.mediaAddress,
			MaxParticipants: cluster.NodeMaxParticipants, EgressLimit: cluster.NodeEgress, ExpectsData: s.isInstalled(),
			SectionSize: cluster.SectionSize,
			DataRates:   datalog.Rates{BytesPerSecond: cluster.DataBytesPerSecond},
		})
		i.handler = i.node
	}
	i.wakeTimer.SetNoLaterThan(i.loop.GetDeadline())
}

func (i *instance) isAlive() bool { return i.process.instance == i }

func (i *instance) isPaused() bool { return i.process.fault == scenario.ActionPause }

// handleInput runs handle on the instance's loop: now, after a pause, or never if the instance has ended.
func (i *instance) handleInput(handle func()) {
	switch {
	case !i.isAlive():
	case i.limited != nil:
		i.limited.postInput(controlInput{handle: handle})
	case i.isPaused() || len(i.backlog) > 0:
		i.backlog = append(i.backlog, handle)
	default:
		i.loop.SetNow(i.sim.scheduler.Now())
		handle()
		i.wakeTimer.SetNoLaterThan(max(i.loop.GetDeadline(), i.loop.Now()))
	}
}

// handleMessage is handleInput for a message from the network.
func (i *instance) handleMessage(cost messageCost, handle func()) {
	if i.limited != nil && i.isAlive() {
		i.limited.readMessage(controlInput{cost, handle})
	} else {
		i.handleInput(handle)
	}
}

// sendMessage calls transmit once the instance has paid cost. A nil instance stands for a client.
func (i *instance) sendMessage(cost messageCost, transmit func()) {
	if i != nil && i.limited != nil && i.isAlive() {
		i.limited.sendMessage(cost, transmit)
	} else {
		transmit()
	}
}

func (i *instance) runTimers() {
	if i.limited != nil {
		i.limited.startPass()
	} else if i.isAlive() && !i.isPaused() {
		i.loop.RunDue(i.sim.scheduler.Now())
		i.wakeTimer.SetAt(i.loop.GetDeadline())
	}
}

// resume continues after a pause. As in a real process, the overdue timers
// race with the goroutines that read the sockets.
func (i *instance) resume() {
	const raceInterval = time.Millisecond
	if i.limited != nil {
		i.limited.machine.SetStopped(false)
	}
	i.wakeTimer.SetAfter(i.sim.drawDuration(0, raceInterval))
	i.sim.scheduler.RunAfter(i.sim.drawDuration(0, raceInterval), func() {
		backlog := i.backlog
		i.backlog = nil
		for _, handle := range backlog {
			i.handleInput(handle)
		}
	})
}

// stop ends the instance. The kernel closes its connections unless the machine has crashed.
func (i *instance) stop() {
	if !i.isAlive() {
		return
	}
	i.process.instance = nil
	if i.limited != nil {
		i.limited.machine.SetStopped(true)
	}
	i.sim.logger.Info("process stopped", "process", i.process.name)
	for len(i.sockets) > 0 && i.process.fault != scenario.ActionCrash {
		i.sockets[0].close()
	}
}
