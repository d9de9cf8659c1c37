package lookup

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Both sides of a partition may reach the store. A node that suspects one shows there that it still serves its rooms.
const (
	// RenewalInterval separates the writes of its key.
	RenewalInterval = 400 * time.Millisecond
	// renewalTimeout is how long a lookup waits for the next renewal. It delays the recovery of a room whose nodes fail
	// during a partition.
	renewalTimeout = 1500 * time.Millisecond
	// firstRenewalTimeout is how long a lookup waits for the first renewal of an owner that has just claimed. It delays
	// the recovery after that owner's failure.
	firstRenewalTimeout = 450 * time.Millisecond
	// suspicionMemory bridges the time for which a silent peer is missing from the registry: a gateway on this side
	// removes it, and it registers again.
	suspicionMemory = 5 * time.Second
)

// NodeState is the input of a Renewer.
type NodeState struct {
	Incarnation uint64
	// SeesPartition means that a peer and a gateway are both lost.
	SeesPartition bool
	// IsServing means that the node has rooms, and that it works for their clients.
	IsServing bool
}

// Renewer writes a node's renewal key.
type Renewer struct {
	store   store.Store
	address string
	// suspicionTime is since when a peer and a gateway have both been lost, or 0, and
	// evidenceTime when that was last seen. The times are on the monitor's running clock.
	suspicionTime, evidenceTime, writeTime eventloop.RunningTime
	isWriting, mayBeStored                 bool
}

// NewRenewer returns the Renewer of the node at address.
func NewRenewer(target store.Store, address string) *Renewer {
	return &Renewer{store: target, address: address}
}

// GetSuspicionTime returns since when the node has seen the signs of a partition, or 0.
func (r *Renewer) GetSuspicionTime() eventloop.RunningTime { return r.suspicionTime }

// Advance writes or deletes the key if that is due at now, which is on the running clock.
// The caller calls it twice in each RenewalInterval.
func (r *Renewer) Advance(now eventloop.RunningTime, node NodeState) {
	switch {
	case node.SeesPartition:
		r.suspicionTime, r.evidenceTime = cmp.Or(r.suspicionTime, now), now
	case now.Sub(r.evidenceTime) > suspicionMemory:
		r.suspicionTime = 0
	}
	isServing := r.suspicionTime != 0 && node.IsServing
	if r.isWriting || now.Sub(r.writeTime) < RenewalInterval*3/4 || !isServing && !r.mayBeStored {
		return
	}
	key := schema.GetRenewalKey(r.address)
	operation := store.Operation{Kind: store.Delete, Key: key}
	if isServing {
		operation = schema.NewPut(key, node.Incarnation)
	}
	r.isWriting, r.mayBeStored, r.writeTime = true, true, now
	// The claims that a renewal prevents are urgent too.
	r.store.Execute(store.Transaction{Then: []store.Operation{operation}, IsUrgent: true}, func(_ store.Result, err error) {
		r.isWriting, r.mayBeStored = false, isServing || err != nil
	})
}

// claimUnlessRenewed claims a room whose owner has not answered, unless that owner keeps renewing its key.
func (l *lookup) claimUnlessRenewed() {
	owner := l.header.Owner
	// A renewal protects a running call. The header of a section does not show whether it has one.
	isEmpty := l.header.MemberCount == 0 && !schema.IsSectionName(l.request.Room)
	if l.queries = nil; isEmpty && l.IsInLostRegion(owner.Address) || l.request.HasLostMedia || l.hasOwnerAnswered || owner.Address == "" || owner.Address == l.Address {
		l.claimRoom()
		return
	}
	// Such an owner may have no store in which to renew its key.
	if l.Holder.MayServeBeyondPartition(owner, len(l.gateways) > 0) {
		l.finish(wire.Location{Owner: owner})
		return
	}
	startTime := l.Monitor.GetRunningTime()
	var firstRevision int64
	var readRenewal func()
	handleResult := func(result store.Result, err error) {
		age := l.Monitor.GetRunningTime().Sub(startTime)
		isAbsent := err == nil && (len(result.Entries[0]) == 0 || !isRenewalOf(result.Entries[0][0], owner.Incarnation))
		switch {
		case err != nil:
			l.finish(wire.Location{})
		case l.request.HasLostMedia, age >= renewalTimeout,
			isAbsent && (!l.request.WasOwnerNeverReached || age >= firstRenewalTimeout):
			l.claimRoom()
		case isAbsent:
			l.Loop.RunAfter(RenewalInterval/8, readRenewal)
		case firstRevision != 0 && result.Entries[0][0].Revision != firstRevision:
			l.finish(wire.Location{Owner: owner})
		default:
			firstRevision = result.Entries[0][0].Revision
			l.Loop.RunAfter(RenewalInterval/2, readRenewal)
		}
	}
	readRenewal = func() {
		read := store.Operation{Kind: store.Get, Key: schema.GetRenewalKey(owner.Address)}
		l.Store.Execute(store.Transaction{Then: []store.Operation{read}}, handleResult)
	}
	readRenewal()
}

func isRenewalOf(entry store.Entry, incarnation uint64) bool {
	stored, err := schema.Decode[uint64](entry)
	return err == nil && stored == incarnation
}
