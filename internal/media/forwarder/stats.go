package forwarder

import (
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/media/rtppacket"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/protocol"
)

// meterPeriod is the shortest time that a linkMeter covers, and half of the longest.
// A longer one gives a more exact loss rate, and shows a change later.
const meterPeriod = 3 * time.Second

// ParticipantStats explains one participant's quality.
type ParticipantStats struct {
	// DownlinkEstimate and UplinkEstimate are the node's beliefs about the capacities.
	DownlinkEstimate, UplinkEstimate bwe.Bitrate
	// The other figures of the links are measured. A count of 0 means that there is no measurement.
	DownlinkPacketCount, UplinkPacketCount int
	DownlinkLossRate, UplinkLossRate       float64
	// DownlinkThroughput and UplinkThroughput are the bitrates that have arrived.
	DownlinkThroughput, UplinkThroughput bwe.Bitrate
	RTTMillis                            int64
	// IsOffline means that nothing arrives from the client, and IsDownlinkOut that it sends but acknowledges nothing.
	IsOffline, IsDownlinkOut bool
	// IsUplinkLimited means that the node has turned off a camera layer that a tile needs, to fit UplinkEstimate.
	IsUplinkLimited bool
	// IsShedding means that the node sends this participant less video for lack of CPU.
	IsShedding bool
	Tiles      []TileStats
}

// TileStats is the forwarding state of one tile.
type TileStats struct {
	protocol.TileState
	RequestedHeight int
	ForwardedHeight int
	TemporalLayer   int
	// Limit says why a playing tile is below RequestedHeight. It is empty while the tile is changing its layer.
	Limit protocol.PauseReason
}

// linkMeter counts the recent packets of one direction. Unlike an estimator, it attributes no loss to a cause.
type linkMeter struct {
	current, previous linkCounts
}

type linkCounts struct {
	startTime eventloop.Time
	// sentCount counts the packets whose outcome is known.
	sentCount, receivedCount, receivedBytes int
}

func (m *linkMeter) handleTick(now eventloop.Time) {
	if now.Sub(m.current.startTime) >= meterPeriod {
		m.previous, m.current = m.current, linkCounts{startTime: now}
	}
}

func (m *linkMeter) addArrival(sentCount, size int) {
	m.current.sentCount += sentCount
	m.current.receivedCount++
	m.current.receivedBytes += size
}

func (m *linkMeter) getFigures(now eventloop.Time) (packetCount int, lossRate float64, throughput bwe.Bitrate) {
	packetCount, startTime := m.previous.sentCount+m.current.sentCount, m.previous.startTime
	if startTime == 0 {
		startTime = m.current.startTime
	}
	if packetCount == 0 || now == startTime {
		return 0, 0, 0
	}
	lostCount := max(packetCount-m.previous.receivedCount-m.current.receivedCount, 0)
	return packetCount, float64(lostCount) / float64(packetCount),
		bwe.ComputeBitrate(m.previous.receivedBytes+m.current.receivedBytes, now.Sub(startTime))
}

// uplinkMeter finds the uplink's losses in the gaps of sequence numbers.
type uplinkMeter struct {
	linkMeter
	// Firefox's audio has no transport sequence numbers, so its RTP sequence numbers count instead.
	transportSequences, audioSequences rtppacket.Unwrapper
}

// addPacket counts a packet of size bytes that has waited inputDelay in the node's socket.
func (m *uplinkMeter) addPacket(header *rtppacket.Header, size int, inputDelay time.Duration) {
	sequences, sequence := &m.transportSequences, header.TransportSequence
	if !header.HasExtension(profile.ExtensionTransportSequence) {
		if header.PayloadType != profile.PayloadTypeOpus && header.PayloadType != profile.PayloadTypeAudioRED {
			return
		}
		sequences, sequence = &m.audioSequences, header.Sequence
	}
	highest := sequences.GetHighest()
	sentCount := max(sequences.UnwrapSequence(sequence)-highest, 0)
	// A gap behind a full socket is the node's own loss.
	if highest == 0 || inputDelay > overflowDelay {
		sentCount = min(sentCount, 1)
	}
	m.addArrival(int(sentCount), size)
}

// GetStats explains the participant's current quality.
func (p *Participant) GetStats() ParticipantStats {
	now := p.engine.loop.Now()
	stats := ParticipantStats{
		DownlinkEstimate: p.downlink.estimate, UplinkEstimate: p.uplink.steering.estimator.GetEstimate(),
		RTTMillis: p.getRTT().Milliseconds(), IsShedding: p.getShedding().droppedTemporalCount > 0,
		IsOffline: p.presence.isOffline, IsDownlinkOut: p.presence.isUnreachable && !p.presence.isOffline,
		IsUplinkLimited: p.uplink.encodings.lacksNeededCameraLayer(now),
	}
	stats.DownlinkPacketCount, stats.DownlinkLossRate, stats.DownlinkThroughput = p.downlinkMeter.getFigures(now)
	stats.UplinkPacketCount, stats.UplinkLossRate, stats.UplinkThroughput = p.uplink.meter.getFigures(now)
	for _, t := range p.view.tiles {
		tileStats := TileStats{TileState: t.getState(), RequestedHeight: t.height}
		if shown := t.getShownStream(); shown.layer >= 0 {
			tileStats.ForwardedHeight, tileStats.TemporalLayer = shown.track.layers[shown.layer].height, shown.target.Temporal
		}
		if t.paused == "" && tileStats.ForwardedHeight < t.height {
			tileStats.Limit = t.findLimit(now)
		}
		stats.Tiles = append(stats.Tiles, tileStats)
	}
	return stats
}

// findLimit returns what keeps the tile from a larger layer.
func (t *tile) findLimit(now eventloop.Time) protocol.PauseReason {
	offeredLayer := -1
	for layer := range t.track.findLayer(t.height) + 1 {
		if t.track.layers[layer].isAvailable {
			offeredLayer = layer
		}
	}
	switch reason := t.getSharpPauseReason(now); {
	case reason != "":
		return reason
	case t.layer != t.target.Layer:
		return ""
	case t.layer < offeredLayer && t.layer < t.getMaxLayer() && !t.receiver.downlink.wasCappedRecently():
		return protocol.PauseDownlink
	case t.layer < offeredLayer || t.getMaxLayer() < t.track.findLayer(t.height):
		return protocol.PauseOverload
	default:
		return protocol.PauseSender
	}
}

func (c *encodingControl) lacksNeededCameraLayer(now eventloop.Time) bool {
	for layer, neededTime := range c.neededTimes[0] {
		if now.Sub(neededTime) < c.uplink.participant.getLayerIdleTime() && !c.isCameraLayerActive(layer) {
			return c.uplink.tracks[0].isPublished && c.uplink.steering.isActive
		}
	}
	return false
}
