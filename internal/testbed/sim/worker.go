package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/simcrypto"
	"github.com/curvato/steadycall/internal/transport/ice"
)

const (
	// defaultCPUPerPacket is the processing time that a worker reports. It takes no virtual time.
	defaultCPUPerPacket = 3 * time.Microsecond
	// socketBufferPackets is how many datagrams wait for a paused or busy worker.
	socketBufferPackets = 2048
)

// mediaWorker drives a node's production workers inside one partition, on one loop.
type mediaWorker struct {
	instance  *instance
	partition *partition
	shard     *shard
	loop      *eventloop.Loop
	routes    routeTable
	// firstCore receives every datagram.
	firstCore *worker.Worker
	// random draws the losses between nodes.
	random *rand.Rand
	// inbox holds the datagrams on their way; socketBuffer those that have arrived and wait to be read.
	inbox, socketBuffer []datagram
	// dueTime points into the partition's workerDueTimes.
	dueTime *eventloop.Time
	// thread is nil without cluster.node_cores.
	thread *workerThread
	// ingressBytes and egressBytes count the traffic until takeMediaBytes.
	ingressBytes, egressBytes int
	// lastIngress and lastEgress keep the datagrams in order while the queues of a rate limit shrink.
	lastIngress, lastEgress eventloop.Time
}

// startWorkers creates the instance's workers and returns their certificate's fingerprint.
func (i *instance) startWorkers() (fingerprint string) {
	certificateSeed := i.sim.random.Uint64()
	for _, partition := range i.sim.partitions {
		w := &mediaWorker{instance: i, partition: partition, loop: eventloop.New(i.loop.Now()), dueTime: &partition.workerDueTimes[i.process.index]}
		w.shard = partition.getShard(i.process.index)
		*w.dueTime, w.random = i.loop.Now(), rand.New(rand.NewPCG(certificateSeed, uint64(1+partition.workerIndexes[0])))
		if i.limited != nil {
			w.thread = &workerThread{Thread: i.limited.machine.NewThread(len(partition.workerIndexes)), passTime: i.loop.Now()}
		}
		suite := simcrypto.NewSuite(w.loop, rand.New(rand.NewPCG(certificateSeed, 0)))
		w.routes = routeTable{map[ice.Endpoint]*router{}, map[string]*router{}}
		for _, index := range partition.workerIndexes {
			r := &router{host: w}
			r.core = worker.New(worker.Config{
				Index: index, Loop: w.loop, Random: i.sim.forkRandom(), Suite: suite, Send: w.sendDatagram, Emit: w.emitEvent, Router: r,
				ReadBusyTime: r.readBusyTime,
			})
			i.routers, w.firstCore = append(i.routers, r), cmp.Or(w.firstCore, r.core)
		}
		partition.workers[i.process.index] = w
		fingerprint = suite.GetFingerprint()
	}
	return fingerprint
}

// workerSet implements mediaplane.Workers.
type workerSet struct{ instance *instance }

func (s workerSet) GetCount() int { return len(s.instance.routers) }

// GetLongestStall returns 0, since a simulated worker stops only with its process.
func (workerSet) GetLongestStall(eventloop.Time) time.Duration { return 0 }

// ListEligible keeps a room's media inside the partition of its clients.
func (s workerSet) ListEligible(room string) []int {
	return s.instance.sim.getPartition(room).workerIndexes
}

func (s workerSet) Send(workerIndex int, command mediaplane.Command) {
	s.instance.traceWorkerMessage(command)
	if limited := s.instance.limited; limited != nil {
		limited.sessions.recordCommand(workerIndex, command)
	}
	destination := s.instance.routers[workerIndex]
	w := destination.host
	run := func() { destination.core.HandleCommand(command) }
	if w.thread != nil {
		run = w.thread.queueCommand(command, s.instance.loop.Now(), run)
	}
	w.loop.NewTimer(run).SetAt(s.instance.loop.Now())
	*w.dueTime = min(*w.dueTime, s.instance.loop.Now())
}

func (w *mediaWorker) emitEvent(event mediaplane.Event) {
	w.shard.outbox = append(w.shard.outbox, controlMessage{w.loop.Now(), func() {
		w.instance.traceWorkerMessage(event)
		handle := func() { w.instance.node.HandleEvent(event) }
		if limited := w.instance.limited; limited != nil && w.instance.isAlive() {
			_, isProbeReply := event.(mediaplane.ProbeReply)
			limited.sessions.recordEvent(event)
			limited.postInput(controlInput{messageCost{isUrgent: isProbeReply}, handle})
		} else {
			w.instance.handleInput(handle)
		}
	}})
}

