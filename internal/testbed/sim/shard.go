package sim

import (
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/testbed/netem"
)

// A partition with a room of over maxUnshardedRoomSize members has shardsPerPartition shards, and any other has one.
// Like the number of partitions, that is independent of the machine because it changes the result.
const (
	maxUnshardedRoomSize = 500
	shardsPerPartition   = 32
)

// shard is the workers and clients of a partition that run on one thread. If the partition has several, a datagram
// waits in its sender's shard until the phase ends, so one between nodes is read in the next window at the earliest.
type shard struct {
	partition *partition
	// index is the position in partition.shards. The shard has the workers and clients whose indexes are congruent to it.
	index int
	pool  netem.BufferPool
	// outbox holds the window's messages to the control plane.
	outbox []controlMessage
	// sent holds, by the phase of their senders, the datagrams that their receivers' shards have yet to take.
	sent [phaseCount]transferQueue
}

type phase int

const (
	workerPhase phase = iota
	clientPhase
	phaseCount
)

// receiver is a mediaWorker or a client.
type receiver interface {
	getShard() *shard
	// enqueueDatagram takes a datagram whose data is from the pool of its shard.
	enqueueDatagram(added datagram)
}

type transferQueue struct {
	// byShard is indexed by the receiver's shard. The data of its datagrams points into bytes.
	byShard [][]transfer
	bytes   []byte
}

type transfer struct {
	destination receiver
	datagram
}

func (p *partition) createShards(count int) {
	for index := range count {
		added := &shard{partition: p, index: index}
		for senderPhase := range added.sent {
			added.sent[senderPhase].byShard = make([][]transfer, count)
		}
		p.shards = append(p.shards, added)
	}
}

// getShard returns that of the worker or client with the given index in the partition.
func (p *partition) getShard(index int) *shard { return p.shards[index%len(p.shards)] }

// transferDatagram copies sent.data.
func (s *shard) transferDatagram(senderPhase phase, destination receiver, sent datagram) {
	if len(s.partition.shards) == 1 {
		s.deliverDatagram(destination, sent)
		return
	}
	queue, index := &s.sent[senderPhase], destination.getShard().index
	queue.bytes = append(queue.bytes, sent.data...)
	sent.data = queue.bytes[len(queue.bytes)-len(sent.data):]
	queue.byShard[index] = append(queue.byShard[index], transfer{destination, sent})
}

func (s *shard) deliverDatagram(destination receiver, sent datagram) {
	sent.data = s.pool.ClonePacket(sent.data)
	destination.enqueueDatagram(sent)
}

// runPhase takes the datagrams of the previous phase, and runs the workers or the clients that are due by end.
func (s *shard) runPhase(current phase, end eventloop.Time) {
	p := s.partition
	for _, source := range p.shards {
		transfers := &source.sent[phaseCount-1-current].byShard[s.index]
		for _, sent := range *transfers {
			s.deliverDatagram(sent.destination, sent.datagram)
		}
		*transfers = slices.Delete(*transfers, 0, len(*transfers))
	}
	s.sent[current].bytes = s.sent[current].bytes[:0]
	if current == workerPhase {
		for index := s.index; index < len(p.workers); index += len(p.shards) {
			if p.workerDueTimes[index] <= end {
				p.workers[index].runUntil(end)
			}
		}
		return
	}
	for index := s.index; index < len(p.clients) && !p.haveClientsEnded; index += len(p.shards) {
		if p.clientDueTimes[index] <= end {
			p.clients[index].runUntil(end)
		}
	}
}
