package sim

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/testbed/sim/servers"
	"github.com/curvato/steadycall/internal/testbed/simcrypto"
	"github.com/curvato/steadycall/internal/transport/ice"
)

const (
	// socketBufferPackets is how many datagrams wait for a busy or paused worker.
	socketBufferPackets = 2048
	// maxPacketsPerPass is how many of them a pass of udp.Runner reads before it turns to commands and timers.
	maxPacketsPerPass = 512
)

// workerSet implements mediaplane.Workers for one instance.
type workerSet struct {
	sim      *simulation
	instance *servers.Instance
	// routers is indexed by worker.
	routers []*router
}

// workerHost drives a node's production workers inside one shard, on one loop that has the node's clock.
type workerHost struct {
	*workerSet
	shard  *shard
	loop   *eventloop.Loop
	thread *servers.WorkerThread
	random *rand.Rand
	routes routeTable
	// workers[0] receives every datagram.
	workers []*worker.Worker
	// inbox holds the datagrams on their way to the node's network interface.
	inbox []datagram
	// queue[:bufferedCount] is the socket buffer. The others are still in the network interface, or unchecked
	// against the buffer's limit.
	queue         []datagram
	bufferedCount int
	// chargedCount is the number of datagrams, sent or received, for which thread has paid.
	chargedCount uint64
	// dueTime points into the shard's workerDueTimes.
	dueTime *eventloop.Time
	// egressBytes and ingressBytes count the traffic of the worker's latest window.
	egressBytes, ingressBytes int
}

// startWorkers creates the workers of an instance and returns their certificate's fingerprint.
func (s *simulation) startWorkers(instance *servers.Instance) (set *workerSet, fingerprint string) {
	set = &workerSet{sim: s, instance: instance}
	certificateSeed := s.Random.Uint64()
	for _, shard := range s.shards {
		w := &workerHost{
			workerSet: set, shard: shard, loop: eventloop.New(instance.ReadClock()), random: s.ForkRandom(),
			thread:  instance.AddWorkerThread(len(shard.workerIndexes)),
			routes:  routeTable{map[ice.Endpoint]*router{}, map[string]*router{}},
			dueTime: &shard.workerDueTimes[instance.Process.Index],
		}
		*w.dueTime = s.Loop.Now()
		suite := simcrypto.NewSuite(w.loop, rand.New(rand.NewPCG(certificateSeed, 0)))
		for _, index := range shard.workerIndexes {
			r := &router{host: w}
			r.worker = worker.New(worker.Config{
				Index: index, Loop: w.loop, Random: s.ForkRandom(), Suite: suite,
				Send: w.sendDatagram, Emit: w.emitEvent, Router: r, ReadBusyTime: r.readBusyTime,
			})
			set.routers, w.workers = append(set.routers, r), append(w.workers, r.worker)
		}
		shard.hosts[instance.Process.Index] = w
		fingerprint = suite.GetFingerprint()
	}
	return set, fingerprint
}

func (s *workerSet) GetCount() int { return len(s.routers) }

// ListEligible keeps a room's media inside the shard of its clients.
func (s *workerSet) ListEligible(name string) []int {
	room, _ := schema.ParseSectionName(name)
	return s.sim.getShard(room).workerIndexes
}

func (s *workerSet) Send(workerIndex int, command mediaplane.Command) {
	s.traceWorkerMessage(command)
	destination := s.routers[workerIndex]
	w := destination.host
	w.loop.NewTimer(func() { destination.worker.HandleCommand(command) }).SetAt(s.instance.ReadClock())
	*w.dueTime = min(*w.dueTime, s.sim.Loop.Now())
}

func (w *workerHost) getTrueTime() eventloop.Time { return w.loop.Now().Add(-w.instance.ClockOffset) }

func (w *workerHost) emitEvent(event mediaplane.Event) {
	w.shard.outbox = append(w.shard.outbox, controlMessage{w.getTrueTime(), func() {
		w.traceWorkerMessage(event)
		w.instance.HandleWorkerEvent(event)
	}})
}

func (w *workerHost) sendDatagram(destination ice.Endpoint, packet []byte) {
	process, client := w.instance.Process, w.sim.clients[decodeIndex(destination.Address)]
	w.egressBytes += netem.GetIPPacketSize(destination.Address, len(packet))
	if servers.CanReach(process, nil) {
		client.inbox = insertDatagram(client.inbox, datagram{
			time: w.getTrueTime(), source: int32(process.Index), generation: destination.Address.Port() - firstPort,
			data: w.shard.pool.ClonePacket(packet), egress: process.GetEgress(),
		})
		client.scheduleRun(w.getTrueTime())
	}
}

