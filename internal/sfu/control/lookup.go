package control

import (
	"errors"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

// queryTimeout is how long an owner and its standbys may take to answer, beyond a round trip, before
// their room is claimed, which makes every client rejoin. It outlasts the pauses
// of a throttled node, and still lets the rejoin be announced within a second.
const queryTimeout = 350 * time.Millisecond

// lookup answers Locate for a room that this node does not hold. It reads the
// header, and claims the room if it is new, released, or lost with all its nodes.
type lookup struct {
	node    *Node
	request wire.Locate
	// gateways are the addresses that wait for the result.
	gateways []string
	header   roster.Header
	// queried are the addresses whose Holding is outstanding.
	queried []string
	// hasOwnerAnswered means that the header's owner has sent its Holding.
	hasOwnerAnswered bool
	timer            *eventloop.Timer
	// grant is that of the claim in progress, which takes a while if the room's log is long.
	grant roster.Grant
}

// handleLocate replies to the gateway at address, unless address is empty.
func (n *Node) handleLocate(address string, request *wire.Locate) {
	l := n.lookups[request.Room]
	isNew := l == nil
	if isNew {
		l = &lookup{node: n, request: *request}
		n.lookups[request.Room] = l
	}
	if address != "" && !slices.Contains(l.gateways, address) {
		l.gateways = append(l.gateways, address)
	}
	if isNew && !l.finishIfHeld() {
		l.readHeader()
	}
}

func (l *lookup) finishIfHeld() bool {
	owner := l.node.getKnownOwner(l.request.Room)
	if owner.Address != "" {
		l.finish(wire.Location{Owner: owner})
	}
	return owner.Address != ""
}

func (l *lookup) readHeader() {
	roster.ReadHeader(l.node.store, l.request.Room, func(header roster.Header, err error) {
		l.header = header
		l.node.store.RaiseFloor(header.GetFloor().Merge(header.Floors.Deleted))
		switch owner := header.Owner; {
		case l.finishIfHeld():
		case err != nil:
			l.node.logger.Debug("room lookup failed", "room", l.request.Room, "error", err)
			l.finish(wire.Location{})
		case l.node.store.CheckEvidence(header, l.request.Evidence.MemberID, l.request.TokenGeneration):
			l.finish(wire.Location{})
		case owner.Address != "" && owner.Epoch > l.request.LostEpoch:
			l.finish(wire.Location{Owner: owner})
		default:
			l.queryHolders()
		}
	})
}

// queryHolders checks the gateway's suspicion, so that one cut-off gateway cannot move a room.
func (l *lookup) queryHolders() {
	var roundTrip time.Duration
	for _, holder := range l.header.ListHolders() {
		if address := holder.Address; address != l.node.self.Address {
			l.queried, roundTrip = append(l.queried, address), max(roundTrip, l.node.monitor.GetRoundTrip(address))
			l.node.send(address, &wire.Envelope{Query: &wire.Query{Room: l.request.Room}})
		}
	}
	if len(l.queried) == 0 {
		l.claimRoom()
		return
	}
	l.timer = l.node.monitor.RunAfter(queryTimeout+roundTrip, func() {
		if l.request.MayBePartitioned || !l.request.HasLostMedia && l.node.store.wasRecentlyLate() {
			l.finish(wire.Location{Owner: l.header.Owner})
		} else {
			l.claimUnlessRenewed()
		}
	})
}

// handleQuery stays silent while a worker hangs, as heartbeats do.
func (n *Node) handleQuery(address, name string) {
	owner := n.getKnownOwner(name)
	if l := n.lookups[name]; l != nil && owner.Address == "" {
		owner = l.grant
	}
	if !n.workers.isHung() {
		n.send(address, &wire.Envelope{Holding: &wire.Holding{Room: name, Owner: owner}})
	}
}

// handleHolding takes a queried node's answer; owner is zero if it is dead or does not hold the room.
func (l *lookup) handleHolding(address string, owner roster.Grant) {
	index := slices.Index(l.queried, address)
	if index < 0 {
		return
	}
	l.queried = slices.Delete(l.queried, index, index+1)
	switch {
	case owner.Address != "":
		l.timer.Stop()
		l.finish(wire.Location{Owner: owner})
	case len(l.queried) == 0:
		l.timer.Stop()
		l.claimUnlessRenewed()
	}
}

// reportAbsence answers members whose room is gone.
func (l *lookup) reportAbsence() {
	deletedVersion := l.header.GetDeletedVersion(uint64(l.request.Evidence.MemberID))
	l.finish(wire.Location{Absence: &wire.Absence{LocateID: l.request.ID, DeletedVersion: deletedVersion}})
}

func (l *lookup) claimRoom() {
	n := l.node
	l.queried = nil
	switch {
	case !l.header.IsStored() && l.request.HasNoJoin:
		l.reportAbsence()
		return
	case !n.hasRegistered || n.drain != nil && (!l.request.AreAllNodesDraining || l.header.MemberCount == 0):
		l.finish(wire.Location{})
		return
	}
	expectedCount := 0
	if l.header.MemberCount == 0 && !l.request.IsAdmitted {
		var refusal *protocol.Error
		if expectedCount, refusal = n.admitRoom(l.request.SizeHint); refusal != nil {
			l.finish(wire.Location{Refusal: refusal})
			return
		}
	}
	n.reservedCount += expectedCount
	if l.request.Evidence.MemberID == 0 {
		l.header.SkipLostNumbers()
	}
	l.header.SkipUsedNumbers(l.request.Evidence, n.loop.GetWallTime().ToStandard())
	// A claim is never repeated from the same header: by then the suspicion behind it is stale.
	grant := n.newGrant(max(l.header.LastEpoch, n.archive.GetRetiredEpoch(l.header)) + 1)
	l.grant = grant
	roster.Claim(n.loop, n.store, l.header, grant, func(writer *roster.Writer, err error) {
		l.grant = roster.Grant{}
		n.reservedCount -= expectedCount
		switch {
		case errors.Is(err, roster.ErrConflict):
			l.readHeader()
		case err != nil:
			n.logger.Debug("room claim failed", "room", l.request.Room, "error", err)
			l.finish(wire.Location{})
		case grant.Incarnation != n.self.Incarnation, n.dismissals.isDismissed(mediaplane.RoomKey{Name: l.request.Room, Epoch: grant.Epoch}):
			writer.Close()
			l.finish(wire.Location{})
		default:
			n.yieldRoom(l.request.Room, grant)
			if !l.finishIfHeld() {
				if r := n.openClaimedRoom(l.header, grant, writer); l.header.MemberCount == 0 && l.request.IsAdmitted {
					r.reservation.needsAdmission = true
				} else {
					r.reserveGrowth(expectedCount, l.request.SizeHint > 0)
				}
				l.finish(wire.Location{Owner: grant})
			}
		}
	})
}

func (l *lookup) finish(location wire.Location) {
	location.Room = l.request.Room
	delete(l.node.lookups, location.Room)
	for _, address := range l.gateways {
		l.node.send(address, &wire.Envelope{Location: &location})
	}
}
