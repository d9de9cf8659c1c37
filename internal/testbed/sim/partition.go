package sim

import (
	"cmp"
	"hash/crc32"
	"net/netip"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/transport/ice"
)

// More partitions balance the threads better, but each adds a worker to every
// node, whose probes run in the serial phase. The count is independent of the
// machine because it changes the result.
const (
	minPartitions   = 2
	maxPartitions   = 64
	maxTotalWorkers = 6400
	// maxPartitionWorkers bounds the workers of one node over which a large room is spread.
	maxPartitionWorkers = 4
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

// partition is the clients of the rooms that hash to it, and some workers of every node:
// one, unless a room is large enough to be spread.
type partition struct {
	haveClientsEnded bool
	// workers is indexed by node; an element is nil until the node first starts.
	workers []*mediaWorker
	// workerIndexes are the workers, of each node, that an element of workers drives.
	workerIndexes []int
	clients       []*client
	shards        []*shard
	// workerDueTimes and clientDueTimes hold the end of the first window in which each must run.
	workerDueTimes, clientDueTimes []eventloop.Time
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
	// data is from the pool of the receiver's shard.
	data []byte
	// egress is the delay of the sending node's cluster.node_egress, and the loss on the whole way to the client's link.
	egress impairment
	// hasPassedRateLimit marks a datagram whose time includes the receiving node's queue.
	hasPassedRateLimit bool
	// isFromNode marks one that a node has sent to another.
	isFromNode bool
}

func (s *simulation) createPartitions() error {
	nodeCount := s.plan.Scenario.Cluster.SFUNodes
	count := max(minPartitions, min(len(s.plan.Rooms), maxPartitions, maxTotalWorkers/nodeCount))
	if cluster := &s.plan.Scenario.Cluster; cluster.NodeCores > 0 {
		// Admission counts each worker as a core, so such a node has its real number of workers.
		// A room that is spread needs all of them in its partition.
		count = cluster.GetWorkerCount()
		if slices.ContainsFunc(s.plan.Rooms, func(room *scenario.Room) bool { return room.Size > mediaplane.PartitionSize }) {
			count = 1
		}
	}
	for range count {
		s.partitions = append(s.partitions, &partition{
			workers: make([]*mediaWorker, nodeCount), workerDueTimes: slices.Repeat([]eventloop.Time{eventloop.Never}, nodeCount),
		})
	}
	for _, p := range s.partitions {
		shardCount := 1
		if slices.ContainsFunc(s.plan.Rooms, func(room *scenario.Room) bool {
			return room.Size > cmp.Or(s.options.maxUnshardedRoomSize, maxUnshardedRoomSize) && s.getPartition(room.Name) == p
		}) {
			shardCount = shardsPerPartition
		}
		p.createShards(shardCount)
	}
	for _, member := range s.plan.Participants {
		partition := s.getPartition(member.Room.Name)
		client, err := s.newClient(member, partition)
		if err != nil {
			return err
		}
		s.clients, partition.clients = append(s.clients, client), append(partition.clients, client)
		partition.clientDueTimes = append(partition.clientDueTimes, 0)
	}
	s.numberWorkers()
	// The largest partitions start first, so that the threads finish together.
	for _, p := range slices.SortedStableFunc(slices.Values(s.partitions), func(a, b *partition) int {
		return cmp.Compare(b.estimateCost(), a.estimateCost())
	}) {
		s.runOrder = append(s.runOrder, p.shards...)
	}
	return nil
}

// getPartition gives all sections of a room one partition.
func (s *simulation) getPartition(name string) *partition {
	room, _ := schema.ParseSectionName(name)
	return s.partitions[int(uint16(crc32.ChecksumIEEE([]byte(room))))%len(s.partitions)]
}

func (s *simulation) numberWorkers() {
	nextIndex := 0
	for _, p := range s.partitions {
		largestSize := 1
		for _, client := range p.clients {
			largestSize = max(largestSize, client.member.Room.Size)
		}
		workerCount := min(1+(largestSize-1)/mediaplane.PartitionSize, maxPartitionWorkers)
		if cluster := &s.plan.Scenario.Cluster; cluster.NodeCores > 0 {
			workerCount = cluster.GetWorkerCount() / len(s.partitions)
		}
		for range workerCount {
			p.workerIndexes = append(p.workerIndexes, nextIndex)
			nextIndex++
		}
	}
}

// estimateCost approximates the number of forwarded streams.
func (p *partition) estimateCost() (cost int) {
	const maxTiles = 16
	for _, client := range p.clients {
		cost += min(client.member.Room.Size, maxTiles)
	}
	return cost
}

// insertDatagram keeps inbox in time order, and in insertion order among equal times.
func insertDatagram(inbox []datagram, added datagram) []datagram {
	index := len(inbox)
	for index > 0 && inbox[index-1].time > added.time {
		index--
	}
	return slices.Insert(inbox, index, added)
}

func (d *datagram) getSourceEndpoint() ice.Endpoint {
	if d.isFromNode {
		return ice.Endpoint{Address: encodeAddress(nodeNetwork, int(d.source), 0)}
	}
	return ice.Endpoint{Address: encodeAddress(clientNetwork, int(d.source), d.generation)}
}