func (w *workerHost) runUntil(end eventloop.Time) {
	w.egressBytes, w.ingressBytes = 0, 0
	w.queueArrivals(end)
	if !w.instance.IsRunning() {
		// The worker stays due, so that its clock follows the pause.
		w.fillSocketBuffer(end, 0)
		w.loop.SetNow(end.Add(w.instance.ClockOffset))
		return
	}
	readCount := 0
	for {
		*w.dueTime = getTrueDeadline(w.loop, w.instance.ClockOffset)
		if readCount < len(w.queue) {
			*w.dueTime = min(*w.dueTime, w.queue[readCount].time)
		}
		start := max(*w.dueTime, w.getTrueTime(), w.thread.FreeTime)
		if start > end {
			break
		}
		readCount = w.runPass(start, readCount)
	}
	w.queue, w.bufferedCount = slices.Delete(w.queue, 0, readCount), w.bufferedCount-readCount
	if len(w.inbox) > 0 {
		*w.dueTime = min(*w.dueTime, w.inbox[0].time)
	}
}

// queueArrivals passes the datagrams that arrive by end to the node's network interface.
func (w *workerHost) queueArrivals(end eventloop.Time) {
	process, count := w.instance.Process, 0
	ingress, isReachable := process.GetIngress(), w.instance.IsAlive() && servers.CanReach(nil, process)
	for ; count < len(w.inbox) && w.inbox[count].time <= end; count++ {
		arrived := w.inbox[count]
		w.ingressBytes += netem.GetIPPacketSize(process.MediaAddress, len(arrived.data))
		if !isReachable || ingress.DrawDrop(w.random) {
			w.shard.pool.ReleaseBuffer(arrived.data)
			continue
		}
		arrived.time = arrived.time.Add(ingress.Delay)
		w.queue = append(w.queue, arrived)
	}
	w.inbox = slices.Delete(w.inbox, 0, count)
}

// fillSocketBuffer admits or drops the datagrams that have left the network interface by now. The first readCount of
// the queue have been read.
func (w *workerHost) fillSocketBuffer(now eventloop.Time, readCount int) {
	arrivedCount := w.bufferedCount
	for arrivedCount < len(w.queue) && w.queue[arrivedCount].time <= now {
		arrivedCount++
	}
	w.bufferedCount = min(arrivedCount, readCount+socketBufferPackets)
	for _, dropped := range w.queue[w.bufferedCount:arrivedCount] {
		w.shard.pool.ReleaseBuffer(dropped.data)
	}
	w.queue = slices.Delete(w.queue, w.bufferedCount, arrivedCount)
}

// runPass reads datagrams and then runs the commands and timers, as udp.Runner does. It returns the new readCount.
func (w *workerHost) runPass(start eventloop.Time, readCount int) int {
	w.fillSocketBuffer(start, readCount)
	w.loop.SetNow(start.Add(w.instance.ClockOffset))
	for limit := min(w.bufferedCount, readCount+maxPacketsPerPass); readCount < limit; readCount++ {
		arrived := &w.queue[readCount]
		w.loop.SetInputDelay(start.Sub(arrived.time))
		w.workers[0].HandlePacket(arrived.getClientEndpoint(), arrived.data)
		w.shard.pool.ReleaseBuffer(arrived.data)
	}
	w.loop.SetInputDelay(0)
	w.loop.RunDue(w.loop.Now())
	var packetCount uint64
	for _, hosted := range w.workers {
		packetCount += hosted.GetPacketCount()
	}
	w.thread.StartPass(start, packetCount-w.chargedCount)
	w.chargedCount = packetCount
	return readCount
}

// traceWorkerMessage logs a command or event of the traced room.
func (s *workerSet) traceWorkerMessage(message any) {
	if s.sim.options.TracedRoom == "" {
		return
	}
	room := reflect.ValueOf(message)
	for _, name := range []string{"Key", "Room"} {
		if field := room.FieldByName(name); field.IsValid() {
			room = field
		}
	}
	key, _ := reflect.TypeAssert[mediaplane.RoomKey](room)
	if name, _ := schema.ParseSectionName(key.Name); name == s.sim.options.TracedRoom {
		text, _ := json.Marshal(message)
		s.sim.traceMessage(s.instance.Process.Address, fmt.Sprintf("%T", message), text)
	}
}
