package sim

import (
	"math/rand/v2"

	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// sendToNode passes a datagram between the workers of two nodes, through the sender's egress limit, the distance and
// the faults of both. It stays in the partition, which has all sections of its rooms. If the receiving worker has
// already run the window, it reads the datagram at the window's end.
func (w *mediaWorker) sendToNode(destination ice.Endpoint, packet []byte) {
	sim, source := w.instance.sim, w.instance.process
	index := decodeIndex(destination.Address)
	target, receiver := sim.nodes[index], w.partition.workers[index]
	path := sim.getDistance(endpoint{process: source}, endpoint{process: target})
	if target != source {
		w.egressBytes += netem.GetIPPacketSize(destination.Address, len(packet))
		path = path.addHop(source.egress).addHop(source.device.outbound).addHop(impairment{dropProbability: source.device.lossShare})
	}
	if receiver == nil || target != source && !canReach(source, target) || path.drawDrop(w.random) {
		return
	}
	arrival := w.loop.Now().Add(minNodeDelay + path.delay)
	sent := datagram{time: arrival, source: int32(source.index), isFromNode: true, data: packet}
	if receiver == w {
		// Two sections are on one node, whose worker may be iterating over its inbox.
		own := sent
		own.data = w.shard.pool.ClonePacket(packet)
		w.loop.NewTimer(func() { w.handleDatagram(&own) }).SetAt(arrival)
		return
	}
	w.shard.transferDatagram(workerPhase, receiver, sent)
}

// minNodeDelay is the local network, and the wait for the next pass of the receiving worker.
const minNodeDelay = relayDelay

// getRandom returns the source of the losses of a datagram that arrives.
func (w *mediaWorker) getRandom(arrived *datagram) *rand.Rand {
	if arrived.isFromNode || len(w.partition.shards) > 1 {
		return w.random
	}
	return w.instance.sim.clients[arrived.source].random
}
