package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Both sides of a partition may reach the store. A node that suspects one shows there that it still serves its rooms.
const (
	renewalInterval = 2 * maintenanceInterval
	// renewalTimeout is how long a lookup waits for the next renewal. It delays the recovery of a room whose nodes fail during a partition.
	renewalTimeout = 1500 * time.Millisecond
	// firstRenewalTimeout is how long a lookup waits for the first renewal of an owner that has just claimed. It delays the recovery after that owner's failure.
	firstRenewalTimeout = 450 * time.Millisecond
	// suspicionMemory bridges the time for which a silent peer is missing from the registry: a gateway on this side removes it, and it registers again.
	suspicionMemory = 5 * time.Second
)

// renewal is the state of the node's renewal key.
type renewal struct {
	// suspicionTime is since when a peer and a gateway have both been lost, or 0, and
	// evidenceTime when that was last seen. The times are on the monitor's running clock.
	suspicionTime, evidenceTime, writeTime eventloop.Time
	isWriting, mayBeStored                 bool
}

func (n *Node) renewIfPartitioned() {
	state, now := &n.renewal, n.monitor.GetRunningTime()
	switch {
	case n.findGatewayLoss() != 0 && slices.ContainsFunc(n.monitor.ListPeers(), func(peer *liveness.Peer) bool { return peer.IsDown(standbyTimeout) }):
		state.suspicionTime, state.evidenceTime = cmp.Or(state.suspicionTime, now), now
	case now.Sub(state.evidenceTime) > suspicionMemory:
		state.suspicionTime = 0
	}
	isServing := state.suspicionTime != 0 && n.rooms.GetCount() > 0 && n.hasGateway() && !n.hasNoClusterInput() && !n.workers.isHung()
	if state.isWriting || now.Sub(state.writeTime) < renewalInterval-maintenanceInterval/2 || !isServing && !state.mayBeStored {
		return
	}
	key := schema.GetRenewalKey(n.self.Address)
	operation := store.Operation{Kind: store.Delete, Key: key}
	if isServing {
		operation = schema.NewPut(key, n.self.Incarnation)
	}
	state.isWriting, state.mayBeStored, state.writeTime = true, true, now
	n.store.Execute(store.Transaction{Then: []store.Operation{operation}}, func(_ store.Result, err error) {
		state.isWriting, state.mayBeStored = false, isServing || err != nil
	})
}

// claimUnlessRenewed claims a room whose owner has not answered, unless that owner keeps renewing its key.
func (l *lookup) claimUnlessRenewed() {
	n, owner := l.node, l.header.Owner
	if l.queried = nil; l.request.HasLostMedia || l.hasOwnerAnswered || owner.Address == "" || owner.Address == n.self.Address {
		l.claimRoom()
		return
	}
	startTime := n.monitor.GetRunningTime()
	var firstRevision int64
	var readRenewal func()
	handleResult := func(result store.Result, err error) {
		age := n.monitor.GetRunningTime().Sub(startTime)
		isAbsent := err == nil && (len(result.Entries[0]) == 0 || !isRenewalOf(result.Entries[0][0], owner.Incarnation))
		switch {
		case err != nil:
			l.finish(wire.Location{})
		case l.request.HasLostMedia, age >= renewalTimeout, isAbsent && (!l.request.WasOwnerNeverReached || age >= firstRenewalTimeout):
			l.claimRoom()
		case isAbsent:
			n.loop.RunAfter(renewalInterval/8, readRenewal)
		case firstRevision != 0 && result.Entries[0][0].Revision != firstRevision:
			l.finish(wire.Location{Owner: owner})
		default:
			firstRevision = result.Entries[0][0].Revision
			n.loop.RunAfter(renewalInterval/2, readRenewal)
		}
	}
	readRenewal = func() {
		n.store.Execute(store.Transaction{Then: []store.Operation{{Kind: store.Get, Key: schema.GetRenewalKey(owner.Address)}}}, handleResult)
	}
	readRenewal()
}

func isRenewalOf(entry store.Entry, incarnation uint64) bool {
	stored, err := schema.Decode[uint64](entry)
	return err == nil && stored == incarnation
}