func (w *mediaWorker) sendDatagram(destination ice.Endpoint, packet []byte) {
	if destination.Address.Addr().As4()[0] == nodeNetwork {
		w.sendToNode(destination, packet)
		return
	}
	process, client := w.instance.process, w.instance.sim.clients[decodeIndex(destination.Address)]
	w.egressBytes += netem.GetIPPacketSize(destination.Address, len(packet))
	if isDropped := w.instance.sim.dropsDownlinkDatagram; isDropped != nil && isDropped(w.loop.Now().Sub(startTime), process, client.member.Index, packet) {
		return
	}
	if canReach(process, nil) {
		w.lastEgress = max(w.lastEgress, w.loop.Now().Add(process.device.outbound.delay))
		distance := client.getDistanceTo(process)
		loss := impairment{dropProbability: process.device.lossShare}.addHop(process.device.outbound).addHop(distance)
		arrival := w.lastEgress.Add(distance.delay)
		w.shard.transferDatagram(workerPhase, client, datagram{
			time: arrival, source: int32(process.index), generation: destination.Address.Port() - firstPort,
			data:   packet,
			egress: process.egress.addHop(impairment{dropProbability: loss.dropProbability}),
		})
	}
}

func (w *mediaWorker) getShard() *shard { return w.shard }

func (w *mediaWorker) enqueueDatagram(added datagram) {
	w.inbox = insertDatagram(w.inbox, added)
	*w.dueTime = min(*w.dueTime, added.time)
}

// applyRateLimit passes the datagrams that arrive by end through the inbound queue of the node's rate-limit fault.
func (w *mediaWorker) applyRateLimit(end eventloop.Time) {
	process := w.instance.process
	if len(w.inbox) == 0 || process.device.rateLimit == 0 && w.lastIngress < w.inbox[0].time {
		return
	}
	var queued []datagram
	w.inbox = slices.DeleteFunc(w.inbox, func(arrived datagram) bool {
		isEntering := arrived.time <= end && !arrived.hasPassedRateLimit
		if isEntering {
			queued = append(queued, arrived)
		}
		return isEntering
	})
	for _, arrived := range queued {
		w.ingressBytes += netem.GetIPPacketSize(process.mediaAddress, len(arrived.data))
		if process.device.inbound.drawDrop(w.getRandom(&arrived)) {
			w.shard.pool.ReleaseBuffer(arrived.data)
			continue
		}
		w.lastIngress = max(w.lastIngress, arrived.time.Add(process.device.inbound.delay))
		arrived.time, arrived.hasPassedRateLimit = w.lastIngress, true
		w.inbox = insertDatagram(w.inbox, arrived)
	}
}

// bufferDatagram keeps a datagram that has arrived, unless a fault blocks it or the socket buffer is full.
func (w *mediaWorker) bufferDatagram(arrived *datagram) {
	if w.instance.isAlive() && (arrived.isFromNode || canReach(nil, w.instance.process)) && len(w.socketBuffer) < socketBufferPackets {
		w.socketBuffer = append(w.socketBuffer, *arrived)
	} else {
		w.shard.pool.ReleaseBuffer(arrived.data)
	}
}

func (w *mediaWorker) runUntil(end eventloop.Time) {
	w.applyRateLimit(end)
	isRunning := w.instance.isAlive() && !w.instance.isPaused()
	if isRunning && w.thread != nil {
		w.runLimitedUntil(end)
		return
	}
	if isRunning {
		for index := range w.socketBuffer {
			w.handleDatagram(&w.socketBuffer[index])
		}
		w.socketBuffer = nil
	}
	isReachable, count := w.instance.isAlive() && canReach(nil, w.instance.process), 0
	for ; count < len(w.inbox) && w.inbox[count].time <= end; count++ {
		if arrived := &w.inbox[count]; (isReachable || arrived.isFromNode) && isRunning {
			w.loop.RunUntil(arrived.time)
			w.handleDatagram(arrived)
		} else {
			w.bufferDatagram(arrived)
		}
	}
	w.inbox = slices.Delete(w.inbox, 0, count)
	if !isRunning {
		// The worker stays due, so that its clock follows the pause.
		w.loop.SetNow(end)
		return
	}
	w.loop.RunUntil(end)
	*w.dueTime = w.loop.GetDeadline()
	if len(w.inbox) > 0 {
		*w.dueTime = min(*w.dueTime, w.inbox[0].time)
	}
}

func (w *mediaWorker) handleDatagram(arrived *datagram) {
	w.firstCore.HandlePacket(arrived.getSourceEndpoint(), arrived.data)
	w.shard.pool.ReleaseBuffer(arrived.data)
}

// traceWorkerMessage logs a command or event of the traced room.
func (i *instance) traceWorkerMessage(message any) {
	if i.sim.options.TracedRoom == "" {
		return
	}
	room := reflect.ValueOf(message)
	for _, name := range []string{"Key", "Room"} {
		if field := room.FieldByName(name); field.IsValid() {
			room = field
		}
	}
	if key, isRoomKey := reflect.TypeAssert[mediaplane.RoomKey](room); isRoomKey && strings.HasPrefix(key.Name, i.sim.options.TracedRoom) &&
		(key.Name == i.sim.options.TracedRoom || schema.IsSectionName(key.Name)) {
		text, _ := json.Marshal(message)
		i.sim.traceMessage(i.process.name, fmt.Sprintf("%T", message), text)
	}
}
