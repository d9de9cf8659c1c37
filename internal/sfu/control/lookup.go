package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/lookup"
	"github.com/curvato/steadycall/protocol"
)

// takeoverTimeout leaves a claim and new sessions time within a rejoin's 5 s.
// A shorter one replaces more sessions that the standby was about to continue.
const takeoverTimeout = 1500 * time.Millisecond

// lookupHost implements lookup.Host.
type lookupHost struct{ node *Node }

func (h lookupHost) GetKnownOwner(name string) roster.Grant { return h.node.getCredibleOwner(name) }
func (h lookupHost) IsDraining() bool                       { return h.node.drain != nil }
func (h lookupHost) WasRecentlyCutOff() bool                { return h.node.store.wasRecentlyLate() }
func (h lookupHost) ReleaseReservation(reservedCount int)   { h.node.reservedCount -= reservedCount }

func (h lookupHost) ReserveRoom(sizeHint int) (reservedCount int, refusal *protocol.Error) {
	n, capacity := h.node, h.node.workers.GetResources().GetRoomCapacity()
	reservedCount = placement.GetExpectedSize(sizeHint, capacity.Count)
	refusal = capacity.Admit(n.getLoad(), reservedCount)
	if refusal != nil {
		n.refusalCount++
		return 0, refusal
	}
	n.reservedCount += reservedCount
	return reservedCount, nil
}

func (h lookupHost) OpenRoom(claim lookup.Claim) {
	n, name := h.node, claim.Previous.Room
	n.yieldRoom(name, claim.Grant)
	if n.getKnownOwner(name).Address == "" {
		n.openClaimedRoom(claim.Previous, claim.Grant, claim.Writer).reserveGrowth(claim.ExpectedCount, claim.IsHinted)
	}
}

// getCredibleOwner is getKnownOwner, except on a standby that stalls or reaches no client, and so cannot replace a
// silent owner. To name that owner would keep every other node from claiming the room until the grant expires.
func (n *Node) getCredibleOwner(name string) roster.Grant {
	if s := n.standbyRooms.Get(name); s != nil && (n.monitor.IsStalling() || s.succession.HasOwnerFailed()) &&
		s.watch.peer.GetSilenceStart() < n.loop.Now().Add(-takeoverTimeout) {
		return roster.Grant{}
	}
	return n.getKnownOwner(name)
}

// handleQuery stays silent while a worker hangs, as heartbeats do.
func (n *Node) handleQuery(address, name string) {
	if !n.Responder.IsHung(n.loop.Now()) {
		n.send(address, &wire.Envelope{Holding: &wire.Holding{Room: name, Owner: n.getCredibleOwner(name)}})
	}
}

func (n *Node) adoptRoom(header roster.Header) {
	n.resolver.HandleLocate("", &wire.Locate{Room: header.Room, LostEpoch: header.Owner.Epoch, IsAdmitted: true})
}

// requestAdoption asks a peer to claim the released room, sooner than its scan would.
func (r *ownedRoom) requestAdoption() {
	n := r.node
	if peer := n.peers.ChooseStandby(nil); peer != nil {
		locate := &wire.Locate{Room: r.key.Name, LostEpoch: r.key.Epoch, IsAdmitted: true, Store: n.store.GetStatus()}
		n.send(peer.Address, &wire.Envelope{Locate: locate})
	}
}
