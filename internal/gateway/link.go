package gateway

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/placement"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const (
	// unstablePeriod lets a client that lost its gateway in the same fault resume and get a heartbeat.
	unstablePeriod = 3 * time.Second
	// heartbeatInterval and nodeTimeout decide how soon a room is recovered after
	// its owner and standby have both hung. A takeover does not depend on them.
	heartbeatInterval = 200 * time.Millisecond
	nodeTimeout       = 250 * time.Millisecond
	// maxLoadAge is the age up to which a node's load is preferred for placement. Among
	// many gateways, older figures would send a surge to nodes that have filled meanwhile.
	maxLoadAge = 300 * time.Millisecond
	// maxDialsPerTick paces the connections to newly registered nodes. Thousands of TLS
	// handshakes at once would all time out; a lower limit delays a gateway's start.
	maxDialsPerTick = 25
	// unregisterDelay is how long a dead node stays active in the registry. A node that
	// is deactivated while it runs registers again.
	unregisterDelay = time.Minute
)

// nodeLink is the gateway's relation to one forwarding node.
type nodeLink struct {
	gateway     *Gateway
	peer        *liveness.Peer
	incarnation uint64
	// region is that of the node's record, or empty.
	region string
	routes sorted.Map[string, *route]
	// isDown is the state that routes were last told.
	isDown bool
	// unstableUntil is unstablePeriod after the end of the node's latest silence.
	unstableUntil eventloop.Time
	// hasBeenReset means that routes must attach again when the node next replies.
	hasBeenReset bool
	// needsAlert means that the gateways take turns at this node, and that none has reported its present silence.
	needsAlert bool
	// alertTime is that of the latest alert about the node. A reply to an earlier heartbeat does not refute it.
	alertTime eventloop.Time
	// pendingCount is the participants sent to the node that its Load does not show yet.
	pendingCount    int
	unregisterCount int
	// hasLossMark means that some gateway has written registry.Node.IsLost since the node's latest reply.
	hasLossMark bool
	// roomVersions holds the roster versions of the rooms that the node owned at its latest reply.
	roomVersions map[string]uint64
	// snapshots holds, by room, those to which the node's later messages may refer.
	snapshots     map[string]*wire.Snapshot
	snapshotParts wire.SnapshotAssembler
	// supersessions is keyed by room.
	supersessions sorted.Map[string, supersession]
	// receipt collects what the next DataReceipt reports.
	receipt      wire.DataReceipt
	isReceiptDue bool
	dataDemand   wire.DataDemand
}

func (g *Gateway) openLink(address string) *nodeLink {
	link := g.links.Get(address)
	if link == nil {
		link = &nodeLink{gateway: g, peer: g.monitor.Watch(address, heartbeatInterval, g.allocateID())}
		link.roomVersions, link.snapshots = map[string]uint64{}, map[string]*wire.Snapshot{}
		link.region = g.getNodeRegion(address)
		g.links.Put(address, link)
		g.indexLinks()
	}
	return link
}

// indexLinks follows each change of the links or of the registry, so that a lookup of a room reads neither.
func (g *Gateway) indexLinks() {
	g.linkList, g.regions.links = g.links.ListValues(), map[string][]*nodeLink{}
	for _, link := range g.linkList {
		g.regions.links[link.region] = append(g.regions.links[link.region], link)
	}
}

func (g *Gateway) handleRegistryChange(updated []*registry.Node) {
	if g.registryReadTime == 0 {
		g.dialInactiveNodes()
	}
	g.rememberNodes(updated)
	g.updateRegions()
	for _, link := range g.linkList {
		link.region = g.getNodeRegion(link.peer.Address)
	}
	g.indexLinks()
	for _, node := range updated {
		g.observeLossMark(node)
		if link := g.links.Get(node.Address); link == nil {
			g.unlinked = append(g.unlinked, node.Address)
		} else if link.peer.IsClosed && link.incarnation != node.Incarnation {
			link.peer.SendHeartbeat()
		}
	}
	g.openWaitingLinks()
}

func (g *Gateway) openWaitingLinks() {
	for ; len(g.unlinked) > 0 && g.dialCount < maxDialsPerTick; g.unlinked = g.unlinked[1:] {
		g.dialCount++
		g.openLink(g.unlinked[0])
	}
}

