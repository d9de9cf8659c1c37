package storeaccess

import (
	"math"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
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
	// A slow store fails a series of one node's transactions by chance. So that peer must not have spent over
	// maxStalledShare of about the last stallMemory on failures, and on replies later than slowReplyDelay.
	maxStalledShare, stallMemory, slowReplyDelay = 0.3, 10 * time.Second, time.Second
	// longIsolationTimeout replaces storeIsolationTimeout while every peer has.
	longIsolationTimeout = 30 * time.Second
)

// storePath observes the node's transactions, to tell a fault of its own path to the store from an outage.
type storePath struct {
	store.Store
	config *Config
	// failureStartTime is that of the first failure since the latest reply, or 0.
	failureStartTime, replyTime eventloop.Time
	// stalledShare was the share of the recent time with a failing or slow transaction at stallEndTime, on the running clock.
	stalledShare float64
	stallEndTime eventloop.RunningTime
	// peerProofTime is when, on the monitor's running clock, a peer was first seen to reach the store since
	// failureStartTime, or 0.
	peerProofTime eventloop.RunningTime
	// isIsolated means that the store serves other nodes, and not this one.
	isIsolated, isProbing bool
}

func (p *storePath) Execute(transaction store.Transaction, done func(store.Result, error)) {
	requestTime := p.config.Monitor.GetRunningTime()
	p.Store.Execute(transaction, func(result store.Result, err error) {
		now := p.config.Loop.Now()
		if err != nil || p.config.Monitor.GetRunningTime().Sub(requestTime) > slowReplyDelay {
			p.recordStall(requestTime)
		}
		if err == nil {
			if p.isIsolated {
				p.config.Logger.Info("the store is reachable again")
			}
			p.failureStartTime, p.replyTime, p.peerProofTime, p.isIsolated = 0, now, 0, false
		} else if p.failureStartTime == 0 {
			p.failureStartTime = now
		}
		done(result, err)
	})
}

// recordStall counts the time since requestTime, except where it overlaps an earlier stall.
func (p *storePath) recordStall(requestTime eventloop.RunningTime) {
	now := p.config.Monitor.GetRunningTime()
	p.stalledShare = min(p.getStalledShare()+now.Sub(max(requestTime, p.stallEndTime)).Seconds()/stallMemory.Seconds(), 1)
	p.stallEndTime = now
}

func (p *storePath) getStalledShare() float64 {
	return p.stalledShare * math.Exp(-p.config.Monitor.GetRunningTime().Sub(p.stallEndTime).Seconds()/stallMemory.Seconds())
}

func (p *storePath) isUnstable() bool { return p.getStalledShare() > maxStalledShare }

func (p *storePath) reportLoad(load *wire.Load) {
	now := p.config.Loop.Now()
	load.IsStoreUnreachable = p.failureStartTime != 0 && now.Sub(p.failureStartTime) > storeFailureTimeout
	load.IsStoreIsolated, load.IsStoreUnstable = p.isIsolated, p.isUnstable()
	if p.replyTime != 0 {
		load.StoreReplyAge = max(1, now.Sub(p.replyTime))
	}
}

// checkIsolation probes a store that has failed, and compares the result with the peers'.
func (p *storePath) checkIsolation() {
	now := p.config.Monitor.GetRunningTime()
	if !p.isProbing && p.failureStartTime != 0 {
		p.isProbing = true
		p.Execute(newProbeRead(), func(store.Result, error) { p.isProbing = false })
	}
	switch {
	case p.failureStartTime == 0 || !slices.ContainsFunc(p.config.Monitor.ListPeers(), p.hasReachedStore):
		p.peerProofTime, p.isIsolated = 0, false
	case p.peerProofTime == 0:
		p.peerProofTime = now
	case !p.isIsolated && now.Sub(p.peerProofTime) >= storeIsolationTimeout:
		p.isIsolated = true
		p.config.Logger.Error("this node cannot reach the store, although other nodes can; it gives up its rooms")
	}
}

func newProbeRead() store.Transaction {
	return store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.ProbeKey}}}
}

// hasReachedStore reports whether peer could own a room, has had a reply from the store since this node's
// failures began, and finds the store mostly prompt.
func (p *storePath) hasReachedStore(peer *liveness.Peer) bool {
	return p.hasLaterReply(peer) && !peer.Load.IsDraining &&
		(!peer.Load.IsStoreUnstable || p.config.Loop.Now().Sub(p.failureStartTime) >= longIsolationTimeout)
}

// hasLaterReply reports whether the store serves peer, and has answered it since this node's failures began.
func (p *storePath) hasLaterReply(peer *liveness.Peer) bool {
	load := peer.Load
	return peer.IsUp(detector.StandbyTimeout) && !load.IsStoreUnreachable &&
		load.StoreReplyAge != 0 && peer.AnsweredTime.Add(-load.StoreReplyAge) > p.failureStartTime
}
