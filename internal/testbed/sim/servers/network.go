package servers

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/testbed/scenario"
)

// interfaceBuffer is the length of the queue of a capped network interface.
const interfaceBuffer = 50 * time.Millisecond

// Impairment is what one hop does to a packet.
type Impairment struct {
	Delay           time.Duration
	DropProbability float64
}

// interfaceQueue is a fluid model of one direction of a server's network interface. A node's workers run on
// different threads, so each window sees the queue as the last one left it.
type interfaceQueue struct {
	Impairment
	// byteCount is what was offered to the queue in this window.
	byteCount int
}

// drain ends a window. A limit of 0 means no limit.
func (q *interfaceQueue) drain(limit bwe.Bitrate, window time.Duration) {
	if limit == 0 {
		*q = interfaceQueue{}
		return
	}
	offered := limit.GetDuration(q.byteCount)
	backlog := max(0, q.Delay+offered-window)
	*q = interfaceQueue{Impairment: Impairment{Delay: min(backlog, interfaceBuffer)}}
	if backlog > interfaceBuffer {
		q.DropProbability = float64(backlog-interfaceBuffer) / float64(offered)
	}
}

func (p *Process) drainQueues(window time.Duration) {
	p.egress.drain(min(cmp.Or(p.egressCapacity, p.rateLimit), cmp.Or(p.rateLimit, p.egressCapacity)), window)
	p.ingress.drain(p.rateLimit, window)
}

// AddMediaBytes counts a worker's datagrams of the current window against the limits of the network interface.
func (p *Process) AddMediaBytes(ingressBytes, egressBytes int) {
	p.ingress.byteCount += ingressBytes
	p.egress.byteCount += egressBytes
}

// SetImpairment drops lossShare of what the process sends, and limits each direction to rateLimit. Zeros remove both.
func (p *Process) SetImpairment(lossShare float64, rateLimit bwe.Bitrate) {
	p.lossShare, p.rateLimit = lossShare, rateLimit
}

// SetIsolation blocks what the process receives from, or sends to, other processes and the store.
func (p *Process) SetIsolation(isInboundBlocked, isOutboundBlocked bool) {
	p.isolation.Servers = scenario.Directions{IsInboundBlocked: isInboundBlocked, IsOutboundBlocked: isOutboundBlocked}
}

// SetBlockedPeers blocks the traffic between the process and peers, in both directions.
func (p *Process) SetBlockedPeers(peers ...*Process) { p.blockedPeers = peers }

// CanReach reports whether the network carries packets from source to destination. A nil process stands for a client.
func CanReach(source, destination *Process) bool {
	switch {
	case source == nil:
		return !destination.isolation.Clients.IsInboundBlocked
	case destination == nil:
		return !source.isolation.Clients.IsOutboundBlocked
	default:
		return !source.isolation.Servers.IsOutboundBlocked && !destination.isolation.Servers.IsInboundBlocked &&
			source.isolation.IsPartitioned == destination.isolation.IsPartitioned &&
			!slices.Contains(source.blockedPeers, destination) && !slices.Contains(destination.blockedPeers, source)
	}
}

// GetIngress returns what happens to a packet that arrives at the process.
func (p *Process) GetIngress() Impairment { return p.ingress.Impairment }

// GetEgress returns what happens to a packet that leaves the process, or a client if p is nil.
func (p *Process) GetEgress() Impairment {
	if p == nil {
		return Impairment{}
	}
	return p.egress.combine(Impairment{DropProbability: p.lossShare})
}

func (i Impairment) combine(next Impairment) Impairment {
	return Impairment{i.Delay + next.Delay, i.DropProbability + (1-i.DropProbability)*next.DropProbability}
}

// getPath returns what happens to a packet from source to destination, beyond the latency of a local network and
// unless a fault blocks it. A nil process stands for a client.
func (c *Cluster) getPath(source, destination *Process) Impairment {
	path := source.GetEgress()
	if destination == nil {
		return path
	}
	if source != nil && source.Zone != destination.Zone {
		path.Delay += c.ZoneRoundTrip / 2
	}
	return path.combine(destination.ingress.Impairment)
}

func (c *Cluster) getRoundTrip(a, b *Process) time.Duration {
	return c.getPath(a, b).Delay + c.getPath(b, a).Delay
}

// DrawDrop reports whether a packet is lost.
func (i Impairment) DrawDrop(random *rand.Rand) bool {
	return i.DropProbability > 0 && random.Float64() < i.DropProbability
}
