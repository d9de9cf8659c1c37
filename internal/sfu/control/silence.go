package control

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/detector"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

const (
	// A node's media is silent after silencePacketCount mean packet intervals
	// without a datagram, within these bounds. The upper one exceeds the ICE keepalive interval.
	silencePacketCount = 5
	minSilence         = 100 * time.Millisecond
	maxSilence         = 2500 * time.Millisecond
	// silenceMemory is how long a node that lost rooms in a silence stays marked,
	// unless a datagram arrives. It looks idle, and would attract every new room.
	silenceMemory = time.Minute
	// While sent media awaits acknowledgement, the silence lasts ackIntervalFactor mean intervals. A lower factor
	// checks the clients of a nearly idle node after every lost report; a higher one adds to the gap.
	ackIntervalFactor = 1.5
	maxAckSilence     = 400 * time.Millisecond
)

// silenceDetector notices that a node receives no datagram of some kind from its
// clients while its cluster traffic is fine. That may also mean that the clients
// are gone, so the node only reports it; a standby that they answer then takes over.
type silenceDetector struct {
	node                   *Node
	packetCount, sentCount uint64
	// The times are on the monitor's running clock.
	arrivalTime, nextCheckTime, quietUntil, memoryEndTime eventloop.Time
	// sendTime is when the oldest media that may be unacknowledged was sent, or 0.
	sendTime          eventloop.Time
	packetInterval    time.Duration
	hasSilentSessions bool
}

// handleCounts takes the workers' totals of such datagrams, and of the sent packets that cause them.
func (d *silenceDetector) handleCounts(packetCount, sentCount uint64) {
	now := d.node.monitor.GetRunningTime()
	hasSent := sentCount > d.sentCount
	d.sentCount = sentCount
	if packetCount > d.packetCount {
		// A pause in which nothing was sent says nothing about the rate of acknowledgements.
		interval := min(now.Sub(max(d.arrivalTime, d.sendTime)), maxSilence) / time.Duration(packetCount-d.packetCount)
		d.packetCount, d.arrivalTime, d.packetInterval = packetCount, now, (3*d.packetInterval+interval)/4
		// The responses to the checks raise the packet rate, so idle clients would be checked again at once.
		if d.nextCheckTime = 0; d.hasSilentSessions {
			d.quietUntil = now.Add(maxSilence)
		}
		d.memoryEndTime, d.sendTime, d.hasSilentSessions = 0, 0, false
	}
	if hasSent && d.sendTime == 0 {
		// It was sent since the previous probe.
		d.sendTime = max(d.arrivalTime, now.Add(-liveness.TickInterval))
	}
	if now >= d.nextCheckTime && d.isOverdue(now) {
		d.checkClients(now)
	}
}

func (d *silenceDetector) isOverdue(now eventloop.Time) bool {
	if d.sendTime != 0 {
		timeout := min(max(time.Duration(ackIntervalFactor*float64(d.packetInterval)), minSilence), maxAckSilence)
		return now.Sub(d.sendTime) >= timeout
	}
	return now >= d.quietUntil && now.Sub(d.arrivalTime) >= min(max(silencePacketCount*d.packetInterval, minSilence), maxSilence)
}

// checkClients makes a client that merely has nothing to send end the silence.
func (d *silenceDetector) checkClients(now eventloop.Time) {
	rooms := d.node.rooms.ListValues()
	d.nextCheckTime = now.Add(detector.EvidenceLifetime / 2)
	d.hasSilentSessions = slices.ContainsFunc(rooms, func(r *room) bool {
		return slices.ContainsFunc(r.members.ListValues(), func(m *member) bool { return m.state.Session.RemoteFingerprint != "" })
	})
	// A client answers every check with one of its own, so those of a node that receives nothing would displace all others.
	if d.hasSilentSessions && !d.node.cluster.HasNoInput() {
		for _, r := range rooms {
			r.sendCommand(mediaplane.CheckClients{Room: r.key})
		}
	}
}

func (d *silenceDetector) handleRoomLoss() {
	if d.hasSilentSessions {
		d.memoryEndTime = d.node.monitor.GetRunningTime().Add(silenceMemory)
	}
}

// mayHaveLostClients reports whether the absence of a client's packets could be this node's own fault.
func (n *Node) mayHaveLostClients() bool {
	return n.inboundSilence.hasSilentSessions || n.cluster.HasNoInput()
}

func (d *silenceDetector) isSilent() bool { return d.hasSilentSessions || d.hasLostRooms() }

// hasLostRooms reports whether the node has recently lost a room in a silence that has not ended.
func (d *silenceDetector) hasLostRooms() bool {
	return d.node.monitor.GetRunningTime() < d.memoryEndTime
}
