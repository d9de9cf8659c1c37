package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/profile"
)

func (n *Node) handleAttach(address string, request *wire.Attach) {
	link := n.gateways.OpenLink(address, request.LinkID)
	if link.IsBroken {
		return
	}
	room := n.getRoom(request.Room, request.Epoch)
	if room == nil {
		n.denyRoom(address, request.Room, request.Epoch)
		return
	}
	link.AttachClient(room.Room, request)
}

func (n *Node) sendDirectory(address string) {
	directory := &wire.Directory{}
	for _, room := range n.rooms.ListValues() {
		location := wire.Location{Room: room.key.Name, Owner: n.newGrant(room.key.Epoch)}
		directory.Locations = append(directory.Locations, location)
	}
	n.send(address, &wire.Envelope{Directory: directory})
}

// denyRoom tells a gateway that this node does not own a room under epoch.
func (n *Node) denyRoom(address, name string, epoch profile.Epoch) {
	location := &wire.Location{Room: name, Owner: n.getKnownOwner(name), DeniedEpoch: epoch}
	n.send(address, &wire.Envelope{Location: location})
}

func (n *Node) sendToGateways(envelope *wire.Envelope) {
	for _, link := range n.gateways.ListLinks() {
		if !link.IsBroken {
			n.send(link.Address, envelope)
		}
	}
}
