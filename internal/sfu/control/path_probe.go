package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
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
	// requestCount counts the requests for a probe of this node's fault, and requestTime is when the next is due.
	requestCount int
	requestTime  eventloop.Time
}

// probeRequestInterval spaces those requests. Each restarts ICE for two clients of a peer, and a longer one delays the end of a fault.
const probeRequestInterval = 4 * time.Second

// requestProbeIfDue asks the peers in turn for clients, while the node's fault has left it none that could show a repair.
func (n *Node) requestProbeIfDue() {
	probes := &n.pathProbes
	if !n.mediaPath.IsOutOfService() || !n.mediaPath.IsUnreachable() || n.loop.Now() < probes.requestTime {
		return
	}
	probes.requestTime = n.loop.Now().Add(probeRequestInterval)
	peers := slices.DeleteFunc(slices.Clone(n.monitor.ListPeers()), func(peer *liveness.Peer) bool {
		return !peer.IsUp(detector.StandbyTimeout) || peer.Load.ParticipantCount == 0 || peer.Load.HasMediaFault || peer.Load.IsDegraded()
	})
	if len(peers) > 0 && len(slices.Concat(n.listStandbyPaths()...)) == 0 {
		probes.requestCount++
		n.send(peers[probes.requestCount%len(peers)].Address, &wire.Envelope{NeedsPathProbe: true})
	}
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
		n.mediaPath.HandleProbeSuccess()
		n.send(address, &wire.Envelope{IsPathProbeAnswered: true})
	}
}
