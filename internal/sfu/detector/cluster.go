package detector

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/cluster/registry"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Registry lists the nodes of the cell.
type Registry interface {
	GetNode(address string) *registry.Node
	ListNodes() []*registry.Node
	// GetRecord also returns a node that has been deactivated.
	GetRecord(address string) *registry.Node
}

// Gateway is the state of this node's link to one gateway.
type Gateway struct {
	Address, Region string
	// HasExited means that the connection closed sooner than a silence would have closed it.
	IsBroken, HasExited bool
	// ReceiveTime is that of its latest message, on the running clock.
	ReceiveTime eventloop.RunningTime
	// Verdicts lasts as long as the link.
	Verdicts *GatewayVerdicts
}

// Cluster is one node's view of the other processes. The caller sets the exported fields once.
type Cluster struct {
	Loop     *eventloop.Loop
	Monitor  *liveness.Monitor
	Network  wire.Network
	Registry Registry
	Random   *rand.Rand
	// Region is empty in a cluster without regions.
	Region, Zone string
	// ListGateways returns the gateways in address order.
	ListGateways func() []Gateway

	// receiveTime is that of the latest message from any process, on the running clock.
	receiveTime eventloop.RunningTime
	// backoffEndTime is until when, on that clock, a peer may seem silent because this node was cut off.
	backoffEndTime eventloop.RunningTime
	// clientSilenceTime is that of the latest RecordClientSilence.
	clientSilenceTime eventloop.Time
	// regionLossTimes holds, by region, the time of the latest RecordSilentOwners.
	regionLossTimes map[string]eventloop.Time
}

// RecordInput notes a message from any process.
func (c *Cluster) RecordInput() {
	now := c.Monitor.GetRunningTime()
	if c.receiveTime != 0 && c.HasNoInput() {
		c.backoffEndTime = now.Add(min(now.Sub(c.receiveTime), MaxBackoffPeriod))
	}
	c.receiveTime = now
}

// HasNoInput reports whether no message has arrived from any process for longer than the heartbeats allow.
func (c *Cluster) HasNoInput() bool {
	return c.Monitor.GetRunningTime().Sub(c.receiveTime) > StandbyTimeout/2
}

// RecordClientSilence takes a gateway's report that the clients of a watched owner have lost their media.
// That shows a failure and not a partition, also of the owners that have no client at that gateway.
func (c *Cluster) RecordClientSilence() { c.clientSilenceTime = c.Loop.Now() }

// MayBePartitioned reports whether both a node and a gateway are lost, so that they could serve rooms together.
func (c *Cluster) MayBePartitioned() bool {
	isSilent := func(peer *liveness.Peer) bool { return peer.GetDelay() >= StandbyTimeout }
	return slices.ContainsFunc(c.Monitor.ListPeers(), isSilent) && c.FindGatewayLoss() != 0
}

// IsGatewaySilent reports whether a heartbeat is overdue from a gateway that was last heard
// at receiveTime, and is one of gatewayCount.
func IsGatewaySilent(now, receiveTime eventloop.RunningTime, gatewayCount int) bool {
	period := min(time.Duration(max(gatewayCount, MaxUnscheduledGateways))*SlotInterval, MaxSlotPeriod)
	return now.Sub(receiveTime) > period+GatewayDelay
}

// FindSilentGateways returns when the latest gateway to fall silent was last heard, and when
// the latest to exit was. Either may be 0.
func (c *Cluster) FindSilentGateways() (silenceTime, exitTime eventloop.RunningTime) {
	gateways := c.ListGateways()
	for _, gateway := range gateways {
		if gateway.HasExited {
			exitTime = max(exitTime, gateway.ReceiveTime)
		} else if IsGatewaySilent(c.Monitor.GetRunningTime(), gateway.ReceiveTime, len(gateways)) {
			silenceTime = max(silenceTime, gateway.ReceiveTime)
		}
	}
	return silenceTime, exitTime
}

// FindGatewayLoss returns the later result of FindSilentGateways. A firewall that resets
// connections makes a partition look like an exit.
func (c *Cluster) FindGatewayLoss() eventloop.RunningTime {
	silenceTime, exitTime := c.FindSilentGateways()
	return max(silenceTime, exitTime)
}

// hasLostGatewayWith reports whether some gateway has not been heard since peer fell silent,
// give or take a tick, and was until shortly before.
func (c *Cluster) hasLostGatewayWith(peer *liveness.Peer) bool {
	return slices.ContainsFunc(c.ListGateways(), func(gateway Gateway) bool {
		lead := c.Monitor.GetRunningTime().Sub(gateway.ReceiveTime) - peer.GetDelay()
		return lead > -liveness.TickInterval && lead <= MaxSlotPeriod && !gateway.HasExited
	})
}

// hasJustLostGateway reports whether a link has broken or fallen silent within DepartureWindow.
func (c *Cluster) hasJustLostGateway() bool {
	now, gateways := c.Monitor.GetRunningTime(), c.ListGateways()
	return slices.ContainsFunc(gateways, func(gateway Gateway) bool {
		isLost := gateway.IsBroken || IsGatewaySilent(now, gateway.ReceiveTime, len(gateways))
		return isLost && now.Sub(gateway.ReceiveTime) < DepartureWindow
	})
}

// getZone returns the zone of the node at address. For a gateway or an unknown node it returns this node's own.
func (c *Cluster) getZone(address string) string {
	if node := c.Registry.GetNode(address); node != nil {
		return node.Zone
	}
	return c.Zone
}

func (c *Cluster) countZones() int {
	var zones []string
	for _, node := range c.Registry.ListNodes() {
		if !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	return len(zones)
}

// ReachesMajority reports whether this node and the peers that it reaches cover more than
// half of the zones, or of the nodes if there is one zone.
func (c *Cluster) ReachesMajority(isReached func(*liveness.Peer) bool) bool {
	peers := c.Monitor.ListPeers()
	isZoneReached, reachedCount := map[string]bool{c.Zone: true}, 1
	for _, peer := range peers {
		zone := c.getZone(peer.Address)
		if isZoneReached[zone] = isZoneReached[zone] || isReached(peer); isReached(peer) {
			reachedCount++
		}
	}
	if len(isZoneReached) == 1 {
		return 2*reachedCount > len(peers)+1
	}
	zoneCount := len(isZoneReached)
	maps.DeleteFunc(isZoneReached, func(_ string, isReached bool) bool { return !isReached })
	return 2*len(isZoneReached) > zoneCount
}

// HasLostZone reports whether isLost holds for every peer of some other zone, and that zone has several.
func (c *Cluster) HasLostZone(isLost func(*liveness.Peer) bool) bool {
	peers := c.Monitor.ListPeers()
	if !slices.ContainsFunc(peers, isLost) {
		return false
	}
	lostCounts, hasSurvivor := map[string]int{}, map[string]bool{c.Zone: true}
	for _, peer := range peers {
		if zone := c.getZone(peer.Address); isLost(peer) {
			lostCounts[zone]++
		} else {
			hasSurvivor[zone] = true
		}
	}
	for zone, lostCount := range lostCounts {
		if lostCount > 1 && !hasSurvivor[zone] {
			return true
		}
	}
	return false
}
