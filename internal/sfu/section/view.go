// Package section keeps the owners of a spread room's sections informed of each other.
//
// A section is a set of a room's media sessions with its own owner, standbys and epochs. It is stored,
// replicated, taken over and moved like a room. Section 0 is the room itself: it writes the
// roster, and tells the others their members. journal/room-sections.md compares the alternatives.
package section

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

const (
	// After silenceTimeout without an update, a section's standbys get the updates too, since one may have taken over.
	silenceTimeout = 500 * time.Millisecond
	// After ownerTimeout a lower epoch is accepted: an owner may have died before its claim committed.
	ownerTimeout = 1500 * time.Millisecond
)

// View is what the owner of one section knows of the others.
type View struct {
	peers sorted.Map[int, *Peer]
	// hasChanged means that a section, an owner, a standby or a sender has changed since TakeChange.
	hasChanged bool
}

// Peer is another section of the room.
type Peer struct {
	*wire.SectionState
	// IsDue means that the next updates include one for this section, and NeedsMembers that it lists the members.
	IsDue, NeedsMembers bool
	// IsBeingRead means that a read of its header is outstanding.
	IsBeingRead bool
	// MemberVersion is the roster version at which its members last changed. Only section 0 knows it.
	MemberVersion uint64
	// updateTime is that of the latest update from its owner, or 0.
	updateTime eventloop.Time
}

// GetSilence returns the time since the section's owner was last heard.
func (p *Peer) GetSilence(now eventloop.Time) time.Duration { return now.Sub(p.updateTime) }

// IsSilent reports whether the section may have another owner by now.
func (p *Peer) IsSilent(now eventloop.Time) bool { return p.GetSilence(now) > silenceTimeout }

// ListRecipients returns the addresses to which the section's updates go.
func (p *Peer) ListRecipients(now eventloop.Time) []string {
	switch {
	case p.Owner.Address == "":
		return nil
	case p.IsSilent(now):
		return append([]string{p.Owner.Address}, p.StandbyAddresses...)
	default:
		return []string{p.Owner.Address}
	}
}

// GetPeer returns the section with index, or nil.
func (v *View) GetPeer(index int) *Peer { return v.peers.Get(index) }

// ListPeers returns the sections in index order.
func (v *View) ListPeers() []*Peer { return v.peers.ListValues() }

// OpenPeer returns the section with index, which it adds if it is unknown.
func (v *View) OpenPeer(index int) *Peer {
	if v.peers.Get(index) == nil {
		v.peers.Put(index, &Peer{SectionState: &wire.SectionState{Index: index}})
		v.hasChanged = true
	}
	return v.peers.Get(index)
}

// RemovePeer forgets a section that has no members.
func (v *View) RemovePeer(index int) {
	v.peers.Delete(index)
	v.hasChanged = true
}

// HandleUpdate takes the state of a known section from its own owner.
func (v *View) HandleUpdate(now eventloop.Time, state *wire.SectionState) {
	peer := v.peers.Get(state.Index)
	if state.Owner.Epoch >= peer.Owner.Epoch || peer.GetSilence(now) > ownerTimeout {
		v.setState(peer, state)
		peer.updateTime = now
	}
}

// MergeState takes the state of a section from a third party, if it names a later owner.
func (v *View) MergeState(state *wire.SectionState) {
	if peer := v.OpenPeer(state.Index); state.Owner.Epoch > peer.Owner.Epoch {
		v.setState(peer, state)
	}
}

// HandleRoomOwner takes the owner that the store or a gateway names for section 0.
func (v *View) HandleRoomOwner(now eventloop.Time, owner roster.Grant) {
	peer := v.OpenPeer(0)
	if owner.Epoch > peer.Owner.Epoch || owner != peer.Owner && peer.GetSilence(now) > ownerTimeout {
		v.setState(peer, &wire.SectionState{Owner: owner, HasSenders: peer.HasSenders, Senders: peer.Senders})
	}
}

func (v *View) setState(peer *Peer, state *wire.SectionState) {
	if state.Owner != peer.Owner {
		peer.IsDue, peer.NeedsMembers = true, true
	}
	v.hasChanged = v.hasChanged || state.Owner != peer.Owner || !slices.Equal(state.Senders, peer.Senders) ||
		state.HasSenders != peer.HasSenders || !slices.Equal(state.StandbyAddresses, peer.StandbyAddresses)
	peer.SectionState = state
}

// TakeChange reports whether the workers and the standbys need the view again.
func (v *View) TakeChange() (hasChanged bool) {
	hasChanged, v.hasChanged = v.hasChanged, false
	return hasChanged
}

// ListStates returns the latest state of each section.
func (v *View) ListStates() (list wire.SectionList) {
	for _, peer := range v.peers.ListValues() {
		list.States = append(list.States, peer.SectionState)
	}
	return list
}

// BuildTopology describes the sections to the workers of the node at ownAddress.
func (v *View) BuildTopology(ownAddress string) mediaplane.Topology {
	var topology mediaplane.Topology
	for _, peer := range v.peers.ListValues() {
		address := peer.Owner.Address
		topology.Sections = append(topology.Sections, forwarder.Section{
			Index: peer.Index, Epoch: peer.Owner.Epoch, HasSenders: peer.HasSenders,
		})
		if address == ownAddress {
			topology.HasLocalSection = true
		} else if address != "" && !slices.Contains(topology.Addresses, address) {
			topology.Addresses = append(topology.Addresses, address)
		}
	}
	return topology
}
