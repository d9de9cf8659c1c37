package sim

import "time"

// egressBuffer is the length of a capped node's transmit queue.
const egressBuffer = 50 * time.Millisecond

// egressQueue is a fluid model of a node's capped egress. Its workers run on
// different threads, so each window sees the queue as the last one left it.
type egressQueue struct {
	delay           time.Duration
	dropProbability float64
}

func (s *simulation) updateEgress(node *process) {
	byteCount := 0
	for _, partition := range s.partitions {
		if worker := partition.workers[node.index]; worker != nil {
			byteCount += worker.egressBytes
			worker.egressBytes = 0
		}
	}
	offered := s.plan.Scenario.Cluster.NodeEgress.GetDuration(byteCount)
	backlog := max(0, node.egress.delay+offered-s.window)
	node.egress = egressQueue{delay: min(backlog, egressBuffer)}
	if backlog > egressBuffer {
		node.egress.dropProbability = float64(backlog-egressBuffer) / float64(offered)
	}
}
