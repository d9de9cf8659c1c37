package sim

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/testbed/netem"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// More partitions balance the threads better, but each adds a worker to every
// node, whose probes run in the serial phase. The count is independent of the
// machine because it changes the result.
const (
	minPartitions   = 2
	maxPartitions   = 64
	maxTotalWorkers = 6400
)

// The first bytes of the simulated addresses.
const (
	clientNetwork = 10
	nodeNetwork   = 11
	firstPort     = 10000
)

// encodeAddress returns the address of a client or node. generation counts its address changes.
func encodeAddress(network byte, index int, generation uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{network, byte(index >> 16), byte(index >> 8), byte(index)}), firstPort+generation)
}

func decodeIndex(address netip.AddrPort) int {
	bytes := address.Addr().As4()
	return int(bytes[1])<<16 | int(bytes[2])<<8 | int(bytes[3])
}

// partition is one worker of every node, and the clients of the rooms that hash to it.
type partition struct {
	// workers is indexed by node; an element is nil until the node first starts.
	workers []*mediaWorker
	clients []*client
	pool    netem.BufferPool
	// The arenas hold the datagrams in the inboxes of workers and of clients.
	uplinkArena, downlinkArena arena
	// outbox holds the window's messages to the control plane.
	outbox []controlMessage
}

type controlMessage struct {
	time    eventloop.Time
	deliver func()
}

type datagram struct {
	time eventloop.Time
	// source is the index of the sending client or node, and generation that of the client's address.
	source     int32
	generation uint16
	data       []byte
}

// arena is storage that is recycled as a whole.
type arena []byte

func (a *arena) clonePacket(packet []byte) []byte {
	start := len(*a)
	*a = append(*a, packet...)
	return (*a)[start:len(*a):len(*a)]
}

func (s *simulation) createPartitions() error {
	nodeCount := s.plan.Scenario.Cluster.SFUNodes
	count := max(minPartitions, min(len(s.plan.Rooms), maxPartitions, maxTotalWorkers/nodeCount))
	for range count {
		s.partitions = append(s.partitions, &partition{workers: make([]*mediaWorker, nodeCount)})
	}
	for _, member := range s.plan.Participants {
		partition := s.partitions[int(mediaplane.HashRoom(member.Room.Name))%count]
		client, err := s.newClient(member, partition)
		if err != nil {
			return err
		}
		s.clients, partition.clients = append(s.clients, client), append(partition.clients, client)
	}
	// The largest partitions start first, so that the threads finish together.
	s.runOrder = slices.Clone(s.partitions)
	slices.SortStableFunc(s.runOrder, func(a, b *partition) int { return cmp.Compare(b.estimateCost(), a.estimateCost()) })
	return nil
}

// estimateCost approximates the number of forwarded streams.
func (p *partition) estimateCost() (cost int) {
	const maxTiles = 16
	for _, client := range p.clients {
		cost += min(client.member.Room.Size, maxTiles)
	}
	return cost
}

func (p *partition) runWindow(end eventloop.Time) {
	for _, worker := range p.workers {
		if worker != nil {
			worker.runWindow(end)
		}
	}
	p.uplinkArena = p.uplinkArena[:0]
	for _, client := range p.clients {
		client.runWindow(end)
	}
	p.downlinkArena = p.downlinkArena[:0]
}

func sortDatagrams(datagrams []datagram) {
	slices.SortStableFunc(datagrams, func(a, b datagram) int { return cmp.Compare(a.time, b.time) })
}

func (d *datagram) getClientEndpoint() ice.Endpoint {
	return ice.Endpoint{Address: encodeAddress(clientNetwork, int(d.source), d.generation)}
}
