package control

import (
	"time"

	"github.com/curvato/steadycall/internal/eventloop"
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
	// minOutboundSessions is the fewest sessions whose missing acknowledgements count.
	// With fewer, loss on one slow link can let the standby hear a client first.
	minOutboundSessions = 8
)

// silenceDetector notices that a node receives no datagram of some kind from its
// clients while its cluster traffic is fine. That may also mean that the clients
// are gone, so the node only reports it; a standby that they answer then takes over.
type silenceDetector struct {
	node            *Node
	minSessionCount int
	packetCount     uint64
	// The times are on the monitor's running clock.
	arrivalTime, nextCheckTime, memoryEndTime eventloop.Time
	packetInterval                            time.Duration
	hasSilentSessions                         bool
}

// handlePacketCount takes the workers' total of such datagrams.
func (d *silenceDetector) handlePacketCount(packetCount uint64) {
	now := d.node.monitor.GetRunningTime()
	silence := now.Sub(d.arrivalTime)
	if packetCount > d.packetCount {
		interval := min(silence, maxSilence) / time.Duration(packetCount-d.packetCount)
		d.packetCount, d.arrivalTime, d.packetInterval = packetCount, now, (3*d.packetInterval+interval)/4
		if d.hasSilentSessions {
			// The responses to the checks raise the packet rate, so idle clients would be checked again at once.
			d.nextCheckTime = now.Add(maxSilence)
		}
		d.memoryEndTime, d.hasSilentSessions = 0, false
		return
	}
	if silence < min(max(silencePacketCount*d.packetInterval, minSilence), maxSilence) || now < d.nextCheckTime {
		return
	}
	// The checks make a client that merely has nothing to send end the silence.
	rooms, sessionCount := d.node.rooms.ListValues(), 0
	for _, r := range rooms {
		for _, m := range r.members.ListValues() {
			if m.state.Session.RemoteFingerprint != "" {
				sessionCount++
			}
		}
	}
	// A node stays silent to its last session, so that every standby gets to act.
	d.nextCheckTime = now.Add(evidenceLifetime / 2)
	d.hasSilentSessions = sessionCount >= d.minSessionCount || d.hasSilentSessions && sessionCount > 0
	if d.hasSilentSessions {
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

func (d *silenceDetector) isSilent() bool {
	return d.hasSilentSessions || d.node.monitor.GetRunningTime() < d.memoryEndTime
}
