package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/eventloop"
)

const (
	// restorationDelay is how long a node claims no room after it has seen the store lose data.
	// It covers the owners' reconnection, after which they write their rooms back.
	restorationDelay = 3 * time.Second
	// epochJump passes the grants that a previous owner issued last, and that only the lost store recorded.
	epochJump = 8
)

// releasedRoom is kept while the store is expected to hold the room's log.
type releasedRoom struct {
	writer      *roster.Writer
	releaseTime eventloop.Time
}

func (n *Node) removeExpiredRooms() {
	for len(n.releasedRooms) > 0 && n.loop.Now().Sub(n.releasedRooms[0].releaseTime) > roster.RestorationPeriod {
		n.releasedRooms[0] = releasedRoom{}
		n.releasedRooms = n.releasedRooms[1:]
	}
}

// verifyRooms checks every room against the store, which has been out of contact and may have lost its disks.
func (n *Node) verifyRooms() {
	isIdle := len(n.unverifiedWriters) == 0
	n.unverifiedWriters = nil
	for _, r := range n.rooms.ListValues() {
		if r.writer != nil {
			n.unverifiedWriters = append(n.unverifiedWriters, r.writer)
		}
	}
	for _, released := range slices.Backward(n.releasedRooms) {
		n.unverifiedWriters = append(n.unverifiedWriters, released.writer)
	}
	if isIdle {
		n.verifyNextRoom()
	}
}

// verifyNextRoom keeps one read in flight, so that a store that is recovering sets the pace.
func (n *Node) verifyNextRoom() {
	if len(n.unverifiedWriters) == 0 {
		return
	}
	writer := n.unverifiedWriters[0]
	writer.Verify(func(err error) {
		if err != nil {
			n.loop.RunAfter(roster.RetryInterval, n.verifyNextRoom)
			return
		}
		n.unverifiedWriters = slices.DeleteFunc(n.unverifiedWriters, func(other *roster.Writer) bool { return other == writer })
		n.verifyNextRoom()
	})
}

// isLostFromStore reports whether header, as read for a claim, precedes the room's replica.
func (r *room) isLostFromStore(header roster.Header) bool {
	return (header.LastEpoch < r.key.Epoch || header.Version < r.rosterVersion) && r.node.loop.Now().Sub(r.takeoverTime) < roster.RestorationPeriod
}

// restoreFromReplica continues a room whose previous owner failed before it could write the room back.
func (r *room) restoreFromReplica(stored roster.Header) {
	r.logger.Warn("room restored from its replica", "storedVersion", stored.Version, "version", r.rosterVersion)
	header := roster.Header{Room: r.key.Name, Owner: r.node.newGrant(r.key.Epoch), LastEpoch: max(stored.LastEpoch, r.key.Epoch) + epochJump, Version: r.rosterVersion}
	for _, link := range r.standbys {
		header.Standby, header.LastEpoch = link.Grant, max(header.LastEpoch, link.Epoch+epochJump)
	}
	var records []roster.Record
	for _, m := range r.members.ListValues() {
		records = append(records, m.state.Record)
	}
	r.installWriter(stored, roster.NewRestoringWriter(r.node.loop, r.node.store, header, records))
}
