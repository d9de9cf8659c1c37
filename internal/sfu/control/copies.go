package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/restoration"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/storeclock"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

const (
	// copyCheckInterval spaces the checks that each ended room has its copies.
	copyCheckInterval = 2 * time.Second
	// maxReplenishedCount bounds the copies that one check sends, since revocations keep ended rooms for weeks. More delay heartbeats.
	maxReplenishedCount = 1000
	// unwrittenCopyInterval spaces the attempts to have a peer write this node's copies back.
	unwrittenCopyInterval = 5 * time.Second
)

// resolveRecreation handles a Replication of a room that was created twice, around a loss of the store that no reachable process knew of.
// Epochs do not order the two, so the earlier one gives way. It reports whether message is of that one.
func (n *Node) resolveRecreation(message *wire.Replication) (isSuperseded bool) {
	if message.Roster == nil {
		return false
	}
	var known roster.Header
	r, standby := n.rooms.Get(message.Room), n.standbyRooms.Get(message.Room)
	if r != nil && r.writer != nil {
		known = r.writer.GetHeader()
	} else if copied := n.archive.GetCopy(message.Room); copied != nil && (r != nil || standby != nil) {
		known = copied.Header
	}
	if !known.IsOtherRoom(message.Roster.Header) {
		return false
	}
	if !known.Precedes(message.Roster.Header) {
		return true
	}
	if r != nil {
		r.yieldOwnership(roster.Grant{})
	}
	if standby != nil {
		standby.close()
	}
	return false
}

// archiveDelta keeps an owner's committed state, whether or not this node is still its standby.
func (n *Node) archiveDelta(message *wire.Replication) {
	delta := message.Roster
	if delta == nil {
		return
	}
	n.putReplicatedCopy(message)
	n.store.RaiseFloor(delta.Header.GetFloor())
	if message.IsUnwritten || n.store.GetStatus().IsRestoring {
		n.archive.RestoreRoom(delta.Header.Room)
	}
}

func (n *Node) putReplicatedCopy(message *wire.Replication) {
	if message.Roster.IsScanned {
		n.archive.PutScannedCopy(&message.Roster.NewSnapshot().Copy, message.CopyHolders)
	} else {
		n.archive.ApplyDelta(message.Roster, message.CopyHolders)
	}
}

// sendCopiesToAppointed sends the committed state of a room without a live standby to the nodes whose grants wait for the store.
// If the store has lost its data, the owner has the only copy.
func (r *room) sendCopiesToAppointed() {
	n := r.node
	if r.appointed == nil || r.getLiveStandby() != nil || !n.store.hasRecentlyFailed() {
		return
	}
	for _, link := range r.appointed {
		if !slices.Contains(r.standbys, link) && r.writer.HasUnsentChanges(link.rosterCursor) {
			message := &wire.Replication{Room: r.key.Name, Roster: r.writer.TakeDelta(&link.rosterCursor), IsReleased: true}
			n.send(link.Address, &wire.Envelope{Replication: message})
			n.copies.recordCopy(link.Grant, message)
		}
	}
}

// listCurrentHolders returns the owner of an empty room, and the standbys that have acknowledged its last change.
func (r *room) listCurrentHolders() []roster.Grant {
	holders := []roster.Grant{r.node.newGrant(r.key.Epoch)}
	for _, link := range r.standbys {
		if !r.writer.HasUnsentChanges(link.rosterCursor) && link.ackedSequence >= link.endSequence {
			holders = append(holders, link.Grant)
		}
	}
	return holders
}

// removeOutdatedHolders leaves only currentHolders as those of a room that is being released. replenishCopies then replaces the others.
func (n *Node) removeOutdatedHolders(name string, currentHolders []roster.Grant) {
	archived := n.archive.GetArchivedCopy(name)
	if slices.ContainsFunc(archived.Holders, func(holder roster.Grant) bool { return !slices.Contains(currentHolders, holder) }) {
		n.sendCopy(archived, currentHolders)
	}
}

// replenishCopies replaces the failed holders of the rooms that no owner replicates any more. The first running holder of each does so.
func (n *Node) replenishCopies() {
	first, last := n.registry.GetRingShare()
	startKey, endKey := schema.GetBucketKey(getBucket(first)), schema.GetBucketKey(getBucket(last)+1)
	n.archive.RenewScannedCopies(n.newGrant(0), func(room string) bool {
		key := schema.GetHeaderKey(room)
		return key >= startKey && key < endKey && !n.isHandingOverCopies()
	})
	if n.copies.requestAcks() {
		return
	}
	isStopped, sentCount := func(holder roster.Grant) bool { return !n.isRunning(holder) }, 0
	for _, ended := range n.archive.ListEndedRooms(func(ended *restoration.ArchivedCopy) bool {
		index := slices.IndexFunc(ended.Holders, n.isRunning)
		return index >= 0 && ended.Holders[index].Address == n.self.Address &&
			(len(ended.Holders) <= wire.MaxStandbys || slices.ContainsFunc(ended.Holders, isStopped))
	}) {
		if sentCount < maxReplenishedCount && n.getKnownOwner(ended.Header.Room).Address == "" &&
			n.addCopyHolders(ended, slices.DeleteFunc(slices.Clone(ended.Holders), isStopped)) {
			sentCount++
		}
	}
	n.copies.requestAcks()
}

