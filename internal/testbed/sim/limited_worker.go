package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/testbed/sim/cpu"
	"github.com/curvato/steadycall/protocol"
)

const (
	// maxPacketsPerPass is how many datagrams a pass of udp.Runner reads before it turns to commands and timers.
	maxPacketsPerPass = 512
	// maxSessionCostPerPass applies that limit to cpu.Costs.SessionCores, which stands for packets.
	maxSessionCostPerPass = 50 * time.Millisecond
)

// workerThread is the CPU of a mediaWorker on a limitedNode.
type workerThread struct {
	*cpu.Thread
	// ownedCount is the number of sessions to which the worker forwards.
	ownedCount int
	// commandCost is that of the commands since the latest pass, which started at passTime.
	commandCost time.Duration
	passTime    eventloop.Time
	// chargedCount is the number of datagrams, sent or received, for which the thread has paid.
	chargedCount uint64
	// commands holds those that were sent since the latest pass, or after its start.
	commands []queuedCommand
}

type queuedCommand struct {
	sendTime     eventloop.Time
	mayStopMedia bool
	runOnce      func()
}

// queueCommand returns a function that calls run, unless runRestrictions has done so.
func (t *workerThread) queueCommand(command mediaplane.Command, sendTime eventloop.Time, run func()) func() {
	if _, isProbe := command.(mediaplane.Probe); isProbe {
		return run
	}
	runOnce := sync.OnceFunc(run)
	t.commands = append(t.commands, queuedCommand{sendTime, mediaplane.MayStopMedia(command), runOnce})
	return runOnce
}

// runRestrictions precedes the datagrams of the pass at start. Like package mediaserver, it runs all commands that
// were sent by then if one of them may stop media. Otherwise their timers run them after the datagrams.
func (t *workerThread) runRestrictions(start eventloop.Time, hasDatagrams bool) {
	dueCount, hasRestriction := 0, false
	for ; dueCount < len(t.commands) && t.commands[dueCount].sendTime <= start; dueCount++ {
		hasRestriction = hasRestriction || t.commands[dueCount].mayStopMedia
	}
	if hasRestriction && hasDatagrams {
		for _, command := range t.commands[:dueCount] {
			command.runOnce()
		}
	}
	t.commands = slices.Delete(t.commands, 0, dueCount)
}

// runLimitedUntil runs the passes that start by end. Datagrams wait in the socket buffer while the thread is busy.
func (w *mediaWorker) runLimitedUntil(end eventloop.Time) {
	arrivedCount := 0
	for {
		dueTime := w.loop.GetDeadline()
		if len(w.socketBuffer) > 0 {
			dueTime = w.loop.Now()
		} else if arrivedCount < len(w.inbox) {
			dueTime = min(dueTime, w.inbox[arrivedCount].time)
		}
		start := max(dueTime, w.loop.Now(), w.thread.GetFreeTime())
		for ; arrivedCount < len(w.inbox) && w.inbox[arrivedCount].time <= min(start, end); arrivedCount++ {
			w.bufferDatagram(&w.inbox[arrivedCount])
		}
		if start > end {
			// The thread's speed may change in each window, and with it the time at which it is free.
			w.inbox, *w.dueTime = slices.Delete(w.inbox, 0, arrivedCount), dueTime
			return
		}
		w.runPass(start)
	}
}

func (w *mediaWorker) runPass(start eventloop.Time) {
	w.loop.SetNow(start)
	readCount := min(len(w.socketBuffer), maxPacketsPerPass)
	w.thread.runRestrictions(start, readCount > 0)
	for index := range readCount {
		w.loop.SetInputDelay(start.Sub(w.socketBuffer[index].time))
		w.handleDatagram(&w.socketBuffer[index])
	}
	w.socketBuffer = slices.Delete(w.socketBuffer, 0, readCount)
	w.loop.SetInputDelay(0)
	w.loop.RunDue(start)

	var packetCount uint64
	for _, index := range w.partition.workerIndexes {
		packetCount += w.instance.routers[index].core.GetPacketCount()
	}
	t, costs := w.thread, w.instance.sim.costs
	sessionCost := time.Duration(float64(start.Sub(t.passTime)) * costs.SessionCores * float64(t.ownedCount))
	packetCost := time.Duration(packetCount-t.chargedCount) * costs.Packet
	t.StartWork(start, packetCost+min(sessionCost, maxSessionCostPerPass)+t.commandCost)
	t.passTime, t.commandCost, t.chargedCount = start, 0, packetCount
}

