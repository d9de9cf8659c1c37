package control

import (
	"errors"
	"time"

	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// registrationDelay lets the registry's watch show a write before it counts as lost.
const registrationDelay = 10 * roster.RetryInterval

func (n *Node) isRegistered() bool {
	record := n.registry.GetNode(n.self.Address)
	return record != nil && record.Incarnation == n.self.Incarnation
}

func (n *Node) handleRegistryChange([]*registry.Node) {
	n.store.WatchTombstones(n.self.Address, n.registry.GetCellDepth())
	n.hasRegistered = n.hasRegistered || n.isRegistered()
	if record := n.registry.GetRecord(n.self.Address); record != nil && record.State == registry.StateRetired &&
		record.Incarnation == n.self.Incarnation && !n.isExiting {
		n.startIncarnation()
	}
	n.registerSelf()
	n.updateRegions()
	n.peers.HandleRegistryChange()
	n.moves.HandleRegistryChange()
	// A large cluster changes often, and waits for the next maintenance.
	if len(n.peers.ListCandidates()) < replication.MinPeerCount {
		n.updateWatches()
	}
	for _, candidate := range n.peers.ListCandidates() {
		record, peer := n.registry.GetNode(candidate.Address), n.monitor.GetPeer(candidate.Address)
		if record != nil && peer.Incarnation != record.Incarnation && (peer.IsClosed || peer.GetDelay() == 0) {
			peer.SendHeartbeat()
		}
	}
}

// registerSelf writes the node's record whenever the registry lacks it, or shows it as lost.
func (n *Node) registerSelf() {
	isCurrent := n.isRegistered() && !n.registry.GetNode(n.self.Address).IsLost
	if n.isRegistering || n.isExiting || isCurrent || !n.moves.NeedsRegistration() {
		return
	}
	n.isRegistering = true
	n.store.GetUnguarded().Execute(n.registry.NewPutTransaction(n.self), func(_ store.Result, err error) {
		delay := registrationDelay
		if errors.Is(err, generation.ErrPending) {
			// The store is about to get its generation.
			delay = roster.RetryInterval
		} else if err != nil {
			n.logger.Warn("registration failed", "error", err)
		}
		n.loop.RunAfter(delay, func() {
			n.isRegistering = false
			n.registerSelf()
		})
	})
}

// A node without the store learns of a new peer only from its heartbeats. It watches up to maxUnlistedPeerCount
// of those, each until unlistedPeerTimeout after its latest, to find one that reaches the store.
const maxUnlistedPeerCount, unlistedPeerTimeout = 4, 3 * time.Second

type unlistedPeer struct {
	address       string
	heartbeatTime eventloop.Time
}

func (n *Node) recordUnlistedPeer(address string) {
	hasCapacity := n.unlistedPeers.GetCount() < maxUnlistedPeerCount || n.unlistedPeers.Get(address).address != ""
	if hasCapacity && n.store.IsFailing() && n.registry.GetNode(address) == nil {
		n.unlistedPeers.Put(address, unlistedPeer{address, n.loop.Now()})
	}
}

func (n *Node) listUnlistedPeers() (addresses []string) {
	for _, peer := range n.unlistedPeers.ListValues() {
		if n.loop.Now().Sub(peer.heartbeatTime) > unlistedPeerTimeout {
			n.unlistedPeers.Delete(peer.address)
		} else {
			addresses = append(addresses, peer.address)
		}
	}
	return addresses
}
