package relay

import (
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/activity"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/coding"
	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/relay/channel"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// After ownerTimeout without a datagram, a section's owner may be replaced by one with a lower epoch, as after the
// section was deleted, and is forgotten unless the topology lists it.
const ownerTimeout = 2 * time.Second

// Route names one Bridge among those of a node.
type Route = channel.Route

// ParseRoute reports false for a datagram that is not for a Bridge.
func ParseRoute(datagram []byte) (route Route, isValid bool) {
	route, _, isValid = channel.ParseHeader(datagram)
	return route, isValid
}

// GetRoute returns the route of the datagrams for the section.
func (t *Topology) GetRoute() Route { return t.Own.getReceiver(t.Name).Route }

// Config configures a Bridge. No callback may call back into the Bridge.
type Config struct {
	Loop *eventloop.Loop
	// Random must be cryptographically secure.
	Random *rand.Rand
	// Send transmits one datagram, which is valid only during the call.
	Send func(address netip.AddrPort, datagram []byte)
	// Deliver passes a batch to every partition of the section, in order.
	Deliver func(batch *Batch)
	// GetReceiverLimit returns one receiver's share of the node's egress limit, or bwe.MaxEstimate if that limits none.
	GetReceiverLimit func() bwe.Bitrate
}

// Bridge connects one section's owner to the others. It belongs to the event loop of the section's first partition.
type Bridge struct {
	config    Config
	topology  Topology
	receiver  channel.Receiver
	greeting  []byte
	startTime eventloop.Time

	// peers has the latest known owner of each other section, and origins has every section, this one included.
	peers       map[int]*peer
	peersBySalt map[channel.Salt]*peer
	origins     map[int]*origin
	own         *origin
	// videoOrigins has the origin of each of the topology's VideoSenders.
	videoOrigins map[protocol.MemberID]*origin
	// partitionDemands has the latest list of each partition of this section.
	partitionDemands map[int][]ingest.Demand
	transfers        []*chainTransfer

	// batch is delivered by deliveryTimer. deliveredDemands are the other sections' in the latest one.
	batch                                 Batch
	deliveredDemands                      []ingest.Demand
	tickTimer, demandTimer, deliveryTimer *eventloop.Timer
	allocationTime                        eventloop.Time
	// encoded and candidates are scratch space.
	encoded    []byte
	candidates []layerCandidate
}

// peer is one owner of another section.
type peer struct {
	Endpoint

	channel *channel.Channel
	// salt is that of its datagrams, and inputTime the arrival of the latest, or when the peer was added.
	salt      channel.Salt
	inputTime eventloop.Time
	traffic   peerTraffic
}

// NewBridge returns a Bridge that subscribes to the other sections of topology.
func NewBridge(config Config, topology Topology) *Bridge {
	b := &Bridge{
		config: config, startTime: config.Loop.Now(), allocationTime: config.Loop.Now(), receiver: topology.Own.getReceiver(topology.Name),
		peers: map[int]*peer{}, peersBySalt: map[channel.Salt]*peer{}, origins: map[int]*origin{},
		partitionDemands: map[int][]ingest.Demand{},
	}
	encoder := coding.NewEncoder(nil, 0)
	topology.Own.code(&encoder)
	b.greeting, b.own = encoder.GetData(), b.openOrigin(topology.Own.Index)
	b.own.owner = ownerID{topology.Own.Epoch, uint16(config.Random.Uint32())}
	b.tickTimer = config.Loop.RunEvery(connection.TickInterval, b.handleTick)
	b.demandTimer, b.deliveryTimer = config.Loop.NewTimer(b.updateDemands), config.Loop.NewTimer(b.deliverBatch)
	b.SetTopology(topology)
	return b
}

// Close stops the bridge. It sends and delivers nothing more.
func (b *Bridge) Close() {
	for _, timer := range [...]*eventloop.Timer{b.tickTimer, b.demandTimer, b.deliveryTimer} {
		timer.Stop()
	}
	for _, p := range listInOrder(b.peers) {
		p.channel.Close()
	}
}

// SetTopology replaces the topology, whose Name and Own must stay the same.
func (b *Bridge) SetTopology(topology Topology) {
	b.topology, b.videoOrigins = topology, map[protocol.MemberID]*origin{}
	for _, o := range listInOrder(b.origins) {
		o.isListed = false
	}
	for index := range topology.Others {
		section := &topology.Others[index]
		if section.Index == b.own.index {
			continue
		}
		o := b.openOrigin(section.Index)
		o.isListed, o.listedOwner, o.parentIndex = true, section.Endpoint, topology.findParent(&section.Endpoint)
		for _, sender := range section.VideoSenders {
			b.videoOrigins[sender.MemberID] = o
		}
		b.openPeer(section.Endpoint)
	}
	b.scheduleDemands()
}

// openPeer returns the peer with endpoint, or nil if a later owner of its section is known.
func (b *Bridge) openPeer(endpoint Endpoint) *peer {
	now, previous := b.config.Loop.Now(), b.peers[endpoint.Index]
	switch o := b.origins[endpoint.Index]; {
	case o != nil && o.isListed && endpoint.Epoch < o.listedOwner.Epoch:
		return nil
	case endpoint.Epoch == 0 || !endpoint.Address.IsValid() || endpoint.Index == b.own.index:
		return nil
	case previous == nil:
	case previous.isSameOwner(&endpoint):
		return previous
	case endpoint.Epoch <= previous.Epoch && now.Sub(previous.inputTime) < ownerTimeout:
		return nil
	default:
		b.removePeer(previous)
	}
	p := &peer{Endpoint: endpoint, inputTime: now}
	p.channel = channel.New(channel.Config{
		Loop: b.config.Loop, Random: b.config.Random, Peer: endpoint.getReceiver(b.topology.Name), Greeting: b.greeting,
		Send:          func(datagram []byte) { b.config.Send(p.Address, datagram) },
		HandleMessage: func(received channel.Message) { b.handleMessage(p, received) },
	})
	b.peers[p.Index] = p
	b.scheduleDemands()
	return p
}

// removePeer ends the peer's subscriptions at once. A keyframe that two owners of one section both forwarded could
// take a tile back in capture time.
func (b *Bridge) removePeer(p *peer) {
	p.channel.Close()
	delete(b.peers, p.Index)
	delete(b.peersBySalt, p.salt)
	for _, o := range listInOrder(b.origins) {
		o.subscribers = slices.DeleteFunc(o.subscribers, func(s *subscriber) bool { return s.peer == p })
	}
}

// ErrReplacedOwner is the error of a datagram from an owner whose successor is known.
var ErrReplacedOwner = errors.New("datagram is from a replaced owner of its section")

// HandleDatagram takes a datagram with the section's route, and does not retain it.
func (b *Bridge) HandleDatagram(datagram []byte) error {
	_, salt, isValid := channel.ParseHeader(datagram)
	p := b.peersBySalt[salt]
	if p == nil || !isValid {
		inbound, greeting, err := b.receiver.Accept(datagram)
		if err != nil {
			return err
		}
		var endpoint Endpoint
		decoder := coding.NewDecoder(greeting, 0)
		if endpoint.code(&decoder); decoder.GetError() != nil {
			return decoder.GetError()
		}
		if p = b.openPeer(endpoint); p == nil {
			return ErrReplacedOwner
		}
		delete(b.peersBySalt, p.salt)
		p.salt, b.peersBySalt[salt] = salt, p
		p.channel.Attach(inbound)
	}
	err := p.channel.HandleDatagram(datagram)
	if err == nil {
		p.inputTime = b.config.Loop.Now()
	}
	return err
}

func (b *Bridge) handleMessage(p *peer, received channel.Message) {
	var m message
	decoder := coding.NewDecoder(received.Data, received.SendTime)
	if m.code(&decoder); decoder.GetError() != nil {
		return
	}
	switch o := b.origins[m.originIndex]; {
	case o == nil:
	case m.kind == kindSubscribe:
		b.handleSubscribe(o, p, &m)
	case m.kind == kindDemand:
		b.handleDemand(o, p, m.demand, received.Sequence)
	case m.kind == kindChainRequest:
		b.handleChainRequest(p, m.entry.MemberID)
	case m.kind == kindChain && o != b.own:
		b.handleChainPart(o, &m)
	case o != b.own && received.SendTime != 0:
		m.entry.ArrivalTime = b.config.Loop.GetArrivalTime()
		b.receiveMessage(o, p, &m)
	}
}

func (b *Bridge) sendMessage(p *peer, m *message) {
	encoder := coding.NewEncoder(b.encoded[:0], b.config.Loop.Now())
	m.code(&encoder)
	b.encoded = encoder.GetData()
	p.channel.SendMessage(b.encoded)
	if label := &m.entry.Label; m.kind == kindChain || m.kind == kindPacket && label.IsVideo && canWithhold(int(label.TrackIndex)) {
		p.traffic.fixed.pendingBytes -= len(m.entry.Packet) + videoOverhead
	}
}

// HandleBatch takes a batch of the partition of this section with partitionIndex.
func (b *Bridge) HandleBatch(partitionIndex int, batch *Batch) {
	for index := range batch.Entries {
		m := message{kind: kindEnd, entry: batch.Entries[index]}
		switch {
		case m.entry.State != nil:
			m.kind = kindState
		case m.entry.Packet != nil:
			m.kind = kindPacket
		case m.entry.Chain != nil:
			m.kind = kindChain
		}
		if m.kind != kindPacket || m.entry.IsShared {
			b.publishEntry(partitionIndex, &m)
		}
	}
	for chunk := range activity.ChunkReports(batch.Activities) {
		b.publishMessage(&message{kind: kindActivity, activities: chunk})
	}
	if batch.Demands != nil {
		b.partitionDemands[partitionIndex] = batch.Demands
		b.scheduleDemands()
	}
}

// SendReport publishes the section's report. Call it at every tick, since it also shows that the trees work.
func (b *Bridge) SendReport(report Report) {
	b.publishMessage(&message{kind: kindReport, report: report})
}

func (b *Bridge) handleTick() {
	now, origins := b.config.Loop.Now(), listInOrder(b.origins)
	for _, o := range origins {
		b.expireState(o, now)
		if o.isListed {
			b.openPeer(o.listedOwner)
		} else if o != b.own && len(o.sources) == 0 {
			delete(b.origins, o.index)
		}
	}
	for _, p := range listInOrder(b.peers) {
		if o := b.origins[p.Index]; (o == nil || !o.isListed) && now.Sub(p.inputTime) > ownerTimeout {
			b.removePeer(p)
		}
	}
	b.allocateLayers(origins)
	b.advanceTransfers()
	b.updateDemands()
}

func (b *Bridge) scheduleDelivery() { b.deliveryTimer.SetNoLaterThan(b.config.Loop.Now()) }

func (b *Bridge) deliverBatch() {
	batch := b.batch
	batch.IsRemote, batch.Entries = true, slices.Clone(b.batch.Entries)
	clear(b.batch.Entries)
	b.batch = Batch{Entries: b.batch.Entries[:0]}
	b.config.Deliver(&batch)
}

// listInOrder returns the values by their keys, which keeps outputs deterministic.
func listInOrder[T any](values map[int]T) []T {
	ordered := make([]T, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		ordered = append(ordered, values[key])
	}
	return ordered
}