// needsScannedCopy reports whether the room of header has revocations, no role on a node that is known to run, and no current copy on this one.
func (n *Node) needsScannedCopy(header roster.Header, expiryClock storeclock.Time) bool {
	return header.HasActiveRemovals(expiryClock) && !slices.ContainsFunc(header.ListHolders(), n.isRunning) && n.archive.LacksState(header)
}

// loadShare archives the rooms that need a scanned copy in the node's share of the scan, from startBucket on.
// A node does so once after its start: if all holders have restarted, only the store has those rooms, and the scan takes a minute.
func (n *Node) loadShare(startBucket int) {
	retry := func() { n.loop.RunAfter(cleanupInterval, func() { n.loadShare(startBucket) }) }
	if !n.isRegistered() || n.store.hasRecentlyFailed() {
		retry()
		return
	}
	first, last := n.registry.GetRingShare()
	start, shareEnd := max(startBucket, getBucket(first)), getBucket(last)+1
	if start >= shareEnd {
		return
	}
	// A read is as large as that of a step of the scan.
	end := min(shareEnd, start+(shareEnd-getBucket(first))/cleanupStepCount+1)
	// The scan logs an error, and headers has every valid entry of a successful read.
	roster.ListHeaders(n.store, start, end, func(headers []roster.Header, _ error) {
		expiryClock := n.clock.GetLowerBound()
		n.loadEndedRooms(slices.DeleteFunc(headers, func(header roster.Header) bool {
			return !n.needsScannedCopy(header, expiryClock)
		}), func() {
			if n.store.hasRecentlyFailed() {
				retry()
			} else {
				n.loadShare(end)
			}
		})
	})
}

// loadEndedRooms archives one room at a time, since all of its holders may have exited together. It stops after a failure of the store, and calls done in either case.
func (n *Node) loadEndedRooms(headers []roster.Header, done func()) {
	if len(headers) == 0 {
		done()
		return
	}
	roster.ReadCopy(n.loop, n.store, headers[0], func(stored roster.Copy, err error) {
		if err == nil && stored.Header.Encoded == headers[0].Encoded {
			if stored.Header.Owner.Address != "" {
				// That owner may only be unreachable. Without Encoded, a restoration skips the epochs that it has granted since, as for a standby's copy.
				stored.Header.Encoded = ""
			}
			n.store.RaiseFloor(stored.Header.GetFloor())
			n.archive.PutScannedCopy(&stored, []roster.Grant{n.newGrant(0)})
		}
		if n.store.hasRecentlyFailed() {
			done()
		} else {
			n.loadEndedRooms(headers[1:], done)
		}
	})
}

func (n *Node) isHandingOverCopies() bool { return n.drain != nil && !n.drain.isEnding }

func (n *Node) isRunning(process roster.Grant) bool {
	record, peer := n.registry.GetNode(process.Address), n.monitor.GetPeer(process.Address)
	return record != nil && record.Incarnation == process.Incarnation && (peer == nil || !peer.IsDown(standbyTimeout))
}

// addCopyHolders extends holders to as many as a live room has, if there are peers for that, and sends each the copy.
func (n *Node) addCopyHolders(copied *restoration.ArchivedCopy, holders []roster.Grant) (isSent bool) {
	var taken []wire.Standby
	for _, holder := range holders {
		taken = append(taken, wire.Standby{Grant: holder})
	}
	previousCount := len(holders)
	for len(holders) <= wire.MaxStandbys {
		peer := n.peers.chooseStandby(n.peers.candidates, taken)
		if peer == nil {
			break
		}
		added := roster.Grant{Address: peer.Address, Incarnation: peer.Incarnation}
		holders, taken = append(holders, added), append(taken, wire.Standby{Grant: added, Zone: peer.Zone})
	}
	if len(holders) == previousCount {
		return false
	}
	n.sendCopy(copied, holders)
	return true
}

// sendCopy records holders as those of copied, and sends it to each.
func (n *Node) sendCopy(copied *restoration.ArchivedCopy, holders []roster.Grant) {
	message := &wire.Replication{Room: copied.Header.Room, Roster: copied.NewSnapshot(), CopyHolders: holders, IsReleased: true}
	message.Roster.IsScanned = copied.IsScanned
	n.putReplicatedCopy(message)
	for _, holder := range holders {
		if holder.Address != n.self.Address {
			n.send(holder.Address, &wire.Envelope{Replication: message})
			n.copies.recordCopy(holder, message)
		}
	}
}

// passOnUnwrittenCopies has a peer write back what this node cannot, for lack of a path to the store.
func (n *Node) passOnUnwrittenCopies() {
	peers := n.monitor.ListPeers()
	index := slices.IndexFunc(peers, n.storePath.hasReachedStore)
	if index < 0 || n.storePath.failureStartTime == 0 {
		return
	}
	for _, copied := range n.archive.ListUnwrittenCopies() {
		n.send(peers[index].Address, &wire.Envelope{Replication: &wire.Replication{
			Room: copied.Header.Room, Roster: copied.NewSnapshot(), IsUnwritten: true, IsReleased: true,
		}})
	}
}
