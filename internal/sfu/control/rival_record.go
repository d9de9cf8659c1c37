package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// rivalLifetime is how long a rival that never answers counts as possible. Nothing distinguishes it from
// a node that has exited for good, after which the room's end would never be confirmed without this limit.
const rivalLifetime = 24 * time.Hour

// rivalRecord keeps the possible rivals of an unconfirmed removal in the room's header, for later owners.
type rivalRecord struct {
	// staged is the latest value of Header.Rivals.
	staged *roster.Rivals
	// Its nodes are observedAddresses, from listObservedRivals, and unobservedAddresses, about which this owner has no evidence.
	observedAddresses, unobservedAddresses []string
	// supersededAddresses are the standbys that were replaced by this owner's claim or just before it, and that have not answered.
	// The previous owner may have left too soon to notice their loss.
	supersededAddresses []string
	// gatewayLossTime is when one of the record's gateways was last unreachable, and at least loadTime.
	loadTime, gatewayLossTime eventloop.Time
}

// loadRivalRecord continues the record of an earlier owner. previous is the header before the claim.
func (r *room) loadRivalRecord(previous roster.Header) {
	state, now := &r.proof.rivals, r.node.loop.Now()
	*state = rivalRecord{staged: previous.Rivals, loadTime: now, gatewayLossTime: now}
	// After reclaimClients, only a member that was removed earlier can remain with the rival.
	isReclaimed := previous.Owner.Epoch < r.key.Epoch && previous.Owner == r.node.newGrant(previous.Owner.Epoch)
	if previous.Rivals != nil && (previous.Rivals.HasRemoval || !isReclaimed) {
		state.unobservedAddresses = slices.Clone(previous.Rivals.NodeAddresses)
	}
	for _, holder := range previous.ListHolders() {
		if holder != previous.Owner && r.node.getStandbyLink(r.key.Name, holder.Epoch) == nil {
			state.supersededAddresses = append(state.supersededAddresses, holder.Address)
		}
	}
	if failed := previous.FailedStandbys; failed != nil && r.node.loop.GetWallTime().Sub(failed.WallTime).Abs() < departureWindow {
		state.supersededAddresses = append(state.supersededAddresses, failed.Addresses...)
	}
	state.removeAddress(r.node.self.Address)
}

// recordFailedStandbys precedes the write that replaces them, after which the header would not name them.
func (r *room) recordFailedStandbys() {
	var addresses []string
	for _, lost := range r.proof.lostStandbys {
		if r.node.loop.Now().Sub(lost.lossTime) < departureWindow {
			addresses = append(addresses, lost.link.Address)
		}
	}
	if len(addresses) > 0 {
		r.writer.SetFailedStandbys(addresses)
	}
}

func (s *rivalRecord) removeAddress(address string) {
	isEqual := func(other string) bool { return other == address }
	s.unobservedAddresses, s.supersededAddresses = slices.DeleteFunc(s.unobservedAddresses, isEqual), slices.DeleteFunc(s.supersededAddresses, isEqual)
}

// mayServeMember reports whether an unobserved rival may have the member with id, or any member if id is 0.
func (s *rivalRecord) mayServeMember(id protocol.MemberID) bool {
	return len(s.unobservedAddresses) > 0 && uint64(id) <= s.staged.Version
}

