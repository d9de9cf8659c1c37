package relay

import (
	"encoding/binary"
	"slices"

	"github.com/curvato/steadycall/internal/media/allocator"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/media/relay/channel"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// An idle screen may answer no keyframe request. So its own section keeps the packets since each layer's keyframe, and
// sends them directly to a section that asks.
const (
	// maxChainBytes bounds one layer's packets. The sender's node requests a keyframe long before that.
	maxChainBytes = 5 << 20
	// maxChainLength bounds those of all layers.
	maxChainLength = 1 << 15
	// chainTickBytes paces a transfer at 10 Mbps.
	chainTickBytes = 64 << 10
	// A request is repeated once no part has arrived for chainRequestInterval.
	chainRequestInterval = channel.MaxAge
)

// packetChain holds a screen's packets, in the order of their arrival.
type packetChain struct {
	packets []chainPacket
	// layerBytes is 0 for a layer whose keyframe is not in packets.
	layerBytes [allocator.LayerCount]int
	// serial and packetTime are those of the screen's latest packet.
	serial     int64
	packetTime eventloop.Time
}

type chainPacket struct {
	data  []byte
	layer uint8
}

func (p chainPacket) getTimestamp() uint32 { return binary.BigEndian.Uint32(p.data[4:]) }

// addPacket takes a packet of the screen, which its uplink has parsed.
func (c *packetChain) addPacket(now eventloop.Time, m *message) {
	added := chainPacket{slices.Clone(m.entry.Packet), m.entry.Label.Layer}
	c.packets, c.serial, c.packetTime = append(c.packets, added), m.serial, now
	size := &c.layerBytes[added.layer]
	if *size > 0 {
		*size += len(added.data)
	}
	if *size > maxChainBytes || len(c.packets) > maxChainLength {
		*size = 0
	}
	if *size > 0 && !m.entry.Label.IsKeyframeStart {
		return
	}
	// A keyframe's first packet may follow its others.
	c.packets = slices.DeleteFunc(c.packets, func(p chainPacket) bool {
		return p.layer == added.layer && int32(p.getTimestamp()-added.getTimestamp()) < 0
	})
	if m.entry.Label.IsKeyframeStart {
		*size = len(added.data)
	} else if len(c.packets) > maxChainLength {
		*c = packetChain{}
	}
}

// chainTransfer is a copy of a chain on its way to one peer.
type chainTransfer struct {
	peer *peer
	// next is the message for packets[next.chainIndex].
	next    message
	packets [][]byte
}

// handleChainRequest waits until a screen that answers keyframe requests has done so, since a replay can go back in time.
func (b *Bridge) handleChainRequest(p *peer, memberID protocol.MemberID) {
	s := b.own.sources[memberID]
	isSent := func(t *chainTransfer) bool { return t.peer == p && t.next.entry.MemberID == memberID }
	if s == nil || s.chain.layerBytes[0] == 0 || b.config.Loop.Now().Sub(s.chain.packetTime) < ingest.UnansweredScreenWait ||
		slices.ContainsFunc(b.transfers, isSent) {
		return
	}
	t := &chainTransfer{peer: p}
	for _, packet := range s.chain.packets {
		if s.chain.layerBytes[packet.layer] > 0 {
			t.packets = append(t.packets, packet.data)
		}
	}
	t.next = message{
		kind: kindChain, originIndex: b.own.index, owner: b.own.owner, serial: s.chain.serial,
		entry: Entry{MemberID: memberID}, chainLength: len(t.packets),
	}
	b.transfers = append(b.transfers, t)
}

// advanceTransfers runs at each tick.
func (b *Bridge) advanceTransfers() {
	b.transfers = slices.DeleteFunc(b.transfers, func(t *chainTransfer) bool {
		if b.peers[t.peer.Index] != t.peer {
			return true
		}
		for sentBytes := 0; sentBytes < chainTickBytes && t.next.chainIndex < len(t.packets); t.next.chainIndex++ {
			t.next.entry.Packet = t.packets[t.next.chainIndex]
			b.sendMessage(t.peer, &t.next)
			sentBytes += len(t.next.entry.Packet)
		}
		return t.next.chainIndex == len(t.packets)
	})
}

// chainDownload collects the chain of another section's screen.
type chainDownload struct {
	// packets has nil for those that are missing.
	packets      [][]byte
	missingCount int
	serial       int64
	// activityTime is that of the latest request or part.
	activityTime eventloop.Time
}

func (b *Bridge) requestChain(o *origin, memberID protocol.MemberID) {
	now, s, p := b.config.Loop.Now(), o.sources[memberID], b.peers[o.index]
	if s != nil && p != nil && now.Sub(s.download.activityTime) >= chainRequestInterval {
		s.download.activityTime = now
		b.sendMessage(p, &message{kind: kindChainRequest, originIndex: o.index, entry: Entry{MemberID: memberID}})
	}
}

// handleChainPart delivers a complete chain, unless the screen has changed since.
func (b *Bridge) handleChainPart(o *origin, m *message) {
	s := o.sources[m.entry.MemberID]
	if s == nil || m.owner != o.owner || m.serial < s.chain.serial || m.chainIndex >= m.chainLength {
		return
	}
	d := &s.download
	if d.serial != m.serial || len(d.packets) != m.chainLength {
		*d = chainDownload{packets: make([][]byte, m.chainLength), missingCount: m.chainLength, serial: m.serial}
	}
	if d.activityTime = b.config.Loop.Now(); d.packets[m.chainIndex] != nil {
		return
	}
	d.packets[m.chainIndex] = m.entry.Packet
	if d.missingCount--; d.missingCount == 0 {
		b.deliverMessage(&message{kind: kindChain, entry: Entry{MemberID: m.entry.MemberID, Chain: d.packets}})
		d.packets = nil
	}
}
