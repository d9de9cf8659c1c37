package detector

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/liveness"
	"github.com/curvato/steadycall/internal/platform/eventloop"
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
	packetCount, sentCount uint64
	// The times are on the monitor's running clock.
	arrivalTime, nextCheckTime, quietUntil, memoryEndTime eventloop.RunningTime
	// sendTime is when the oldest media that may be unacknowledged was sent, or 0.
	sendTime          eventloop.RunningTime
	packetInterval    time.Duration
	hasSilentSessions bool
}

// handleCounts takes the workers' totals of such datagrams, and of the sent packets that cause them.
func (d *silenceDetector) handleCounts(now eventloop.RunningTime, packetCount, sentCount uint64) {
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
}

func (d *silenceDetector) isOverdue(now eventloop.RunningTime) bool {
	if d.sendTime != 0 {
		timeout := min(max(time.Duration(ackIntervalFactor*float64(d.packetInterval)), minSilence), maxAckSilence)
		return now.Sub(d.sendTime) >= timeout
	}
	return now >= d.quietUntil &&
		now.Sub(d.arrivalTime) >= min(max(silencePacketCount*d.packetInterval, minSilence), maxSilence)
}

// advanceCheck returns true if the clients must be checked now, so that one that merely has
// nothing to send ends the silence.
func (d *silenceDetector) advanceCheck(now eventloop.RunningTime, hasSessions func() bool) bool {
	if now < d.nextCheckTime || !d.isOverdue(now) {
		return false
	}
	d.nextCheckTime, d.hasSilentSessions = now.Add(EvidenceLifetime/2), hasSessions()
	return d.hasSilentSessions
}

// PacketCounts are the workers' totals.
type PacketCounts struct {
	// AcknowledgementCount is the part of ReceivedCount that answers the node's own packets.
	ReceivedCount, AcknowledgementCount, SentMediaCount uint64
}

// HandleCounts returns how many checks of all clients are due: one for each direction that is silent.
// hasSessions reports whether any client has answered an offer.
func (p *MediaPath) HandleCounts(counts PacketCounts, hasSessions func() bool) (checkCount int) {
	now := p.getRunningTime()
	p.inbound.handleCounts(now, counts.ReceivedCount, 0)
	p.outbound.handleCounts(now, counts.AcknowledgementCount, counts.SentMediaCount)
	for _, silence := range []*silenceDetector{&p.inbound, &p.outbound} {
		if silence.advanceCheck(now, hasSessions) {
			checkCount++
		}
	}
	return checkCount
}

// HandleRoomLoss notes that another node has taken a room.
func (p *MediaPath) HandleRoomLoss() {
	for _, silence := range []*silenceDetector{&p.inbound, &p.outbound} {
		if silence.hasSilentSessions {
			silence.memoryEndTime = p.getRunningTime().Add(silenceMemory)
		}
	}
}

// IsInboundSilent reports whether the node has sessions, and receives no datagram.
func (p *MediaPath) IsInboundSilent() bool { return p.inbound.hasSilentSessions }

// IsOutboundSilent reports whether the node has sessions, and receives no acknowledgement.
func (p *MediaPath) IsOutboundSilent() bool { return p.outbound.hasSilentSessions }

// IsSilent reports whether this node hears none of its clients, or none hears it.
func (p *MediaPath) IsSilent() bool {
	return p.IsInboundSilent() || p.IsOutboundSilent() || p.hasLostRoomsInSilence()
}

// hasLostRoomsInSilence reports whether the node has recently lost a room in a silence that has not ended.
func (p *MediaPath) hasLostRoomsInSilence() bool {
	return p.getRunningTime() < max(p.inbound.memoryEndTime, p.outbound.memoryEndTime)
}

// GetAcknowledgementAge returns the time since any client last acknowledged a packet or a check of this node.
func (p *MediaPath) GetAcknowledgementAge() time.Duration {
	return p.getRunningTime().Sub(p.outbound.arrivalTime)
}