func (g *Gateway) checkLinks() {
	g.dialCount = 0
	if g.store.IsRecovering() {
		// A drained node may be the only process that knows an earlier revision of the store.
		g.dialInactiveNodes()
	}
	g.openWaitingLinks()
	g.checkIsolation()
	g.sendAlerts()
	g.allocateDataBudget()
	for _, link := range g.linkList {
		link.updateState()
		if link.isDown && !g.store.IsRecovering() {
			link.removeIfDead()
		}
	}
	g.markLostNode()
}

// chooseNode returns the one of links that should locate or own a room with sizeHint, or nil.
func (g *Gateway) chooseNode(links, excluded []*nodeLink, sizeHint int) *nodeLink {
	index := placement.ChooseOwner(g.config.Random, len(links), func(index int) (placement.Candidate, bool) {
		link := links[index]
		return link.describeCandidate(sizeHint), link.acceptsRooms() && !slices.Contains(excluded, link)
	})
	if index < 0 {
		return nil
	}
	return links[index]
}

func (l *nodeLink) describeCandidate(sizeHint int) placement.Candidate {
	isStale := l.gateway.loop.Now().Sub(l.peer.AnsweredTime) > maxLoadAge
	candidate := placement.Candidate{Load: l.peer.Load, IsStale: isStale, SizeHint: sizeHint}
	candidate.Load.ReservedCount += l.pendingCount
	candidate.Load.GrowthCount += l.pendingCount
	return candidate
}

func (l *nodeLink) acceptsRooms() bool { return l.peer.IsUp(nodeTimeout) && !l.peer.Load.IsDraining }

func (l *nodeLink) send(envelope *wire.Envelope) {
	l.gateway.config.Network.Send(l.peer.Address, envelope)
	// No other gateway would notice that only this path has failed.
	l.skipSlot()
}

func (l *nodeLink) handleReply(reply *wire.HeartbeatReply) {
	l.handleStoreStatus(reply)
	hasRestarted := l.incarnation != 0 && l.incarnation != reply.Incarnation
	if reply.BrokenLinkID == l.peer.LinkID || hasRestarted {
		l.resetID()
	}
	l.incarnation, l.pendingCount, l.unregisterCount, l.hasLossMark = reply.Incarnation, 0, 0, false
	l.dataDemand = reply.DataDemand
	l.compareDataKeys(reply.DataKeyDigest)
	l.handleRoomVersions(reply.RoomVersions)
	l.scheduleSlot(reply)
	hasBeenReset := l.hasBeenReset
	if hasBeenReset {
		l.hasBeenReset, l.isDown = false, true
	}
	l.updateSupersessions(reply, hasRestarted, hasBeenReset)
	l.updateState()
}

// resetID abandons every attachment, because messages may have been lost.
func (l *nodeLink) resetID() {
	l.peer.LinkID, l.hasBeenReset = l.gateway.allocateID(), true
	clear(l.snapshots)
	for _, route := range l.routes.ListValues() {
		route.detachAll()
	}
}

func (l *nodeLink) isUnstable() bool {
	return l.peer.Load.IsStalling || l.peer.Load.IsDraining || l.gateway.loop.Now() < l.unstableUntil
}

func (l *nodeLink) updateState() {
	isDown := l.peer.IsDown(nodeTimeout)
	if isDown && l.peer.AnsweredTime != 0 {
		l.unstableUntil = l.gateway.loop.Now().Add(unstablePeriod)
	}
	if isDown != l.isDown {
		l.isDown = isDown
		for _, route := range l.routes.ListValues() {
			if isDown {
				route.reportOwnerLoss()
			}
			route.attachOrLocate()
		}
	}
}

func (l *nodeLink) removeIfDead() {
	g := l.gateway
	node, record := g.registry.GetNode(l.peer.Address), g.registry.GetRecord(l.peer.Address)
	switch {
	case record != nil && record.State == registry.StateInactive && l.peer.GetDelay() < nodeCheckTimeout:
	case node == nil && l.routes.GetCount() == 0:
		l.forgetRooms()
		l.recordDeparture()
		g.monitor.Unwatch(l.peer.Address)
		g.links.Delete(l.peer.Address)
		g.indexLinks()
	case node != nil && l.peer.GetDelay() > time.Duration(l.unregisterCount+1)*unregisterDelay:
		l.unregisterCount++
		// A failure needs no handling: the next attempt is one unregisterDelay later.
		g.store.Execute(registry.NewDeactivationTransaction(node), func(store.Result, error) {})
	}
}
