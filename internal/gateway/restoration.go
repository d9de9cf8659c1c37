package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/restoration"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

const (
	// minRestorationTime lets a gateway that has just started hear of the nodes that other gateways await.
	minRestorationTime = 2 * nodeTimeout
	// restorationTimeout is how long after a loss of the store a silent node is awaited. All joins and
	// leaves wait meanwhile. Afterwards only the awaited rooms do.
	restorationTimeout = 30 * time.Second
	// statusExchangeTime is how long news of a loss takes to reach a gateway through a node that has just started.
	// A read waits for that, up to statusExchangeTimeout.
	statusExchangeTime    = 500 * time.Millisecond
	statusExchangeTimeout = 1500 * time.Millisecond
	// A node refuses connections if minFailedDialCount in a row each fail within refusalInterval. It has
	// probably exited, but a firewall or a missing route looks the same. A paused one lets them time out.
	minFailedDialCount = 3
	refusalInterval    = time.Second
)

// restorationProgress is what the gateway knows of one node's part in a restoration.
type restorationProgress struct {
	// The first three are from the node's latest reply.
	incarnation, lossCount uint64
	hasUnwrittenCopies     bool
	failedDialCount        int
	// lossReplyTime is that of the first reply with this incarnation and lossCount.
	lossReplyTime eventloop.Time
	// disconnectTime is on the monitor's running clock.
	disconnectTime eventloop.Time
}

func (p *restorationProgress) handleDisconnect(now eventloop.Time) {
	if now.Sub(p.disconnectTime) > refusalInterval {
		p.failedDialCount = 0
	}
	p.failedDialCount++
	p.disconnectTime = now
}

func (g *Gateway) openStore() {
	g.startTime = g.loop.Now()
	g.store = restoration.NewGuard(restoration.Config{
		Loop: g.loop, Store: g.config.Store, Logger: g.config.Logger,
		ListNodes:  g.listKnownNodes,
		HandleLoss: g.announceStoreStatus, HasUnwrittenCopies: func() bool { return false },
	})
	g.watchBackupRequests()
}

// runAfterStatusExchange delays a read by a gateway that cannot know of a loss of the store, since
// it has not heard from the nodes lately. One that has just started and hears none calls refuse.
func (g *Gateway) runAfterStatusExchange(read func(), refuse func(*protocol.Error)) {
	deadline := g.monitor.GetRunningTime().Add(statusExchangeTimeout)
	var checkStatus func()
	checkStatus = func() {
		isInformed := g.statusRequestTime.Sub(g.firstReplyTime) >= statusExchangeTime && g.loop.Now().Sub(g.statusRequestTime) < statusExchangeTime
		switch {
		case !isInformed && g.monitor.GetRunningTime() < deadline:
			g.loop.RunAfter(liveness.TickInterval, checkStatus)
		case !isInformed && g.hasJustStarted():
			refuse(newUnavailable("no forwarding node answers this gateway, so it cannot tell whether the store is current"))
		default:
			read()
		}
	}
	checkStatus()
}

// hasJustStarted reports whether a node that holds rooms may be silent without this gateway knowing of it.
func (g *Gateway) hasJustStarted() bool { return g.loop.Now().Sub(g.startTime) < restorationTimeout }

func (g *Gateway) listKnownNodes() []string {
	addresses := slices.Clone(g.unlinked)
	for _, link := range g.linkList {
		addresses = append(addresses, link.peer.Address)
	}
	return addresses
}

// getStoreStatus omits the awaited nodes that answer, which make themselves known to every gateway.
func (g *Gateway) getStoreStatus() wire.StoreStatus {
	status := g.store.GetStatus()
	status.AwaitedAddresses = slices.DeleteFunc(status.AwaitedAddresses, func(address string) bool {
		link := g.links.Get(address)
		return link != nil && link.peer.IsUp(nodeTimeout)
	})
	return status
}

