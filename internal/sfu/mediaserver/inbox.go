package mediaserver

import (
	"sync"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// maxInboxBytes bounds the datagrams that wait for a stalled worker.
const maxInboxBytes = 4 << 20

// inbox carries datagrams to a worker from other goroutines.
type inbox struct {
	mutex             sync.Mutex
	filling, draining packetBatch
}

type packetBatch struct {
	data    []byte
	packets []queuedPacket
}

type queuedPacket struct {
	source      ice.Endpoint
	arrivalTime eventloop.Time
	size        int
}

// enqueuePacket copies a datagram for the shard's worker. It is safe for concurrent use.
func (h *shard) enqueuePacket(source ice.Endpoint, arrivalTime eventloop.Time, packet []byte) {
	h.inbox.mutex.Lock()
	defer h.inbox.mutex.Unlock()
	batch := &h.inbox.filling
	if len(batch.data)+len(packet) > maxInboxBytes {
		h.queueDropCount.Add(1)
		return
	}
	batch.data, batch.packets = append(batch.data, packet...), append(batch.packets, queuedPacket{source, arrivalTime, len(packet)})
	if len(batch.packets) == 1 {
		h.runner.Post(h.drainInbox)
	}
}

func (h *shard) drainInbox() {
	box := &h.inbox
	box.mutex.Lock()
	box.draining, box.filling = box.filling, packetBatch{box.draining.data[:0], box.draining.packets[:0]}
	box.mutex.Unlock()
	data, loop := box.draining.data, h.runner.Loop
	defer loop.SetInputDelay(0)
	for _, packet := range box.draining.packets {
		loop.SetInputDelay(max(loop.Now().Sub(packet.arrivalTime), 0))
		h.handlePacket(packet.source, data[:packet.size])
		h.runner.RecordArrival(packet.arrivalTime)
		data = data[packet.size:]
	}
}
