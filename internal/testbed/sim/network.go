package sim

import (
	"math/rand/v2"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// interfaceBuffer is the length of the queue in front of a rate cap.
const interfaceBuffer = 50 * time.Millisecond

// impairment is what one or more hops do to a packet.
type impairment struct {
	delay           time.Duration
	dropProbability float64
}

func (i impairment) addHop(next impairment) impairment {
	return impairment{i.delay + next.delay, i.dropProbability + (1-i.dropProbability)*next.dropProbability}
}

func (i impairment) drawDrop(random *rand.Rand) bool {
	return i.dropProbability > 0 && random.Float64() < i.dropProbability
}

// drainQueue is a fluid model of a drop-tail queue at limit, which was offered byteCount bytes in the latest window.
// A node's workers run on different threads, so each window sees the queue as the previous one left it.
func (i impairment) drainQueue(limit bwe.Bitrate, byteCount int, window time.Duration) impairment {
	offered := limit.GetDuration(byteCount)
	backlog := max(0, i.delay+offered-window)
	if backlog <= interfaceBuffer {
		return impairment{delay: backlog}
	}
	return impairment{interfaceBuffer, float64(backlog-interfaceBuffer) / float64(offered)}
}

// networkInterface holds a process's packet-loss or rate-limit fault. The zero value passes everything.
type networkInterface struct {
	lossShare         float64
	rateLimit         bwe.Bitrate
	inbound, outbound impairment
	// inboundBytes and outboundBytes count the current window's traffic.
	inboundBytes, outboundBytes int
}

// updateQueues ends a window for the queues of cluster.node_egress and of a rate-limit fault.
func (s *simulation) updateQueues(p *process) {
	egressLimit, device := s.plan.Scenario.Cluster.NodeEgress, &p.device
	if egressLimit == 0 && device.rateLimit == 0 {
		return
	}
	ingressBytes, egressBytes := s.takeMediaBytes(p)
	if egressLimit > 0 {
		p.egress = p.egress.drainQueue(egressLimit, egressBytes, s.window)
	}
	if device.rateLimit > 0 {
		egressBytes = int(float64(egressBytes) * (1 - p.egress.dropProbability))
		device.inbound = device.inbound.drainQueue(device.rateLimit, device.inboundBytes+ingressBytes, s.window)
		device.outbound = device.outbound.drainQueue(device.rateLimit, device.outboundBytes+egressBytes, s.window)
		device.inboundBytes, device.outboundBytes = 0, 0
	}
}

// takeMediaBytes returns the traffic of the process's workers since the previous call.
func (s *simulation) takeMediaBytes(p *process) (ingressBytes, egressBytes int) {
	if !p.mediaAddress.IsValid() {
		return 0, 0
	}
	for _, partition := range s.partitions {
		if worker := partition.workers[p.index]; worker != nil {
			ingressBytes, egressBytes = ingressBytes+worker.ingressBytes, egressBytes+worker.egressBytes
			worker.ingressBytes, worker.egressBytes = 0, 0
		}
	}
	return ingressBytes, egressBytes
}

// endpoint is one end of a path: a server, or if process is nil, a client in clientRegion.
type endpoint struct {
	process      *process
	clientRegion int
}

func (e endpoint) getRegion() int {
	if e.process == nil {
		return e.clientRegion
	}
	return e.process.location.Region
}

// getDistance returns what the distance between two endpoints does to a packet in either direction.
func (s *simulation) getDistance(a, b endpoint) impairment {
	var path scenario.Path
	if cluster := &s.plan.Scenario.Cluster; a.process != nil && b.process != nil {
		path = cluster.GetServerPath(a.process.location, b.process.location)
	} else {
		path = cluster.GetRegionPath(a.getRegion(), b.getRegion())
	}
	return impairment{path.RoundTrip / 2, path.LossShare}
}

// route is one direction between two endpoints.
type route struct{ source, destination endpoint }

func newServerRoute(source, destination *process) route {
	return route{endpoint{process: source}, endpoint{process: destination}}
}

func (r route) getReverse() route { return route{r.destination, r.source} }

// countBytes charges a message to the rate limits on the route.
func (r route) countBytes(byteCount int) {
	if source := r.source.process; source != nil {
		source.device.outboundBytes += byteCount
	}
	if destination := r.destination.process; destination != nil {
		destination.device.inboundBytes += byteCount
	}
}

// getImpairment returns what happens to a packet on the route, beyond the latency of a local network or an access link.
func (s *simulation) getImpairment(r route) impairment {
	total, source, destination := s.getDistance(r.source, r.destination), r.source.process, r.destination.process
	if source == destination {
		return total
	}
	if source != nil {
		total = total.addHop(source.device.outbound).addHop(impairment{dropProbability: source.device.lossShare})
	}
	if destination != nil {
		total = total.addHop(destination.device.inbound)
	}
	return total
}

func (s *simulation) getRoundTrip(r route) time.Duration {
	return s.getImpairment(r).delay + s.getImpairment(r.getReverse()).delay
}

// canReach reports whether the network carries packets from source to
// destination. A nil process stands for a client.
func canReach(source, destination *process) bool {
	isBlocked := func(process, other *process) bool {
		if process == nil {
			return false
		}
		switch process.fault {
		case scenario.ActionIsolate, scenario.ActionCrash:
			return true
		case scenario.ActionIsolateInbound:
			return process == destination
		case scenario.ActionIsolatePeers:
			return other != nil
		case scenario.ActionIsolateClients:
			return other == nil
		case scenario.ActionIsolateClientsOutbound:
			return other == nil && process == source
		case scenario.ActionPartition:
			return other != nil && other.partitionSide != process.partitionSide
		default:
			return false
		}
	}
	return !isBlocked(source, destination) && !isBlocked(destination, source)
}

func canExchange(a, b *process) bool { return canReach(a, b) && canReach(b, a) }
