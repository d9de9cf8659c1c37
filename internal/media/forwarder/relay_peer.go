package forwarder

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/platform/sliceutil"
)

const (
	// After peerTimeout without a batch, a partition of another section loses its mirrors and demands. It exceeds a
	// takeover, during which the senders must keep their layers on.
	peerTimeout = 2 * time.Second
	// maxRelayDelay is the queueing between two nodes after which a packet is too late to be worth forwarding.
	maxRelayDelay = 500 * time.Millisecond
)

// relayPeer is what a partition knows of another.
type relayPeer struct {
	id      PartitionID
	demands []ingest.Demand
	// sendTime is that of the latest batch, on this node's clock.
	sendTime eventloop.Time
	// clockOffset is this node's time less the peer's.
	clockOffset time.Duration
	queue       relayQueueMeter
}

// openPeer returns the peer with id. A new one is sent what it has missed.
func (r *relay) openPeer(id PartitionID) *relayPeer {
	if r.peersByID[id] == nil {
		r.peersByID[id] = &relayPeer{id: id}
		r.peers = append(r.peers, r.peersByID[id])
		r.repeatState()
	}
	return r.peersByID[id]
}

func (r *relay) isOwnSection(peer *relayPeer) bool { return peer.id.Section == r.room.config.Section }

// isTooLate reports whether the packets of the peer's latest batch are dropped. Its report then proves nothing.
func (r *relay) isTooLate(peer *relayPeer) bool {
	return !r.isOwnSection(peer) && r.room.engine.loop.Now().Sub(peer.sendTime) > maxRelayDelay
}

// removeExpired forgets the state of other sections that is no longer repeated.
func (r *relay) removeExpired(now eventloop.Time) {
	for _, m := range slices.Clone(r.mirrors) {
		if !r.isOwnSection(m.origin) && now.Sub(m.stateTime) > peerTimeout {
			r.removeMirror(m.memberID)
		}
	}
	for _, peer := range slices.Clone(r.peers) {
		if !r.isOwnSection(peer) && now.Sub(peer.sendTime) > peerTimeout {
			r.handleDemands(peer, nil)
			r.peers = sliceutil.RemoveElement(r.peers, peer)
			delete(r.peersByID, peer.id)
		}
	}
}
