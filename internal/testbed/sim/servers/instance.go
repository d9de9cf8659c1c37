package servers

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/curvato/steadycall/internal/cluster/mesh"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/control"
)

// MaxClockOffset bounds the difference between the true time and Loop.Now of a simulated server or client.
const MaxClockOffset = time.Hour

// Instance is one run of a gateway or forwarding node, from its start to its end.
type Instance struct {
	Process *Process
	// Loop is the control loop. Its clock is ClockOffset ahead of the cluster's.
	Loop        *eventloop.Loop
	ClockOffset time.Duration
	// One of Node and Gateway is set.
	Node    *control.Node
	Gateway *gateway.Gateway

	cluster *Cluster
	handler wire.Handler

	// threads lists control, goroutines and the media workers.
	threads []*Thread
	// control runs the passes of Loop. goroutines does the other work: it reads connections and computes handshakes.
	control, goroutines *jobQueue
	// workerThreads is indexed by worker.
	workerThreads []*WorkerThread
	sessions      *sessionMeter

	// inbox holds the input of the next pass, and wakeTimer starts that pass at the loop's deadline.
	inbox, spareInbox []func()
	wakeTimer         *eventloop.Timer
	// A pass lasts until its cost has been paid. Then its output leaves.
	isInPass bool
	passCost time.Duration
	output   []outgoingMessage

	// sockets lists the open TCP connections, to peers and clients, oldest first.
	sockets          []*Socket
	peers            map[string]*meshPeer
	disconnectTimes  map[string]eventloop.Time
	handshakeLimiter *rate.Limiter
	backoff          mesh.HandshakeBackoff
}

func newInstance(p *Process) *Instance {
	c := p.cluster
	i := &Instance{
		Process: p, ClockOffset: c.DrawDuration(-MaxClockOffset, MaxClockOffset), cluster: c,
		peers: map[string]*meshPeer{}, disconnectTimes: map[string]eventloop.Time{},
		handshakeLimiter: rate.NewLimiter(rate.Every(mesh.HandshakeInterval), mesh.HandshakeBurst),
	}
	i.Loop = eventloop.New(i.ReadClock())
	i.Loop.SetWallOffset(p.clockError - i.ClockOffset)
	i.wakeTimer, i.control, i.goroutines = c.Loop.NewTimer(i.runPass), newJobQueue(i), newJobQueue(i)
	return i
}

// IsAlive reports whether the instance exists and has not ended.
func (i *Instance) IsAlive() bool { return i != nil && i.Process.Instance == i }

// IsRunning reports whether the instance is alive and not paused.
func (i *Instance) IsRunning() bool { return i.IsAlive() && !i.Process.isPaused }

// ReadClock returns the current time on the instance's clock. Loop.Now lags it while the loop does not run.
func (i *Instance) ReadClock() eventloop.Time { return i.cluster.Loop.Now().Add(i.ClockOffset) }

// Post runs callback on the control loop: now if that is idle, otherwise later, and never if the instance has ended.
func (i *Instance) Post(callback func()) {
	if i.IsAlive() {
		i.inbox = append(i.inbox, callback)
		i.runPass()
	}
}

// runPass runs the posted functions and then the due timers, as eventloop.Runner does.
func (i *Instance) runPass() {
	if i.isInPass || !i.IsRunning() {
		return
	}
	i.isInPass = true
	i.Loop.SetNow(i.ReadClock())
	i.inbox, i.spareInbox = i.spareInbox[:0], i.inbox
	for _, callback := range i.spareInbox {
		callback()
	}
	clear(i.spareInbox)
	i.Loop.RunDue(i.Loop.Now())
	if i.control.IsLimited() {
		i.control.addJob(i.passCost, i.finishPass)
	} else {
		i.finishPass()
	}
}

func (i *Instance) finishPass() {
	for _, message := range i.output {
		message.transmit()
	}
	clear(i.output)
	i.isInPass, i.passCost, i.output = false, 0, i.output[:0]
	if now, deadline := i.cluster.Loop.Now(), i.Loop.GetDeadline(); len(i.inbox) > 0 {
		i.wakeTimer.SetNoLaterThan(now)
	} else if deadline != eventloop.Never {
		i.wakeTimer.SetNoLaterThan(max(now, deadline.Add(-i.ClockOffset)))
	}
}

// resume continues after a pause. As in a real process, the overdue timers race with the goroutines that read sockets.
func (i *Instance) resume() {
	const raceInterval = time.Millisecond
	i.wakeTimer.SetAfter(i.cluster.DrawDuration(0, raceInterval))
	i.control.resume(0)
	i.goroutines.resume(i.cluster.DrawDuration(0, raceInterval))
}
