package control

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/section"
)

// orphanTimeout is the silence of a section after which its standbys have had their turn. With a failed read of the
// store and new sessions, it must fit a rejoin's 5 s.
const orphanTimeout = 1500 * time.Millisecond

// adoptIfOrphaned takes the name of a room or section whose clients have lost their media. Without the store, no
// lookup can claim a section that has lost its standbys too. The owner of section 0 knows its members, and opens it.
func (n *Node) adoptIfOrphaned(name string) {
	peer := n.findSilentSection(name, orphanTimeout/3)
	if peer == nil || peer.IsBeingRead {
		return
	}
	peer.IsBeingRead = true
	roster.ReadHeader(n.store, name, func(_ roster.Header, err error) {
		peer.IsBeingRead = false
		if err != nil && n.findSilentSection(name, orphanTimeout) == peer {
			n.adoptSection(name, peer.SectionState)
		}
	})
}

// findSilentSection returns the section with name, or nil unless this node owns its room and has not heard
// the section for minSilence.
func (n *Node) findSilentSection(name string, minSilence time.Duration) *section.Peer {
	roomName, index := schema.ParseSectionName(name)
	r, now := n.rooms.Get(roomName), n.loop.Now()
	if r == nil || r.spread == nil || n.getKnownOwner(name).Address != "" {
		return nil
	}
	peer := r.spread.GetPeer(index)
	if peer == nil || min(peer.GetSilence(now), now.Sub(r.proof.clusterTerm.Start)) < minSilence {
		return nil
	}
	return peer
}

// adoptSection opens a section under an epoch that the store has not issued. That cannot repeat an SRTP nonce, since
// every session gets new keys. The epoch also exceeds those of standbys that were appointed after the state previous.
func (n *Node) adoptSection(name string, previous *wire.SectionState) {
	epoch := max(previous.Owner.Epoch, previous.LastEpoch) + wire.MaxStandbys + 1
	r := n.addRoom(mediaplane.RoomKey{Name: name, Epoch: epoch})
	r.isAdopted = true
	r.sendCommand(mediaplane.OpenRoom{Room: r.key})
	r.reportRecovery(previous.Owner)
	for _, address := range n.listHolders(wire.SectionList{States: []*wire.SectionState{previous}}) {
		r.sendLocation(address)
	}
	r.claimHeader()
}
