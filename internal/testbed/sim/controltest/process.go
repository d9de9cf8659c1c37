package controltest

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/control"
)

const (
	networkLatency = 500 * time.Microsecond
	storeLatency   = 2 * time.Millisecond
	storeTimeout   = 500 * time.Millisecond
)

// Process is a gateway or a node, across restarts.
type Process struct {
	Address, Zone, Region string
	// Node and Workers are set for a node, and Gateway for a gateway.
	Node    *control.Node
	Workers *Workers
	Gateway *gateway.Gateway
	// SentCount counts the envelopes that the process has sent.
	SentCount int
	// ConnectionCount counts the connections that the process has dialled or accepted.
	ConnectionCount int
	// CoreCount is the CPU of a node's machine, or 0 if it is unlimited. See Cluster.EnableCPUModel.
	CoreCount float64
	// IsMediaBlocked cuts a node off from its clients, and IsEgressBlocked only what it sends them.
	IsMediaBlocked, IsEgressBlocked bool
	// IsRelayBlocked drops the datagrams that other nodes send to a node.
	IsRelayBlocked bool
	// RelayBlockedSources are the nodes whose datagrams to this one are dropped.
	RelayBlockedSources []*Process
	// MediaLoss is the share of packets that are lost between a node and each client.
	MediaLoss float64
	// BlockedClients do not reach the node.
	BlockedClients []*Client
	// IsStoreBlocked makes the process's transactions time out without effect, and stops its watches.
	IsStoreBlocked bool
	// HasNoWebhooks applies from a node's next start. It then records no webhook progress.
	HasNoWebhooks bool
	// RefusedPeers are the processes whose connections to and from this one fail at once, as through a firewall that rejects them.
	RefusedPeers []*Process

	cluster *Cluster
	start   func(*instance)
	// instance is nil while the process is dead.
	instance                            *instance
	isPaused                            bool
	isInboundBlocked, isOutboundBlocked bool
	blockedPeers                        []*Process
	// clockOffset is how far the wall clock of the process's host is ahead of the world's.
	clockOffset time.Duration
}

// instance is one start of a Process.
type instance struct {
	process *Process
	loop    *eventloop.Loop
	handler wire.Handler
	wake    *eventloop.Timer
	// startOffset is the process's clockOffset at this start. As with eventloop.ReadClock, it stays in loop.Now.
	startOffset time.Duration
	// backlog is the rest of a pass that has begun, and inbox the input for the next one.
	backlog, inbox []input
	// peers are the processes to which it has a connection.
	peers       []*Process
	connections map[*instance]*connection

	// output and sliceCost are those of the slice of a pass that is running, and recipients the processes that its output goes to.
	output      []func()
	sliceCost   time.Duration
	recipients  []*Process
	busyEndTime eventloop.Time
	// acceptDebtTime is when the inbound handshakes so far are paid off.
	acceptDebtTime eventloop.Time
	// workerTime is the real time that the model of the workers has taken in the callback that is observed.
	workerTime time.Duration
}

// input is a posted function. An urgent one overtakes a backlog, as with eventloop.Runner.
type input struct {
	callback func()
	isUrgent bool
}

func (c *Cluster) addProcess(address string, start func(*instance)) *Process {
	p := &Process{Address: address, cluster: c, start: start}
	c.processes[address] = p
	p.Restart()
	return p
}

// Restart starts a new instance, and kills the running one first.
func (p *Process) Restart() {
	p.Kill()
	// The offset keeps the processes' timers from firing in step.
	i := &instance{process: p, startOffset: p.clockOffset}
	i.loop = eventloop.New(p.cluster.Loop.Now().Add(i.startOffset - time.Duration(p.cluster.random.Int64N(int64(50*time.Millisecond)))))
	i.connections = map[*instance]*connection{}
	i.wake = p.cluster.Loop.NewTimer(i.runInputs)
	p.instance, p.isPaused = i, false
	p.start(i)
	i.runInputs()
}

// Kill ends the process and closes its connections.
func (p *Process) Kill() {
	if i := p.instance; i != nil {
		i.wake.Stop()
		p.instance = nil
		for _, peer := range i.peers {
			p.cluster.sendDisconnect(p, peer)
		}
	}
}

// SetPaused stops or continues the process. Its input waits meanwhile.
func (p *Process) SetPaused(isPaused bool) {
	p.isPaused = isPaused
	p.Run(func() {})
}

// StepClock moves the wall clock of the process's host by step. After a Restart, the loop's own clock has that skew too.
func (p *Process) StepClock(step time.Duration) {
	p.clockOffset += step
	if i := p.instance; i != nil {
		i.loop.SetWallOffset(p.clockOffset - i.startOffset)
	}
}

