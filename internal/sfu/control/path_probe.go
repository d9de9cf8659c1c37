package control

import (
	"slices"

	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/replication"
)

// A wire.PathProbe is a standby's session without keys, in a worker's room of its own that is never promoted.

// firstProbeIndex exceeds the index of every section, so that a probe's room has the key of none.
const firstProbeIndex = 1 << 30

// pathProbe is one that this node is answering for the owner at address.
type pathProbe struct {
	address, username string
	key               mediaplane.SessionKey
}

// pathProbes holds the open probes, and counts all.
type pathProbes struct {
	open  []pathProbe
	count int
}

// StartPathProbe implements replication.Source.
func (r replicatedRoom) StartPathProbe(node *registry.Node) bool {
	return r.media.StartPathProbe(node.Candidates, func(probe *wire.PathProbe) {
		r.node.send(node.Address, &wire.Envelope{PathProbe: probe})
	})
}

func (n *Node) handlePathProbe(address string, request *wire.PathProbe) {
	probes := &n.pathProbes
	isSame := func(probe pathProbe) bool { return probe.username == request.ICE.LocalUsername }
	index := slices.IndexFunc(probes.open, isSame)
	if index < 0 {
		name, _ := schema.ParseSectionName(request.Room)
		room := mediaplane.RoomKey{Name: schema.FormatSectionName(name, firstProbeIndex+probes.count), Epoch: request.Epoch}
		key := mediaplane.SessionKey{Room: room, MemberID: request.MemberID, SessionID: request.SessionID}
		index, probes.count = len(probes.open), probes.count+1
		probes.open = append(probes.open, pathProbe{address, request.ICE.LocalUsername, key})
		n.workers.SendCommand(mediaplane.OpenRoom{Room: room, IsStandby: true})
		n.loop.RunAfter(replication.ProtectionTimeout, func() { n.closePathProbes(isSame) })
	}
	n.workers.SendCommand(mediaplane.PutSession{Key: probes.open[index].key, ICE: []mediaplane.ICEGeneration{request.ICE}})
}

func (n *Node) closePathProbes(isSelected func(pathProbe) bool) {
	n.pathProbes.open = slices.DeleteFunc(n.pathProbes.open, func(probe pathProbe) bool {
		if isSelected(probe) {
			n.workers.SendCommand(mediaplane.CloseRoom{Room: probe.key.Room})
		}
		return isSelected(probe)
	})
}

// handleProbedPath ends an owner's probes at the first success, since the same clients may get real sessions next.
func (n *Node) handleProbedPath(event mediaplane.PathChanged) {
	index := slices.IndexFunc(n.pathProbes.open, func(probe pathProbe) bool { return probe.key == event.Key })
	if index >= 0 && event.State == mediaplane.PathChecked {
		address := n.pathProbes.open[index].address
		n.closePathProbes(func(probe pathProbe) bool { return probe.address == address })
		n.send(address, &wire.Envelope{IsPathProbeAnswered: true})
	}
}