func (g *Gateway) announceStoreStatus() {
	g.sendToLiveNodes(&wire.Envelope{StoreStatus: new(g.getStoreStatus())})
}

// handleStoreStatus takes a node's heartbeat reply, and informs a node that has just started or has missed an announcement.
func (l *nodeLink) handleStoreStatus(reply *wire.HeartbeatReply) {
	g := l.gateway
	isNewProcess := l.restoration.incarnation != reply.Incarnation
	lossReplyTime := l.restoration.lossReplyTime
	if isNewProcess || l.restoration.lossCount != reply.Store.LossCount {
		lossReplyTime = g.loop.Now()
	}
	l.restoration = restorationProgress{
		incarnation: reply.Incarnation, lossCount: reply.Store.LossCount, hasUnwrittenCopies: reply.HasUnwrittenCopies, lossReplyTime: lossReplyTime,
	}
	g.firstReplyTime = cmp.Or(g.firstReplyTime, g.loop.Now())
	g.statusRequestTime = max(g.statusRequestTime, reply.SendTime)
	g.store.MergeStatus(reply.Store)
	if reply.RoomVersions.IsComplete {
		// The link is new, so the node may lack the list of awaited rooms.
		g.awaitedAnnouncementTime = 0
	}
	// Revision 0 is that of an older program, which takes no part.
	hasMissedLoss := reply.Store.Revision != 0 && reply.Store.LossCount < g.store.GetLossCount()
	if isNewProcess || hasMissedLoss || reply.Store.IsRestoring && !g.store.IsRestoring() {
		l.send(&wire.Envelope{StoreStatus: new(g.getStoreStatus())})
	}
}

// advanceRestoration ends a restoration once no awaited node can have a room left to write back.
func (g *Gateway) advanceRestoration() {
	if !g.store.IsRestoring() {
		return
	}
	addresses := slices.Concat(g.store.GetStatus().AwaitedAddresses, g.listKnownNodes())
	slices.Sort(addresses)
	g.unreportedAddresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return g.openLink(address).hasReported() })
	age := g.store.GetLossAge()
	// Fewer nodes than hold one room cannot have all its copies.
	mayHoldAllCopies := len(g.unreportedAddresses) > wire.MaxStandbys
	isPending := slices.ContainsFunc(g.unreportedAddresses, func(address string) bool {
		link := g.openLink(address)
		if age > restorationTimeout {
			// A node that cannot reach the store has given its copies to a peer.
			return link.peer.IsUp(nodeTimeout) && link.restoration.hasUnwrittenCopies && !link.peer.Load.IsStoreUnreachable
		}
		return mayHoldAllCopies || !link.isRefusing()
	})
	switch {
	case !isPending && age >= minRestorationTime && g.knowsAwaitedNodes():
		g.store.FinishRestoration(g.announceStoreStatus)
	case g.loop.Now().Sub(g.announcementTime) >= nodeTimeout:
		g.announcementTime = g.loop.Now()
		g.config.Logger.Debug("restoration of the store waits for nodes", "addresses", g.unreportedAddresses)
		g.announceStoreStatus()
	}
}

// knowsAwaitedNodes is false while no node can have told a new gateway which nodes the other gateways await.
func (g *Gateway) knowsAwaitedNodes() bool {
	return !g.hasJustStarted() || slices.ContainsFunc(g.linkList, func(link *nodeLink) bool {
		return link.restoration.lossCount == g.store.GetLossCount() && link.peer.AnsweredTime.Sub(link.restoration.lossReplyTime) >= minRestorationTime
	})
}

// hasReported reports whether the node has written back its copies since the latest loss.
func (l *nodeLink) hasReported() bool {
	return l.restoration.lossCount == l.gateway.store.GetLossCount() && !l.restoration.hasUnwrittenCopies
}

func (l *nodeLink) isRefusing() bool { return l.restoration.failedDialCount >= minFailedDialCount }
