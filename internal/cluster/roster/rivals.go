package roster

import (
	"slices"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// Rivals names the nodes that may serve a room beyond a partition, and so would lack a removal, mute or end that the store has. It is immutable.
type Rivals struct {
	// NodeAddresses are those nodes, and GatewayAddresses the gateways that were lost with them.
	NodeAddresses    []string `json:"nodes"`
	GatewayAddresses []string `json:"gateways"`
	// HasNoGateway means that one of them was lost with clients of a reachable gateway, so the return of GatewayAddresses proves nothing.
	HasNoGateway bool `json:"noGateway,omitempty"`
	// MemberIDs are the present and former members that they may serve.
	MemberIDs []protocol.MemberID `json:"members"`
	// Identities has the identity of each of MemberIDs, which outlasts its leave in the log.
	Identities map[protocol.MemberID]string `json:"identities"`
	// ExpiryMillis is on the wall clock.
	ExpiryMillis int64 `json:"expiry"`
}

// FindIdentity returns the first of MemberIDs that has identity, or 0. r may be nil.
func (r *Rivals) FindIdentity(identity string) protocol.MemberID {
	if r != nil {
		for _, id := range r.MemberIDs {
			if r.Identities[id] == identity {
				return id
			}
		}
	}
	return 0
}

// FailedStandbys names the failed standbys that an owner has replaced at WallTime. It is immutable.
type FailedStandbys struct {
	Addresses []string       `json:"addresses"`
	WallTime  eventloop.Time `json:"time"`
	// LossWallTime is the earliest of their last answers, or 0 from an older program.
	LossWallTime eventloop.Time `json:"lossTime,omitzero"`
}

// SetFailedStandbys sets Header.FailedStandbys in the next write, which it does not force.
func (w *Writer) SetFailedStandbys(addresses []string, lossWallTime eventloop.Time) {
	w.stagedHeader.FailedStandbys = &FailedStandbys{addresses, w.loop.GetWallTime(), lossWallTime}
}

// SetLostHolders sets Header.LostHolders to addresses in the next write, which it does not force.
func (w *Writer) SetLostHolders(addresses []string) { w.stagedHeader.setLostHolders(addresses) }

// setLostHolders leaves a nil LostHolders unchanged, since addresses may lack the holders that an older program has lost.
func (h *Header) setLostHolders(addresses []string) {
	if h.LostHolders != nil {
		h.LostHolders = append([]string{}, slices.Compact(slices.Sorted(slices.Values(addresses)))...)
	}
}

// addReplacedHolders adds to LostHolders the holders of previous that h no longer names.
func (h *Header) addReplacedHolders(previous Header) {
	addresses := slices.Clone(h.LostHolders)
	for _, holder := range previous.ListHolders() {
		if !slices.Contains(h.ListHolders(), holder) {
			addresses = append(addresses, holder.Address)
		}
	}
	h.setLostHolders(addresses)
}

// StageRivals stages a write that sets Header.Rivals to rivals, which may be nil. The room is not deleted before its ExpiryMillis.
func (w *Writer) StageRivals(rivals *Rivals) {
	if w.stagedHeader.Rivals = rivals; rivals != nil {
		w.stagedHeader.RemovalExpiryMillis = max(w.stagedHeader.RemovalExpiryMillis, rivals.ExpiryMillis)
	}
	w.StageHeader()
}