// SetIsolation blocks what the process receives from, or sends to, other processes
// and the store. Like TCP, the network delivers blocked messages after it heals.
func (p *Process) SetIsolation(isInboundBlocked, isOutboundBlocked bool) {
	p.isInboundBlocked, p.isOutboundBlocked = isInboundBlocked, isOutboundBlocked
}

// SetBlockedPeers blocks the traffic between the process and peers, in both directions.
func (p *Process) SetBlockedPeers(peers ...*Process) { p.blockedPeers = peers }

// ResetConnection loses the messages in flight between two processes, and tells both.
func (p *Process) ResetConnection(peer *Process) {
	for _, ends := range [][2]*Process{{p, peer}, {peer, p}} {
		p.cluster.getPath(ends[0], ends[1]).queue = nil
		p.cluster.sendDisconnect(ends[0], ends[1])
	}
}

// CloseConnection ends the connection between two processes in an orderly way at both ends, as a proxy can.
func (p *Process) CloseConnection(peer *Process) {
	p.cluster.sendDisconnect(p, peer)
	p.cluster.sendDisconnect(peer, p)
}

// Run calls callback on the process's loop.
func (p *Process) Run(callback func()) { p.instance.post(callback) }

// FindRoom returns the status of a room that the node owns.
func (p *Process) FindRoom(room string) (control.RoomStatus, bool) {
	return findRoomStatus(p.getStatus().OwnedRooms, room)
}

// FindStandbyRoom returns the status of a room of which the node holds a replica.
func (p *Process) FindStandbyRoom(room string) (control.RoomStatus, bool) {
	return findRoomStatus(p.getStatus().StandbyRooms, room)
}

// ListOwnedSections returns the sections of room that the node owns.
func (p *Process) ListOwnedSections(room string) []control.RoomStatus {
	return slices.DeleteFunc(p.getStatus().OwnedRooms, func(status control.RoomStatus) bool { return status.Name != room })
}

func (p *Process) getStatus() control.Status {
	if p.instance == nil || p.isPaused {
		return control.Status{}
	}
	return p.Node.GetStatus()
}

func findRoomStatus(statuses []control.RoomStatus, room string) (control.RoomStatus, bool) {
	for _, status := range statuses {
		if schema.FormatSectionName(status.Name, status.Section) == room {
			return status, true
		}
	}
	return control.RoomStatus{}, false
}

func (i *instance) isAlive() bool { return i != nil && i.process.instance == i }

func (i *instance) post(callback func()) { i.postInput(input{callback: callback}) }

func (i *instance) postInput(added input) {
	if i.isAlive() {
		i.inbox = append(i.inbox, added)
		i.wake.SetNoLaterThan(i.process.cluster.Loop.Now())
	}
}

func (i *instance) runInputs() {
	if i.process.isPaused {
		return
	}
	now := i.process.cluster.Loop.Now()
	if now < i.busyEndTime {
		i.wake.SetAt(i.busyEndTime)
		return
	}
	if len(i.backlog) == 0 {
		i.backlog, i.inbox = i.inbox, nil
		i.loop.SetNow(now.Add(i.startOffset))
	} else {
		inbox := i.inbox
		i.inbox = nil
		i.backlog, inbox = runUrgentInputs(i.backlog), runUrgentInputs(inbox)
		i.inbox = append(inbox, i.inbox...)
	}
	// Each slice also does some ordinary work.
	for urgentCost := i.sliceCost; len(i.backlog) > 0 && i.getDuration(i.sliceCost-urgentCost) < eventloop.SliceDuration; i.backlog = i.backlog[1:] {
		i.runObserved(i.backlog[0].callback)
	}
	if len(i.backlog) == 0 {
		i.runObserved(func() { i.loop.RunDue(i.loop.Now()) })
		if deadline := i.loop.GetDeadline(); deadline != eventloop.Never {
			i.wake.SetNoLaterThan(deadline.Add(-i.startOffset))
		}
	}
	if len(i.backlog)+len(i.inbox) > 0 {
		i.wake.SetNoLaterThan(now)
	}
	i.finishSlice()
}

func (i *instance) runObserved(callback func()) {
	if observe := i.process.cluster.ObserveCallback; observe != nil {
		i.workerTime = 0
		defer func(startTime time.Time) { observe(i.process, time.Since(startTime)-i.workerTime) }(time.Now())
	}
	callback()
}

// runUrgentInputs returns the other inputs.
func runUrgentInputs(inputs []input) []input {
	return slices.DeleteFunc(inputs, func(waiting input) bool {
		if waiting.isUrgent {
			waiting.callback()
		}
		return waiting.isUrgent
	})
}
