package servers

import (
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// maxSessionCostPerPass stands for the limit on the packets that a worker reads in one pass.
const maxSessionCostPerPass = 50 * time.Millisecond

// WorkerThread is the thread of one media worker, or of several that share a loop.
type WorkerThread struct {
	*Thread
	costs *CPUCosts
	// ownedCount is the number of sessions to which the thread forwards.
	ownedCount int
	// commandCost is that of the commands since the latest pass, which started at passTime.
	commandCost time.Duration
	passTime    eventloop.Time
}

// AddWorkerThread adds the thread of the instance's next workerCount workers.
func (i *Instance) AddWorkerThread(workerCount int) *WorkerThread {
	thread := &WorkerThread{
		Thread: i.newThread(float64(workerCount)), costs: &i.cluster.Costs, passTime: i.cluster.Loop.Now(),
	}
	for range workerCount {
		i.workerThreads = append(i.workerThreads, thread)
	}
	return thread
}

// StartPass occupies the thread with a pass that has sent and received packetCount datagrams.
func (t *WorkerThread) StartPass(start eventloop.Time, packetCount uint64) {
	sessionCost := time.Duration(float64(start.Sub(t.passTime)) * t.costs.SessionCores * float64(t.ownedCount))
	sessionCost = min(sessionCost, maxSessionCostPerPass)
	t.startWork(start, time.Duration(packetCount)*t.costs.Packet+sessionCost+t.commandCost)
	t.passTime, t.commandCost = start, 0
}

// HandleWorkerEvent passes an event of a media worker to the node.
func (i *Instance) HandleWorkerEvent(event mediaplane.Event) {
	if changed, isReplica := event.(mediaplane.ReplicaChanged); isReplica && i.sessions.handshakes[changed.Key] {
		delete(i.sessions.handshakes, changed.Key)
		i.sessions.unpaidHandshakeCount++
		if i.sessions.unpaidHandshakeCount == 1 {
			i.sessions.computeHandshake()
		}
	}
	if reply, isProbeReply := event.(mediaplane.ProbeReply); isProbeReply {
		i.Node.Responder.RecordProbeReply(i.ReadClock(), reply.WorkerIndex)
	}
	i.Post(func() { i.Node.HandleEvent(event) })
}

// sessionMeter passes commands to the workers, and charges the threads for the sessions that the commands create.
type sessionMeter struct {
	mediaplane.Workers
	instance *Instance
	rooms    map[workerRoomKey]*meteredRoom
	// handshakes holds the owned sessions that have no keys yet.
	handshakes map[mediaplane.SessionKey]bool
	// unpaidHandshakeCount counts the sessions that have keys, and whose handshake has not been charged yet.
	unpaidHandshakeCount int
}

// computeHandshake charges one handshake, and then queues the next behind the other goroutines, as package dtls does.
func (m *sessionMeter) computeHandshake() {
	m.instance.goroutines.addJob(m.instance.cluster.Costs.MediaHandshake, func() {
		m.unpaidHandshakeCount--
		if m.unpaidHandshakeCount > 0 {
			m.computeHandshake()
		}
	})
}

type workerRoomKey struct {
	room        mediaplane.RoomKey
	workerIndex int
}

type meteredRoom struct {
	isStandby bool
	sessions  map[protocol.MemberID]mediaplane.SessionKey
}

func (r *meteredRoom) countOwned() int {
	if r == nil || r.isStandby {
		return 0
	}
	return len(r.sessions)
}

func newSessionMeter(i *Instance, workers mediaplane.Workers) *sessionMeter {
	return &sessionMeter{
		Workers: workers, instance: i,
		rooms: map[workerRoomKey]*meteredRoom{}, handshakes: map[mediaplane.SessionKey]bool{},
	}
}

func (m *sessionMeter) Send(workerIndex int, command mediaplane.Command) {
	thread := m.instance.workerThreads[workerIndex]
	changeRoom := func(key mediaplane.RoomKey, change func(*meteredRoom)) {
		room := m.rooms[workerRoomKey{key, workerIndex}]
		thread.ownedCount -= room.countOwned()
		change(room)
		thread.ownedCount += room.countOwned()
	}
	switch command := command.(type) {
	case mediaplane.OpenRoom:
		room := &meteredRoom{command.IsStandby, map[protocol.MemberID]mediaplane.SessionKey{}}
		m.rooms[workerRoomKey{command.Room, workerIndex}] = room
	case mediaplane.PromoteRoom:
		changeRoom(command.Room, func(room *meteredRoom) {
			room.isStandby = false
			thread.commandCost += time.Duration(len(room.sessions)) * thread.costs.Promotion
		})
	case mediaplane.CloseRoom:
		changeRoom(command.Room, func(room *meteredRoom) { clear(room.sessions) })
		delete(m.rooms, workerRoomKey{command.Room, workerIndex})
	case mediaplane.PutSession:
		changeRoom(command.Key.Room, func(room *meteredRoom) {
			if room.sessions[command.Key.MemberID] != command.Key && !room.isStandby && command.Replica == nil {
				m.handshakes[command.Key] = true
			}
			room.sessions[command.Key.MemberID] = command.Key
		})
	case mediaplane.RemoveSession:
		delete(m.handshakes, command.Key)
		changeRoom(command.Key.Room, func(room *meteredRoom) { delete(room.sessions, command.Key.MemberID) })
	}
	m.Workers.Send(workerIndex, command)
}
