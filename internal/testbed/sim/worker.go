package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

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
	// socketBufferPackets is how many datagrams wait for a paused worker.
	socketBufferPackets = 2048
)

// mediaWorker drives a node's production workers inside one partition, on one loop.
type mediaWorker struct {
	instance  *instance
	partition *partition
	loop      *eventloop.Loop
	routes    routeTable
	// firstCore receives every datagram.
	firstCore *worker.Worker
	// inbox holds the datagrams on their way; socketBuffer those that arrived during a pause.
	inbox, socketBuffer []datagram
	// dueTime points into the partition's workerDueTimes.
	dueTime *eventloop.Time
	// egressBytes counts what the worker sent in this window.
	egressBytes int
}

// startWorkers creates the instance's workers and returns their certificate's fingerprint.
func (i *instance) startWorkers() (fingerprint string) {
	certificateSeed := i.sim.random.Uint64()
	for _, partition := range i.sim.partitions {
		w := &mediaWorker{instance: i, partition: partition, loop: eventloop.New(i.loop.Now()), dueTime: &partition.workerDueTimes[i.process.index]}
		*w.dueTime = i.loop.Now()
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

// ListEligible keeps a room's media inside the partition of its clients.
func (s workerSet) ListEligible(room string) []int {
	return s.instance.sim.getPartition(room).workerIndexes
}

func (s workerSet) Send(workerIndex int, command mediaplane.Command) {
	s.instance.traceWorkerMessage(command)
	destination := s.instance.routers[workerIndex]
	w := destination.host
	w.loop.NewTimer(func() { destination.core.HandleCommand(command) }).SetAt(s.instance.loop.Now())
	*w.dueTime = min(*w.dueTime, s.instance.loop.Now())
}

func (w *mediaWorker) emitEvent(event mediaplane.Event) {
	w.partition.outbox = append(w.partition.outbox, controlMessage{w.loop.Now(), func() {
		w.instance.traceWorkerMessage(event)
		w.instance.handleInput(func() { w.instance.node.HandleEvent(event) })
	}})
}

func (w *mediaWorker) sendDatagram(destination ice.Endpoint, packet []byte) {
	process, client := w.instance.process, w.instance.sim.clients[decodeIndex(destination.Address)]
	w.egressBytes += netem.GetIPPacketSize(destination.Address, len(packet))
	if isDropped := w.instance.sim.dropsDownlinkDatagram; isDropped != nil && isDropped(w.loop.Now().Sub(startTime), process, client.member.Index, packet) {
		return
	}
	if canReach(process, nil) {
		client.inbox = insertDatagram(client.inbox, datagram{
			time: w.loop.Now(), source: int32(process.index), generation: destination.Address.Port() - firstPort,
			data: w.partition.pool.ClonePacket(packet), egress: process.egress,
		})
		client.scheduleRun(w.loop.Now())
	}
}

func (w *mediaWorker) runUntil(end eventloop.Time) {
	isRunning := w.instance.isAlive() && !w.instance.isPaused()
	if isRunning {
		for index := range w.socketBuffer {
			w.handleDatagram(&w.socketBuffer[index])
		}
		w.socketBuffer = nil
	}
	isReachable, count := w.instance.isAlive() && canReach(nil, w.instance.process), 0
	for ; count < len(w.inbox) && w.inbox[count].time <= end; count++ {
		switch arrived := &w.inbox[count]; {
		case isReachable && isRunning:
			w.loop.RunUntil(arrived.time)
			w.handleDatagram(arrived)
		case isReachable && len(w.socketBuffer) < socketBufferPackets:
			w.socketBuffer = append(w.socketBuffer, *arrived)
		default:
			w.partition.pool.ReleaseBuffer(arrived.data)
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
	w.firstCore.HandlePacket(arrived.getClientEndpoint(), arrived.data)
	w.partition.pool.ReleaseBuffer(arrived.data)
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
	if key, isRoomKey := reflect.TypeAssert[mediaplane.RoomKey](room); isRoomKey && key.Name == i.sim.options.TracedRoom {
		text, _ := json.Marshal(message)
		i.sim.traceMessage(i.process.name, fmt.Sprintf("%T", message), text)
	}
}
