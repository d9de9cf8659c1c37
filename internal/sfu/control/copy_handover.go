package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/restoration"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// copyRetryInterval is how long a copyBatch stays unacknowledged before it is sent again.
const copyRetryInterval = time.Second

// copyHandover gives copies of ended rooms to peers, and replaces a draining node as their holder.
// An exit or a reset discards the send queues, so each batch needs an acknowledgement.
type copyHandover struct {
	node *Node
	// batches is by the holder's address.
	batches      sorted.Map[string, *copyBatch]
	lastSequence uint64
	requester    copyRequester
}

// copyBatch has the copies that holder has not acknowledged.
type copyBatch struct {
	holder   roster.Grant
	messages []*wire.Replication
	// sequence is that of the acknowledgement request which follows messages, or 0 until it is sent.
	sequence uint64
	sendTime eventloop.Time
}

// recordCopy takes a message that has been sent to holder.
func (h *copyHandover) recordCopy(holder roster.Grant, message *wire.Replication) {
	if h.node.monitor.GetPeer(holder.Address) == nil {
		// Such a holder was chosen by another node, and cannot be awaited.
		return
	}
	batch := h.batches.Get(holder.Address)
	if batch == nil || batch.holder.Incarnation != holder.Incarnation {
		batch = &copyBatch{holder: holder}
		h.batches.Put(holder.Address, batch)
	}
	batch.messages, batch.sequence, batch.sendTime = append(batch.messages, message), 0, h.node.loop.Now()
}

// passOnEndedRooms advances the handover. The caller repeats it until isComplete.
func (h *copyHandover) passOnEndedRooms() (isComplete bool) {
	if isComplete = h.sendEndedRooms(); isComplete && h.node.rooms.GetCount() == 0 {
		h.requester.dueTime = 0
	} else {
		h.requestCopies()
	}
	return isComplete
}

// isRemainingHolder reports whether holder is another process that runs and is not known to drain.
func (n *Node) isRemainingHolder(holder roster.Grant) bool {
	peer := n.monitor.GetPeer(holder.Address)
	return holder.Address != n.self.Address && n.isRunning(holder) && (peer == nil || !peer.Load.IsDraining)
}

// sendEndedRooms sends up to maxReplenishedCount rooms once the earlier ones are acknowledged.
func (h *copyHandover) sendEndedRooms() (isComplete bool) {
	if h.requestAcks() {
		return false
	}
	n, sentCount, hasOnlyCopy := h.node, 0, false
	for _, ended := range n.archive.ListEndedRooms(func(*restoration.ArchivedCopy) bool { return true }) {
		holders := slices.DeleteFunc(slices.Clone(ended.Holders), func(holder roster.Grant) bool {
			return holder.Address == n.self.Address || !n.isRunning(holder)
		})
		remainingHolders := slices.DeleteFunc(slices.Clone(holders), func(holder roster.Grant) bool { return !n.isRemainingHolder(holder) })
		hasOnlyCopy = hasOnlyCopy || len(remainingHolders) == 0
		switch {
		case n.addCopyHolders(ended, remainingHolders):
			sentCount++
		case len(holders) > 0 && ended.IsScanned && ended.Holders[0] == n.newGrant(0):
			// The other holders pass a scanned copy on only if they have received it recently.
			n.sendCopy(ended, holders)
			sentCount++
		}
		if sentCount == maxReplenishedCount {
			break
		}
	}
	isPending := h.requestAcks() || sentCount > 0 || hasOnlyCopy && n.peers.hasPossibleTarget()
	return !isPending
}

// requestAcks sends the requests and retransmissions that are due. Only a holder that answers heartbeats is awaited.
func (h *copyHandover) requestAcks() (isAwaited bool) {
	n := h.node
	for _, batch := range h.batches.ListValues() {
		address := batch.holder.Address
		if n.monitor.GetPeer(address) == nil || !n.isRunning(batch.holder) {
			if n.loop.Now().Sub(batch.sendTime) > roster.Retention {
				h.batches.Delete(address)
			}
			continue
		}
		isAwaited = true
		switch {
		case n.loop.Now().Sub(batch.sendTime) >= copyRetryInterval:
			batch.sendTime = n.loop.Now()
			for _, message := range batch.messages {
				n.send(address, &wire.Envelope{Replication: message})
			}
		case batch.sequence != 0:
			continue
		}
		if batch.sequence == 0 {
			h.lastSequence++
			batch.sequence = h.lastSequence
		}
		// Every release declines a Replication without a Room, after it has handled the earlier messages. A Heartbeat could overtake those.
		n.send(address, &wire.Envelope{Replication: &wire.Replication{Sequence: batch.sequence}})
	}
	return isAwaited
}

// handleAck takes the Sequence of a ReplicationAck without a Room.
func (h *copyHandover) handleAck(address string, sequence uint64) {
	if batch := h.batches.Get(address); batch != nil && batch.sequence == sequence {
		h.batches.Delete(address)
	}
}
