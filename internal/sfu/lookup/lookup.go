package lookup

import (
	"errors"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// QueryTimeout is how long an owner and its standbys may take to answer, beyond a round trip, before
// their room is claimed, which makes every client rejoin. It outlasts the pauses
// of a throttled node, and still lets the rejoin be announced within a second.
const QueryTimeout = 350 * time.Millisecond

// query is the Query to the holder at address, on one of its two paths.
type query struct {
	address   string
	isRelayed bool
}

// lookup answers Locate for a room that this node does not hold. It reads the
// header, and claims the room if it is new, released, or lost with all its nodes.
type lookup struct {
	*Service
	request wire.Locate
	// gateways are the addresses that wait for the result.
	gateways []string
	header   roster.Header
	// queries are those whose Holding is outstanding.
	queries []query
	// hasOwnerAnswered means that the header's owner has sent its Holding.
	hasOwnerAnswered bool
	timer            *eventloop.Timer
	// grant is that of the claim in progress, which takes a while if the room's log is long.
	grant roster.Grant
}

func (l *lookup) finishIfHeld() bool {
	owner := l.Holder.GetKnownOwner(l.request.Room)
	if owner.Address != "" {
		l.finish(wire.Location{Owner: owner})
	}
	return owner.Address != ""
}

func (l *lookup) readHeader() {
	roster.ReadHeader(l.Store, l.request.Room, func(header roster.Header, err error) {
		l.header = header
		l.Store.RaiseFloor(header.GetFloor().Merge(header.Floors.Deleted))
		switch owner := header.Owner; {
		case l.finishIfHeld():
		case err != nil:
			l.Logger.Debug("room lookup failed", "room", l.request.Room, "error", err)
			l.finish(wire.Location{})
		case l.Store.CheckEvidence(header, l.request.Evidence.MemberID, l.request.TokenGeneration):
			l.finish(wire.Location{})
		case owner.Address != "" && owner.Epoch > l.request.LostEpoch:
			l.finish(wire.Location{Owner: owner})
		default:
			l.continueHistory()
		}
	})
}

// continueHistory prepares the header for a claim in the open generation.
func (l *lookup) continueHistory() {
	l.Store.ContinueHistory(l.header, func(history roster.History, err error) {
		if l.header.SetHistory(history); err != nil {
			l.finish(wire.Location{})
		} else if !l.finishIfHeld() {
			l.queryHolders()
		}
	})
}

// queryHolders checks the gateway's suspicion, so that one cut-off gateway cannot move a room.
func (l *lookup) queryHolders() {
	var roundTrip time.Duration
	for _, holder := range l.header.ListHolders() {
		if address := holder.Address; address != l.Address {
			roundTrip = max(roundTrip, l.Monitor.GetRoundTrip(address))
			l.sendQuery(address)
		}
	}
	if len(l.queries) == 0 {
		l.claimRoom()
		return
	}
	l.timer = l.Monitor.RunAfter(QueryTimeout+roundTrip+l.Monitor.GetStarvationDelay(), func() {
		// The connections to a lost region are not recovering from a partition, and the store is always late after that loss.
		mayAnswerLater := slices.ContainsFunc(l.queries, func(q query) bool { return !l.IsInLostRegion(q.address) })
		if mayAnswerLater && (l.request.MayBePartitioned || !l.request.HasLostMedia && l.Store.WasRecentlyLate()) {
			l.finish(wire.Location{Owner: l.header.Owner})
		} else {
			l.claimUnlessRenewed()
		}
	})
}

// sendQuery also asks through a gateway, which is connected to every node. A new connection can outlast the
// timeout under load, and an idle one can close just as it is used. Neither shows that the holder has failed.
func (l *lookup) sendQuery(address string) {
	l.queries = append(l.queries, query{address: address})
	l.Network.Send(address, &wire.Envelope{Query: &wire.Query{Room: l.request.Room}})
	if len(l.gateways) > 0 {
		l.queries = append(l.queries, query{address: address, isRelayed: true})
		relay := wire.QueryRelay{Resolver: l.Address, Holder: address}
		l.Network.Send(l.gateways[0], &wire.Envelope{Query: &wire.Query{Room: l.request.Room, Relay: relay}})
	}
}

// endQueries takes the outcome of the queries for which isEnded holds. owner is zero if their path has failed,
// or their node does not hold the room.
func (l *lookup) endQueries(isEnded func(query) bool, owner roster.Grant) {
	if !slices.ContainsFunc(l.queries, isEnded) {
		return
	}
	l.queries = slices.DeleteFunc(l.queries, isEnded)
	switch {
	case owner.Address != "":
		l.timer.Stop()
		l.finish(wire.Location{Owner: owner})
	case len(l.queries) == 0:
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
	l.queries = nil
	switch {
	case !l.header.IsStored() && l.request.HasNoJoin:
		l.reportAbsence()
		return
	case !l.Holder.CanClaim(l.request.AreAllNodesDraining && l.header.MemberCount > 0):
		l.finish(wire.Location{})
		return
	}
	expectedCount := 0
	if l.header.MemberCount == 0 && !l.request.IsAdmitted {
		var refusal *protocol.Error
		if expectedCount, refusal = l.Holder.ReserveCapacity(l.request.SizeHint); refusal != nil {
			l.finish(wire.Location{Refusal: refusal})
			return
		}
	}
	if l.request.Evidence.MemberID == 0 {
		l.header.SkipLostNumbers()
	}
	l.header.SkipUsedNumbers(l.request.Evidence, l.Loop.GetWallTime().ToStandard())
	// A claim is never repeated from the same header: by then the suspicion behind it is stale.
	grant := l.Holder.NewGrant(max(l.header.LastEpoch, l.GetRetiredEpoch(l.header)) + 1)
	l.grant = grant
	roster.Claim(l.Loop, l.Store, l.header, grant, func(writer *roster.Writer, err error) {
		l.grant = roster.Grant{}
		l.Holder.ReleaseCapacity(expectedCount)
		switch {
		case errors.Is(err, roster.ErrConflict) && l.mayReadLocally(&l.request):
			l.readHeaderLocally(false)
		case errors.Is(err, roster.ErrConflict):
			l.readHeader()
		case err != nil:
			l.Logger.Debug("room claim failed", "room", l.request.Room, "error", err)
			l.finish(wire.Location{})
		case l.Holder.IsGrantVoid(l.request.Room, grant):
			writer.Close()
			l.finish(wire.Location{})
		default:
			claim := Claim{Request: l.request, Previous: l.header, Grant: grant, Writer: writer, ExpectedCount: expectedCount}
			l.finish(wire.Location{Owner: l.Holder.OpenRoom(claim)})
		}
	})
}

func (l *lookup) finish(location wire.Location) {
	location.Room = l.request.Room
	delete(l.lookups, location.Room)
	for _, address := range l.gateways {
		l.Network.Send(address, &wire.Envelope{Location: &location})
	}
}
