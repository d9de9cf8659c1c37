package sim

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/simcrypto"
	"github.com/curvato/steadycall/internal/transport/ice"
)

const (
	// cpuPerPacket is the processing time that a worker reports. It takes no virtual time.
	cpuPerPacket = 3 * time.Microsecond
	// socketBufferPackets is how many datagrams wait for a paused worker.
	socketBufferPackets = 2048
)

// mediaWorker drives one production worker inside a partition.
type mediaWorker struct {
	instance  *instance
	partition *partition
	loop      *eventloop.Loop
	core      *worker.Worker
	// inbox holds the datagrams of the coming window; socketBuffer those of a pause.
	inbox, socketBuffer []datagram
	// egressBytes counts what the worker sent in this window.
	egressBytes int
}

// startWorkers creates the instance's workers and returns their certificate's fingerprint.
func (i *instance) startWorkers() (fingerprint string) {
	certificateSeed := i.sim.random.Uint64()
	for index, partition := range i.sim.partitions {
		w := &mediaWorker{instance: i, partition: partition, loop: eventloop.New(i.loop.Now())}
		suite := simcrypto.NewSuite(w.loop, rand.New(rand.NewPCG(certificateSeed, 0)))
		w.core = worker.New(worker.Config{
			Index: index, Loop: w.loop, Random: i.sim.forkRandom(), Suite: suite, Send: w.sendDatagram, Emit: w.emitEvent,
		})
		i.workers, partition.workers[i.process.index] = append(i.workers, w), w
		fingerprint = suite.GetFingerprint()
	}
	return fingerprint
}

// workerSet implements mediaplane.Workers.
type workerSet struct{ instance *instance }

func (s workerSet) GetCount() int { return len(s.instance.workers) }

func (s workerSet) Send(workerIndex int, command mediaplane.Command) {
	s.instance.traceWorkerMessage(command)
	w := s.instance.workers[workerIndex]
	w.loop.NewTimer(func() { w.core.HandleCommand(command) }).SetAt(s.instance.loop.Now())
}

func (w *mediaWorker) emitEvent(event mediaplane.Event) {
	if reply, isReply := event.(mediaplane.ProbeReply); isReply {
		reply.BusyTime = time.Duration(reply.PacketsIn+reply.PacketsOut) * cpuPerPacket
		event = reply
	}
	w.partition.outbox = append(w.partition.outbox, controlMessage{w.loop.Now(), func() {
		w.instance.traceWorkerMessage(event)
		w.instance.handleInput(func() { w.instance.node.HandleEvent(event) })
	}})
}

func (w *mediaWorker) sendDatagram(destination ice.Endpoint, packet []byte) {
	process, client := w.instance.process, w.instance.sim.clients[decodeIndex(destination.Address)]
	w.egressBytes += netem.GetIPPacketSize(destination.Address, len(packet))
	if canReach(process, nil) {
		client.inbox = append(client.inbox, datagram{
			w.loop.Now(), int32(process.index), destination.Address.Port() - firstPort, w.partition.downlinkArena.clonePacket(packet),
		})
	}
}

func (w *mediaWorker) runWindow(end eventloop.Time) {
	inbox := w.inbox
	w.inbox = w.inbox[:0]
	if !w.instance.isAlive() {
		return
	}
	if !canReach(nil, w.instance.process) {
		inbox = nil
	}
	sortDatagrams(inbox)
	if w.instance.isPaused() {
		for _, datagram := range inbox[:min(len(inbox), socketBufferPackets-len(w.socketBuffer))] {
			datagram.data = slices.Clone(datagram.data)
			w.socketBuffer = append(w.socketBuffer, datagram)
		}
		w.loop.SetNow(end)
		return
	}
	for index := range w.socketBuffer {
		w.core.HandlePacket(w.socketBuffer[index].getClientEndpoint(), w.socketBuffer[index].data)
	}
	w.socketBuffer = nil
	for index := range inbox {
		w.loop.RunUntil(inbox[index].time)
		w.core.HandlePacket(inbox[index].getClientEndpoint(), inbox[index].data)
	}
	w.loop.RunUntil(end)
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
