package control

import (
	"slices"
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
)

// silenceDetector notices that a node receives nothing from its clients while its
// cluster traffic is fine. That may also mean that the clients are gone, so the
// node only reports it; a standby that the same clients answer then takes over.
type silenceDetector struct {
	node        *Node
	packetCount uint64
	// The times are on the monitor's running clock.
	arrivalTime, checkTime, memoryEndTime eventloop.Time
	packetInterval                        time.Duration
	hasSilentSessions                     bool
}

// handlePacketCount takes the workers' total of received datagrams.
func (d *silenceDetector) handlePacketCount(packetCount uint64) {
	now := d.node.monitor.GetRunningTime()
	silence := now.Sub(d.arrivalTime)
	if packetCount > d.packetCount {
		interval := min(silence, maxSilence) / time.Duration(packetCount-d.packetCount)
		*d = silenceDetector{node: d.node, packetCount: packetCount, arrivalTime: now, packetInterval: (3*d.packetInterval + interval) / 4}
		return
	}
	if silence < min(max(silencePacketCount*d.packetInterval, minSilence), maxSilence) || now.Sub(d.checkTime) < evidenceLifetime/2 {
		return
	}
	// The checks make a client that merely has nothing to send end the silence.
	d.checkTime, d.hasSilentSessions = now, false
	for _, r := range d.node.rooms.ListValues() {
		if slices.ContainsFunc(r.members.ListValues(), (*member).hasAnsweredSession) {
			d.hasSilentSessions = true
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

func (m *member) hasAnsweredSession() bool { return m.state.Session.RemoteFingerprint != "" }