// sessionMeter charges a limitedNode's threads for the sessions that the commands to its workers create.
type sessionMeter struct {
	node  *limitedNode
	rooms map[meteredRoomKey]*meteredRoom
	// handshakes holds the owned sessions that have no keys yet.
	handshakes map[mediaplane.SessionKey]bool
	// unpaidHandshakeCount counts the sessions that have keys, and whose handshake has not been charged yet.
	unpaidHandshakeCount int
}

type meteredRoomKey struct {
	room        mediaplane.RoomKey
	workerIndex int
}

type meteredRoom struct {
	isStandby bool
	sessions  map[protocol.MemberID]mediaplane.SessionKey
}

func (r *meteredRoom) countOwned() int {
	if r.isStandby {
		return 0
	}
	return len(r.sessions)
}

func newSessionMeter(node *limitedNode) sessionMeter {
	return sessionMeter{node: node, rooms: map[meteredRoomKey]*meteredRoom{}, handshakes: map[mediaplane.SessionKey]bool{}}
}

func (m *sessionMeter) recordCommand(workerIndex int, command mediaplane.Command) {
	thread := m.node.instance.routers[workerIndex].host.thread
	changeRoom := func(key mediaplane.RoomKey, change func(*meteredRoom)) {
		if room := m.rooms[meteredRoomKey{key, workerIndex}]; room != nil {
			thread.ownedCount -= room.countOwned()
			change(room)
			thread.ownedCount += room.countOwned()
		}
	}
	switch command := command.(type) {
	case mediaplane.OpenRoom:
		room := &meteredRoom{command.IsStandby, map[protocol.MemberID]mediaplane.SessionKey{}}
		m.rooms[meteredRoomKey{command.Room, workerIndex}] = room
	case mediaplane.PromoteRoom:
		changeRoom(command.Room, func(room *meteredRoom) {
			room.isStandby = false
			thread.commandCost += time.Duration(len(room.sessions)) * m.node.instance.sim.costs.Promotion
		})
	case mediaplane.CloseRoom:
		changeRoom(command.Room, func(room *meteredRoom) { clear(room.sessions) })
		delete(m.rooms, meteredRoomKey{command.Room, workerIndex})
	case mediaplane.PutSession:
		changeRoom(command.Key.Room, func(room *meteredRoom) {
			if room.sessions[command.Key.MemberID] != command.Key && !room.isStandby && command.Replica == nil {
				m.handshakes[command.Key] = true
			}
			room.sessions[command.Key.MemberID] = command.Key
		})
	case mediaplane.RemoveSession:
		delete(m.handshakes, command.Key)
		changeRoom(command.Key.Room, func(room *meteredRoom) {
			if room.sessions[command.Key.MemberID] == command.Key {
				delete(room.sessions, command.Key.MemberID)
			}
		})
	}
}

func (m *sessionMeter) recordEvent(event mediaplane.Event) {
	if changed, isReplica := event.(mediaplane.ReplicaChanged); isReplica && m.handshakes[changed.Key] {
		delete(m.handshakes, changed.Key)
		if m.unpaidHandshakeCount++; m.unpaidHandshakeCount == 1 {
			m.chargeHandshake()
		}
	}
}

// chargeHandshake queues one handshake at a time behind the other goroutines, as package dtls does.
func (m *sessionMeter) chargeHandshake() {
	m.node.goroutines.AddJob(m.node.instance.sim.costs.MediaHandshake, func() {
		if m.unpaidHandshakeCount--; m.unpaidHandshakeCount > 0 {
			m.chargeHandshake()
		}
	})
}
