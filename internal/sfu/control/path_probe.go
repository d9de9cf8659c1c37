package control

import (
	"fmt"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// A wire.PathProbe is a standby's session without keys, in a worker's room of its own that is never promoted.

// pathProbes holds the probes that this node is answering.
type pathProbes struct {
	// keys is by the ICE username of the session, and addresses holds the owner that has asked, by the key's room.
	keys      map[string]mediaplane.SessionKey
	addresses map[mediaplane.RoomKey]string
	lastID    uint64
}

// StartPathProbe implements replication.Source.
func (r replicatedRoom) StartPathProbe(node *registry.Node) bool {
	return r.media.StartPathProbe(node.Candidates, func(probe *wire.PathProbe) {
		r.node.send(node.Address, &wire.Envelope{PathProbe: probe})
	})
}

func (n *Node) handlePathProbe(address string, probe *wire.PathProbe) {
	probes, username := &n.pathProbes, probe.ICE.LocalUsername
	key, isOpen := probes.keys[username]
	if !isOpen {
		if probes.lastID++; probes.keys == nil {
			probes.keys, probes.addresses = map[string]mediaplane.SessionKey{}, map[mediaplane.RoomKey]string{}
		}
		// The name of a real room is valid UTF-8.
		room := mediaplane.RoomKey{Name: fmt.Sprint("\xff", probes.lastID), Epoch: probe.Epoch}
		key = mediaplane.SessionKey{Room: room, MemberID: probe.MemberID, SessionID: probe.SessionID}
		probes.keys[username], probes.addresses[room] = key, address
		n.workers.SendCommand(mediaplane.OpenRoom{Room: room, IsStandby: true})
		n.loop.RunAfter(replication.ProtectionTimeout, func() { n.closePathProbe(username) })
	}
	n.workers.SendCommand(mediaplane.PutSession{Key: key, ICE: []mediaplane.ICEGeneration{probe.ICE}})
}

func (n *Node) closePathProbe(username string) {
	if key, isOpen := n.pathProbes.keys[username]; isOpen {
		delete(n.pathProbes.keys, username)
		delete(n.pathProbes.addresses, key.Room)
		n.workers.SendCommand(mediaplane.CloseRoom{Room: key.Room})
	}
}

func (n *Node) handleProbedPath(event mediaplane.PathChanged) {
	if address := n.pathProbes.addresses[event.Key.Room]; address != "" && event.State == mediaplane.PathChecked {
		n.send(address, &wire.Envelope{IsPathProbeAnswered: true})
	}
}
