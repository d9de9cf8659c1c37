package control

import (
	"net/netip"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/protocol"
)

// A node whose network has a wrong MTU carries audio and checks, and no video. A client exchanges large packets only with
// its owner, so no standby's path can be compared. The evidence is that independent clients lose them at the same time.
const (
	// largePacketTimeout without a large packet on any client's path permits a suspicion.
	largePacketTimeout = 600 * time.Millisecond
	// A suspicion is a fault after sizeFaultDelay. The rooms move sizeMoveDelay later, by when peers have reported the same fault.
	// Both count toward the video deadline.
	sizeFaultDelay, sizeMoveDelay = 700 * time.Millisecond, 200 * time.Millisecond
	// Each client whose video passes requires affectedPerWorkingClient affected ones, up to maxRequiredAffectedCount.
	// A static picture needs no large packet, so on a large node some video always passes.
	affectedPerWorkingClient, maxRequiredAffectedCount = 3, 8
	// stalledHandshakeTime covers the retransmissions of a DTLS flight in its first second.
	stalledHandshakeTime = 2 * time.Second
	// ipv6SiteBits is the prefix length that a site usually gets.
	ipv6SiteBits = 48
)

// sizeSuspicion is the state of a node whose paths seem to carry no large packets.
type sizeSuspicion struct {
	// startTimes is indexed by direction, and is 0 where there is no suspicion.
	startTimes [forwarder.DirectionCount]eventloop.Time
	// termStart is the start of the latest suspicion, which starts a term.
	termStart eventloop.Time
}

func (n *Node) checkSizeLimits() {
	fault, now := &n.mediaFault, n.loop.Now()
	for direction := range forwarder.DirectionCount {
		startTime, hasFault := &n.sizeSuspicion.startTimes[direction], fault.hasSizeLimit && fault.direction == direction
		switch {
		case now.Sub(n.workers.getLargePacketTime(direction)) < largePacketTimeout:
			if *startTime = 0; hasFault {
				n.endMediaFault()
			}
		case n.monitor.IsStalling() || n.workers.cpuDemand > maxComparedDemand || !n.areMostClientsSizeLimited(direction):
			*startTime = 0
		case *startTime == 0:
			*startTime, n.sizeSuspicion.termStart = now, now
		case hasFault:
			fault.expiryTime = now.Add(faultLifetime)
		case now.Sub(*startTime) >= sizeFaultDelay && !n.hasMediaFault():
			n.logger.Error("large packets between this node and its clients are lost, and small ones are not; check the MTU of its network",
				"inbound", direction == forwarder.DirectionUplink)
			*fault = mediaFault{startTime: now, expiryTime: now.Add(faultLifetime), hasSizeLimit: true, direction: direction}
		}
	}
}

// areMostClientsSizeLimited omits the clients that had the limit at an earlier owner too, and counts those of one site once.
func (n *Node) areMostClientsSizeLimited(direction forwarder.Direction) bool {
	identities, sites, workingCount := map[string]bool{}, map[netip.Prefix]bool{}, 0
	for _, r := range n.rooms.ListValues() {
		for _, m := range r.members.ListValues() {
			var loss forwarder.SizeLoss
			if replica := m.state.Session.Replica; replica != nil {
				loss = replica.Media.SizeLosses[direction]
			}
			switch {
			case !m.isConnected() || loss.IsInherited:
			case loss.IsSizeLimited || m.hasStalledHandshakes():
				if site, isPublic := getSite(m.session.clientAddress); !isPublic || !sites[site] {
					identities[m.state.Record.Identity], sites[site] = true, true
				}
			case !loss.IsBlocked && m.hasVideo(direction):
				workingCount++
			}
		}
	}
	return len(identities) >= max(minAffectedCount, min(affectedPerWorkingClient*workingCount, maxRequiredAffectedCount))
}

func (m *member) hasVideo(direction forwarder.Direction) bool {
	switch replica := m.state.Session.Replica; {
	case replica == nil:
		return false
	case direction == forwarder.DirectionUplink:
		return m.state.Record.Publishing.Camera && !replica.Media.IsCameraSilent
	default:
		return slices.ContainsFunc(replica.Media.Tiles, func(tile protocol.TileState) bool { return tile.Paused == "" })
	}
}

// isHandshakeStalled reports whether the session's checks succeed, and its DTLS handshake, whose packets are larger, does not.
func (s *session) isHandshakeStalled() bool {
	return s.isNominated && s.state.Replica == nil && s.member.room.node.loop.Now().Sub(s.startTime) >= stalledHandshakeTime
}

// hasStalledHandshakes reports whether that holds for two sessions, since the first of which no handshake has completed on this node.
// An inherited member may have failed at an earlier owner too.
func (m *member) hasStalledHandshakes() bool {
	return m.stalledSessionTime > m.room.node.handshakeTime && m.session.isHandshakeStalled() && m.hasJoinedThisOwner()
}

// getSite returns the prefix whose clients may share a link. Clients that share an address which is not public
// come through a proxy in the node's own network.
func getSite(address netip.Addr) (site netip.Prefix, isPublic bool) {
	address = address.Unmap()
	site, _ = address.Prefix(min(address.BitLen(), ipv6SiteBits)) // Fails only for a length beyond the address's.
	return site, address.IsGlobalUnicast() && !address.IsPrivate()
}

func (p *workerPool) getLargePacketTime(direction forwarder.Direction) (latest eventloop.Time) {
	for index := range p.replies {
		latest = max(latest, p.replies[index].LargePacketTimes[direction])
	}
	return latest
}
