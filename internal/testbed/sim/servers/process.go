package servers

import (
	"log/slog"
	"net/netip"
	"time"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// Process is one server and its machine, across restarts.
type Process struct {
	// Address is also the name of the process.
	Address, Zone string
	// Index counts the processes of one role.
	Index        int
	MediaAddress netip.AddrPort
	// Instance is nil while the process is down, and for a store member.
	Instance *Instance
	// Node and Gateway are those of the latest instance, even if that has ended.
	Node    *control.Node
	Gateway *gateway.Gateway
	// CoreCount is the CPU of a node's machine, or 0 if it has always been unlimited.
	CoreCount float64
	// ExitTimes lists when each instance has ended.
	ExitTimes []eventloop.Time
	Traffic

	cluster  *Cluster
	role     string
	start    func(*Instance)
	isPaused bool
	// clockError is how far the machine's wall clock is ahead of the true time.
	clockError time.Duration
	// fault is the action that ApplyFault has put in force, or empty.
	fault scenario.Action

	isolation    scenario.Isolation
	blockedPeers []*Process
	// The zero values of these three impair nothing.
	lossShare                 float64
	rateLimit, egressCapacity bwe.Bitrate
	egress, ingress           interfaceQueue
}

// Restart starts a new instance, and kills the running one first.
func (p *Process) Restart() {
	p.Kill()
	p.Instance, p.isPaused = newInstance(p), false
	p.Instance.Post(func() { p.start(p.Instance) })
}

// Kill ends the process. The kernel closes its connections.
func (p *Process) Kill() {
	i := p.Instance
	p.crash()
	for i != nil && len(i.sockets) > 0 {
		i.sockets[0].Close()
	}
}

// crash ends the process silently.
func (p *Process) crash() {
	if p.Instance != nil {
		p.Instance, p.ExitTimes = nil, append(p.ExitTimes, p.cluster.Loop.Now())
		p.cluster.Logger.Info("process stopped", "process", p.Address)
	}
}

// SetPaused stops or continues the process. Its input waits meanwhile.
func (p *Process) SetPaused(isPaused bool) {
	if p.isPaused && !isPaused && p.Instance != nil {
		p.Instance.resume()
	}
	p.isPaused = isPaused
}

// Run calls callback on the control loop, unless the process is down.
func (p *Process) Run(callback func()) { p.Instance.Post(callback) }

// SetClockError steps the machine's wall clock, so that it is clockError ahead of the true time.
func (p *Process) SetClockError(clockError time.Duration) {
	p.clockError = clockError
	if i := p.Instance; i != nil {
		i.Loop.SetWallOffset(clockError - i.ClockOffset)
	}
}

func (p *Process) newLogger() *slog.Logger { return p.cluster.Logger.With("process", p.Address) }
