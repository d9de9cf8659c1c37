package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/restoration"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// A partition or a slow link can keep a draining node's copies of ended rooms from its peers until it must exit.
// It then writes the names of those rooms to the store, and the peers load them from there.
const (
	// copyRequestInterval precedes the first request and spaces the others. A shorter one loads the store in ordinary drains.
	copyRequestInterval = 2 * time.Second
	// maxCopyReadCount rooms are loaded at once. More finish sooner, and delay the store's other transactions.
	maxCopyReadCount = 8
)

// copyRequester is the draining node's side.
type copyRequester struct {
	// dueTime is that of the next request, or 0 while none is needed.
	dueTime   eventloop.Time
	isWriting bool
}

// requestCopies runs while the handover is incomplete or the node has a room. Each request replaces the previous one, so a failed write needs no retry.
func (h *copyHandover) requestCopies() {
	n, state := h.node, &h.requester
	if state.dueTime == 0 {
		state.dueTime = n.loop.Now().Add(copyRequestInterval)
	}
	if state.isWriting || n.loop.Now() < state.dueTime {
		return
	}
	state.dueTime = n.loop.Now().Add(copyRequestInterval)
	rooms := h.listUnreplicatedRooms()
	var transactions []store.Transaction
	for _, recipient := range n.listCopyRecipients() {
		transactions = append(transactions, registry.NewCopyRequests(n.self.Address, recipient, rooms)...)
	}
	h.writeRequests(transactions)
}

func (h *copyHandover) writeRequests(transactions []store.Transaction) {
	if h.requester.isWriting = len(transactions) > 0; h.requester.isWriting {
		h.node.store.Execute(transactions[0], func(store.Result, error) { h.writeRequests(transactions[1:]) })
	}
}

// listUnreplicatedRooms returns the ended rooms of which no remaining holder is known to have a copy. A name can repeat.
func (h *copyHandover) listUnreplicatedRooms() (rooms []string) {
	type transfer struct{ address, room string }
	isUnacknowledged := map[transfer]bool{}
	for _, batch := range h.batches.ListValues() {
		for _, message := range batch.messages {
			isUnacknowledged[transfer{batch.holder.Address, message.Room}] = true
		}
	}
	for _, ended := range h.node.archive.ListEndedRooms(func(ended *restoration.ArchivedCopy) bool {
		return !slices.ContainsFunc(ended.Holders, func(holder roster.Grant) bool {
			return h.node.isRemainingHolder(holder) && !isUnacknowledged[transfer{holder.Address, ended.Header.Room}]
		})
	}) {
		rooms = append(rooms, ended.Header.Room)
	}
	// An ended room keeps its owner while webhook events wait, and enters the archive only afterwards.
	for _, r := range h.node.rooms.ListValues() {
		if r.isEmpty() && r.getMoveTarget() == nil {
			rooms = append(rooms, r.key.Name)
		}
	}
	return rooms
}

// listCopyRecipients returns as many peers as a room has holders, those that answer first. A silent one may have failed, or be beyond a partition.
func (n *Node) listCopyRecipients() []*registry.Node {
	var answering, silent []*registry.Node
	for _, candidate := range n.peers.candidates {
		switch record, peer := n.registry.GetNode(candidate.Address), n.monitor.GetPeer(candidate.Address); {
		case record == nil, record.StoreFormat == 0, peer.Load.IsDraining:
		case peer.IsUp(standbyTimeout) && !peer.Load.IsStoreUnreachable:
			answering = append(answering, record)
		default:
			silent = append(silent, record)
		}
	}
	recipients := slices.Concat(answering, silent)
	return recipients[:min(len(recipients), wire.MaxStandbys+1)]
}

// copyLoader is the recipient's side. It adds a read of the node's requests to each step of the scan, so that no node needs a further watch.
type copyLoader struct {
	store.Store

	node *Node
	// queue holds the rooms that wait for a read. isQueued has those, and the rooms that are being read.
	queue     []string
	isQueued  map[string]bool
	readCount int
}

func (n *Node) newCopyLoader() *copyLoader {
	return &copyLoader{Store: n.store, node: n, isQueued: map[string]bool{}}
}

// Execute implements store.Store for a transaction without conditions.
func (l *copyLoader) Execute(transaction store.Transaction, done func(store.Result, error)) {
	count := len(transaction.Then)
	transaction.Then = append(slices.Clip(transaction.Then), schema.NewPrefixOperation(store.Get, schema.GetCopyRequestPrefix(l.node.self.Address)))
	l.Store.Execute(transaction, func(result store.Result, err error) {
		if err == nil {
			for _, entry := range result.Entries[count] {
				l.handleRequest(entry)
			}
			result.Entries = result.Entries[:count]
		}
		done(result, err)
	})
}

func (l *copyLoader) handleRequest(entry store.Entry) {
	rooms, err := schema.Decode[[]string](entry)
	if err != nil {
		l.node.logger.Error("copy request is ignored", "error", err)
	}
	for _, room := range rooms {
		if !l.isQueued[room] {
			l.isQueued[room], l.queue = true, append(l.queue, room)
		}
	}
	l.startReads()
	// If this fails, the next step of the scan reads the request again.
	l.node.store.Execute(store.Transaction{
		If: []store.Condition{{Key: entry.Key, Revision: entry.Revision}}, Then: []store.Operation{{Kind: store.Delete, Key: entry.Key}},
	}, func(store.Result, error) {})
}

func (l *copyLoader) startReads() {
	for l.readCount < maxCopyReadCount && len(l.queue) > 0 {
		room := l.queue[0]
		l.queue = l.queue[1:]
		l.readCount++
		l.loadRoom(room)
	}
}

// loadRoom archives room if it has ended. It repeats the read for as long as the store fails.
func (l *copyLoader) loadRoom(room string) {
	n := l.node
	finishRead := func(err error) {
		if err != nil && n.store.hasRecentlyFailed() {
			n.loop.RunAfter(copyRetryInterval, func() { l.loadRoom(room) })
			return
		}
		l.readCount--
		delete(l.isQueued, room)
		l.startReads()
	}
	roster.ReadHeader(n.store, room, func(header roster.Header, err error) {
		if err != nil || !header.IsStored() || header.MemberCount > 0 || !n.archive.LacksState(header) {
			finishRead(err)
			return
		}
		roster.ReadCopy(n.loop, n.store, header, func(stored roster.Copy, err error) {
			// The copy of an owner or standby must follow the owner's deltas.
			if err == nil && len(stored.Members) == 0 && n.getKnownOwner(room).Address == "" {
				n.store.RaiseFloor(stored.Header.GetFloor())
				n.archive.ApplyDelta(stored.NewSnapshot(), []roster.Grant{n.newGrant(0)})
			}
			finishRead(err)
		})
	})
}
