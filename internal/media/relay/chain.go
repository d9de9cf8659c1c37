package relay

import (
	"slices"

	"github.com/curvato/steadycall/internal/media/connection"
	"github.com/curvato/steadycall/internal/media/relay/channel"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// An idle screen may answer no keyframe request. So its sender's partition offers a copy of its cache while any tile needs
// one, which the bridge sends directly to each section that asks.
const (
	// maxChainLength bounds the packets of a copy.
	maxChainLength = 1 << 15
	// chainTickBytes paces a transfer at 10 Mbps, unless its path is congested.
	chainTickBytes = 64 << 10
	// A request is repeated once no part has arrived for chainRequestInterval.
	chainRequestInterval = channel.MaxAge
)

// packetChain is the latest Entry.Chain of a screen, unless a packet has followed it.
type packetChain struct {
	packets [][]byte
	// serial is the origin's highest when packets first arrived, or that of a later packet of the screen.
	serial int64
}

// chainTransfer is a copy of a chain on its way to one peer.
type chainTransfer struct {
	peer *peer
	// next is the message for packets[next.chainIndex].
	next    message
	packets [][]byte
}

// handleChainRequest ignores a request that precedes the copy.
func (b *Bridge) handleChainRequest(p *peer, memberID protocol.MemberID) {
	s := b.own.sources[memberID]
	isSent := func(t *chainTransfer) bool { return t.peer == p && t.next.entry.MemberID == memberID }
	if s == nil || len(s.chain.packets) == 0 || slices.ContainsFunc(b.transfers, isSent) {
		return
	}
	t := &chainTransfer{peer: p, packets: s.chain.packets}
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
		tickBytes := chainTickBytes
		if limit := t.peer.channel.GetLimit().Bitrate; limit != 0 {
			tickBytes = min(tickBytes, limit.Scale(1-grantShare).GetBytes(connection.TickInterval))
		}
		for sentBytes := 0; sentBytes < tickBytes && t.next.chainIndex < len(t.packets); t.next.chainIndex++ {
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
