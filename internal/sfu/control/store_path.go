package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
)

const (
	// storeFailureTimeout is how long every transaction must fail before the node reports it. It exceeds the deadline of one.
	storeFailureTimeout = 400 * time.Millisecond
	// storeIsolationTimeout is how long a peer must have reached the store while this node has not. It exceeds the
	// difference in their reconnection times after an outage. A longer one delays the joins to this node's rooms.
	storeIsolationTimeout = 3 * time.Second
	// abandonTimeout is how long after that a call that no standby can take is kept. Its members then rejoin elsewhere.
	abandonTimeout = 10 * time.Second
)

// storePath observes the node's transactions, to tell a fault of its own path to the store from an outage.
type storePath struct {
	store.Store
	node *Node
	// failureStartTime is that of the first failure since the latest reply, or 0.
	failureStartTime, replyTime eventloop.Time
	// peerProofTime is when, on the monitor's running clock, a peer was first seen to reach the store since failureStartTime, or 0.
	peerProofTime eventloop.RunningTime
	// isIsolated means that the store serves other nodes, and not this one.
	isIsolated, isProbing bool
}

func (p *storePath) Execute(transaction store.Transaction, done func(store.Result, error)) {
	p.Store.Execute(transaction, func(result store.Result, err error) {
		if now := p.node.loop.Now(); err == nil {
			if p.isIsolated {
				p.node.logger.Info("the store is reachable again")
			}
			p.failureStartTime, p.replyTime, p.peerProofTime, p.isIsolated = 0, now, 0, false
		} else if p.failureStartTime == 0 {
			p.failureStartTime = now
		}
		done(result, err)
	})
}

// isFailing reports whether the latest transaction has failed.
func (p *storePath) isFailing() bool { return p.failureStartTime != 0 }

func (p *storePath) reportLoad(load *wire.Load) {
	now := p.node.loop.Now()
	load.IsStoreUnreachable, load.IsStoreIsolated = p.failureStartTime != 0 && now.Sub(p.failureStartTime) > storeFailureTimeout, p.isIsolated
	if p.replyTime != 0 {
		load.StoreReplyAge = max(1, now.Sub(p.replyTime))
	}
}

// checkIsolation probes a store that has failed, and compares the result with the peers'.
func (p *storePath) checkIsolation() {
	n, now := p.node, p.node.monitor.GetRunningTime()
	if !p.isProbing && p.failureStartTime != 0 {
		p.isProbing = true
		p.Execute(newProbeRead(), func(store.Result, error) { p.isProbing = false })
	}
	switch {
	case p.failureStartTime == 0 || !slices.ContainsFunc(n.monitor.ListPeers(), p.hasReachedStore):
		p.peerProofTime, p.isIsolated = 0, false
	case p.peerProofTime == 0:
		p.peerProofTime = now
	case !p.isIsolated && now.Sub(p.peerProofTime) >= storeIsolationTimeout:
		p.isIsolated = true
		n.logger.Error("this node cannot reach the store, although other nodes can; it gives up its rooms")
	}
}

// readProbeKey samples the store, while the generation waits too. The reply reveals a loss before done is called.
func (p *storePath) readProbeKey(done func(error)) {
	p.node.store.GetUnguarded().Execute(newProbeRead(), func(_ store.Result, err error) { done(err) })
}

func newProbeRead() store.Transaction {
	return store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.ProbeKey}}}
}

// hasReachedStore reports whether peer could own a room, and has had a reply from the store since this node's failures began.
func (p *storePath) hasReachedStore(peer *liveness.Peer) bool {
	load := peer.Load
	return peer.IsUp(detector.StandbyTimeout) && !load.IsDraining && !load.IsStoreUnreachable &&
		load.StoreReplyAge != 0 && peer.AnsweredTime.Add(-load.StoreReplyAge) > p.failureStartTime
}

// giveUpRooms moves the rooms of an isolated node, which can commit no join or leave.
func (p *storePath) giveUpRooms() {
	n := p.node
	isOverdue := n.monitor.GetRunningTime().Sub(p.peerProofTime) > storeIsolationTimeout+abandonTimeout
	for _, r := range n.rooms.ListValues() {
		switch target := r.standbys.GetMoveTarget(); {
		case r.move != nil:
		case target != nil && !target.Peer.Load.IsStoreUnreachable:
			r.move = &move{startTime: n.loop.Now()}
			r.advanceMove()
		case isOverdue || r.media.GetMemberCount() == 0:
			r.yieldOwnership(roster.Grant{})
		}
	}
}
