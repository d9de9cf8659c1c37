package control

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// relayStrayAudio passes a standby's packet to the owner. For a silent one it would only queue.
func (n *Node) relayStrayAudio(audio mediaplane.StrayAudio) {
	if s := n.getStandbyRoom(audio.Key.Room); s != nil && !s.watch.peer.IsDown(detector.InquiryDelay) {
		n.send(s.owner.Address, &wire.Envelope{StrayAudio: &audio})
	}
}

func (n *Node) handleStrayAudio(audio mediaplane.StrayAudio) {
	if link := n.getStandbyLink(audio.Key.Room.Name, audio.Key.Room.Epoch); link != nil {
		n.rooms.Get(audio.Key.Room.Name).media.HandleStrayAudio(audio)
	}
}
