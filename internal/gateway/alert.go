package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// A node with many gateways gives each a slot for its heartbeats, so that their total
// does not grow. The gateway whose slot follows a failure alerts the others. Each then
// returns to heartbeatInterval and judges the node itself, so a wrong alert costs one heartbeat.
const (
	// alertDelay is the lateness of a reply that causes an alert, at the tick after its heartbeat.
	alertDelay = liveness.TickInterval / 2
	// isolationDelay is the silence of all nodes after which a gateway waits for no slot, since no alert would reach it.
	isolationDelay = heartbeatInterval - liveness.TickInterval
	// relayCount is the number of nodes that pass an alert on, since some may have failed too.
	relayCount = 3
	// A gateway reports up to alertBurst nodes at once, and then one each alertInterval. Under overload
	// every reply is late, and unlimited alerts would multiply the heartbeats and so sustain it.
	alertBurst    = 64
	alertInterval = 250 * time.Millisecond
	// sweepInterval, for each node, is the time between a gateway's heartbeats to all of them after a silence.
	sweepInterval = 500 * time.Microsecond
)

// checkIsolation gives up the slots when no node answers.
func (g *Gateway) checkIsolation() {
	switch silence := g.monitor.GetRunningTime().Sub(g.replyTime); {
	case silence >= isolationDelay && g.loop.Now().Sub(g.sweepTime) >= time.Duration(len(g.linkList))*sweepInterval:
		g.sweepTime = g.loop.Now()
		for _, link := range g.linkList {
			link.skipSlot()
		}
	case silence >= isolationDelay-liveness.TickInterval && len(g.linkList) > 0:
		// The slots of all nodes may merely have left a gap.
		slices.MaxFunc(g.linkList, func(a, b *nodeLink) int { return cmp.Compare(a.peer.Interval, b.peer.Interval) }).skipSlot()
	}
}

// sendAlerts tells the other gateways about the nodes that have just become late.
func (g *Gateway) sendAlerts() {
	var addresses []string
	var excluded []*nodeLink
	g.alertBudgetTime = max(g.alertBudgetTime, g.loop.Now())
	for _, link := range g.linkList {
		if link.peer.IsClosed {
			link.skipSlot()
		}
		if link.needsAlert && link.peer.IsDown(alertDelay) && g.alertBudgetTime.Sub(g.loop.Now()) < alertBurst*alertInterval {
			link.needsAlert, g.alertBudgetTime = false, g.alertBudgetTime.Add(alertInterval)
			addresses, excluded = append(addresses, link.peer.Address), append(excluded, link)
		}
	}
	if len(addresses) == 0 {
		return
	}
	envelope := &wire.Envelope{Alert: &wire.Alert{Addresses: addresses}}
	for range relayCount {
		if relay := g.chooseNode(g.linkList, excluded, 0); relay != nil {
			relay.send(envelope)
			excluded = append(excluded, relay)
		}
	}
}

func (g *Gateway) handleAlert(alert *wire.Alert) {
	for _, address := range alert.Addresses {
		if link := g.links.Get(address); link != nil {
			link.needsAlert, link.alertTime = false, g.loop.Now()
			link.skipSlot()
		}
	}
}

func (l *nodeLink) scheduleSlot(reply *wire.HeartbeatReply) {
	l.peer.Interval, l.needsAlert = heartbeatInterval, reply.SlotDelay > 0
	if reply.SlotDelay > 0 && reply.SendTime >= l.alertTime {
		l.peer.Interval = reply.SlotDelay
	}
}

// skipSlot returns to heartbeatInterval until the node's next reply.
func (l *nodeLink) skipSlot() {
	if l.peer.Interval <= heartbeatInterval {
		return
	}
	l.peer.Interval = heartbeatInterval
	if l.peer.GetDelay() == 0 && l.gateway.loop.Now().Sub(l.peer.AnsweredTime) >= heartbeatInterval {
		l.peer.SendHeartbeat()
	}
}