// updateRivalRecord stages a new record if the possible rivals have changed.
func (r *room) updateRivalRecord() {
	n, state := r.node, &r.proof.rivals
	// An earlier request has been confirmed, or is in the record.
	hasRemoval := r.hasRemovalWithin(2*grantLifetime) || state.staged != nil && state.staged.HasRemoval
	if r.writer == nil || r.isClosed || state.staged == nil && !hasRemoval && len(r.proof.lostStandbys) == 0 {
		return
	}
	var previous roster.Rivals
	if state.staged != nil {
		previous = *state.staged
		r.updateUnobservedRivals()
	}
	if n.loop.Now().Sub(state.loadTime) > departureWindow {
		state.supersededAddresses = nil
	}
	next := previous
	state.observedAddresses, next.Version = r.listObservedRivals(hasRemoval)
	suspectsSuperseded := len(state.supersededAddresses) > 0 && hasRemoval && n.hasRecentGatewayLoss()
	if next.Version = max(next.Version, previous.Version); suspectsSuperseded {
		next.Version = max(next.Version, r.loadedVersion)
		state.unobservedAddresses, state.supersededAddresses = mergeAddresses(state.unobservedAddresses, state.supersededAddresses), nil
	}
	next.NodeAddresses = mergeAddresses(state.observedAddresses, state.unobservedAddresses)
	if len(state.observedAddresses) > 0 || suspectsSuperseded {
		next.GatewayAddresses = mergeAddresses(next.GatewayAddresses, n.listLostGateways())
		next.HasRemoval = hasRemoval
		next.ExpiryMillis = n.loop.GetWallTime().Add(rivalLifetime).ToStandard().UnixMilli()
	}
	if slices.Equal(next.NodeAddresses, previous.NodeAddresses) && slices.Equal(next.GatewayAddresses, previous.GatewayAddresses) && next.HasRemoval == previous.HasRemoval {
		return
	}
	if state.staged = nil; len(next.NodeAddresses) > 0 {
		state.staged, state.gatewayLossTime = new(next), n.loop.Now()
	}
	r.writer.StageRivals(state.staged)
}

// updateUnobservedRivals requires a staged record. Like a lostStandby, a rival has had the time to yield once the gateways have been back for grantLifetime.
func (r *room) updateUnobservedRivals() {
	n, state := r.node, &r.proof.rivals
	lostAddresses := n.listLostGateways()
	for _, address := range state.staged.GatewayAddresses {
		isForgotten := n.gateways.Get(address) == nil
		if isForgotten && len(lostAddresses) == 0 {
			// That ends the other evidence, and proves nothing.
			state.unobservedAddresses = mergeAddresses(state.unobservedAddresses, state.observedAddresses)
		}
		if isForgotten || slices.Contains(lostAddresses, address) {
			state.gatewayLossTime = n.loop.Now()
		}
	}
	if n.loop.Now().Sub(state.gatewayLossTime) > grantLifetime || n.getExpiryClock().ToStandard().UnixMilli() >= state.staged.ExpiryMillis {
		state.unobservedAddresses = nil
	}
}

// listObservedRivals returns the nodes because of which this owner cannot confirm a removal, and their Rivals.Version. It omits
// them while no client seems to have left and no removal was requested, as after an ordinary crash.
func (r *room) listObservedRivals(hasRemoval bool) (addresses []string, version uint64) {
	if !hasRemoval && !r.proof.hasLostClients && !slices.ContainsFunc(r.members.ListValues(), (*member).isWithRival) {
		return nil, 0
	}
	for _, lost := range r.proof.lostStandbys {
		if lost.mayBeRival() {
			addresses, version = append(addresses, lost.link.Address), max(version, lost.version)
		}
	}
	if r.proof.mayHaveRivalMajority {
		addresses, version = append(addresses, r.proof.lostAddresses...), r.rosterVersion
	}
	return addresses, version
}

// hasRecentGatewayLoss reports whether a gateway was lost within departureWindow of a claim that is itself no older than that.
func (n *Node) hasRecentGatewayLoss() bool {
	lossTime := n.findGatewayLoss()
	return lossTime != 0 && n.monitor.GetRunningTime().Sub(lossTime) < 2*departureWindow
}

func (r *room) queryUnobservedRivals() {
	for _, address := range mergeAddresses(r.proof.rivals.unobservedAddresses, r.proof.rivals.supersededAddresses) {
		r.node.send(address, &wire.Envelope{Query: &wire.Query{Room: r.key.Name}})
	}
}

// handleRivalHolding takes the answer of the node at address to queryUnobservedRivals.
func (r *room) handleRivalHolding(address string, owner roster.Grant) {
	if owner.Address == "" || owner == r.node.newGrant(r.key.Epoch) {
		r.proof.rivals.removeAddress(address)
	}
}

func mergeAddresses(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
